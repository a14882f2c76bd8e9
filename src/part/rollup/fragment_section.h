// A fragment is the text of a template between two variables, with the placeholders on either side. A substring that
// no variable completes lies within one. Words such as paths and user agents multiply the templates of a service, but
// only add to its fragments. Of the further lines of a stack trace only the words are kept, and only by service.
//
// The first section has a flag for each service that is covered, the entries (fragments and line words), the distinct
// families, and for each entry its family, its ordinal and the size of its postings. The second has those postings: a
// count list of cells. A line word lists any one cell of each service that has it.
#pragma once

#include "part/rollup/cell_section.h"
#include "part/template_match.h"

namespace wintrail::columnar {

// A tag is a family and an ordinal. A row has one family, and at most one fragment with each ordinal. So two fragments
// with one ordinal, or of two families, never share a row. Each row has a fragment with the ordinal 0. Other fragments
// without a letter are left out.
inline constexpr unsigned kOrdinalBits = 9;
inline constexpr uint32_t kOrdinalMask = (1 << kOrdinalBits) - 1;
inline constexpr uint32_t kLineWordTag = UINT32_MAX;

bool is_fragment_letter(uint8_t byte);
// Returns the longest run of such bytes.
std::string_view find_longest_word(std::string_view text);
// False if `substring` has no letter that is sure to be outside the variables.
bool can_fragments_match(std::string_view substring);

class FragmentWriter {
 public:
  StringDictionary& get_dictionary() { return dictionary_; }
  // `cell` is from CellWriter::find_cell.
  void add_count(uint32_t entry, uint32_t cell, uint32_t row_count) {
    service_postings_.add_count({entry, cell, row_count}, find_hint(entry));
  }
  void add_line_word(uint32_t entry) { service_postings_.add_count({entry, 0, 0}, find_hint(entry)); }

  bool is_service_covered() const { return is_service_covered_; }
  // Drops the service if its fragments are too many for `row_count` rows. Returns is_service_covered().
  bool check_service_size(uint64_t row_count);
  void drop_service() { is_service_covered_ = false; }
  // `cell_map` is from CellWriter::finish_service.
  void finish_service(std::span<const uint32_t> cell_map);

  size_t get_weight() const { return get_dictionary_weight() + (sizeof(PairCount) * postings_.size()); }
  void write_sections(ByteBuffer& entry_output, ByteBuffer& posting_output);

 private:
  uint32_t& find_hint(uint32_t entry) {
    while (entry >= hints_.size()) hints_.push_back(0);
    return hints_[entry];
  }
  size_t get_dictionary_weight() const { return dictionary_.get_strings().bytes.size() + (8 * dictionary_.size()); }

  StringDictionary dictionary_;
  Buffer<uint32_t> hints_;  // By entry, for service_postings_.
  Buffer<PairCount> postings_;
  Buffer<uint32_t> service_flags_;

  PairCounter service_postings_;
  size_t service_start_weight_ = 0;
  bool is_service_covered_ = true;
};

// Returns whether a row that has each entry contains `substring` there; see GranuleReader::find_message_rows. An empty
// message gives kDependsOnVariables, and a line word never gives kAlways. `texts` are from RollupFragments::get_texts.
Buffer<TemplateMatch> match_fragments(const StringList& texts, std::span<const uint32_t> tags,
                                      std::string_view substring, bool ignores_ascii_case);

// What the fragment section has besides the texts and tags of its entries.
struct PostingDirectory {
  bool covers_service(size_t service) const { return service_flags[service] != 0; }
  // Returns the count list of `entry`. `section` is the rollup's posting section.
  ByteReader get_postings(const ByteBuffer& section, uint32_t entry) const {
    return ByteReader({&section[offsets[entry]], &section[offsets[entry + 1]]});
  }

  Buffer<uint32_t> service_flags;
  Buffer<uint32_t> offsets;
};

class RollupFragments {
 public:
  // The arguments must outlive it.
  RollupFragments(const PartInput& file, const RollupEntry& entry, const RollupCells& cells);

  bool covers_service(size_t service) const { return directory_.covers_service(service); }
  std::span<const uint32_t> get_tags() const { return tags_; }
  // It is padded.
  std::string_view get_text(uint32_t entry) const;
  // Each has the trailer of a template.
  const StringList& get_texts() const { return texts_; }
  const PostingDirectory& get_directory() const { return directory_; }

  // Calls visit(cell, row count) in ascending order of cells.
  template <class Visit>
  void visit_postings(uint32_t entry, Visit visit) {
    visit_count_list(load_postings(entry), cell_count_, visit);
  }

 private:
  ByteReader load_postings(uint32_t entry);

  const PartInput& file_;
  const RollupEntry& entry_;
  size_t cell_count_;
  StringList texts_;
  Buffer<uint32_t> tags_;
  PostingDirectory directory_;
  ByteBuffer postings_;
};

}  // namespace wintrail::columnar
