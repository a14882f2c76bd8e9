// Signatures with equal delimiters form a group. A group is split by the word at one position until its remaining
// differences look like variables. Each split is on a constant, so the patterns are disjoint.
#include "query/patterns/pattern_clustering.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "query/patterns/change_statistics.h"
#include "query/patterns/signature.h"

namespace wintrail {
namespace {

// Fewer words at one position are more likely different statements.
constexpr uint32_t kMinVariableWordCount = 5;
// With this many, a position is variable even in a short statement, or beside another such position.
constexpr uint32_t kManyWordCount = 50;
constexpr uint64_t kWordBytes = 48;
constexpr uint64_t kGroupBytes = 128;

// Calls visit(delimiters, word) for each word, and last for the empty word if delimiters remain.
template <class Visit>
void visit_words(std::string_view signature, Visit visit) {
  for (size_t start = 0; start < signature.size();) {
    size_t word_start = start;
    size_t end = start;
    while (word_start < signature.size() && (end = find_signature_word_end(signature, word_start)) == word_start)
      end = ++word_start;
    visit(signature.substr(start, word_start - start), signature.substr(word_start, end - word_start));
    start = end;
  }
}

// False for what many statements share, which is no evidence that two signatures come from the same one.
bool is_distinctive_word(std::string_view word, std::string_view following_text) {
  static constexpr std::string_view kLevels[] = {"trace", "debug",   "info",  "notice",
                                                 "warn",  "warning", "error", "fatal"};
  const auto is_level = [word](std::string_view level) {
    return std::ranges::equal(word, level, {}, absl::ascii_tolower);
  };
  const auto is_letter = [](char byte) { return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte); };
  return std::ranges::any_of(word, is_letter) && !following_text.starts_with('=') &&
         !following_text.starts_with("\":") && std::ranges::none_of(kLevels, is_level);
}

class SignatureClusterer {
 public:
  SignatureClusterer(std::span<const SignatureCount> signatures, MemoryCharge& charge,
                     const CancellationFlag& is_cancelled)
      : signatures_(signatures), charge_(charge), is_cancelled_(is_cancelled) {}

  PatternSet build_patterns() {
    result_.pattern_indexes.resize(signatures_.size());
    std::map<std::string, std::vector<uint32_t>> groups;
    for (uint32_t index = 0; index < signatures_.size(); ++index) {
      check_cancellation(is_cancelled_);
      const auto [group, is_new] = groups.try_emplace(add_words(signatures_[index].signature));
      group->second.push_back(index);
      if (is_new) charge_.add_bytes(kGroupBytes + group->first.size());
    }
    word_offsets_.push_back(word_ids_.size());
    word_stamps_.resize(words_.size());
    for (auto& [delimiters, members] : groups) divide_group(members);
    return std::move(result_);
  }

 private:
  struct Position {
    uint32_t index = 0;
    uint32_t word_count = 0;  // Distinct.
    bool has_exception = false;
  };

  // Returns the signature with a mark for each word.
  std::string add_words(std::string_view signature) {
    std::string skeleton;
    word_offsets_.push_back(word_ids_.size());
    visit_words(signature, [&](std::string_view delimiters, std::string_view word) {
      skeleton += delimiters;
      if (word.empty()) return;
      skeleton += 'w';
      const auto [entry, is_new] = ids_.try_emplace(absl::string_view(word.data(), word.size()), words_.size());
      if (is_new) words_.push_back(word);
      word_ids_.push_back(entry->second);
      charge_.add_bytes((2 * sizeof(uint32_t)) + (is_new ? kWordBytes : 0));
    });
    return skeleton;
  }

  uint32_t get_word_id(uint32_t member, uint32_t position) const { return word_ids_[word_offsets_[member] + position]; }

  std::vector<Position> list_varying_positions(std::span<const uint32_t> members) {
    std::vector<Position> positions;
    const uint32_t position_count = members.size() == 1 ? 0 : word_offsets_[members[0] + 1] - word_offsets_[members[0]];
    for (uint32_t index = 0; index < position_count; ++index) {
      check_cancellation(is_cancelled_);
      Position position{index};
      ++stamp_;
      for (const uint32_t member : members) {
        const uint32_t word = get_word_id(member, index);
        if (std::exchange(word_stamps_[word], stamp_) == stamp_) continue;
        ++position.word_count;
        position.has_exception |= has_exception_class(words_[word]);
      }
      if (position.word_count > 1) positions.push_back(position);
    }
    return positions;
  }

  struct Candidate {
    std::string pattern;
    // Its distinctive words, and those of them that follow its first variable.
    size_t constant_count = 0;
    size_t later_constant_count = 0;
  };

  // Returns the pattern of `member` with `positions` as variables.
  Candidate make_candidate(uint32_t member, std::span<const Position> positions) const {
    const std::string_view signature = signatures_[member].signature;
    Candidate candidate;
    uint32_t index = 0;
    size_t variable_count = 0;
    visit_words(signature, [&](std::string_view delimiters, std::string_view word) {
      const bool is_variable = variable_count < positions.size() && positions[variable_count].index == index;
      candidate.pattern.append(delimiters).append(is_variable ? kAnyWordMark : word);
      variable_count += is_variable ? 1 : 0;
      ++index;
      if (is_variable || !is_distinctive_word(word, {word.end(), signature.end()})) return;
      ++candidate.constant_count;
      candidate.later_constant_count += variable_count > 0 ? 1 : 0;
    });
    return candidate;
  }

  static bool are_variables(std::span<const Position> positions, uint32_t min_word_count, const Candidate& candidate) {
    if (min_word_count >= kManyWordCount) return candidate.constant_count >= positions.size();
    // Adjacent words that differ after a common prefix are different statements in one log format.
    const auto are_adjacent = [](const Position& left, const Position& right) { return left.index + 1 == right.index; };
    const bool has_adjacent_words = std::ranges::adjacent_find(positions, are_adjacent) != positions.end();
    return min_word_count >= kMinVariableWordCount &&
           (has_adjacent_words ? candidate.later_constant_count : candidate.constant_count) > positions.size();
  }

  // True if nearly all words at `position` recur in both periods, and one has changed unlike the others. A pattern
  // would hide that change among them.
  bool has_changed_word(std::span<const uint32_t> members, const Position& position) const {
    constexpr uint32_t kMaxWordCount = 1000;
    if (position.word_count > kMaxWordCount) return false;
    absl::flat_hash_map<uint32_t, SignatureCount> counts;
    SignatureCount total;
    for (const uint32_t member : members) {
      for (SignatureCount* count : {&counts[get_word_id(member, position.index)], &total}) {
        count->line_count += signatures_[member].line_count;
        count->baseline_count += signatures_[member].baseline_count;
      }
    }
    if (total.baseline_count == 0 || total.line_count == 0) return false;
    const auto has_changed = [&](const auto& entry) {
      return is_outlying_count(entry.second.line_count, entry.second.baseline_count,
                               total.line_count - entry.second.line_count,
                               total.baseline_count - entry.second.baseline_count);
    };
    const auto changed_count = static_cast<size_t>(std::ranges::count_if(counts, has_changed));
    const auto recurring_count = static_cast<size_t>(std::ranges::count_if(
        counts, [](const auto& entry) { return entry.second.line_count > 0 && entry.second.baseline_count > 0; }));
    return changed_count > 0 && changed_count <= 2 && 4 * (recurring_count + changed_count) >= 3 * counts.size();
  }

  void divide_group(std::span<uint32_t> members) {
    const std::vector<Position> positions = list_varying_positions(members);
    Candidate candidate = make_candidate(members[0], positions);
    auto split = std::ranges::min_element(positions, {}, [](const Position& position) {
      return std::pair(!position.has_exception, position.word_count);
    });
    if (split != positions.end() && !split->has_exception && are_variables(positions, split->word_count, candidate))
      split = std::ranges::find_if(positions, [&](const Position& other) { return has_changed_word(members, other); });
    if (split == positions.end()) {
      for (const uint32_t member : members) result_.pattern_indexes[member] = result_.patterns.size();
      charge_.add_bytes(sizeof(std::string) + candidate.pattern.size());
      result_.patterns.push_back(std::move(candidate.pattern));
      return;
    }
    const auto get_word = [&](uint32_t member) { return get_word_id(member, split->index); };
    std::ranges::sort(members, {}, get_word);
    while (!members.empty()) {
      const size_t size = std::ranges::upper_bound(members, get_word(members[0]), {}, get_word) - members.begin();
      divide_group(members.first(size));
      members = members.subspan(size);
    }
  }

  std::span<const SignatureCount> signatures_;
  MemoryCharge& charge_;
  const CancellationFlag& is_cancelled_;
  PatternSet result_;
  absl::flat_hash_map<absl::string_view, uint32_t> ids_;
  std::vector<std::string_view> words_;
  // The words of all signatures, and where those of each start.
  std::vector<uint32_t> word_ids_;
  std::vector<uint32_t> word_offsets_;
  // By word: the value of stamp_ when it was last counted.
  std::vector<uint64_t> word_stamps_;
  uint64_t stamp_ = 0;
};

}  // namespace

PatternSet cluster_signatures(std::span<const SignatureCount> signatures, MemoryCharge& charge,
                              const CancellationFlag& is_cancelled) {
  return SignatureClusterer(signatures, charge, is_cancelled).build_patterns();
}

std::string format_pattern(std::string_view pattern) {
  return absl::StrReplaceAll(std::string(pattern), {{std::string(kAnyWordMark), std::string(kVariableMark)}});
}

}  // namespace wintrail
