#include "query/pipeline/stages.h"

#include <absl/container/inlined_vector.h>
#include <re2/re2.h>

#include "common/result.h"
#include "query/logql/literals.h"
#include "query/pipeline/line_template.h"

namespace wintrail {
namespace {

struct StageCompiler {
  RegexCompiler& compiler;

  LineStage operator()(const logql::LabelFilter& filter) const {
    return [predicate = LabelPredicate(filter, compiler)](LogLine& line) {
      return predicate.matches_labels([&](std::string_view name) { return line.get_label_value(name); });
    };
  }

  LineStage operator()(const logql::LineFilter& filter) const {
    return [predicate = MessagePredicate(filter, compiler)](LogLine& line) {
      return predicate.matches_message(line.get_message());
    };
  }

  LineStage operator()(const logql::JsonStage& stage) const { return make_json_stage(stage); }
  LineStage operator()(const logql::LogfmtStage& stage) const { return make_logfmt_stage(stage); }

  LineStage operator()(const logql::RegexpStage& stage) const {
    auto regex = compiler.compile_regex(stage.expression, /*dot_matches_newline=*/false);
    std::map<int, std::string> names = regex->CapturingGroupNames();
    if (names.empty()) {
      throw_failure(ErrorCode::kBadRequest, "regexp `{}` has no named capture such as (?P<name>.*)", stage.expression);
    }
    for (auto& [index, name] : names) name = logql::sanitize_label_name(name);
    return [regex = std::move(regex), names = std::move(names)](LogLine& line) {
      absl::InlinedVector<re2::StringPiece, 16> groups(names.rbegin()->first + 1);
      const std::string_view message = line.get_message();
      if (regex->Match({message.data(), message.size()}, 0, message.size(), RE2::UNANCHORED, groups.data(),
                       static_cast<int>(groups.size()))) {
        for (const auto& [index, name] : names)
          line.add_parsed_label(name, {groups[index].data(), groups[index].size()});
      }
      return true;
    };
  }

  LineStage operator()(const logql::PatternStage& stage) const {
    LinePattern pattern(stage.pattern);
    if (std::ranges::all_of(pattern.get_captures(), [](const auto& capture) { return capture.name == "_"; })) {
      throw_failure(ErrorCode::kBadRequest, "pattern `{}` has no named capture such as <name>", stage.pattern);
    }
    return [pattern = std::move(pattern)](LogLine& line) {
      pattern.match_text(line.get_message(), [&](const LinePattern::Capture& capture, std::string_view value) {
        if (capture.name != "_") line.add_parsed_label(capture.name, value);
      });
      return true;
    };
  }

  LineStage operator()(const logql::ProjectionStage& stage) const {
    std::vector<LabelPredicate> matchers;
    matchers.reserve(stage.matchers.size());
    for (const logql::LabelFilter& matcher : stage.matchers) matchers.emplace_back(matcher, compiler);
    return [matchers = std::move(matchers), is_keep = stage.is_keep](LogLine& line) {
      line.remove_labels([&](const Label& label) {
        const bool is_listed = std::ranges::any_of(matchers, [&](const LabelPredicate& matcher) {
          return resolve_label_alias(matcher.get_name()) == label.name && matcher.matches_value(label.value);
        });
        return is_keep ? !is_listed && label.name != kErrorLabel : is_listed;
      });
      return true;
    };
  }

  LineStage operator()(const logql::LineFormatStage& stage) const {
    return [format = compile_template(stage.template_text)](LogLine& line) {
      line.set_message(line.store_text(format(line)));
      return true;
    };
  }

  LineStage operator()(const logql::LabelFormatStage& stage) const {
    std::vector<LineTemplate> templates;
    templates.reserve(stage.assignments.size());
    for (const auto& assignment : stage.assignments) {
      templates.push_back(assignment.is_template ? compile_template(assignment.source) : nullptr);
    }
    return [assignments = stage.assignments, templates = std::move(templates)](LogLine& line) {
      for (size_t index = 0; index < assignments.size(); ++index) {
        const auto& assignment = assignments[index];
        if (assignment.is_template) {
          line.set_label(assignment.name, line.store_text(templates[index](line)));
        } else if (const std::string_view value = line.get_label_value(assignment.source); !value.empty()) {
          line.remove_labels([&](const Label& label) { return label.name == resolve_label_alias(assignment.source); });
          line.set_label(assignment.name, value);
        }
      }
      return true;
    };
  }

  LineStage operator()(const logql::DecolorizeStage&) const {
    return [](LogLine& line) {
      static const re2::LazyRE2 kControlSequence = {R"((?:\x1b\[|\x{9b})[0-?]*[ -/]*[@-~])"};
      std::string message(line.get_message());
      if (RE2::GlobalReplace(&message, *kControlSequence, "") > 0)
        line.set_message(line.store_text(std::move(message)));
      return true;
    };
  }
};

}  // namespace

LineStage compile_stage(const logql::Stage& stage, RegexCompiler& compiler) {
  return std::visit(StageCompiler{compiler}, stage);
}

}  // namespace wintrail
