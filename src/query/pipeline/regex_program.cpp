#include "query/pipeline/regex_program.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

namespace wintrail {
namespace {

using ByteSet = RegexProgram::ByteSet;

constexpr size_t kMaxExpressionBytes = 4096;
constexpr size_t kMaxInstructionCount = 2048;
constexpr size_t kMaxEdgeCount = 2048 * kByteKindCount * kByteKindCount;
constexpr size_t kMaxNestingDepth = 32;
constexpr int kUnlimited = -1;

struct Unsupported {};

struct Node {
  enum class Kind : uint8_t { kSequence, kAlternation, kRepetition, kBytes, kAssertion, kTag };

  bool may_be_empty() const {
    if (kind == Kind::kSequence) return std::ranges::all_of(children, &Node::may_be_empty);
    if (kind == Kind::kRepetition && min_count == 0) return true;
    return children.empty() ? kind != Kind::kBytes : std::ranges::any_of(children, &Node::may_be_empty);
  }

  Kind kind = Kind::kSequence;
  std::vector<Node> children;
  ByteSet bytes;
  // The letter of an assertion's escape, or the bit of a tag.
  uint32_t operand = 0;
  int min_count = 0;
  int max_count = 0;
  bool is_lazy = false;
};

class RegexParser {
 public:
  RegexParser(std::string_view expression, std::span<const int> group_indexes)
      : rest_(expression.data(), expression.size()), group_indexes_(group_indexes) {}

  struct Flags {
    bool ignores_case = false;
    bool dot_matches_newline = false;
  };

  // Ends after the closing parenthesis, if there is one.
  Node parse_alternation(Flags flags, size_t depth) {
    static const re2::LazyRE2 kFlagChange = {R"(\(\?([is]*)(?:-([is]+))?([:)]))"};
    if (depth > kMaxNestingDepth) throw Unsupported();
    Node alternation{Node::Kind::kAlternation, {Node()}};
    while (!rest_.empty() && !consume_byte(')')) {
      std::string set_flags;
      std::string cleared_flags;
      std::string end;
      if (consume_byte('|')) {
        alternation.children.emplace_back();
      } else if (rest_[0] != '(' || !RE2::Consume(&rest_, *kFlagChange, &set_flags, &cleared_flags, &end)) {
        alternation.children.back().children.push_back(parse_repetition(parse_atom(flags, depth)));
      } else {
        Flags changed = flags;
        for (const char flag : set_flags) (flag == 'i' ? changed.ignores_case : changed.dot_matches_newline) = true;
        for (const char flag : cleared_flags)
          (flag == 'i' ? changed.ignores_case : changed.dot_matches_newline) = false;
        if (end == ")") {
          flags = changed;
        } else {
          alternation.children.back().children.push_back(parse_repetition(parse_alternation(changed, depth + 1)));
        }
      }
    }
    return alternation;
  }

 private:
  bool consume_byte(char byte) {
    if (rest_.empty() || rest_[0] != byte) return false;
    rest_.remove_prefix(1);
    return true;
  }

  Node parse_group(Flags flags, size_t depth) {
    static const re2::LazyRE2 kName = {R"(\?P?<\w+>)"};
    if (rest_.starts_with("?") && !RE2::Consume(&rest_, *kName)) throw Unsupported();
    const auto group = std::ranges::find(group_indexes_, ++group_count_);
    Node content = parse_alternation(flags, depth + 1);
    if (group == group_indexes_.end()) return content;
    const auto bit = static_cast<uint32_t>(2 * (group - group_indexes_.begin()));
    return {Node::Kind::kSequence,
            {{.kind = Node::Kind::kTag, .operand = bit},
             std::move(content),
             {.kind = Node::Kind::kTag, .operand = bit + 1}}};
  }

  Node parse_atom(Flags flags, size_t depth) {
    static const re2::LazyRE2 kAssertion = {R"(\\([AzbB]))"};
    static const re2::LazyRE2 kClass = {
        R"(((?s)\[\^?\]?(?:\[:\^?[a-z]+:\]|\\.|[^\\\]])*\]|\\(?:[pPx]\{[^}]*\}|[pP].|x..|[^0-9Q])|[^\\\[*+?{]))"};
    if (consume_byte('(')) return parse_group(flags, depth);
    char letter = consume_byte('^') ? 'A' : consume_byte('$') ? 'z' : '\0';
    if (letter != '\0' || (rest_[0] == '\\' && RE2::Consume(&rest_, *kAssertion, &letter)))
      return {.kind = Node::Kind::kAssertion, .operand = static_cast<uint32_t>(letter)};
    std::string text;
    if (!RE2::Consume(&rest_, *kClass, &text)) throw Unsupported();
    return {.kind = Node::Kind::kBytes, .bytes = find_class_bytes(text, flags)};
  }

  Node parse_repetition(Node atom) {
    static const re2::LazyRE2 kCounts = {R"(\{(0|[1-9]\d{0,3})(,?)(0|[1-9]\d{0,3}|)\})"};
    Node repetition{.kind = Node::Kind::kRepetition, .max_count = kUnlimited};
    std::string comma;
    std::string max_text;
    if (consume_byte('+')) {
      repetition.min_count = 1;
    } else if (consume_byte('?')) {
      repetition.max_count = 1;
    } else if (rest_.starts_with("{")) {
      if (!RE2::Consume(&rest_, *kCounts, &repetition.min_count, &comma, &max_text) ||
          (comma.empty() && !max_text.empty()))
        throw Unsupported();
      if (comma.empty()) repetition.max_count = repetition.min_count;
      if (!max_text.empty()) repetition.max_count = std::stoi(max_text);
    } else if (!consume_byte('*')) {
      return atom;
    }
    repetition.is_lazy = consume_byte('?');
    // Which iteration of such a loop a group captures is particular to RE2's compiler.
    if (repetition.max_count == kUnlimited && atom.may_be_empty()) throw Unsupported();
    repetition.children.push_back(std::move(atom));
    return repetition;
  }

  // `text` matches one character.
  ByteSet find_class_bytes(const std::string& text, Flags flags) {
    ByteSet bytes;
    if (text.size() == 1 ? text != "." : text.size() == 2 && text[0] == '\\' && absl::ascii_ispunct(text[1])) {
      const char byte = text.back();
      if (flags.ignores_case) bytes.set(absl::ascii_tolower(byte)).set(absl::ascii_toupper(byte));
      return bytes.set(byte);
    }
    const std::string expression =
        fmt::format("(?{}{}:{})", flags.ignores_case ? "i" : "", flags.dot_matches_newline ? "s" : "", text);
    const auto [known, is_new] = class_bytes_.try_emplace(expression);
    if (!is_new) return known->second;
    if (class_bytes_.size() > RegexProgram::kMaxPositionCount) throw Unsupported();
    const RE2 regex(expression, RE2::Quiet);
    if (!regex.ok()) throw Unsupported();
    for (size_t code = 0; code < bytes.size(); ++code)
      bytes[code] = RE2::FullMatch(std::string(1, static_cast<char>(code)), regex);
    return known->second = bytes;
  }

  re2::StringPiece rest_;
  std::span<const int> group_indexes_;
  int group_count_ = 0;
  absl::flat_hash_map<std::string, ByteSet> class_bytes_;
};

// Builds Thompson's automaton, and then removes its empty transitions.
class ProgramBuilder {
 public:
  RegexProgram build_program(const Node& root) {
    const uint32_t search = add_position(ByteSet().set(), 0);
    const uint32_t match = add_position({}, 0);
    const uint32_t start = add_choice(compile_node(root, match), search);
    instructions_[search].next = start;
    for (size_t edge_count = 0; const Instruction& instruction : instructions_) {
      if (instruction.kind != Node::Kind::kBytes || instruction.operand == RegexProgram::kMatchPosition) continue;
      auto& edges = program_.positions[instruction.operand].edges;
      for (size_t before = 0; before < kByteKindCount; ++before) {
        for (size_t after = 0; after < kByteKindCount; ++after) {
          edges[before][after] =
              list_edges(instruction.next, static_cast<ByteKind>(before), static_cast<ByteKind>(after));
          edge_count += edges[before][after].size();
        }
      }
      if (edge_count > kMaxEdgeCount) throw Unsupported();
    }
    return std::move(program_);
  }

 private:
  struct Instruction {
    Node::Kind kind = Node::Kind::kBytes;
    uint32_t next = 0;
    // A position, the second choice of an alternation, or the operand of a node.
    uint32_t operand = 0;
  };

  uint32_t add_instruction(Instruction instruction) {
    if (instructions_.size() == kMaxInstructionCount) throw Unsupported();
    instructions_.push_back(instruction);
    return instructions_.size() - 1;
  }

  uint32_t add_position(const ByteSet& bytes, uint32_t next) {
    if (program_.positions.size() == RegexProgram::kMaxPositionCount) throw Unsupported();
    program_.positions.push_back({bytes});
    return add_instruction({Node::Kind::kBytes, next, static_cast<uint32_t>(program_.positions.size() - 1)});
  }

  uint32_t add_choice(uint32_t first, uint32_t second) {
    return add_instruction({Node::Kind::kAlternation, first, second});
  }

  // Returns the first instruction of `node`, which continues at `next`.
  uint32_t compile_node(const Node& node, uint32_t next) {
    if (++node_count_ > kMaxExpressionBytes) throw Unsupported();
    switch (node.kind) {
      case Node::Kind::kBytes:
        return add_position(node.bytes, next);
      case Node::Kind::kRepetition:
        return compile_repetition(node, next);
      case Node::Kind::kSequence:
        for (size_t index = node.children.size(); index-- > 0;) next = compile_node(node.children[index], next);
        return next;
      case Node::Kind::kAlternation: {
        uint32_t first = compile_node(node.children.back(), next);
        for (size_t index = node.children.size() - 1; index-- > 0;)
          first = add_choice(compile_node(node.children[index], next), first);
        return first;
      }
      default:
        program_.has_word_assertion |= node.kind == Node::Kind::kAssertion && absl::ascii_tolower(node.operand) == 'b';
        return add_instruction({node.kind, next, node.operand});
    }
  }

  uint32_t compile_repetition(const Node& node, const uint32_t next) {
    const Node& body = node.children[0];
    const auto make_choice = [&](uint32_t iteration) {
      return Instruction{Node::Kind::kAlternation, node.is_lazy ? next : iteration, node.is_lazy ? iteration : next};
    };
    uint32_t first = next;
    int required_count = node.min_count;
    if (node.max_count == kUnlimited) {
      const uint32_t loop = add_instruction({});
      const uint32_t iteration = compile_node(body, loop);
      instructions_[loop] = make_choice(iteration);
      first = required_count-- > 0 ? iteration : loop;
    }
    for (int count = node.min_count; count < node.max_count; ++count)
      first = add_instruction(make_choice(compile_node(body, first)));
    for (; required_count > 0; --required_count) first = compile_node(body, first);
    return first;
  }

  static bool is_assertion_true(uint32_t letter, ByteKind before, ByteKind after) {
    if (letter == 'A' || letter == 'z') return (letter == 'A' ? before : after) == ByteKind::kTextEdge;
    return ((before == ByteKind::kWord) != (after == ByteKind::kWord)) == (letter == 'b');
  }

  // Of the paths to an instruction, only the preferred one counts.
  std::vector<RegexProgram::Edge> list_edges(uint32_t first, ByteKind before, ByteKind after) const {
    std::vector<RegexProgram::Edge> edges;
    std::bitset<kMaxInstructionCount> is_visited;
    for (std::vector<RegexProgram::Edge> stack = {{first}}; !stack.empty();) {
      const auto [index, tags] = stack.back();
      stack.pop_back();
      if (is_visited[index]) continue;
      is_visited[index] = true;
      const auto [kind, next, operand] = instructions_[index];
      if (kind == Node::Kind::kBytes) {
        edges.push_back({operand, tags});
      } else if (kind == Node::Kind::kAlternation) {
        stack.insert(stack.end(), {{operand, tags}, {next, tags}});
      } else if (kind == Node::Kind::kTag) {
        stack.push_back({next, tags | (uint64_t{1} << operand)});
      } else if (is_assertion_true(operand, before, after)) {
        stack.push_back({next, tags});
      }
    }
    return edges;
  }

  RegexProgram program_;
  std::vector<Instruction> instructions_;
  size_t node_count_ = 0;
};

}  // namespace

std::optional<RegexProgram> compile_regex_program(std::string_view expression, std::span<const int> group_indexes) {
  if (expression.size() > kMaxExpressionBytes || group_indexes.size() > RegexProgram::kMaxGroupCount)
    return std::nullopt;
  try {
    return ProgramBuilder().build_program(RegexParser(expression, group_indexes).parse_alternation({}, 0));
  } catch (const Unsupported&) {
    return std::nullopt;
  }
}

}  // namespace wintrail
