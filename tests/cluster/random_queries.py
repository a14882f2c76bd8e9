"""Seeded random LogQL for test_differential.py. Its texts and labels come from stored lines, so that many match."""

import json
import re

from random_lines import KEYS, ODD_VALUES, WORDS, format_value, nest_members

BUILT_IN_NAMES = ("level detected_level service service_name msg message level_raw service_raw app __error__ "
                  "level_extracted").split()
CAPTURE_NAMES = "x y status host level pod_name service service_name detected_level level_raw msg".split()
TEMPLATES = ["{{.%s}} {{.%s}}", "{{.%s | lower}}{{.%s | trunc 2}}", "{{if .%s}}y{{else}}{{.%s}}{{end}}",
             "{{div 600 (int .%s)}}{{/* %s */}}", '{{.%s | default "none"}}{{/* %s */}}']


def quote_text(text):
    return json.dumps(text, ensure_ascii=False)


def escape_regex(text):
    return re.sub(r"([\\.^$*+?()\[\]{}|])", r"\\\1", text).replace("\n", "\\n").replace("\t", "\\t")


class QueryGenerator:
    def __init__(self, rng, lines):
        """`lines` are those of one service."""
        self.rng, self.lines = rng, lines
        self.added_names = []

    def pick_text(self):
        rng, line = self.rng, self.rng.choice(self.lines)
        text = line.message or json.dumps(nest_members(line.fields), separators=(",", ":"), ensure_ascii=False)
        mode = rng.random()
        if mode < 0.15:
            return rng.choice(WORDS)
        token_regex = rng.choice([r"[A-Za-z]+", r"\w+", r"\S+", r"\D+", r"[0-9a-f-]{8,}", r"\d+", r"\w+\W+\w+"])
        if mode < 0.6 and (tokens := re.findall(token_regex, text)):
            token = rng.choice(tokens)[:80]
            return token if rng.random() < 0.7 else token[rng.randrange(2):len(token) - rng.randrange(2)] or token
        start = rng.randrange(len(text))
        return text[start:start + rng.choice([1, 2, 3, 5, 8, 12, 20, 45])]

    def pick_label(self):
        """Returns a name and a value."""
        rng = self.rng
        if self.added_names and rng.random() < 0.6:
            return rng.choice(self.added_names), rng.choice([self.pick_text(), "200", ""])
        line = rng.choice(self.lines)
        members = [*line.fields, *(line.labels or {}).items(),
                   *re.findall(r'([\w.-]+)(?:=|": ?)"?([^ ",}]*)', line.message or "")[:12]]
        if rng.random() < 0.2 or not members:
            values = ["", "error", "ERROR", "info", "unknown", "cart", line.service, "JSONParserErr"]
            members = [(rng.choice(KEYS + BUILT_IN_NAMES * 2), rng.choice(values))]
        key, value = rng.choice(members)
        return "_" * key[0].isdigit() + re.sub(r"[.-]", "_", key), format_value(value)

    def pick_name(self):
        return self.pick_label()[0]

    def make_regex(self, capture_names=()):
        rng, names, parts = self.rng, list(capture_names), []
        for token in re.findall(r"\d+|[A-Za-z]+|.", self.pick_text(), re.S)[:12]:
            part = escape_regex(token)
            if token.isdigit():
                choices = [r"\d+", r"\d*", r"\d{%d}" % len(token), r"[0-4]\d*", token[0] + r"\d*", r"\w+", "[0-9a-f]+",
                           r"\d+?", r"\d", r"\d{2,}", ".*", "[^ ]+"]
            elif token.isalpha():
                choices = [r"\w+", "[a-z]+", "[a-f]*", ".*", ".+?", f"(?:{part}|{rng.choice(WORDS)})", part + "?",
                           f"(?:{part})?", r"\S+", r"\D+"]
            else:
                choices = [".", r"\W", r"\s*", part + "?", "[^a-z]", r"\b" + part]
            part = rng.choice(choices) if rng.random() < 0.4 else part
            parts.append(f"(?P<{names.pop()}>{part})" if names and rng.random() < 0.5 else part)
        parts += [f"(?P<{name}>{rng.choice(['.', '.{0,3}', '[0-9]*', '[^ ]*', '[a-z]*'])})" for name in names]
        return rng.choice(["", "", r"\b", "^"]) + "".join(parts) + rng.choice(["", "", r"\b", "$"])

    def make_pattern(self, capture_names=()):
        rng, names = self.rng, list(capture_names)
        tokens = re.findall(r"\w+|[^\w<>]+", (rng.choice(self.lines).message or "a b c")[:200].split("<")[0])
        first_index = rng.choice([0, rng.randint(0, len(tokens))])
        parts = ["<_>"] if first_index else []
        for token in tokens[first_index:first_index + rng.choice([2, 4, 9, 40])]:
            is_capture = rng.random() < (0.85 if any(map(str.isdigit, token)) else 0.1)
            if is_capture and not (parts and parts[-1].startswith("<")):
                token = f"<{names.pop() if names and rng.random() < 0.7 else '_'}>"
            parts.append(token)
        if not parts or not parts[-1].startswith("<"):
            parts.append(f"<{names.pop()}>" if names else rng.choice(["<_>", "<_>", ""]))
        return "".join(parts)

    def make_line_filter(self):
        """Returns the stage, and its predicate of a message if Python can evaluate it."""
        rng = self.rng
        is_negated, mode = rng.random() < 0.25, rng.random()
        contains, matches, has_pattern = ("!=", "!~", "!>") if is_negated else ("|=", "|~", "|>")
        if mode < 0.4:
            texts = [self.pick_text() for _ in range(1 if is_negated else rng.choice([1, 1, 1, 2, 3]))]
            return (f" {contains} {' or '.join(map(quote_text, texts))}",
                    lambda message: any(text in message for text in texts) != is_negated)
        if mode < 0.5:
            word_regex = re.compile(rf"\b{escape_regex(self.pick_text())}\b", re.ASCII)
            return (f" {matches} {quote_text(word_regex.pattern)}",
                    lambda message: bool(word_regex.search(message)) != is_negated)
        text = rng.choice([str, str.lower, str.upper])(rng.choice([self.pick_text(), self.pick_label()[1] or "x"]))
        literal = escape_regex(text)
        field_regex = rng.choice(["(?i)" + literal, rf"\b{literal}\b"])
        scope = rng.choice(["", ", service, level", ", " + quote_text(self.pick_name())])
        address = rng.choice(["10.0.0.0/24", "10.1.0.5-10.1.2.20", "10.0.0.1", "2001:db8::/112", "::/0"])
        return rng.choice([*[f" {matches} {quote_text('(?i)' + literal)}"] * 2,
                           *[f" {matches} {quote_text(self.make_regex())}"] * 3,
                           f" {has_pattern} {quote_text(self.make_pattern())}",
                           f' {contains} ip("{address}")',
                           f" {contains} any_field({quote_text(text)}{scope})",
                           f" {matches} any_field({quote_text(field_regex)}{scope})"]), None

    def make_label_filter(self, depth=0):
        rng = self.rng
        if depth < 2 and rng.random() < 0.15:
            operands = [self.make_label_filter(depth + 1) for _ in range(2)]
            return f"({rng.choice([' and ', ' or ']).join(operands)})"
        name, value = self.pick_label()
        if rng.random() < 0.1:
            value = format_value(rng.choice(ODD_VALUES + [""] * 10))
        comparison, mode = rng.choice([">", ">=", "<", "<=", "==", "!="]), rng.random()
        if re.fullmatch(r"-?\d+(\.\d+)?|\d+(ms|s|B|kB|MiB)", value) and rng.random() < 0.7:
            return f"{name} {comparison} {value}"
        if mode < 0.08:
            return f"{name} {comparison} {rng.choice(['0', '200', '2.5', '1s', '1kB'])}"
        if mode < 0.12:
            return f'{name} {rng.choice(["=", "!="])} ip("10.0.0.0/16")'
        if mode < 0.7:
            return f"{name}{rng.choice(['=', '=', '!='])}{quote_text(value)}"
        literal = escape_regex(value)
        expression = rng.choice([".+", ".*", r"\d+", escape_regex(value[:2]) + ".*", ".*" + escape_regex(value[-2:]),
                                 "(?i)" + literal, literal + "|", literal + "|404"])
        return f"{name}{rng.choice(['=~', '!~'])}{quote_text(expression)}"

    def make_parser(self):
        rng = self.rng
        message, mode = rng.choice(self.lines).message or "{", rng.random()
        if mode >= 0.65:
            names = rng.sample(CAPTURE_NAMES, 2)
            self.added_names += names
            if mode < 0.83:
                return f" | regexp {quote_text(self.make_regex(names))}"
            return f" | pattern {quote_text(self.make_pattern(names))}"
        parser = rng.choice(["json", "logfmt"])
        if rng.random() < 0.9:
            parser = "json" if message.startswith("{") else "logfmt" if message.startswith("msg=") else parser
        if rng.random() < 0.75:
            return f" | {parser}"
        name, key = rng.choice(["x", "status", "host", "level"]), self.pick_name()
        self.added_names.append(name)
        path = rng.choice([key, key, key.replace("_", ".")]) if key.isascii() and key[0] != "_" else "status"
        return f" | {parser} {name}={quote_text(path)}"

    def make_stage(self):
        rng = self.rng
        mode, template = rng.random(), quote_text(rng.choice(TEMPLATES) % (self.pick_name(), self.pick_name()))
        if mode < 0.55:
            return " | " + self.make_label_filter()
        if mode < 0.63:
            return self.make_parser()
        if mode < 0.7:
            return rng.choice([' | __error__=""', ' | __error__!=""', " | drop __error__, __error_details__"])
        if mode < 0.78:
            name, source = rng.choice(["z", "z", self.pick_name()]), rng.choice([template] * 4 + [self.pick_name()])
            self.added_names.append(name)
            return f" | label_format {name}={source}"
        if mode < 0.86:
            return f" | line_format {template}" + rng.choice(["", ' |~ "^[a-z0-4]"'])
        if mode < 0.92:
            return f" | {rng.choice(['drop', 'keep'])} {self.pick_name()}, {self.pick_name()}"
        if mode < 0.95:
            self.added_names.append("signature")
            return " | signature"
        return self.make_line_filter()[0]

    def make_pipeline(self):
        """Returns the stages, and their predicates of a message if Python can evaluate them all."""
        rng = self.rng
        if rng.random() < 0.35:
            stages, predicates = zip(*(self.make_line_filter() for _ in range(rng.choice([1, 1, 1, 2, 3]))))
            return "".join(stages), predicates if all(predicates) else None
        stages = [self.make_line_filter()[0]] if rng.random() < 0.2 else []
        stages += [self.make_parser()] if rng.random() < 0.75 else []
        return "".join(stages + [self.make_stage() for _ in range(rng.choice([0, 0, 1, 1, 2, 3]))]), None

    def make_aggregation(self, range_s):
        """Returns a metric query in which QUERY stands for the log query."""
        rng = self.rng
        names = ",".join(dict.fromkeys(self.pick_name() for _ in range(rng.choice([0, 1, 1, 1, 2, 3]))))
        body = "QUERY" + rng.choice([' | __error__=""', ' | __error__=""', " | drop __error__", ""]) + f" [{range_s}s]"
        mode = rng.random()
        if mode < 0.6:
            return f"sum by ({names}) ({rng.choice(['count'] * 4 + ['bytes'])}_over_time({body}))"
        if mode < 0.66:
            return rng.choice(["count(%s)", "sum without (trace_id, status, msg) (%s)"]) % f"count_over_time({body})"
        name, value = max((self.pick_label() for _ in range(5)), key=lambda label: label[1][:1].isdigit())
        unwrapped = f"duration({name})" if value.endswith("s") else f"bytes({name})" if value.endswith("B") else name
        function = rng.choice(["sum", "max", "min", "avg", "quantile", "quantile", "first", "last", "stddev"])
        # The variance of large, close numbers depends on the order of rounding.
        bound, unwrapped = (f" | {name} < 1000000", name) if function == "stddev" else ("", unwrapped)
        body = f'QUERY{bound} | unwrap {unwrapped} | __error__="" [{range_s}s]'
        if function == "sum":
            return f"sum by ({names}) (sum_over_time({body}))"
        return f"{function}_over_time({'0.9, ' if function == 'quantile' else ''}{body}) by ({names})"
