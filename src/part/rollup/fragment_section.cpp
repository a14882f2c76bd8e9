#include "part/rollup/fragment_section.h"

#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"
#include "part/granule/message_search.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {
namespace {

// A service with more distinct text than this is hardly cheaper to search here than in its granules.
constexpr size_t kFreeServiceWeight = 64 << 10;
constexpr size_t kMaxWeightPerRow = 4;
// These bound the memory of the writer and of a query.
constexpr size_t kMaxServiceWeight = 2 << 20;
constexpr size_t kMaxServicePostingCount = 1 << 20;

// Says that the template has a number and a hex value, so that match_templates rules out nothing for their lack.
constexpr std::string_view kTrailer = "\1\1";
static_assert(kTrailer.size() == MessageTemplate::kTrailerBytes);

}  // namespace

bool is_fragment_letter(uint8_t byte) {
  return static_cast<uint8_t>((byte | 0x20) - 'a') <= 25 || (byte >= 0x80 && !is_placeholder(byte));
}

std::string_view find_longest_word(std::string_view text) {
  std::string_view longest;
  for (const char* start = text.begin(); start != text.end();) {
    const char* const end = std::find_if_not(start, text.end(), is_fragment_letter);
    if (end - start > std::ssize(longest)) longest = {start, end};
    start = std::find_if(end, text.end(), is_fragment_letter);
  }
  return longest;
}

bool can_fragments_match(std::string_view substring) {
  return std::ranges::none_of(substring, is_placeholder) &&
         std::ranges::any_of(find_required_literal(substring), is_fragment_letter);
}

bool FragmentWriter::check_service_size(uint64_t row_count) {
  const size_t max_weight = std::min(kFreeServiceWeight + (kMaxWeightPerRow * row_count), kMaxServiceWeight);
  if (get_dictionary_weight() - service_start_weight_ > max_weight ||
      service_postings_.size() > kMaxServicePostingCount) {
    drop_service();
  }
  return is_service_covered_;
}

void FragmentWriter::finish_service(std::span<const uint32_t> cell_map) {
  service_flags_.push_back(is_service_covered_ ? 1 : 0);
  if (is_service_covered_) {
    for (const auto [entry, cell, row_count] : service_postings_.get_counts())
      postings_.push_back({entry, cell_map[cell], row_count});
  }
  service_postings_.clear();
  service_start_weight_ = get_dictionary_weight();
  is_service_covered_ = true;
}

void FragmentWriter::write_sections(ByteBuffer& entry_output, ByteBuffer& posting_output) {
  combine_pair_counts(postings_);
  StringList texts;
  absl::flat_hash_map<uint32_t, uint32_t> family_indexes;
  Buffer<uint32_t> families;
  Buffer<uint32_t> entry_families;
  Buffer<uint32_t> ordinals;
  Buffer<uint32_t> posting_sizes;
  // An entry that only dropped services have has no posting, and is left out.
  for (const PairCount* posting = postings_.begin(); posting != postings_.end();) {
    const uint32_t entry = posting->major;
    const size_t start = posting_output.size();
    for (CountListWriter list(posting_output); posting != postings_.end() && posting->major == entry; ++posting)
      list.add_count(posting->minor, std::max(posting->count, 1U));
    posting_sizes.push_back(posting_output.size() - start);
    texts.push_back(dictionary_.get_strings()[entry]);
    texts.bytes.append(kTrailer);
    texts.offsets.back() = texts.bytes.size();
    const uint32_t tag = dictionary_.get_tags()[entry];
    const auto [family, is_new] = family_indexes.try_emplace(tag >> kOrdinalBits, families.size());
    if (is_new) families.push_back(family->first);
    entry_families.push_back(family->second);
    ordinals.push_back(tag & kOrdinalMask);
  }
  write_integers(entry_output, service_flags_, Effort::kHigh);
  write_strings(entry_output, texts, Effort::kHigh);
  write_sized_integers(entry_output, families);
  for (const Buffer<uint32_t>* column : {&entry_families, &ordinals, &posting_sizes})
    write_integers(entry_output, *column, Effort::kHigh);
}

RollupFragments::RollupFragments(const PartInput& file, const RollupEntry& entry, const RollupCells& cells)
    : file_(file), entry_(entry), cell_count_(cells.get_cell_count()) {
  ByteBuffer buffer;
  ByteReader input = entry.read_section(file, kFragmentSection, buffer);
  directory_.service_flags.resize(cells.services.size());
  read_integers(input, directory_.service_flags);
  read_strings(input, kMaxRollupElementCount, texts_);
  const Buffer<uint32_t> families = read_sized_integers(input);
  const Buffer<uint32_t> entry_families(texts_.size());
  tags_.resize(texts_.size());
  read_integers(input, entry_families);
  read_integers(input, tags_);
  check_format(
      tags_.empty() || (find_max_value(entry_families) < families.size() && find_max_value(tags_) <= kOrdinalMask),
      "a fragment has an invalid family or ordinal");
  for (size_t index = 0; index < tags_.size(); ++index) {
    check_format(texts_[index].size() >= kTrailer.size(), "a fragment lacks its trailer");
    tags_[index] |= families[entry_families[index]] << kOrdinalBits;
  }
  const uint32_t section_size = entry.section_sizes[kPostingSection];
  check_format(section_size >= sizeof(uint64_t), "a rollup with fragments has no postings");
  directory_.offsets = read_offsets(input, texts_.size(), section_size - sizeof(uint64_t));
}

std::string_view RollupFragments::get_text(uint32_t entry) const { return MessageTemplate(texts_[entry]).get_text(); }

Buffer<TemplateMatch> match_fragments(const StringList& texts, std::span<const uint32_t> tags,
                                      std::string_view substring, bool ignores_ascii_case) {
  if (tags.empty()) return {};
  Buffer<TemplateMatch> matches =
      match_templates(texts, substring, ignores_ascii_case, [](std::string_view) { return true; });
  for (const uint32_t entry : find_empty_templates(texts)) matches[entry] = TemplateMatch::kDependsOnVariables;
  StringList words;
  Buffer<uint32_t> word_entries;
  for (uint32_t entry = 0; entry < tags.size(); ++entry) {
    if (tags[entry] != kLineWordTag) continue;
    words.push_back(MessageTemplate(texts[entry]).get_text());
    word_entries.push_back(entry);
  }
  if (word_entries.empty()) return matches;
  const bool may_span_lines = substring.find('\n') != std::string_view::npos;
  const Buffer<TemplateMatch> word_matches =
      match_lines(words, may_span_lines ? substring : find_longest_word(substring), ignores_ascii_case);
  for (size_t word = 0; word < words.size(); ++word)
    matches[word_entries[word]] = std::min(word_matches[word], TemplateMatch::kDependsOnVariables);
  return matches;
}

ByteReader RollupFragments::load_postings(uint32_t entry) {
  if (postings_.empty()) {
    ByteBuffer bytes;
    entry_.read_section(file_, kPostingSection, bytes);
    postings_ = std::move(bytes);
  }
  return directory_.get_postings(postings_, entry);
}

}  // namespace wintrail::columnar
