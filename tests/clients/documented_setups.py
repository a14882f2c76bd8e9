"""Runs each shipper with the configuration on its page of docs/shippers."""

import gzip
import http.client
import itertools
import json
import os
import queue
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path

from local_cluster import ROOT, WINTRAIL, send_request, wait_until

RSYSLOG_DIRECTORY = ROOT / "build/clients/rsyslog/usr"
JSON_TYPE = {"Content-Type": "application/json"}
# Where the test chooses a line's time, all lines have the same one, so only the setup can make two batches differ.
EVENT_SECONDS = int(time.time())
EVENT_TIME = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(EVENT_SECONDS))
FOR_EACH_LINE = "for await (const lines of readBatches()) for (const line of lines)"
WriteLines = Callable[[list[str]], None]


def read_code_blocks(page_name: str, language: str) -> list[str]:
    blocks = (ROOT / "docs/shippers" / page_name).read_text().split("```")[1::2]
    return [block.partition("\n")[2] for block in blocks if block.partition("\n")[0] == language]


def has_javascript_runtime() -> bool:
    """The clients need Node.js 20, which is newer than Debian 12's."""
    check = "process.exit(parseInt(process.versions.node) < 20 ? 1 : 0)"
    return shutil.which("npm") is not None and subprocess.run(["node", "-e", check]).returncode == 0


def is_port_open(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@dataclass
class Shipper:
    """One running setup. It sends to `node_port` as `service`, and may listen on `input_port`."""

    service: str
    directory: Path
    node_port: int
    input_port: int
    exit_stack: ExitStack

    def read_configuration(self, page_name: str, language: str) -> str:
        text = "".join(read_code_blocks(page_name, language)).replace("3100", str(self.node_port))
        text = re.sub(r"/var/(log/shop|lib/[\w-]+|spool/rsyslog|log)", lambda _: str(self.directory), text)
        return re.sub(r"\bshop\b", self.service, text)

    def write_file(self, name: str, text: str) -> Path:
        (self.directory / name).write_text(text)
        return self.directory / name

    def start_program(self, *command: object, **options: object) -> subprocess.Popen:
        with (self.directory / "output.txt").open("ab") as output:
            process = subprocess.Popen(list(map(str, command)), start_new_session=True, stderr=output,
                                       **{"stdout": output, **options})
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(os.killpg, process.pid, signal.SIGKILL)
        return process

    def open_log(self) -> WriteLines:
        log = self.exit_stack.enter_context((self.directory / "app.log").open("a", buffering=1))
        return lambda lines: log.write("".join(f"{line}\n" for line in lines))


def start_fluent_bit(shipper: Shipper, parses_whole_seconds: bool = False, has_offsets: bool = True) -> WriteLines:
    configuration, write_lines = shipper.read_configuration("vector-and-fluent-bit.md", "ini"), shipper.open_log()
    parsers = shipper.write_file("parsers.conf", "[PARSER]\n  Name seconds\n  Format regex\n  Time_Key time\n"
                                 "  Regex ^(?<time>\\S+) (?<log>.*)$\n  Time_Format %Y-%m-%dT%H:%M:%S\n")
    if parses_whole_seconds:
        configuration = configuration.replace("[INPUT]\n", "[INPUT]\n    Parser seconds\n")
    if not has_offsets:  # Like an input that the user has added.
        configuration = re.sub(r" +(Tag|Path_Key|Offset_Key) .*\n", "", configuration)
    shipper.start_program("fluent-bit", "-R", parsers, "-c", shipper.write_file("fluent-bit.conf", configuration))
    if parses_whole_seconds:
        return lambda lines: write_lines([f"{EVENT_TIME} {line}" for line in lines])
    return write_lines


def start_promtail(shipper: Shipper) -> WriteLines:
    write_lines = shipper.open_log()
    path = shipper.write_file("promtail.yaml", shipper.read_configuration("loki.md", "yaml"))
    shipper.start_program("promtail", "-config.expand-env=true", "-config.file", path,
                          env=os.environ | {"HOSTNAME": "test"})
    return write_lines


def make_otlp_body(service: str, lines: list[str], **attributes: str) -> bytes:
    resource = [{"key": name, "value": {"stringValue": value}}
                for name, value in {"service.name": service, **attributes}.items()]
    records = [{"timeUnixNano": f"{EVENT_SECONDS}000000000", "body": {"stringValue": line}} for line in lines]
    return json.dumps({"resourceLogs": [{"resource": {"attributes": resource},
                                         "scopeLogs": [{"logRecords": records}]}]}).encode()


def start_collector(shipper: Shipper) -> WriteLines:
    configuration = shipper.read_configuration("opentelemetry.md", "yaml").replace(":4318", f":{shipper.input_port}")
    configuration += "  telemetry: { metrics: { level: none } }\n"
    shipper.start_program("otelcol", "--config", shipper.write_file("collector.yaml", configuration))
    wait_until(lambda: is_port_open(shipper.input_port), "the Collector listens")

    def write_lines(lines: list[str]) -> None:
        body = make_otlp_body(shipper.service, lines)
        assert send_request("POST", f"http://127.0.0.1:{shipper.input_port}", "/v1/logs", body, JSON_TYPE).status == 200
    return write_lines


def start_rsyslog(shipper: Shipper) -> WriteLines:
    configuration = next(block for block in shipper.read_configuration("rsyslog.md", "").split("module(")
                         if "omprog" in block)
    configuration = (configuration.replace("/usr/bin/python3", sys.executable).replace("/usr/bin/wintrail", WINTRAIL)
                     .replace("/usr/share/doc/wintrail", str(ROOT)))
    path = shipper.write_file("rsyslog.conf", f'module(load="imtcp")\nmodule({configuration}'
                                              f'input(type="imtcp" address="127.0.0.1" port="{shipper.input_port}")\n')
    library_directory = next(RSYSLOG_DIRECTORY.glob("lib/*/rsyslog"))
    shipper.start_program(RSYSLOG_DIRECTORY / "sbin/rsyslogd", "-n", "-f", path, "-i", "NONE", "-M", library_directory,
                          env={"LD_LIBRARY_PATH": library_directory.parent})
    wait_until(lambda: is_port_open(shipper.input_port), "rsyslog listens")
    connection = shipper.exit_stack.enter_context(socket.create_connection(("127.0.0.1", shipper.input_port)))
    return lambda lines: connection.sendall("".join(
        f"<12>1 {EVENT_TIME}Z host {shipper.service} - - - {line}\n" for line in lines).encode())


def start_javascript(shipper: Shipper, program: str, is_piped: bool = False) -> WriteLines:
    """`program` can call readBatches, which yields arrays of lines."""
    program = """async function* readBatches() {
          let rest = "";
          for await (const chunk of process.stdin.setEncoding("utf8")) {
            const lines = (rest + chunk).split("\\n");
            rest = lines.pop();
            if (lines.length > 0) yield lines;
          }
        }\n""" + program
    process = shipper.start_program("node", "--input-type=module", "-e", program, cwd=Path(__file__).parent,
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    if is_piped:
        flags = shipper.read_configuration("loki.md", "sh").partition("| wintrail")[2].split()
        shipper.start_program(WINTRAIL, *flags, "--url", f"127.0.0.1:{shipper.node_port}", stdin=process.stdout,
                              env=os.environ | {"XDG_STATE_HOME": str(shipper.directory)})
    return lambda lines: process.stdin.write("".join(f"{line}\n" for line in lines).encode())


def start_opentelemetry_sdk(shipper: Shipper) -> WriteLines:
    return start_javascript(shipper, shipper.read_configuration("opentelemetry.md", "js") +
                            f"{FOR_EACH_LINE} logger.emit({{ body: line }});")


def start_elasticsearch_client(shipper: Shipper) -> WriteLines:
    return start_javascript(shipper, shipper.read_configuration("elasticsearch.md", "js") +
                            "for await (const lines of readBatches())"
                            "  await send(lines.map((message) => ({ message })));")


def start_winston(shipper: Shipper) -> WriteLines:
    return start_javascript(shipper, shipper.read_configuration("loki.md", "js") +
                            f"{FOR_EACH_LINE} logger.warn(line);", is_piped=True)


def start_pino(shipper: Shipper) -> WriteLines:
    return start_javascript(shipper, 'import pino from "pino"; const logger = pino();'
                            f"{FOR_EACH_LINE} logger.warn(line);", is_piped=True)


def start_replay(shipper: Shipper, path: str, headers: dict[str, str], has_retry_limit: bool,
                 encode_batch: Callable[[list[str]], bytes]) -> WriteLines:
    """Stands for a shipper that encodes a batch once, and repeats it after a transport error, a 429 or a 5xx status.

    With `has_retry_limit`, it drops a batch after one retry, so that a short outage shows the loss.
    """
    batches: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
    must_stop = threading.Event()

    def send_batch(body: bytes) -> bool:
        with (suppress(OSError, http.client.HTTPException),
              closing(http.client.HTTPConnection("127.0.0.1", shipper.node_port, timeout=60)) as connection):
            connection.request("POST", path, body, headers)
            status = connection.getresponse().status
            return status < 500 and status != 429
        return False

    def send_batches() -> None:
        for body in iter(batches.get, None):
            attempt_count = 1
            while not (send_batch(body) or (has_retry_limit and attempt_count == 2) or must_stop.wait(0.2)):
                attempt_count += 1

    threading.Thread(target=send_batches, daemon=True).start()
    shipper.exit_stack.callback(batches.put, None)
    shipper.exit_stack.callback(must_stop.set)
    return lambda lines: batches.put(encode_batch(lines))


def make_event_encoder(service: str, message_name: str, offset_name: str | None) -> Callable[[list[str]], bytes]:
    offsets = itertools.count(step=20)
    return lambda lines: gzip.compress("".join(json.dumps({
        "timestamp": f"{EVENT_TIME}.000000Z", message_name: line, "service": service,
        **({offset_name: next(offsets)} if offset_name else {})}) + "\n" for line in lines).encode())


def replay_fluent_bit(shipper: Shipper) -> WriteLines:
    settings = dict(re.findall(r"(?m)^ +(\S+) +(.*)", shipper.read_configuration("vector-and-fluent-bit.md", "ini")))
    headers = {"User-Agent": "Fluent-Bit", "Content-Encoding": "gzip"}
    headers.update([settings["Header"].split()] if "Header" in settings else [])
    return start_replay(shipper, settings["URI"], headers, settings.get("Retry_Limit") != "no_limits",
                        make_event_encoder(shipper.service, "log", settings.get("Offset_Key")))


def replay_vector(shipper: Shipper) -> WriteLines:
    settings = tomllib.loads(shipper.read_configuration("vector-and-fluent-bit.md", "toml"))
    sink = settings["sinks"]["wintrail"]
    request = sink.get("request", {})
    return start_replay(shipper, "/" + sink["uri"].split("/", 3)[3],
                        {"Content-Encoding": "gzip", **request.get("headers", {})}, "retry_attempts" in request,
                        make_event_encoder(shipper.service, "message", settings["sources"]["files"].get("offset_key")))


def replay_alloy(shipper: Shipper) -> WriteLines:
    configuration = shipper.read_configuration("loki.md", "alloy")
    headers = dict(re.findall(r'headers += \{ "(.*)" = (\S+) \}', configuration))
    return start_replay(shipper, "/loki/api/v1/push", JSON_TYPE | headers,
                        not re.search(r"max_backoff_retries += 0\n", configuration),
                        lambda lines: json.dumps({"streams": [{
                            "stream": {"service_name": shipper.service},
                            "values": [[str(time.time_ns()), line] for line in lines]}]}).encode())


def replay_collector(shipper: Shipper) -> WriteLines:
    configuration = shipper.read_configuration("opentelemetry.md", "yaml")
    headers = dict(re.findall(r"headers: \{ (.*): (.*) \}", configuration))
    id_names = re.findall(r'set\(resource.attributes\["(.*)"\], UUID\(\)\)', configuration)
    drops_batches = not all(text in configuration for text in ("max_elapsed_time: 0 ", "block_on_overflow: true"))
    return start_replay(shipper, "/v1/logs", JSON_TYPE | headers, drops_batches, lambda lines: make_otlp_body(
        shipper.service, lines, **{name: str(uuid.uuid4()) for name in id_names}))


def list_setups() -> Iterator[tuple[str, str | None, Callable[[Shipper], WriteLines]]]:
    """Yields each setup's name, the program that it needs beyond install.sh, and the function that starts it."""
    yield "fluent_bit", "fluent-bit", start_fluent_bit
    yield "fluent_bit_whole_seconds", "fluent-bit", lambda shipper: start_fluent_bit(shipper, True)
    yield "fluent_bit_other_input", "fluent-bit", lambda shipper: start_fluent_bit(shipper, True, has_offsets=False)
    yield "promtail", "promtail", start_promtail
    yield "collector", "otelcol", start_collector
    yield "rsyslog", None, start_rsyslog
    yield "opentelemetry_sdk", "node", start_opentelemetry_sdk
    yield "elasticsearch_client", "node", start_elasticsearch_client
    yield "winston", "node", start_winston
    yield "pino", "node", start_pino
    yield "fluent_bit_replay", None, replay_fluent_bit
    yield "vector_replay", None, replay_vector
    yield "alloy_replay", None, replay_alloy
    yield "collector_replay", None, replay_collector
