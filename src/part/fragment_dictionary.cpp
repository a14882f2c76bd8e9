#include "part/fragment_dictionary.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>
#include <shared_mutex>

#include "part/granule/granule_decoder.h"
#include "part/granule/message_search.h"

namespace wintrail {

using namespace columnar;

namespace {

// An offset, a tag, and hash slots at the table's mean load factor.
constexpr size_t kEntryOverheadBytes = 44;
constexpr uint32_t kMaxEntryCount = 1 << 20;
constexpr uint32_t kMaxCountRowCount = (1 << 12) - 1;

// An entry's tag is its family and its ordinal, or kLineWordTag.
constexpr unsigned kOrdinalBits = 9;
constexpr uint32_t kMaxFragmentCount = (1 << kOrdinalBits) - 1;
constexpr uint32_t kLineWordTag = UINT32_MAX;

// Says that the template has a number and a hex value, so that match_templates rules out nothing for their lack.
constexpr std::string_view kFragmentTrailer = "\1\1";

bool is_letter(uint8_t byte) {
  return static_cast<uint8_t>((byte | 0x20) - 'a') <= 25 || (byte >= 0x80 && !is_placeholder(byte));
}

uint64_t match_letters(const TextWindow& window) {
  return window.match_range('a', 'z') | window.match_range('A', 'Z') | window.match_range(0x80, kHexPlaceholder - 1) |
         window.match_byte(0xff);
}

std::string_view find_longest_word(std::string_view text) {
  std::string_view longest;
  for (const char* start = text.begin(); start != text.end();) {
    const char* const end = std::find_if_not(start, text.end(), is_letter);
    if (end - start > std::ssize(longest)) longest = {start, end};
    start = std::find_if(end, text.end(), is_letter);
  }
  return longest;
}

// Returns false if padded `text` has too many fragments.
WINTRAIL_KERNEL bool add_fragments(std::string_view text, StringDictionary& dictionary, Buffer<uint32_t>& entries) {
  // The end of each fragment, after which a placeholder follows, and whether it has a letter.
  std::array<uint32_t, kMaxFragmentCount> ends;
  std::array<bool, kMaxFragmentCount> has_letter;
  uint32_t count = 0;
  uint32_t family = 0;
  has_letter[0] = true;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const TextWindow window(&text[offset]);
    const uint64_t valid = make_low_mask(text.size() - offset);
    uint64_t letters = match_letters(window) & valid;
    for (uint64_t bits = window.match_range(kHexPlaceholder, kNumberPlaceholder) & valid; bits != 0; bits &= bits - 1) {
      if (count + 1 == kMaxFragmentCount) return false;
      const uint64_t before = bits ^ (bits - 1);
      has_letter[count] |= (letters & before) != 0;
      letters &= ~before;
      const uint32_t end = ends[count] = offset + std::countr_zero(bits);
      has_letter[++count] = false;
      // The byte after a variable tells statements apart, and is rarely part of a varying word.
      family = (family + static_cast<uint8_t>(text[std::min<size_t>(end + 1, text.size() - 1)])) * 0x9e3779b1;
    }
    has_letter[count] |= letters != 0;
  }
  ends[count] = text.size();
  for (uint32_t ordinal = 0; ordinal <= count; ++ordinal) {
    if (!has_letter[ordinal]) continue;
    const uint32_t start = ordinal == 0 ? 0 : ends[ordinal - 1];
    entries.push_back(
        dictionary.intern(text.substr(start, ends[ordinal] + 1 - start), (family & ~kMaxFragmentCount) | ordinal));
  }
  return true;
}

// `text` must be padded.
WINTRAIL_KERNEL void add_line_words(std::string_view text, StringDictionary& dictionary) {
  size_t start = 0;
  uint64_t is_in_word = 0;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const uint64_t letters = match_letters(TextWindow(&text[offset])) & make_low_mask(text.size() - offset);
    for (uint64_t edges = letters ^ ((letters << 1) | is_in_word); edges != 0; edges &= edges - 1) {
      const size_t edge = offset + std::countr_zero(edges);
      if (is_in_word != 0) dictionary.intern(text.substr(start, edge - start), kLineWordTag);
      start = edge;
      is_in_word ^= 1;
    }
  }
  if (is_in_word != 0) dictionary.intern(text.substr(start), kLineWordTag);
}

size_t estimate_dictionary_bytes(const StringDictionary& dictionary) {
  return dictionary.get_strings().bytes.size() + (kEntryOverheadBytes * dictionary.size());
}

uint64_t join_numbers(uint32_t high, uint32_t low) { return (uint64_t{high} << 32) | low; }

}  // namespace

size_t FragmentSummary::get_byte_count() const {
  size_t byte_count =
      std::span(row_sets).size_bytes() + std::span(counts).size_bytes() + std::span(line_words).size_bytes();
  for (const std::string& level : levels) byte_count += sizeof(std::string) + level.size();
  return byte_count;
}

struct FragmentCollector::State {
  // Rows of one granule that have one template and one row set.
  struct TemplateUse {
    uint32_t row_set = 0;
    uint32_t template_index = 0;
    uint32_t row_count = 0;
  };

  uint32_t find_row_set(uint32_t run_index, std::string_view level) {
    const uint32_t level_index = levels.intern(level);
    const auto [entry, is_new] = row_set_indexes.try_emplace(join_numbers(run_index, level_index), row_sets.size());
    if (is_new) row_sets.push_back({run_index, level_index});
    return entry->second;
  }

  std::vector<TemplateUse> list_template_uses(const Granule& granule, std::span<const uint32_t> row_templates,
                                              std::span<const uint8_t> row_levels, size_t template_count) {
    // Nearly every template has one level, so its last use is nearly always the right one.
    std::vector<TemplateUse> uses = {{UINT32_MAX}};
    std::vector<uint32_t> last_uses(template_count);
    std::vector<uint32_t> level_sets;
    for (uint32_t run_index = 0; const ServiceRun& run : granule.runs) {
      level_sets.assign(granule.levels.size(), kMaxEntryCount);
      for (const auto [level, row_count] : run.level_counts) {
        level_sets[level] = find_row_set(run_index, granule.levels[level]);
        row_sets[level_sets[level]].row_count += row_count;
      }
      for (uint32_t row = run.first_row; row < run.first_row + run.row_count; ++row) {
        uint32_t& use = last_uses[row_templates[row]];
        if (const uint32_t row_set = level_sets[row_levels[row]]; uses[use].row_set != row_set) {
          check_format(row_set < row_sets.size(), "levels disagree with the index");
          use = uses.size();
          uses.push_back({row_set, row_templates[row]});
        }
        ++uses[use].row_count;
      }
      ++run_index;
    }
    uses.erase(uses.begin());
    return uses;
  }

  void add_lines(const StringList& new_lines) {
    for (size_t index = 0; index < new_lines.size(); ++index) {
      if (const size_t old_count = lines.size(); lines.intern(new_lines[index]) < old_count) continue;
      // A substring with a line feed must find a word even if the lines have none.
      if (lines.size() == 1) entries.intern(new_lines[index].substr(0, 0), kLineWordTag);
      run_kernel<add_line_words>(new_lines[index], entries);
    }
  }

  StringDictionary entries;
  StringDictionary lines;
  StringDictionary levels;
  std::vector<FragmentSummary::RowSet> row_sets;
  absl::flat_hash_map<uint64_t, uint32_t> row_set_indexes;         // By run and level.
  std::vector<std::vector<std::pair<uint32_t, uint32_t>>> counts;  // By row set: entries, which may repeat, and rows.
};

FragmentCollector::FragmentCollector() : state_(std::make_unique<State>()) {}
FragmentCollector::~FragmentCollector() = default;

bool FragmentCollector::add_granule(GranuleReader& reader, size_t max_byte_count) {
  State& state = *state_;
  const MessageDecoder& messages = reader.get_decoder().read_template_indexes();
  const StringList& templates = messages.templates;
  Buffer<uint32_t> entries;
  Buffer<uint32_t> entry_offsets(1, 0);
  for (size_t index = 0; index < templates.size(); ++index) {
    if (!run_kernel<add_fragments>(MessageTemplate(templates[index]).get_text(), state.entries, entries)) return false;
    entry_offsets.push_back(entries.size());
  }
  state.add_lines(reader.get_decoder().read_line_dictionary().get_dictionary());
  if (estimate_dictionary_bytes(state.entries) > max_byte_count) return false;

  const auto uses = state.list_template_uses(reader.get_granule(), messages.template_indexes,
                                             reader.read_level_indexes(), templates.size());
  state.counts.resize(state.row_sets.size());
  for (const auto [row_set, template_index, row_count] : uses) {
    for (uint32_t offset = entry_offsets[template_index]; offset < entry_offsets[template_index + 1]; ++offset) {
      state.counts[row_set].emplace_back(entries[offset], row_count);
    }
  }
  return true;
}

struct FragmentDictionary::State {
  std::shared_mutex mutex;
  StringDictionary entries;
};

FragmentDictionary::FragmentDictionary() : state_(std::make_unique<State>()) {}
FragmentDictionary::~FragmentDictionary() = default;

bool FragmentDictionary::can_match_substring(std::string_view substring) {
  return std::ranges::none_of(substring, is_placeholder) &&
         std::ranges::any_of(find_required_literal(substring), is_letter);
}

std::optional<FragmentSummary> FragmentDictionary::add_summary(const FragmentCollector& collector) {
  const FragmentCollector::State& source = *collector.state_;
  const std::span<const uint32_t> tags = source.entries.get_tags();
  std::vector<uint32_t> entries(tags.size());
  {
    const std::scoped_lock lock(state_->mutex);
    if (state_->entries.size() + entries.size() > kMaxEntryCount) return std::nullopt;
    const auto get_text = [&](size_t index) { return TaggedText{source.entries.get_strings()[index], tags[index]}; };
    state_->entries.intern_all(entries.size(), get_text, entries.data());
  }
  FragmentSummary summary{.row_sets = source.row_sets};
  for (size_t index = 0; index < source.levels.size(); ++index)
    summary.levels.emplace_back(source.levels.get_strings()[index]);
  for (size_t index = 0; index < entries.size(); ++index) {
    if (tags[index] == kLineWordTag) summary.line_words.push_back(entries[index]);
  }
  std::vector<uint32_t> totals(entries.size());
  for (size_t row_set = 0; row_set < source.counts.size(); ++row_set) {
    for (const auto [entry, row_count] : source.counts[row_set]) totals[entry] += row_count;
    for (const auto [entry, ignored] : source.counts[row_set]) {
      for (uint32_t& total = totals[entry]; total > 0; total -= summary.counts.back().row_count) {
        summary.counts.push_back({entries[entry], std::min(total, kMaxCountRowCount)});
      }
    }
    summary.row_sets[row_set].count_end = summary.counts.size();
  }
  summary.counts.shrink_to_fit();
  summary.line_words.shrink_to_fit();
  return summary;
}

size_t FragmentDictionary::get_entry_count() const {
  const std::shared_lock lock(state_->mutex);
  return state_->entries.size();
}

size_t FragmentDictionary::get_byte_count() const {
  const std::shared_lock lock(state_->mutex);
  return estimate_dictionary_bytes(state_->entries);
}

std::vector<TemplateMatch> FragmentDictionary::match_substring(std::span<const uint32_t> entries,
                                                               std::string_view substring,
                                                               bool ignores_ascii_case) const {
  StringList texts;
  std::vector<bool> is_line_word;
  {
    const std::shared_lock lock(state_->mutex);
    for (const uint32_t entry : entries) {
      texts.push_back(state_->entries.get_strings()[entry]);
      texts.bytes.append(kFragmentTrailer);
      texts.offsets.back() = texts.bytes.size();
      is_line_word.push_back(state_->entries.get_tags()[entry] == kLineWordTag);
    }
  }
  const Buffer<TemplateMatch> fragment_matches =
      match_templates(texts, substring, ignores_ascii_case, [](std::string_view) { return true; });
  const bool may_span_lines = substring.find('\n') != std::string_view::npos;
  const Buffer<TemplateMatch> word_matches =
      match_lines(texts, may_span_lines ? substring : find_longest_word(substring), ignores_ascii_case);
  std::vector<TemplateMatch> matches(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    if (is_line_word[index]) {
      matches[index] = std::min(word_matches[index], TemplateMatch::kDependsOnVariables);
    } else {
      matches[index] = texts[index] == kFragmentTrailer ? TemplateMatch::kDependsOnVariables : fragment_matches[index];
    }
  }
  return matches;
}

std::vector<FragmentPosition> FragmentDictionary::get_positions(std::span<const FragmentCount> counts) const {
  std::vector<FragmentPosition> positions;
  positions.reserve(counts.size());
  const std::shared_lock lock(state_->mutex);
  for (const FragmentCount count : counts) {
    const uint32_t tag = state_->entries.get_tags()[count.entry];
    positions.push_back({tag >> kOrdinalBits, tag & kMaxFragmentCount});
  }
  return positions;
}

}  // namespace wintrail
