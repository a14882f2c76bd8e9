#include "query/pipeline/stages.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <set>

#include "common/result.h"
#include "query/logql/literals.h"
#include "query/patterns/signature_classifier.h"
#include "query/pipeline/capture_matcher.h"
#include "query/pipeline/regex_limits.h"
#include "query/template/line_template.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// An operating system command, such as a hyperlink, ends with BEL or with ESC and a backslash.
const re2::LazyRE2 kControlSequence = {
    R"((?:\x1b\[|\x{9b})[0-?]*[ -/]*[@-~]|\x1b\][^\x07\x1b]*(?:\x07|\x1b\\)|\x1b[()][0-9A-Z])"};

constexpr std::string_view kTemplateError = "TemplateFormatErr";

// Checks the capture names of a regexp or pattern stage.
void check_capture_names(const std::vector<std::string>& names, std::string_view stage, std::string_view example) {
  if (names.empty()) throw_failure(ErrorCode::kBadRequest, "{} has no named capture such as {}", stage, example);
  std::set<std::string_view> distinct_names;
  for (const std::string& name : names) {
    if (!distinct_names.insert(name).second) {
      throw_failure(ErrorCode::kBadRequest, "{} has the duplicate capture name '{}'", stage, name);
    }
  }
}

// Returns std::nullopt after setting __error__.
std::optional<std::string_view> expand_template(const LineTemplate& line_template, LogLine& line) {
  const Result<std::string> text = line_template.expand_line(line);
  if (text) return line.store_text(*text);
  line.set_error(kTemplateError, text.get_error().message);
  return std::nullopt;
}

void rename_label(LogLine& line, std::string_view source, std::string_view name) {
  const std::optional<std::string_view> value = line.find_label_value(source);
  if (!value) return;
  const bool is_null = !line.find_quantity_text(source);
  line.remove_labels([&](std::string_view label_name, std::string_view) { return is_label_named(label_name, source); });
  line.set_label(name, *value, is_null);
}

struct StageCompiler {
  RegexCompiler& compiler;
  const ParserHints& hints;

  LineStage operator()(const logql::LabelFilter& filter) const {
    return [predicate = LabelPredicate(filter, compiler)](LogLine& line) { return predicate.matches_line(line); };
  }

  LineStage operator()(const logql::LineFilter& filter) const {
    return [predicate = MessagePredicate(filter, compiler)](LogLine& line) { return predicate.matches_line(line); };
  }

  LineStage operator()(const logql::JsonStage& stage) const { return make_json_stage(stage, hints); }
  LineStage operator()(const logql::LogfmtStage& stage) const { return make_logfmt_stage(stage, hints); }
  LineStage operator()(const logql::SignatureStage& stage) const { return make_signature_stage(stage); }
  LineStage operator()(const logql::UnpackStage&) const { return make_unpack_stage(hints); }

  LineStage operator()(const logql::RegexpStage& stage) const {
    return make_regexp_stage(stage, compiler.compile_regex(stage.expression, /*dot_matches_newline=*/false));
  }

  LineStage operator()(const logql::PatternStage& stage) const {
    LinePattern pattern(stage.pattern);
    std::vector<std::string> names;
    for (const LinePattern::Capture& capture : pattern.get_captures()) {
      if (capture.name != "_") names.push_back(capture.name);
    }
    check_capture_names(names, fmt::format("pattern `{}`", stage.pattern), "<name>");
    std::vector<uint8_t> is_needed;
    for (const LinePattern::Capture& capture : pattern.get_captures()) {
      is_needed.push_back(capture.name != "_" && hints.may_read_label(capture.name) ? 1 : 0);
    }
    while (!is_needed.empty() && is_needed.back() == 0) is_needed.pop_back();
    pattern.keep_captures(is_needed.size());
    return [pattern = std::move(pattern), is_needed = std::move(is_needed)](LogLine& line) {
      line.begin_parsing();
      if (line.get_message().empty()) return true;
      pattern.match_text(line.get_message(), [&](const LinePattern::Capture& capture, std::string_view value) {
        if (is_needed[&capture - pattern.get_captures().data()] != 0) line.add_captured_label(capture.name, value);
      });
      return true;
    };
  }

  LineStage operator()(const logql::ProjectionStage& stage) const {
    std::vector<LabelPredicate> matchers;
    matchers.reserve(stage.matchers.size());
    for (const logql::LabelFilter& matcher : stage.matchers) matchers.emplace_back(matcher, compiler);
    return [matchers = std::move(matchers), is_keep = stage.is_keep](LogLine& line) {
      const auto is_listed = [&](std::string_view name, std::string_view value) {
        WorkGuard::count_work(matchers.size() * name.size());
        return (is_keep && (name == kErrorLabel || name == kErrorDetailsLabel)) ||
               std::ranges::any_of(matchers, [&](const LabelPredicate& matcher) {
                 return (is_label_named(name, matcher.get_name()) || line.is_shown_as(name, matcher.get_name())) &&
                        matcher.matches_value(value);
               });
      };
      line.remove_labels(is_listed, /*removes_listed=*/!is_keep);
      return true;
    };
  }

  LineStage operator()(const logql::LineFormatStage& stage) const {
    return [line_template = LineTemplate(stage.template_text)](LogLine& line) {
      if (const std::optional<std::string_view> text = expand_template(line_template, line)) line.set_message(*text);
      return true;
    };
  }

  LineStage operator()(const logql::LabelFormatStage& stage) const {
    std::vector<LineTemplate> templates;
    for (const auto& assignment : stage.assignments) {
      if (assignment.is_template) templates.emplace_back(assignment.source);
    }
    return [assignments = stage.assignments, templates = std::move(templates)](LogLine& line) {
      absl::InlinedVector<std::optional<std::string_view>, 4> values;
      size_t template_index = 0;
      for (const auto& assignment : assignments) {
        if (!assignment.is_template) {
          rename_label(line, assignment.source, assignment.name);
          continue;
        }
        // As in Loki, all the templates of a stage see the labels that its first template sees.
        while (values.size() < templates.size()) values.push_back(expand_template(templates[values.size()], line));
        if (const auto value = values[template_index++]) line.set_label(assignment.name, *value);
      }
      return true;
    };
  }

  LineStage operator()(const logql::DecolorizeStage&) const {
    return [](LogLine& line) {
      if (line.get_message().find_first_of("\x1b\x9b") == std::string_view::npos) return true;
      const std::string_view text = line.get_message();
      WorkGuard::reserve_bytes(2 * text.size());
      std::string message;
      message.reserve(text.size());
      size_t offset = 0;
      for (re2::StringPiece match; match_regex(*kControlSequence, text, RE2::UNANCHORED, {&match, 1}, offset);
           offset = match.end() - text.data()) {
        message.append(text.data() + offset, match.begin());
      }
      if (offset > 0) line.set_message(line.store_text(message.append(text.substr(offset))), /*is_same_event=*/true);
      return true;
    };
  }

  LineStage operator()(const logql::UnwrapStage& stage) const {
    return [stage](LogLine& line) {
      const std::string_view value = line.find_quantity_text(stage.name).value_or("");
      if (value.empty()) return false;
      const std::optional<double> sample = logql::convert_sample(stage, value);
      if (!sample) line.set_conversion_error("SampleExtractionErr", stage.conversion, value);
      line.set_sample(stage.name, sample.value_or(0));
      return true;
    };
  }
};

// Adds the labels that a stage reads. Matchers of drop and keep read only the label that they decide on.
struct HintCollector {
  ParserHints& hints;

  void operator()(const logql::LabelFilter& filter) const {
    if (filter.operands.empty() && !filter.is_in_selector) hints.names.push_back(filter.name);
    std::ranges::for_each(filter.operands, *this);
  }
  void operator()(const logql::UnwrapStage& stage) const { hints.names.push_back(stage.name); }
  void operator()(const logql::LineFormatStage& stage) const {
    const LineTemplate line_template(stage.template_text);
    std::ranges::copy(line_template.get_label_names(), std::back_inserter(hints.names));
    hints.is_complete &= !line_template.reads_all_labels();
    hints.reads_clock |= line_template.reads_clock();
  }
  void operator()(const logql::LabelFormatStage& stage) const {
    for (const auto& assignment : stage.assignments) {
      if (assignment.is_template) {
        (*this)(logql::LineFormatStage{assignment.source});
      } else {
        hints.names.push_back(assignment.source);
      }
    }
  }
  void operator()(const auto&) const {}
};

}  // namespace

LineStage make_regexp_stage(const logql::RegexpStage& stage, std::shared_ptr<const RE2> regex) {
  std::vector<int> group_indexes;
  std::vector<std::string> names;
  for (const auto& [index, name] : regex->CapturingGroupNames()) {
    group_indexes.push_back(index);
    names.push_back(logql::sanitize_label_name(name));
  }
  check_capture_names(names, fmt::format("regexp `{}`", stage.expression), "(?P<name>.*)");
  return [matcher = CaptureMatcher(std::move(regex), group_indexes.back() + 1), group_indexes,
          names = std::move(names)](LogLine& line) mutable {
    line.begin_parsing();
    const std::span<const re2::StringPiece> groups = matcher.find_groups(line.get_message());
    for (size_t index = 0; index < names.size() && !groups.empty(); ++index) {
      const re2::StringPiece group = groups[group_indexes[index]];
      line.add_captured_label(names[index], {group.data(), group.size()});
    }
    return true;
  };
}

ParserHints make_parser_hints(const logql::LogQuery& query) {
  ParserHints hints{query.output_labels.value_or(std::vector<std::string>()), query.output_labels.has_value()};
  for (const logql::Stage& stage : query.stages) std::visit(HintCollector{hints}, stage);
  std::ranges::sort(hints.names);
  hints.names.erase(std::ranges::unique(hints.names).begin(), hints.names.end());
  // A second suffix, or a number, depends on which other names are taken, also by parsed labels.
  const auto depends_on_other_labels = [](std::string_view name) {
    return may_be_renamed_label(name) &&
           (absl::ascii_isdigit(name.back()) || may_be_renamed_label(name.substr(0, name.rfind('_'))));
  };
  if (query.dialect == logql::Dialect::kNative && std::ranges::any_of(hints.names, depends_on_other_labels))
    hints.is_complete = false;
  const auto keep_spelling = [&](std::string_view name) {
    hints.unfolded_names.emplace(name);
    if (name.ends_with(kConflictSuffix))
      hints.unfolded_names.emplace(name.substr(0, name.size() - kConflictSuffix.size()));
  };
  std::ranges::for_each(hints.names, keep_spelling);
  std::ranges::for_each(query.non_ascii_names, keep_spelling);
  std::ranges::for_each(query.list_projected_names(), keep_spelling);
  return hints;
}

LineStage compile_stage(const logql::Stage& stage, RegexCompiler& compiler, const ParserHints& hints) {
  return std::visit(StageCompiler{compiler, hints}, stage);
}

}  // namespace wintrail
