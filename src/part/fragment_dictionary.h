// Summarises the messages of many rows, so that a search for a word can count them without decoding any.
//
// A fragment is the text of a template between two variables, with the placeholders on either side. A substring that
// no variable completes lies within one. Words such as paths and user agents multiply the templates of a service, but
// only add to its fragments. Of a stack trace's further lines only the words are kept.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "part/reader.h"
#include "part/template_match.h"

namespace wintrail {

// A greater count takes several.
struct FragmentCount {
  uint32_t entry : 20;  // Of a FragmentDictionary.
  uint32_t row_count : 12;
};

// Fragments without a letter are left out, unless they start their template.
struct FragmentSummary {
  // The rows of one service and one level.
  struct RowSet {
    uint32_t run_index = 0;
    uint32_t level_index = 0;
    uint32_t row_count = 0;
    uint32_t count_end = 0;  // Its counts start where those of the previous set end.
  };

  size_t get_byte_count() const;

  std::vector<std::string> levels;
  std::vector<RowSet> row_sets;  // By run_index.
  std::vector<FragmentCount> counts;
  std::vector<uint32_t> line_words;  // Entries.
};

// A row has one family, and at most one fragment with each ordinal. So two fragments with one ordinal, or of two
// families, never share a row.
struct FragmentPosition {
  uint32_t family = 0;
  uint32_t ordinal = 0;
};

// Collects one granule, or several that each have one run of the same service.
class FragmentCollector {
 public:
  FragmentCollector();
  ~FragmentCollector();

  // Returns false if the rows cannot be summarised, or if their distinct fragments exceed `max_byte_count`.
  bool add_granule(GranuleReader& reader, size_t max_byte_count);

 private:
  friend class FragmentDictionary;
  struct State;
  std::unique_ptr<State> state_;
};

// Numbers the fragments and line words of any number of summaries. Thread-safe.
class FragmentDictionary {
 public:
  FragmentDictionary();
  ~FragmentDictionary();

  // False if `substring` has no letter that is sure to be outside the variables.
  static bool can_match_substring(std::string_view substring);

  // Returns nothing if FragmentCount::entry would overflow.
  std::optional<FragmentSummary> add_summary(const FragmentCollector& collector);
  size_t get_entry_count() const;
  size_t get_byte_count() const;

  // Returns whether a row that has each of `entries` contains `substring` there; see GranuleReader::find_message_rows.
  // An empty message gives kDependsOnVariables, and a line word never gives kAlways.
  std::vector<TemplateMatch> match_substring(std::span<const uint32_t> entries, std::string_view substring,
                                             bool ignores_ascii_case) const;
  std::vector<FragmentPosition> get_positions(std::span<const FragmentCount> counts) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wintrail
