"""Seeded random lines for test_differential.py. Each service has its own format, keys and rare anomalies."""

import json
import random
from collections import namedtuple

SECOND_NS = 10**9
# Fixed, so that a seed gives the same lines and queries on every day: the years 2026 and 2100.
PAST_NS, FUTURE_NS = 1_767_225_600 * SECOND_NS, 4_102_444_800 * SECOND_NS
DURATION_NS = 480 * SECOND_NS

WORDS = ("timeout error Error ERROR failed connection refused closed user order payment cache miss hit retry dead beef "
         "face cafe add bad a e f v2 x86 utf8 sha256 OK ok Kelvin \u212aelvin \u017fession session Session straße "
         "ÉCHEC échec 失敗 状態 İstanbul ΣΊΣΥΦΟΣ GET POST /api/v1/users /health took ms id request done "
         "NullPointerException IOError").split()
KEYS = ("status host route took size user trace_id code zone http.method http_method addr Status ok ratio pod.name "
        "pod_name pod-name 状態 1st err status_extracted host_raw").split()
RESERVED_KEYS = "level service service_name message msg detected_level timestamp level_raw log".split()
# These collide with each other and with the built-in labels.
CONFLICTING_KEYS = ("level Level service service_name service.name detected_level msg log host host_raw host_extracted "
                    "host.name host_name level_raw level_extracted service_raw service_name_extracted 状態 __ é _ "
                    "signature __error__ severity app").split()
CONFLICTING_VALUES = ["s0", "s1", "cart", "unknown_service", "", "ERROR", "info", "unknown", "50", 50, None, True]
FORMATS = ("text text json json logfmt logfmt event event bare_event stream_text stream_json stream_logfmt trace "
           "access mixed").split()
ODD_VALUES = [None, "", True, False, 0, -0.0, "007", "1e3", 1e21, -5, "+5", "0x10", "1_000", "NaN", "Inf", "abc", "a b",
              'a"b', "a\\b", "a\nb", "é", "\ufffd", [1, 2], [], {}, {"x": 1}, "200", 200, 200.0, "200.0", "200.50",
              " 200", "1.", ".5", "-0", "-", 2**64 - 1, 2**53 + 1, "12345678901234567890123", "1h2m", "5 MB",
              "x" * 300, "a=b", "null", "1,5"]

# A line with `labels` is sent through Loki's push API, and any other as NDJSON.
Line = namedtuple("Line", "timestamp_ns service message fields labels level")


def format_value(value):
    return value if isinstance(value, str) else json.dumps(value)


def make_hex(rng, length):
    return f"{rng.getrandbits(4 * length):0{length}x}"


def make_uuid(rng):
    return "-".join(make_hex(rng, length) for length in (8, 4, 4, 4, 12))


def make_value_generator(rng):
    words = rng.sample(WORDS, rng.choice([1, 2, 3, 8]))
    bound = rng.choice([2, 5, 30, 300, 5000, 10**7, 10**12])
    length, width = rng.choice([4, 7, 8, 12, 16, 32, 40]), rng.choice([2, 3, 9])
    return rng.choice([
        *[lambda: rng.choice(words)] * 3,
        *[lambda: rng.randrange(bound)] * 2,
        lambda: rng.choice([200, 200, 200, 404, 500, 503]),
        lambda: rng.choice([True, False]),
        lambda: rng.choice([0, 9, 99, 999, 9999, 10000, 99999, "00001", 0.999, -0.0, 0.0][:width + 3]),
        lambda: rng.randrange(bound) - bound // 2,
        lambda: rng.randrange(bound) / 100,
        lambda: rng.randrange(bound) / 7,
        lambda: rng.randrange(bound) * -1e-7,
        lambda: rng.randrange(bound) + 2**53,
        lambda: rng.randrange(bound) + 9 * 10**18,
        lambda: rng.randrange(6) + 10**8 - 3,
        lambda: make_hex(rng, length),
        lambda: make_hex(rng, length).upper(),
        lambda: make_uuid(rng),
        lambda: f"req_{make_hex(rng, length)}{rng.choice(['', '', 'Z'])}",
        lambda: f"{rng.randrange(bound):0{width}d}",
        lambda: f"{rng.randrange(bound)}.{rng.randrange(100):02d}",
        lambda: f"{words[0]}-{rng.randrange(bound)}",
        lambda: f"{words[0]}{rng.randrange(bound)}",
        lambda: f"{rng.choice(words)} {rng.randrange(bound)} {rng.choice(words)}",
        lambda: f"{rng.randrange(bound)}{rng.choice(['ms', 's', 'µs'])}",
        lambda: f"{rng.randrange(bound)}{rng.choice(['B', 'kB', 'MiB'])}",
        lambda: f"10.{rng.randrange(2)}.{rng.randrange(3)}.{rng.randrange(min(bound, 300))}",
        lambda: f"2001:db8::{rng.randrange(min(bound, 65536)):x}:{rng.randrange(4)}",
    ])


def format_logfmt_value(value):
    text = format_value(value)
    return json.dumps(text, ensure_ascii=False) if any(character in text for character in ' "=\n\\') else text


def nest_members(members):
    result = {}
    for key, value in members:
        parent, _, leaf = key.partition(".")
        if leaf and isinstance(result.get(parent, {}), dict):
            result[parent] = result.get(parent, {}) | {leaf: value}
        else:
            result[key] = value
    return result


class Service:
    def __init__(self, rng, name, has_conflicts):
        self.rng, self.name, self.has_conflicts = rng, name, has_conflicts
        self.format = rng.choice(FORMATS)
        self.members = self.define_members(rng.randint(2, 7))
        if rng.random() < 0.3:
            self.members.append((rng.choice(RESERVED_KEYS), lambda: rng.choice(["ERROR", "info", "cart"]), 0.3))
        self.fields = self.define_members(rng.randint(0, 3))
        self.labels = [(key, rng.sample(WORDS, rng.choice([1, 1, 3])))
                       for key in rng.sample(["host", "zone", "status", "app", "user", "service", "level"], 2)]
        self.templates = [[(rng.choice(WORDS) if rng.random() < 0.65 else make_value_generator(rng),
                            rng.choice([" "] * 8 + ["", ": ", "=", ",", "-", "_", ".", '"', "  ", "\t"]))
                           for _ in range(rng.choice([2, 4, 7, 12, 12, 70]))] for _ in range(rng.choice([1, 3, 10]))]
        self.odd_rate, self.odd_values = rng.choice([0, 0, 1e-3, 0.05]), rng.sample(ODD_VALUES, rng.choice([1, 2, 10]))
        self.damage_rate, self.damage_kind = rng.choice([0, 0, 1e-3, 0.02]), rng.randrange(8)
        self.resolution_ns = rng.choice([1, 1000, 10**6, SECOND_NS])
        self.json_options = {"ensure_ascii": rng.random() < 0.3, "separators": rng.choice([(",", ":"), (", ", ": ")])}
        self.levels = rng.choice([["info"], ["info"] * 8 + ["error", "warn"], ["INFO", "ERROR", None], [None]])
        self.frames = [f"\tat com.{rng.choice(WORDS)}(File.java:{rng.randrange(999)}) {make_value_generator(rng)()}"
                       for _ in range(30)] + ["", "}", "x"]

    def define_members(self, count):
        """Returns tuples of a key, a generator of its values, and the fraction of the lines that have it."""
        def make_generator():
            if not self.has_conflicts:
                return make_value_generator(self.rng)
            values = self.rng.sample(CONFLICTING_VALUES, self.rng.randint(1, 3))
            return lambda: self.rng.choice(values)

        return [(key, make_generator(), self.rng.choice([1, 1, 1, 0.9, 0.3, 0.01]))
                for key in self.rng.sample(CONFLICTING_KEYS if self.has_conflicts else KEYS, count)]

    def make_members(self, definitions):
        return [(key, self.rng.choice(self.odd_values) if self.rng.random() < self.odd_rate else generate_value())
                for key, generate_value, fraction in definitions if self.rng.random() < fraction]

    def make_text(self):
        template = self.templates[int(self.rng.random() ** 4 * len(self.templates))]
        return "".join(f"{item() if callable(item) else item}{separator}" for item, separator in template)[:-1] or "x"

    def make_message(self, line_format, members):
        rng, text = self.rng, self.make_text()
        if line_format.endswith("json"):
            # Joined one by one, so that a key can repeat.
            texts = [json.dumps(nest_members([member]), **self.json_options)[1:-1]
                     for member in [("msg", text[:60]), *members]]
            return "{" + self.json_options["separators"][0].join(texts) + "}"
        if line_format.endswith("logfmt"):
            return " ".join(f"{key}={format_logfmt_value(value)}" for key, value in [("msg", text[:40]), *members])
        if line_format == "trace":
            return "\n".join([text, *rng.sample(self.frames, rng.choice([0, 2, 14, 20]))])
        if line_format == "access":
            return (f'10.{rng.randrange(2)}.0.{rng.randrange(256)} - - "GET /{rng.choice(WORDS)}/{rng.randrange(50)} '
                    f'HTTP/1.1" {rng.choice([200, 200, 404, 500])} {rng.randrange(5000)}')
        return None if line_format == "bare_event" else text

    def make_line(self, timestamp_ns):
        rng = self.rng
        line_format = rng.choice(FORMATS[:-1]) if self.format == "mixed" else self.format
        members, fields = self.make_members(self.members), self.make_members(self.fields)
        damage_kind = self.damage_kind if rng.random() < self.damage_rate else None
        if damage_kind == 0 and members:
            members.append((members[0][0], rng.choice(WORDS)))
        elif damage_kind == 1:
            rng.shuffle(members)
        message = self.make_message(line_format, members)
        if line_format.endswith("event"):
            fields = [member for member in members if message or member[0] not in ("message", "msg", "log")]
        if damage_kind and message:
            message = [message, message[:rng.randint(1, len(message))], " " + message, message + " trailing",
                       message + "\n", self.make_text(), message + " pad 12" * 200][damage_kind - 1]
        labels = {key: rng.choice(values) for key, values in self.labels} if line_format.startswith("stream") else None
        return Line(timestamp_ns // self.resolution_ns * self.resolution_ns, self.name, message, fields, labels,
                    rng.choice(self.levels))


def skew_timestamp(rng, timestamp_ns):
    """Makes a few lines late or early, some of them on a bucket's bound, and dates others in the future."""
    if rng.random() < 0.02:
        timestamp_ns += rng.choice([-5, -70, -400, -3600, 30, 600]) * SECOND_NS
        timestamp_ns -= timestamp_ns % rng.choice([1, SECOND_NS, 60 * SECOND_NS])
    return timestamp_ns + (FUTURE_NS - PAST_NS if rng.random() < 0.04 else 0)


def generate_batches(seed, batch_count, batch_line_count, has_conflicts):
    """Yields lists of lines, in approximate time order. A few services have most of them."""
    rng = random.Random(seed)
    services = [Service(rng, f"s{index}", has_conflicts) for index in range(16)]
    weights = [(index + 1) ** -1.1 for index in range(len(services))]
    interval_ns = DURATION_NS // (batch_count * batch_line_count)
    for batch_index in range(batch_count):
        yield [service.make_line(skew_timestamp(rng, PAST_NS + index * interval_ns + rng.randrange(1000)))
               for index, service in enumerate(rng.choices(services, weights, k=batch_line_count),
                                               batch_index * batch_line_count)]


def encode_requests(lines):
    """Returns the body for each path that has lines."""
    events, streams = [], []
    for line in lines:
        if line.labels is None:
            head = {"timestamp": line.timestamp_ns, "service": line.service, "level": line.level,
                    "message": line.message}
            # A field may repeat a key of `head`.
            objects = [{key: value for key, value in head.items() if value}, nest_members(line.fields)]
            events.append("{" + ",".join(json.dumps(members)[1:-1] for members in objects if members) + "}")
        else:
            metadata = {key: format_value(value) for key, value in line.fields}
            streams.append({"stream": line.labels | {"service_name": line.service},
                            "values": [[str(line.timestamp_ns), line.message, metadata]]})
    bodies = {"/api/v1/insert": "\n".join(events), "/loki/api/v1/push": streams and json.dumps({"streams": streams})}
    return {path: body.encode() for path, body in bodies.items() if body}
