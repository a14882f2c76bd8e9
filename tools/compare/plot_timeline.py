#!/usr/bin/python3
"""Draw the timeline of a wintrail-bench or measure_ingest.py report as SVG or PNG, with gnuplot."""

import argparse
import json
import subprocess
from pathlib import Path

from cluster import Json

LATENCY_CURVES = [("insert", "max_ms", "insert max"), ("insert", "p50_ms", "insert p50"),
                  ("newest_lines", "p99_ms", "newest-N p99"), ("substring_count", "p99_ms", "substring count p99")]


def format_row(entry: Json) -> str:
    latencies = [entry["latencies"].get(series, {}).get(figure, "NaN") for series, figure, _ in LATENCY_CURVES]
    return " ".join(map(str, [entry["second"], entry["acknowledged_lines"] / 1e6, entry["server_cores"], *latencies]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("output", type=Path)
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    report = report.get("wintrail", report)
    curves = [f'$rows using 1:{index + 4} with lines title "{title}"'
              for index, (series, _, title) in enumerate(LATENCY_CURVES) if series in report["latencies"]]
    terminal = "pngcairo" if arguments.output.suffix == ".png" else 'svg background "white"'
    script = ["$rows << END", *map(format_row, report["timeline"]), "END",
              f"set terminal {terminal} size 900,560", "set multiplot layout 2,1", "set grid", "set lmargin 9",
              "set key above horizontal", "set xrange [0:*]", "set autoscale xfixmax", "set yrange [0:*]",
              'plot $rows using 1:2 with lines title "million lines acknowledged per second", '
              '$rows using 1:3 with lines title "server cores"',
              "set logscale y", "set yrange [0.5:10000]", 'set xlabel "seconds"', 'set ylabel "ms"',
              "plot " + ", ".join(curves)]
    image = subprocess.run(["gnuplot"], input="\n".join(script).encode(), stdout=subprocess.PIPE, check=True).stdout
    arguments.output.write_bytes(image)


if __name__ == "__main__":
    main()
