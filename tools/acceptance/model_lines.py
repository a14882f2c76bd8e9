"""Lines with plain, JSON and logfmt messages, together with the labels that a parser must extract from each."""

import json
import random
import time
from dataclasses import dataclass
from typing import Any

from .batches import Line, encode_lines, format_timestamp

SECOND = 10**9
_SERVICES = ["m-0"] * 6 + ["m-1"] * 2 + [f"m-{index}" for index in range(2, 7)]
_WORDS = ["GET", "timeout", "Refused", "took", "007", "1742", "595.04", "v2", "deadbeef01", "#", "%", "é", "\\", "ok"]
_NOTES = ["", "a b", 'say "hi"', "back\\slash", "é超\U0001f525", "tab\t", "007", "1e3", "null", "5f1ab9285005f270"]


@dataclass(frozen=True, eq=False)
class ModelLine:
    number: int
    nanoseconds: int
    message: str
    labels: dict[str, str]
    parser: str
    parsed_labels: dict[str, str]

    def create_event(self) -> Line:
        return {"timestamp": format_timestamp(self.nanoseconds), "message": self.message, **self.labels}


def _format_json(generator: random.Random, labels: dict[str, str]) -> str:
    members: list[tuple[str, Any]] = [
        ("status", generator.choice([int, int, int, str])(labels["status"])), ("route", labels["route"]),
        ("cost", int(labels["cost"])), ("user", {"id": labels["user_id"], "tags": [1.50, None]}),
        ("note", labels["note"])]
    if generator.random() < 0.1:
        generator.shuffle(members)
    return json.dumps(dict(members), ensure_ascii=generator.random() < 0.2,
                      separators=generator.choice([(",", ":")] * 4 + [(", ", ": "), (" ,", " :")]))


def _format_logfmt(generator: random.Random, labels: dict[str, str]) -> str:
    return generator.choice([" "] * 9 + ["  "]).join(
        f"{name}={json.dumps(value, ensure_ascii=False) if name == 'note' or generator.random() < 0.05 else value}"
        for name, value in labels.items())


def create_line(generator: random.Random, number: int) -> ModelLine:
    """Most lines are current. The others are up to ten minutes late or 20 s ahead, or lie on a whole second."""
    nanoseconds = time.time_ns() - int(SECOND * generator.random() * generator.choice([0, 0, 1, 1, 30, 600, -20]))
    nanoseconds -= nanoseconds % generator.choice([1, 1, 10**6, SECOND])
    labels = {"service": generator.choice(_SERVICES), "level": generator.choice(["info"] * 8 + ["warn", "error"]),
              "pod": f"p{generator.randrange(3)}", "took": str(generator.randrange(1000)), "number": str(number),
              "request_id": f"7{generator.randrange(400):015x}"}
    parser = generator.choice(["", "json", "json", "logfmt"])
    if not parser:
        return ModelLine(number, nanoseconds, " ".join(generator.choices(_WORDS, k=generator.randrange(1, 9))), labels,
                         parser, {})
    parsed_labels = {"status": generator.choice(["200"] * 6 + ["404", "503"]), "route": f"/{generator.choice('abc')}",
                     "cost": str(generator.randrange(-5, 10**generator.randrange(1, 7))),
                     "user_id": f"u{generator.randrange(20)}", "note": generator.choice(_NOTES)}
    message = (_format_json if parser == "json" else _format_logfmt)(generator, parsed_labels)
    return ModelLine(number, nanoseconds, message, labels, parser, parsed_labels)


def encode_native_body(lines: list[ModelLine]) -> bytes:
    return encode_lines([line.create_event() for line in lines])


def encode_loki_body(lines: list[ModelLine]) -> bytes:
    stream_labels = ("service", "level", "pod")
    return json.dumps({"streams": [
        {"stream": {name: line.labels[name] for name in stream_labels},
         "values": [[str(line.nanoseconds), line.message,
                     {name: value for name, value in line.labels.items() if name not in stream_labels}]]}
        for line in lines]}).encode()
