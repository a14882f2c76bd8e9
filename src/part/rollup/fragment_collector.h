// Splits the templates and lines of granules into the entries of fragment_section.h.
#pragma once

#include "part/rollup/message_rows.h"
#include "part/rollup/rollup_writer.h"

namespace wintrail::columnar {

class FragmentCollector {
 public:
  explicit FragmentCollector(RollupWriter& writer) : writer_(writer) {}

  // `rows` must outlive the calls of add_run that follow.
  void open_granule(const MessageRows& rows) {
    rows_ = &rows;
    generation_ = 0;
  }
  // For the writer's current service. `row_cells` has the cell of each row of the granule.
  void add_run(const ServiceRun& run, std::span<const uint32_t> row_cells);

 private:
  // Of entries_.
  struct EntryRange {
    uint32_t first = UINT32_MAX;  // Until the text has been split.
    uint32_t end = 0;
  };
  struct TemplateUse {
    uint32_t template_index = 0;
    uint32_t cell = 0;
    uint32_t row_count = 0;
  };

  // A word of up to 16 bytes, padded with zeros, which no word has.
  struct KnownWord {
    std::array<uint64_t, 2> bytes{};
    uint32_t entry = 0;
  };
  static constexpr unsigned kWordSlotBits = 10;

  WINTRAIL_KERNEL uint32_t intern_word(std::string_view word);
  WINTRAIL_KERNEL void add_line_words(std::string_view text);
  bool add_templates(const ServiceRun& run, std::span<const uint32_t> row_cells);
  void add_lines(const ServiceRun& run);

  RollupWriter& writer_;
  const MessageRows* rows_ = nullptr;
  // The next three members are valid for this generation of the writer.
  uint64_t generation_ = 0;
  Buffer<EntryRange> template_entries_;
  Buffer<EntryRange> line_entries_;
  Buffer<uint32_t> entries_;
  // A direct-mapped cache, because the lines of stack traces consist of few words.
  uint64_t word_generation_ = 0;
  std::array<KnownWord, size_t{1} << kWordSlotBits> known_words_;
  Buffer<TemplateUse> uses_;
  Buffer<uint32_t> last_uses_;  // By template.
  Buffer<uint32_t> line_runs_;  // By line: the first row of the last run that had it.
};

}  // namespace wintrail::columnar
