#include "query/shard/regex_filter.h"

#include <ranges>

#include "part/granule/message_template.h"
#include "part/template_reader.h"
#include "query/shard/row_budget.h"

namespace wintrail {
namespace {

using State = TemplateAutomaton::State;

constexpr uint64_t kRenderCostNs = 30;

// The last result of prepend_text for a text. kUnknown is followed by itself, so the default is valid.
struct Transition {
  State next = State::kUnknown;
  State state = State::kUnknown;
};

class RowMatcher {
 public:
  RowMatcher(OpenGranule& granule, TemplateAutomaton& automaton) : granule_(granule), automaton_(automaton) {}

  // Returns the state of the row's message, with placeholders for its variables.
  State match_template(uint32_t row) {
    const uint32_t index = row_templates_[row];
    const bool has_lines = templates_.has_row_lines(row);
    return prepend_text(template_transitions_[index], has_lines ? match_lines(row) : State::kEndOfText,
                        [&] { return templates_.find_template_text(index); });
  }

  bool has_row_lines(uint32_t row) const { return templates_.has_row_lines(row); }

 private:
  State prepend_text(Transition& known, State next, auto find_text) {
    if (known.next == next) [[likely]] {
      return known.state;
    }
    if (next == State::kUnknown || budget_.is_exhausted()) return State::kUnknown;
    const std::optional<std::string_view> text = find_text();
    known = {next, text ? automaton_.prepend_text(*text, next) : State::kUnknown};
    budget_.add_cost(text.value_or("").size());
    return known.state;
  }

  State match_lines(uint32_t row) {
    const columnar::StringList& lines = templates_.read_line_dictionary();
    line_transitions_.resize(lines.size());
    State state = State::kEndOfText;
    for (const uint32_t line : std::views::reverse(templates_.read_row_lines(row))) {
      state = prepend_text(line_transitions_[line], state, [&] {
        return columnar::run_kernel<columnar::has_placeholder>(lines[line]) ? std::nullopt : std::optional(lines[line]);
      });
    }
    return state;
  }

  OpenGranule& granule_;
  TemplateAutomaton& automaton_;
  TemplateReader templates_{granule_.get_reader()};
  std::span<const uint32_t> row_templates_ = templates_.get_row_templates();
  RowBudget budget_{granule_};
  std::vector<Transition> template_transitions_{templates_.get_template_count()};
  std::vector<Transition> line_transitions_;
};

}  // namespace

RowList take_matching_rows(OpenGranule& granule, TemplateAutomaton& automaton, RowList& rows) {
  const std::span matches = granule.allocate_array<TemplateMatch>(granule.get_index().row_count);
  RowMatcher matcher(granule, automaton);
  RowList dependent_rows = rows;
  keep_rows(dependent_rows, [&](uint32_t row) {
    const State state = matcher.match_template(row);
    matches[row] = automaton.get_match(state);
    return matches[row] == TemplateMatch::kDependsOnVariables && state != State::kUnknown;
  });
  granule.get_slice().add_cost(rows.size());
  GranuleReader& reader = granule.get_reader();
  if (dependent_rows.size() >= matches.size() / 8) reader.prepare_all_messages();
  RowBudget budget(granule);
  for (const uint32_t row : dependent_rows) {
    if (budget.is_exhausted()) break;
    const std::string_view message = reader.read_message(row);
    matches[row] = automaton.get_match(automaton.prepend_text(message, State::kEndOfText));
    budget.add_cost(kRenderCostNs + message.size());
  }
  RowList matching_rows = rows;
  keep_rows(matching_rows, [&](uint32_t row) { return matches[row] == TemplateMatch::kAlways; });
  keep_rows(rows, [&](uint32_t row) { return matches[row] == TemplateMatch::kDependsOnVariables; });
  return matching_rows;
}

}  // namespace wintrail
