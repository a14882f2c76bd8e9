#include "unit/query/model_pipeline.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>

namespace wintrail::model {
namespace {

using Syntax = ModelRow::Syntax;

const std::string kError = "__error__";

struct DrawnStage {
  std::string text;
  ModelStage run;
};

// `name` selects the conversion. A duration is in seconds.
std::optional<double> convert_value(const std::string& name, const std::string& value) {
  static const RE2 kQuantity(R"((-?[\d.]+(?:e3$)?)(\w*))");
  static const std::map<std::pair<std::string, std::string>, double> kFactors = {
      {{"status", ""}, 1}, {{"latency", ""}, 1},   {{"took", "ms"}, 0.001}, {{"took", "s"}, 1},
      {{"size", ""}, 1},   {{"size", "KB"}, 1000}, {{"size", "KiB"}, 1024}};
  double number = 0;
  std::string unit;
  if (!RE2::FullMatch(value, kQuantity, &number, &unit) || !kFactors.contains({name, unit}) ||
      (name == "size" && value == "1e3")) {
    return std::nullopt;
  }
  return number * kFactors.at({name, unit});
}

DrawnStage draw_matcher(SeededRandom& random, ModelQuery& query, bool is_in_selector) {
  static const std::vector<std::pair<std::string, std::vector<std::string>>> kChoices = {
      {"service", {"api", "api", "auth", "billing", "api|db", "a.*", ""}},
      {"service_name", {"api", "web", "auth|db", ".+"}},
      {"app", {"api", "auth", ".+"}},
      {"pod", {"p1", "p[01]", ""}},
      {"level", {"error", "ERROR", "", "error|warn"}},
      {"detected_level", {"unknown", "error"}},
      {"host", {"h1", ""}},
      {"trace_id", {kRareId}},
      {"状態", {"ok"}},
      {"message", {"ok", ".*timeout.*", ""}},
      {"status", {"500", "[45]..", ""}},
      {"route", {"/api/v1", "/api.*"}},
      {"user_id", {"3", "[12]"}},
      {"msg", {"ok", ".*retry.*"}},
      {"status_extracted", {"200"}},
      {"pod_extracted", {".+"}},
      {"level_extracted", {"error"}},
      {kError, {"", "", "JSONParserErr"}}};
  const auto& [name, values] =
      kChoices[random.draw_index(!is_in_selector ? kChoices.size() : random.draw_element({3, 11}))];
  const std::string value = random.draw_element(values);
  const std::string symbol = random.draw_element({"=", "=~", "=~", "!=", "!~"});
  const auto matches = [=, regex = std::make_shared<RE2>("(?s)" + value)](const std::string& actual) {
    return (symbol.ends_with('~') ? RE2::FullMatch(actual, *regex) : actual == value) != symbol.starts_with('!');
  };
  if (!is_in_selector) query.read_names.insert(name);
  const bool selects_service = is_in_selector && name == "service" && !matches("");
  return {fmt::format("{}{}`{}`", name, symbol, value), [=](ModelLine& line) {
            return matches(line.find_value(name).value_or(selects_service ? line.row.service : ""));
          }};
}

DrawnStage draw_comparison(SeededRandom& random, ModelQuery& query) {
  const auto [name, literal] = random.draw_element<std::pair<std::string, std::string>>(
      {{"status", "404"}, {"latency", "450.5"}, {"took", "200ms"}, {"size", "20KB"}});
  const std::string symbol = random.draw_element({">=", "<", "!="});
  query.read_names.insert(name);
  return {name + symbol + literal, [=, bound = convert_value(name, literal).value_or(0)](ModelLine& line) {
            const std::optional<std::string> value = line.find_value(name);
            if (!value || line.is_null_field(name)) return false;
            if (const std::optional<double> number = convert_value(name, *value)) {
              return symbol == ">=" ? *number >= bound : symbol == "<" ? *number < bound : *number != bound;
            }
            if (line.query.is_loki) line.parsed.emplace(kError, "LabelFilterErr");
            return line.query.is_loki;
          }};
}

DrawnStage draw_label_filter(SeededRandom& random, ModelQuery& query, int depth) {
  if (random.draw_bool(0.3)) return draw_comparison(random, query);
  if (random.draw_bool(0.05)) {
    query.read_names.insert("ip");
    return {"ip=ip(`10.0.1.0/24`)", [](ModelLine& line) {
              return line.get_value("ip").starts_with("10.0.1.") ||
                     (line.query.is_loki && line.parsed.contains(kError));
            }};
  }
  if (depth == 0 || random.draw_bool(0.6)) return draw_matcher(random, query, /*is_in_selector=*/false);
  const DrawnStage left = draw_label_filter(random, query, depth - 1);
  const DrawnStage right = draw_label_filter(random, query, depth - 1);
  const bool is_and = random.draw_bool(0.3);
  return {fmt::format("({} {} {})", left.text, is_and ? "and" : "or", right.text), [=](ModelLine& line) {
            const bool matches_left = left.run(line);
            return is_and ? right.run(line) && matches_left : matches_left || right.run(line);
          }};
}

DrawnStage draw_line_filter(SeededRandom& random) {
  const bool is_regex = random.draw_bool(0.4);
  const bool is_negated = random.draw_bool(0.3);
  const bool searches_fields = random.draw_bool(0.4);
  const std::string operand =
      is_regex
          ? random.draw_element<std::string>({fmt::format(R"(\b{}\b)", kRareId), "(?i)error", "^h[12]$", R"(50\d)"})
          : random.draw_element({"timeout", "status", "500", "h1", "3577b", "\"host\":\"h", "api", "p1"});
  return {fmt::format("{}{} {}`{}`{}", is_negated ? '!' : '|', is_regex ? '~' : '=',
                      searches_fields ? "any_field(" : "", operand, searches_fields ? ")" : ""),
          [=, regex = std::make_shared<RE2>(is_regex ? operand : RE2::QuoteMeta(operand))](ModelLine& line) {
            bool is_found = !(searches_fields && line.is_text_derived) && RE2::PartialMatch(line.text, *regex);
            for (const Member& field : line.row.fields)
              is_found |= searches_fields && RE2::PartialMatch(field.value, *regex);
            for (const auto& [name, value] : line.row.stream)
              is_found |= searches_fields && RE2::PartialMatch(value, *regex);
            return is_found != is_negated;
          }};
}

// Returns the members that the parser finds, or std::nullopt if the query makes no use of the parser.
std::optional<std::vector<Member>> start_parser(ModelLine& line, bool is_json) {
  if (line.query.is_grouped && line.query.read_names.empty()) return std::nullopt;
  line.has_run_parser = true;
  return (line.row.syntax >= Syntax::kJson) == is_json ? line.row.members : std::vector<Member>();
}

// The model's rows have no markers, like those of release 0.4.0.
bool is_event(const ModelLine& line) {
  return line.row.stream.empty() && (!line.row.fields.empty() || !line.row.level.empty());
}

bool is_skipped_json(const Member& member) {
  return !member.is_string && (member.value == "null" || member.value[0] == '[');
}

// Of several fields with one name, the last that `json` does not skip remains.
void hide_skipped_fields(ModelLine& line) {
  Labels fields;
  for (const Member& field : line.row.fields) {
    const std::string name = field.get_label_name();
    if (line.fields.contains(name) && !is_skipped_json(field)) fields[name] = field.value;
  }
  line.fields = fields;
}

void add_event_members(ModelLine& line) {
  const bool is_envelope = line.row.syntax == Syntax::kJson;
  std::set<std::string> names;
  for (const Member& field : line.row.fields) {
    const std::string name = field.get_label_name();
    if (is_envelope || is_skipped_json(field) || !names.insert(name).second) continue;
    const bool is_folded = line.query.is_loki && !absl::ascii_isascii(name[0]);
    if (line.fields.contains(name) && !is_folded) {
      line.fields[name] = field.value;
      line.parsed_field_names.insert(name);
      continue;
    }
    line.fields.erase(name);
    if (!is_folded || line.query.read_names.contains(name) || line.query.grouping_names.contains(name)) {
      line.parsed.emplace(name, field.value);
    } else if (!line.parsed.contains("状態")) {
      line.parsed.emplace("__", field.value);
    }
  }
  for (const std::string name : {"message", "msg"}) {
    if (line.query.read_names.contains(name) && !line.is_text_derived &&
        (name == "msg" ? !is_envelope : line.query.is_loki) && line.parsed.emplace(name, line.text).second) {
      line.message_names.insert(name);
    }
  }
}

// Returns false if the event has no field with `path`.
bool extract_event_field(ModelLine& line, const std::string& name, const std::string& path) {
  const auto field = std::ranges::find(line.row.fields, path, &Member::path);
  if (field == line.row.fields.end()) {
    const bool is_message_json = line.row.syntax >= Syntax::kJson && !line.is_text_derived;
    if (!is_message_json && !line.parsed_field_names.contains(name)) line.fields.erase(name);
    return false;
  }
  const std::string value = field->value == "null" ? "" : field->value;
  if (line.fields.contains(name) && line.fields.at(name) == value) {
    line.parsed_field_names.insert(name);
  } else {
    line.remove_label(name);
    line.parsed[name] = value;
  }
  return true;
}

bool extract_all_members(ModelLine& line, bool is_json) {
  const std::optional<std::vector<Member>> members = start_parser(line, is_json);
  if (!members) return true;
  if (is_json && is_event(line)) hide_skipped_fields(line);
  if (is_json && line.is_text_derived) return add_event_members(line), true;
  std::set<std::string> missing_names = line.query.read_names;
  for (const Member& member : *members) {
    const bool is_skipped = is_json ? is_skipped_json(member) : member.value.empty();
    const std::string name = member.get_label_name();
    if (!is_skipped && line.add_parsed_label(name, member.value)) missing_names.erase(name);
  }
  if (is_json && is_event(line)) return add_event_members(line), true;
  const bool has_stopped_early = line.query.is_grouped && missing_names.empty();
  const bool is_valid = line.row.syntax == Syntax::kJson || line.row.syntax == Syntax::kNoMessage;
  if (is_json && !is_valid && !has_stopped_early) line.parsed[kError] = "JSONParserErr";
  return true;
}

bool extract_named_members(ModelLine& line, bool is_json) {
  const std::optional<std::vector<Member>> members = start_parser(line, is_json);
  if (!members) return true;
  const bool reads_event = is_json && is_event(line);
  if (is_json && !reads_event && line.row.syntax < Syntax::kJson) {
    line.parsed[kError] = "JSONParserErr";
    return true;
  }
  for (const auto& [name, path] : Labels{{"status", "status"}, {"latency", "latency"}, {"route", "user/id"}}) {
    const auto member = std::ranges::find(*members, path, &Member::path);
    if (reads_event && (line.is_text_derived || member == members->end()) && extract_event_field(line, name, path))
      continue;
    if (member != members->end()) {
      line.add_parsed_label(name, is_json && member->value == "null" ? "" : member->value,
                            /*replaces_parsed_label=*/true);
    } else if (line.query.is_loki && !line.fields.contains(name)) {
      line.parsed.emplace(name, "");
    }
  }
  return true;
}

bool extract_words(ModelLine& line) {
  line.has_run_parser = true;
  if (line.row.syntax != Syntax::kPlain) return true;
  const std::vector<std::string> words = absl::StrSplit(line.text, ' ');
  for (size_t index = 1; const char* name : {"route", "status", "took"}) line.add_parsed_label(name, words[index++]);
  return true;
}

DrawnStage draw_parser(SeededRandom& random) {
  const bool is_json = random.draw_bool(0.6);
  if (random.draw_bool(0.15)) {
    return {random.draw_element({"| pattern `GET <route> <status> <took> <_>`",
                                 R"(| regexp `^GET (?P<route>\S*) (?P<status>\S*) (?P<took>\S*)`)"}),
            extract_words};
  }
  if (random.draw_bool(0.2)) {
    return {is_json ? "| json status, latency, route=`user.id`" : "| logfmt status, latency, route=`user_id`",
            [=](ModelLine& line) { return extract_named_members(line, is_json); }};
  }
  return {is_json ? "| json" : "| logfmt", [=](ModelLine& line) { return extract_all_members(line, is_json); }};
}

DrawnStage draw_projection(SeededRandom& random, ModelQuery& query) {
  const bool is_keep = random.draw_bool(0.4);
  std::set<std::string> names;
  while (names.size() < 3)
    names.insert(random.draw_element({"status", "latency", "host", "pod", "level", "service", "service_name"}));
  if (is_keep) query.kept_names.insert(names.begin(), names.end());
  return {fmt::format("| {} {}", is_keep ? "keep" : "drop", fmt::join(names, ",")), [=](ModelLine& line) {
            for (Labels* labels : {&line.stream, &line.fields, &line.parsed}) {
              std::erase_if(*labels, [&](const auto& label) {
                return label.first != kError && names.contains(label.first) != is_keep;
              });
            }
            const bool has_aliases = !line.query.is_loki || line.row.stream.empty();
            if ((names.contains("service_name") || (has_aliases && names.contains("service"))) != is_keep)
              line.service.reset();
            if ((has_aliases && names.contains("level")) != is_keep) line.level.reset();
            return true;
          }};
}

DrawnStage draw_label_format(SeededRandom& random, ModelQuery& query) {
  const bool is_rename = random.draw_bool(0.5);
  query.read_names.insert("status");
  return {is_rename ? "| label_format host=status" : "| label_format host=`h{{.status | trunc 1}}`",
          [=](ModelLine& line) {
            const std::optional<std::string> status = line.find_value("status");
            if (is_rename && !status) return true;
            if (is_rename) line.remove_label("status");
            line.remove_label("host");
            line.parsed["host"] = is_rename ? status.value_or("") : "h" + status.value_or("").substr(0, 1);
            return true;
          }};
}

DrawnStage make_line_format(ModelQuery& query) {
  query.read_names.insert({"status", "host"});
  return {"| line_format `{{.host}} has status {{.status}}`", [](ModelLine& line) {
            line.text = line.get_value("host") + " has status " + line.get_value("status");
            line.is_text_derived = false;
            return true;
          }};
}

DrawnStage draw_unwrap(SeededRandom& random, ModelQuery& query) {
  const auto [name, text] = random.draw_element<std::pair<std::string, std::string>>({{"latency", "latency"},
                                                                                      {"latency", "latency"},
                                                                                      {"status", "status"},
                                                                                      {"took", "duration(took)"},
                                                                                      {"size", "bytes(size)"}});
  query.read_names.insert(query.sample_name = name);
  return {"| unwrap " + text, [=](ModelLine& line) {
            if (line.get_value(name).empty() || line.is_null_field(name)) return false;
            const std::optional<double> sample = convert_value(name, line.get_value(name));
            if (!sample) line.parsed[kError] = "SampleExtractionErr";
            line.sample = sample.value_or(0);
            return true;
          }};
}

}  // namespace

ModelLine::ModelLine(const ModelRow& stored_row, const ModelQuery& running_query)
    : row(stored_row),
      query(running_query),
      text(row.text),
      is_text_derived(row.syntax == Syntax::kNoMessage),
      service(row.service),
      level(row.level),
      stream(row.stream) {
  for (const Member& field : row.fields) {
    const std::string name = field.get_label_name();
    fields[stream.contains(name) ? name + "_extracted" : name] = field.value;
  }
  if (!query.is_loki && stream.contains("service") && stream["service"] != row.service)
    stream["service_raw"] = stream.extract("service").mapped();
  if (!query.is_loki && fields.contains("message")) fields["message_raw"] = fields.extract("message").mapped();
  for (Labels* labels : {&stream, &fields}) {
    if (!query.is_loki && labels->contains("level")) (*labels)["level"] = row.level;
  }
}

std::optional<std::string> ModelLine::find_value(const std::string& name) const {
  if (parsed.contains(name)) return parsed.at(name);
  std::string value;
  const bool has_native_names = !query.is_loki || row.stream.empty();
  if (stream.contains(name) || fields.contains(name)) {
    value = (stream.contains(name) ? stream : fields).at(name);
  } else if (name == "service_name" || (name == "service" && has_native_names)) {
    value = service.value_or("");
  } else if (name == "detected_level" || (name == "level" && has_native_names)) {
    value = level == "" && name == "detected_level" ? "unknown" : level.value_or("");
  } else if (name == "message" && has_native_names && !is_text_derived &&
             (!has_run_parser || (!query.is_loki && row.stream.empty()))) {
    value = text;
  }
  return value.empty() && !(fields.contains(name) && parsed_field_names.contains(name)) ? std::nullopt
                                                                                        : std::optional(value);
}

bool ModelLine::add_parsed_label(std::string name, const std::string& value, bool replaces_parsed_label) {
  const bool is_implicit_stream_label = row.stream.empty() && !(name == "service" ? service
                                                                : name == "level" ? level
                                                                                  : "")
                                                                   .value_or("")
                                                                   .empty();
  const bool is_taken = (is_implicit_stream_label && !(name == "level" && query.is_loki && is_event(*this))) ||
                        (name == "service" && !query.is_loki && service) || stream.contains(name) ||
                        fields.contains(name);
  if (is_taken) name += "_extracted";
  if (query.is_loki) fields.erase(name);
  if (message_names.erase(name) > 0 || replaces_parsed_label) parsed.erase(name);
  return !fields.contains(name) && parsed.emplace(name, value).second && !is_taken;
}

void ModelLine::remove_label(const std::string& name) {
  for (Labels* labels : {&stream, &fields, &parsed}) labels->erase(name);
}

std::optional<ModelLine> ModelQuery::run_stages(const ModelRow& row) const {
  if (row.tenant != tenant) return std::nullopt;
  ModelLine line(row, *this);
  if (!std::ranges::all_of(stages, [&](const ModelStage& stage) { return stage(line); })) return std::nullopt;
  return line;
}

ModelQuery draw_query(SeededRandom& random, bool has_unwrap) {
  ModelQuery query{.tenant = random.draw_element({"", "", "blue"}), .is_loki = random.draw_bool(0.5), .text = "{"};
  const auto add_stage = [&](const DrawnStage& stage, std::string_view prefix = " ") {
    query.text.append(prefix).append(stage.text);
    query.stages.push_back(stage.run);
  };
  const auto add_filters = [&](double probability) {
    // After `drop name`, != would start a matcher.
    if (random.draw_bool(probability / 2)) add_stage(draw_line_filter(random), " |= `` ");
    if (random.draw_bool(probability)) add_stage(draw_label_filter(random, query, 2), " | ");
  };
  for (uint64_t index = 0, count = random.draw_element({0, 1, 1, 2}); index < count; ++index) {
    add_stage(draw_matcher(random, query, /*is_in_selector=*/true), index > 0 ? "," : "");
  }
  query.text += "}";
  add_filters(0.3);
  if (random.draw_bool(0.05)) add_stage(draw_projection(random, query));
  for (int count = random.draw_element({0, 0, 1, 1, 1, 1, 2}); count > 0; --count) {
    add_stage(draw_parser(random));
    add_filters(0.5);
  }
  if (random.draw_bool(0.1)) add_stage(draw_label_format(random, query));
  if (random.draw_bool(0.1)) add_stage(make_line_format(query));
  if (random.draw_bool(0.1)) add_stage(draw_projection(random, query));
  add_filters(0.1);
  if (random.draw_bool(0.25)) {
    add_stage({"| drop __error__, __error_details__", [](ModelLine& line) { return line.remove_label(kError), true; }});
  }
  if (has_unwrap) add_stage(draw_unwrap(random, query));
  if (random.draw_bool(has_unwrap ? 0.6 : 0.25)) {
    query.read_names.insert(kError);
    add_stage({"| __error__=``", [](ModelLine& line) { return !line.parsed.contains(kError); }});
  }
  return query;
}

}  // namespace wintrail::model
