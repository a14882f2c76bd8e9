#include "query/pipeline/template_automaton.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>

#include "part/granule/message_template.h"

namespace wintrail {
namespace {

using Edge = RegexProgram::Edge;

constexpr size_t kByteCount = 256;
// Their transitions take 512 KiB.
constexpr size_t kMaxStateCount = 1024;
// These take about 0.2 s with the largest program.
constexpr size_t kMaxStepCount = 60'000;

}  // namespace

std::unique_ptr<TemplateAutomaton> TemplateAutomaton::compile_automaton(std::string_view expression,
                                                                        std::span<const int> group_indexes) {
  std::optional<RegexProgram> program = compile_regex_program(expression, group_indexes);
  return program ? std::make_unique<TemplateAutomaton>(*std::move(program)) : nullptr;
}

TemplateAutomaton::TemplateAutomaton(RegexProgram program)
    : program_(std::move(program)), states_(1), transitions_(kByteCount, State::kUnknown) {
  for (size_t position = 0; position < program_.positions.size(); ++position) {
    for (size_t byte = 0; byte < byte_positions_.size(); ++byte)
      byte_positions_[byte][position] = program_.positions[position].bytes[byte];
  }
  const PositionSet match = PositionSet().set(RegexProgram::kMatchPosition);
  add_state({match, match, ByteKind::kTextEdge});
  // A match that must start with the text cannot start in the lines.
  PositionSet reaching_match = match;
  for (PositionSet previous; previous != reaching_match;) {
    previous = reaching_match;
    for (const ByteKind before : {ByteKind::kWord, ByteKind::kOther}) {
      for (const ByteKind after : {ByteKind::kTextEdge, ByteKind::kWord, ByteKind::kOther})
        reaching_match |= find_predecessors(~reaching_match, before, after, reaching_match);
    }
  }
  add_state({match | (reaching_match & byte_positions_['\n']), match, ByteKind::kOther});
}

ByteKind TemplateAutomaton::get_byte_kind(uint8_t byte) const {
  const bool is_word = absl::ascii_isalnum(byte) || byte == '_' || columnar::is_placeholder(byte);
  return is_word && program_.has_word_assertion ? ByteKind::kWord : ByteKind::kOther;
}

const Edge* TemplateAutomaton::find_preferred_edge(uint32_t position, ByteKind before, ByteKind after,
                                                   const PositionSet& targets) const {
  for (const Edge& edge : program_.positions[position].get_edges(before, after)) {
    if (targets[edge.target]) return &edge;
  }
  return nullptr;
}

TemplateAutomaton::PositionSet TemplateAutomaton::find_predecessors(const PositionSet& candidates, ByteKind before,
                                                                    ByteKind after, const PositionSet& targets) {
  ++step_count_;
  PositionSet result;
  for (size_t position = 0; position < program_.positions.size(); ++position)
    result[position] = candidates[position] && find_preferred_edge(position, before, after, targets) != nullptr;
  return result.set(RegexProgram::kMatchPosition);
}

// A position is certain only if it can consume the whole variable, whatever its size.
TemplateAutomaton::StateContent TemplateAutomaton::prepend_variable(uint8_t placeholder, const StateContent& next) {
  const ByteKind kind = get_byte_kind(placeholder);
  PositionSet with_any_byte;
  PositionSet loops = PositionSet().set();
  for (const char byte :
       std::string_view(placeholder == columnar::kHexPlaceholder ? "0123456789abcdef" : "0123456789")) {
    with_any_byte |= byte_positions_[byte];
    loops &= byte_positions_[byte];
  }
  for (size_t position = 0; position < program_.positions.size(); ++position) {
    if (find_preferred_edge(position, kind, kind, PositionSet().set(position)) == nullptr) loops.reset(position);
  }
  StateContent content{find_predecessors(with_any_byte, kind, next.first_byte_kind, next.possible),
                       find_predecessors(loops, kind, next.first_byte_kind, next.certain), kind};
  for (PositionSet previous; previous != content.possible;) {
    previous = content.possible;
    content.possible |= find_predecessors(with_any_byte, kind, kind, previous);
  }
  return content;
}

TemplateAutomaton::State TemplateAutomaton::add_state(StateContent content) {
  const std::tuple key(content.possible, content.certain, content.first_byte_kind);
  if (const auto known = states_by_content_.find(key); known != states_by_content_.end()) return known->second;
  const auto can_start = [&](const PositionSet& targets) {
    return find_preferred_edge(RegexProgram::kSearchPosition, ByteKind::kTextEdge, content.first_byte_kind, targets) !=
           nullptr;
  };
  content.match = can_start(content.certain)    ? TemplateMatch::kAlways
                  : can_start(content.possible) ? TemplateMatch::kDependsOnVariables
                                                : TemplateMatch::kNever;
  const PositionSet started = PositionSet(content.possible).reset(RegexProgram::kSearchPosition);
  content.may_start_text = can_start(started);
  for (const ByteKind before : {ByteKind::kWord, ByteKind::kOther}) {
    content.may_start_inside |=
        find_preferred_edge(RegexProgram::kSearchPosition, before, content.first_byte_kind, started) != nullptr;
  }
  content.is_exact = content.possible == content.certain;
  states_.push_back(content);
  transitions_.resize(states_.size() * kByteCount, State::kUnknown);
  return states_by_content_[key] = static_cast<State>(states_.size() - 1);
}

[[gnu::noinline]] TemplateAutomaton::State TemplateAutomaton::compute_transition(State state, uint8_t byte) {
  const bool is_variable = columnar::is_placeholder(byte);
  if (state == State::kUnknown || states_.size() == kMaxStateCount || step_count_ > kMaxStepCount ||
      (!is_variable && !absl::ascii_isascii(byte)))
    return State::kUnknown;
  const StateContent& next = states_[static_cast<size_t>(state)];
  const ByteKind kind = get_byte_kind(byte);
  const State result = add_state(
      is_variable
          ? prepend_variable(byte, next)
          : StateContent{find_predecessors(byte_positions_[byte], kind, next.first_byte_kind, next.possible),
                         find_predecessors(byte_positions_[byte], kind, next.first_byte_kind, next.certain), kind});
  State* const transitions = &transitions_[static_cast<size_t>(state) * kByteCount];
  for (size_t other = 0; other < byte_positions_.size() && !is_variable; ++other) {
    if (byte_positions_[other] == byte_positions_[byte] && get_byte_kind(other) == kind) transitions[other] = result;
  }
  return transitions[byte] = result;
}

template <class Visit>
TemplateAutomaton::State TemplateAutomaton::visit_states(std::string_view text, State state, Visit visit) {
  if (text.size() > kMaxTextBytes) return State::kUnknown;
  const State* transitions = transitions_.data();
  for (size_t offset = text.size(); offset-- > 0;) {
    const auto byte = static_cast<uint8_t>(text[offset]);
    State next = (transitions + byte)[static_cast<size_t>(state) * kByteCount];
    if (next == State::kUnknown) [[unlikely]] {
      next = compute_transition(state, byte);
      if (next == State::kUnknown) return next;
      transitions = transitions_.data();
    }
    visit(offset, state = next);
  }
  return state;
}

TemplateAutomaton::State TemplateAutomaton::prepend_text(std::string_view text, State state) {
  return visit_states(text, state, [](size_t, State) {});
}

void TemplateAutomaton::prepend_texts(const columnar::StringList& texts, std::span<State> states) {
  // A transition waits for the one before it, so several texts advance together.
  constexpr size_t kLaneCount = 4;
  size_t first = 0;
  for (; first + kLaneCount <= texts.size(); first += kLaneCount) {
    const State* const transitions = transitions_.data();
    std::array<const uint8_t*, kLaneCount> ends{};
    std::array<size_t, kLaneCount> lane_states{};
    size_t size = kMaxTextBytes;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      ends[lane] = reinterpret_cast<const uint8_t*>(texts[first + lane].end());
      lane_states[lane] = static_cast<size_t>(states[first + lane]);
      size = std::min(size, texts[first + lane].size());
    }
    for (size_t count = 1; count <= size; ++count) {
#pragma unroll
      for (size_t lane = 0; lane < kLaneCount; ++lane)
        lane_states[lane] = static_cast<size_t>((transitions + *(ends[lane] - count))[lane_states[lane] * kByteCount]);
    }
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const std::string_view text = texts[first + lane];
      // A transition that has not been computed leads to kUnknown, which no other leaves.
      const auto state = static_cast<State>(lane_states[lane]);
      states[first + lane] = state == State::kUnknown ? prepend_text(text, states[first + lane])
                                                      : prepend_text(text.substr(0, text.size() - size), state);
    }
  }
  for (; first < texts.size(); ++first) states[first] = prepend_text(texts[first], states[first]);
}

TemplateAutomaton::State TemplateAutomaton::list_states(std::string_view text, State state) {
  if (text.size() > kMaxTextBytes) return State::kUnknown;
  offset_states_.resize(std::max(offset_states_.size(), text.size() + 2));
  State* const states = offset_states_.data();
  states[text.size()] = state;
  states[text.size() + 1] = State::kUnknown;
  return visit_states(text, state, [=](size_t offset, State next) { states[offset] = next; });
}

// The window starts one byte before the first offset at which a match may start, so kSearchPosition consumes that byte.
TemplateAutomaton::Window TemplateAutomaton::find_window(std::string_view text, State state) {
  if (list_states(text, state) == State::kUnknown) return {};
  uint32_t start = 0;
  if (!get_content(offset_states_[0]).may_start_text) {
    while (start < text.size() && !get_content(offset_states_[start]).may_start_inside) ++start;
  }
  uint32_t end = 0;
  while (end < text.size() && !get_content(offset_states_[end]).is_exact) ++end;
  return {{std::min(start - std::min(start, 1U), end), end}, offset_states_[end]};
}

TemplateMatch TemplateAutomaton::get_window_match(const Window& window, State state) const {
  const StateContent& content = get_content(state);
  if (window.range.start == 0) return content.match;
  if (!content.is_exact) return TemplateMatch::kDependsOnVariables;
  return content.certain[RegexProgram::kSearchPosition] ? TemplateMatch::kAlways : TemplateMatch::kNever;
}

TemplateMatch TemplateAutomaton::find_groups(std::string_view text, State state, std::span<TextRange> groups) {
  const TemplateMatch match = get_match(list_states(text, state));
  if (match != TemplateMatch::kAlways) return match;

  const State* const states = offset_states_.data();
  std::ranges::fill(groups, TextRange());
  uint32_t position = RegexProgram::kSearchPosition;
  ByteKind before = ByteKind::kTextEdge;
  for (uint32_t offset = 0;; ++offset) {
    const StateContent& content = states_[static_cast<size_t>(states[offset])];
    const ByteKind after = content.first_byte_kind;
    // The previous position was certain, so it has an edge.
    const Edge& edge = *find_preferred_edge(position, before, after, content.possible);
    if (!content.certain[edge.target]) return TemplateMatch::kDependsOnVariables;
    for (uint64_t tags = edge.tags; tags != 0; tags &= tags - 1) {
      const unsigned tag = std::countr_zero(tags);
      (tag % 2 == 0 ? groups[tag / 2].start : groups[tag / 2].end) = offset;
    }
    if (edge.target == RegexProgram::kMatchPosition) return TemplateMatch::kAlways;
    const auto is_plain_loop = [&](const Edge& other) { return other.target == edge.target && other.tags == 0; };
    if (position == edge.target && edge.tags == 0 && before == after) {
      while (states[offset + 1] == states[offset]) ++offset;
    } else if (columnar::is_placeholder(text[offset]) &&
               !is_plain_loop(*find_preferred_edge(edge.target, after, after, content.possible))) {
      return TemplateMatch::kDependsOnVariables;
    }
    position = edge.target;
    before = after;
  }
}

}  // namespace wintrail
