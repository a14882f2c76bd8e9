// The message templates of many granules, each listed once. A busy service repeats a few thousand templates over
// millions of rows, and the template alone decides most substring searches, so a search of this dictionary can take
// the place of decoding those granules. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "part/reader.h"
#include "part/template_match.h"

namespace wintrail {

// An entry is a distinct pair of a template and a level. Entries and levels are numbered from 0 in order of addition.
class TemplateDictionary {
 public:
  TemplateDictionary();
  ~TemplateDictionary();

  // Adds the entries of the granule that `reader` has open, and increments row_counts[entry] for each row. Returns
  // false, with only some rows counted, if the dictionary grows past `max_byte_count`.
  bool count_granule_rows(GranuleReader& reader, std::vector<uint32_t>& row_counts, size_t max_byte_count);
  // Returns the number that the entry `source_entry` of `source` has here.
  uint32_t copy_entry(const TemplateDictionary& source, uint32_t source_entry);

  size_t get_entry_count() const;
  size_t get_byte_count() const;
  size_t get_level_count() const;
  std::string_view get_level_name(uint32_t level) const;
  // The level of each entry.
  std::span<const uint32_t> get_entry_levels() const;

  // Returns, for each entry, whether its messages contain `substring`; see GranuleReader::find_message_rows.
  std::vector<TemplateMatch> match_substring(std::string_view substring, bool ignores_ascii_case) const;
  std::vector<uint32_t> find_empty_entries() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wintrail
