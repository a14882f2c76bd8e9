#include "query/shard/regex_filter.h"

#include <ranges>

#include "part/granule/message_template.h"
#include "part/template_reader.h"
#include "query/shard/row_budget.h"

namespace wintrail {
namespace {

using State = TemplateAutomaton::State;
using Window = TemplateAutomaton::Window;

constexpr uint64_t kRenderCostNs = 10;
// Thousands of rows can share a long template.
constexpr size_t kMaxRenderedBytes = size_t{2} << 20;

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

  // Decides those of `rows`, whose matches depend on their variables, that are cheap to render.
  void match_variables(RowList rows, std::span<TemplateMatch> matches) {
    const std::span windows = granule_.allocate_array<Window>(template_transitions_.size());
    const std::span ranges = granule_.allocate_array<TextRange>(windows.size());
    std::ranges::fill(windows, Window());
    size_t byte_count = 0;
    keep_rows(rows, [&](uint32_t row) {
      if (templates_.has_row_lines(row)) return false;
      const uint32_t index = row_templates_[row];
      if (windows[index].next == State::kUnknown) {
        windows[index] = automaton_.find_window(templates_.find_template_text(index).value_or(""), State::kEndOfText);
        ranges[index] = windows[index].range;
      }
      return (byte_count += ranges[index].size()) <= kMaxRenderedBytes;
    });
    columnar::StringList texts;
    templates_.render_ranges(rows, ranges, texts);
    const std::span states = granule_.allocate_array<State>(rows.size());
    for (size_t index = 0; index < rows.size(); ++index) states[index] = windows[row_templates_[rows[index]]].next;
    automaton_.prepend_texts(texts, states);
    for (size_t index = 0; index < rows.size(); ++index)
      matches[rows[index]] = automaton_.get_window_match(windows[row_templates_[rows[index]]], states[index]);
    granule_.get_slice().add_cost((kRenderCostNs * rows.size()) + texts.bytes.size());
  }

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
  matcher.match_variables(std::move(dependent_rows), matches);
  RowList matching_rows = rows;
  keep_rows(matching_rows, [&](uint32_t row) { return matches[row] == TemplateMatch::kAlways; });
  keep_rows(rows, [&](uint32_t row) { return matches[row] == TemplateMatch::kDependsOnVariables; });
  return matching_rows;
}

}  // namespace wintrail
