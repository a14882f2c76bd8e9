#include "part/rollup/fragment_collector.h"

#include "part/codec/radix_sort.h"
#include "part/rollup/line_words.h"

namespace wintrail::columnar {
namespace {

constexpr uint32_t kMaxFragmentCount = kOrdinalMask;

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
        dictionary.intern(text.substr(start, ends[ordinal] + 1 - start), (family & ~kOrdinalMask) | ordinal));
  }
  return true;
}

}  // namespace

// `word` must be padded, and not empty.
WINTRAIL_KERNEL uint32_t FragmentCollector::intern_word(std::string_view word) {
  StringDictionary& dictionary = writer_.get_fragments().get_dictionary();
  if (word.size() > sizeof(KnownWord::bytes)) return dictionary.intern(word, kLineWordTag);
  const std::array bytes = {load_sort_key(word, 0), load_sort_key(word, sizeof(uint64_t))};
  const uint64_t mixed = bytes[0] ^ std::rotr(bytes[1], 29);
  KnownWord& known = known_words_[((mixed ^ (mixed >> 32)) * 0x9e3779b97f4a7c15) >> (64 - kWordSlotBits)];
  if (known.bytes != bytes) known = {bytes, dictionary.intern(word, kLineWordTag)};
  return known.entry;
}

// `text` must be padded.
WINTRAIL_KERNEL void FragmentCollector::add_line_words(std::string_view text) {
  visit_words(text,
              [this](std::string_view word) __attribute__((always_inline)) { entries_.push_back(intern_word(word)); });
}

void FragmentCollector::add_run(const ServiceRun& run, std::span<const uint32_t> row_cells) {
  if (!writer_.get_fragments().is_service_covered()) return;
  if (std::exchange(generation_, writer_.get_generation()) != writer_.get_generation()) {
    template_entries_.assign(rows_->messages.templates.size(), {});
    last_uses_.assign(rows_->messages.templates.size(), 0);
    line_entries_.assign(rows_->lines.size(), {});
    line_runs_.assign(line_entries_.size(), UINT32_MAX);
    entries_.clear();
  }
  if (add_templates(run, row_cells)) add_lines(run);
}

// Returns whether the service is still covered.
bool FragmentCollector::add_templates(const ServiceRun& run, std::span<const uint32_t> row_cells) {
  uses_.clear();
  // Nearly every template has one row class, so its last use is nearly always the right one.
  for (uint32_t row = run.first_row; row < run.first_row + run.row_count; ++row) {
    const uint32_t template_index = rows_->messages.template_indexes[row];
    uint32_t& use = last_uses_[template_index];
    if (use >= uses_.size() || uses_[use].template_index != template_index || uses_[use].cell != row_cells[row]) {
      use = uses_.size();
      uses_.push_back({template_index, row_cells[row]});
    }
    ++uses_[use].row_count;
  }
  FragmentWriter& fragments = writer_.get_fragments();
  for (const auto [template_index, cell, row_count] : uses_) {
    EntryRange& range = template_entries_[template_index];
    if (range.first == UINT32_MAX) {
      const uint32_t first = entries_.size();
      if (!run_kernel<add_fragments>(MessageTemplate(rows_->messages.templates[template_index]).get_text(),
                                     fragments.get_dictionary(), entries_)) {
        fragments.drop_service();
      }
      if (!fragments.check_service_size(writer_.get_service_row_count())) return false;
      range = {first, static_cast<uint32_t>(entries_.size())};
    }
    for (uint32_t index = range.first; index < range.end; ++index)
      fragments.add_count(entries_[index], cell, row_count);
  }
  return fragments.check_service_size(writer_.get_service_row_count());
}

void FragmentCollector::add_lines(const ServiceRun& run) {
  FragmentWriter& fragments = writer_.get_fragments();
  if (std::exchange(word_generation_, writer_.get_generation()) != writer_.get_generation()) known_words_.fill({});
  bool has_lines = false;
  for (auto row = std::ranges::lower_bound(rows_->row_lines, run.first_row, {}, &MessageRows::RowLines::row);
       row != rows_->row_lines.end() && row->row < run.first_row + run.row_count; ++row) {
    for (const uint32_t line : row->lines) {
      if (std::exchange(line_runs_[line], run.first_row) == run.first_row) continue;
      const std::string_view text = rows_->lines[line];
      // A substring with a line feed must find a word even if the lines have none.
      if (!std::exchange(has_lines, true))
        fragments.add_line_word(fragments.get_dictionary().intern(text.substr(0, 0), kLineWordTag));
      EntryRange& range = line_entries_[line];
      if (range.first == UINT32_MAX) {
        range.first = entries_.size();
        run_kernel<&FragmentCollector::add_line_words>(this, text);
        range.end = entries_.size();
        if (!fragments.check_service_size(writer_.get_service_row_count())) return;
      }
      for (uint32_t index = range.first; index < range.end; ++index) fragments.add_line_word(entries_[index]);
    }
  }
}

}  // namespace wintrail::columnar
