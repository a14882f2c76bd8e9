#include "query/shard/fragment_filter.h"

#include <algorithm>
#include <numeric>

#include "part/codec/radix_sort.h"

namespace wintrail {

using namespace columnar;

namespace {

// Bit i of a mask says that filter i's text is present, and bit i + kMaxFilterCount that it may be.
constexpr unsigned kMaxFilterCount = 8;

static_assert(TemplateMatch{0} == TemplateMatch::kNever && TemplateMatch{2} == TemplateMatch::kAlways);

uint32_t get_family(uint32_t tag) { return tag >> kOrdinalBits; }

// Returns the leading elements of `items` that have the same get_key(tag), and removes them from it.
template <class Item, class GetKey>
std::span<Item> take_leading_items(std::span<Item>& items, GetKey get_key) {
  size_t count = 1;
  while (count < items.size() && get_key(items[count].tag) == get_key(items[0].tag)) ++count;
  return std::exchange(items, items.subspan(count)).first(count);
}

}  // namespace

FragmentFilter::FragmentFilter(std::span<const MessagePredicate> filters) {
  for (const MessagePredicate& filter : filters) {
    if (filters_.size() == kMaxFilterCount || filter.searches_fields() || filter.get_substrings().empty() ||
        !std::ranges::all_of(filter.get_substrings(), can_fragments_match, &RequiredLiteral::text)) {
      has_other_filters_ = true;
      continue;
    }
    if (filter.is_negated()) negated_bits_ |= 1 << filters_.size();
    const auto index = &filter - filters.data();
    filters_.push_back({filter.get_substrings(), index < 32 ? 1U << index : 0});
  }
}

std::vector<FragmentFilter::Mask> FragmentFilter::match_entries(const StringList& texts, std::span<const uint32_t> tags,
                                                                const CancellationFlag& is_cancelled) const {
  std::vector<Mask> masks(tags.size());
  for (size_t index = 0; index < filters_.size(); ++index) {
    const Mask possible_bit = 1 << (index + kMaxFilterCount);
    for (const RequiredLiteral& substring : filters_[index].substrings) {
      check_cancellation(is_cancelled);
      const Mask certain_bit = substring.is_sufficient ? static_cast<Mask>(1 << index) : possible_bit;
      std::ranges::transform(masks, match_fragments(texts, tags, substring.text, substring.ignores_case), masks.begin(),
                             [=](Mask mask, TemplateMatch match) -> Mask {
                               return mask | (match == TemplateMatch::kAlways ? certain_bit : 0) |
                                      (match == TemplateMatch::kDependsOnVariables ? possible_bit : 0);
                             });
    }
  }
  return masks;
}

// The result is sorted by tag. A family that has entries at several ordinals also gets all its entries of the ordinal
// 0, whose counts add up to its rows.
std::vector<FragmentFilter::MatchedEntry> FragmentFilter::complete_entries(
    std::vector<MatchedEntry> entries,
    absl::FunctionRef<void(const TagSet&, std::vector<MatchedEntry>&)> add_unmatched_entries) {
  std::ranges::sort(entries, {}, &MatchedEntry::tag);
  TagSet first_tags;
  for (std::span remaining(entries); !remaining.empty();) {
    const std::span family = take_leading_items(remaining, get_family);
    if (family.front().tag != family.back().tag) first_tags.insert(family.front().tag & ~kOrdinalMask);
  }
  if (first_tags.empty()) return entries;
  add_unmatched_entries(first_tags, entries);
  std::ranges::sort(entries, {}, &MatchedEntry::tag);
  return entries;
}

std::vector<FragmentFilter::MatchedEntry> FragmentFilter::search_entries(const RollupFragments& fragments,
                                                                         const CancellationFlag& is_cancelled) const {
  const std::span<const uint32_t> tags = fragments.get_tags();
  const std::vector<Mask> masks = match_entries(fragments.get_texts(), tags, is_cancelled);
  std::vector<MatchedEntry> entries;
  for (uint32_t entry = 0; entry < masks.size(); ++entry) {
    if (masks[entry] != 0) entries.push_back({entry, tags[entry], masks[entry]});
  }
  return complete_entries(std::move(entries), [&](const TagSet& added_tags, std::vector<MatchedEntry>& output) {
    for (uint32_t entry = 0; entry < masks.size(); ++entry) {
      if (masks[entry] == 0 && added_tags.contains(tags[entry])) output.push_back({entry, tags[entry]});
    }
  });
}

// Returns the hint bits of the filters that `mask` has no bit of.
uint32_t FragmentFilter::find_absent_filters(Mask mask) const {
  uint32_t bits = 0;
  for (size_t index = 0; index < filters_.size(); ++index) {
    if ((((mask | (mask >> kMaxFilterCount)) >> index) & 1) == 0) bits |= filters_[index].hint_bit;
  }
  return bits;
}

// Whether a row passes, if `mask` is the union of its entries' masks.
TemplateMatch FragmentFilter::evaluate_mask(Mask mask) const {
  const unsigned filter_bits = (1U << filters_.size()) - 1;
  const unsigned undecided_bits = (mask >> kMaxFilterCount) & ~mask & filter_bits;
  if ((~(mask ^ negated_bits_) & ~undecided_bits & filter_bits) != 0) return TemplateMatch::kNever;
  return undecided_bits != 0 || has_other_filters_ ? TemplateMatch::kDependsOnVariables : TemplateMatch::kAlways;
}

// For one cell, whose `matches` are sorted by tag. A rollup does not say which fragments of two ordinals share a row.
// So in each family, one ordinal divides the rows and the others count as present on all, if they have one mask on all,
// or else as possible.
void FragmentFilter::add_family_rows(Mask line_mask, std::span<const MatchedCount> matches, CellTotals& totals) const {
  const auto add_rows = [&](Mask mask, uint32_t count) { totals[static_cast<size_t>(evaluate_mask(mask))] += count; };
  while (!matches.empty()) {
    std::span family = take_leading_items(matches, get_family);
    if (family.front().tag == family.back().tag) {
      for (const MatchedCount& match : family) add_rows(match.mask | line_mask, match.row_count);
      continue;
    }
    std::optional<uint32_t> family_row_count;
    Mask shared_mask = line_mask;
    std::span<const MatchedCount> dividing;
    while (!family.empty()) {
      const std::span column = take_leading_items(family, std::identity());
      Mask any_mask = 0;
      Mask common_mask = UINT16_MAX;
      uint32_t column_row_count = 0;
      for (const MatchedCount& match : column) {
        any_mask |= match.mask;
        common_mask &= match.mask;
        column_row_count += match.row_count;
      }
      if (!family_row_count) family_row_count = column_row_count;
      if (column_row_count < *family_row_count) common_mask = 0;
      if (dividing.empty() && common_mask != any_mask) {
        dividing = column;
      } else {
        shared_mask |= common_mask | ((any_mask | (any_mask << kMaxFilterCount)) & ~((1U << kMaxFilterCount) - 1));
      }
    }
    for (const MatchedCount& match : dividing) {
      add_rows(match.mask | shared_mask, match.row_count);
      *family_row_count -= match.row_count;
    }
    add_rows(shared_mask, *family_row_count);
  }
}

FragmentFilter::CellMatches FragmentFilter::count_cell_rows(std::span<const MatchedEntry> entries,
                                                            const PostingDirectory& directory,
                                                            const ByteBuffer& postings, const RollupCells& cells,
                                                            std::span<const uint32_t> services) const {
  const uint32_t first_cell = cells.cell_offsets[services.front()];
  const uint32_t cell_count = cells.cell_offsets[services.back() + 1] - first_cell;
  // The cells that `visit` gets are relative to first_cell.
  const auto visit_postings = [&](const MatchedEntry& matched, auto visit) {
    const auto visit_cell = [&](uint32_t cell, uint32_t row_count) {
      if (cell >= first_cell) visit(cell - first_cell, row_count);
    };
    visit_count_list(directory.get_postings(postings, matched.entry), cells.get_cell_count(), visit_cell,
                     first_cell + cell_count);
  };
  for (const MatchedEntry& matched : entries) __builtin_prefetch(&postings[directory.offsets[matched.entry]]);

  // A line word lists any one cell of a service, and counts for all of them.
  const Buffer<Mask> line_masks(cell_count, 0);
  Mask any_line_mask = 0;
  for (; !entries.empty() && entries.back().tag == kLineWordTag; entries = entries.first(entries.size() - 1))
    visit_postings(entries.back(),
                   [&](uint32_t cell, uint32_t) { any_line_mask |= line_masks[cell] |= entries.back().mask; });
  for (const uint32_t service : services.first(any_line_mask == 0 ? 0 : services.size())) {
    const std::span masks = line_masks.get_span(cells.cell_offsets[service] - first_cell,
                                                cells.cell_offsets[service + 1] - cells.cell_offsets[service]);
    std::ranges::fill(masks, std::reduce(masks.begin(), masks.end(), Mask{0}, std::bit_or<Mask>()));
  }

  // The entries of a family with one tag share no row, so their counts add up. The others are sorted by cell.
  const Buffer<CellTotals> totals(cell_count, {});
  Buffer<MatchedCount> matches;
  Mask any_mask = 0;
  while (!entries.empty()) {
    const std::span family = take_leading_items(entries, get_family);
    for (const MatchedEntry& matched : family) {
      const TemplateMatch match = evaluate_mask(matched.mask);
      visit_postings(matched, [&, has_one_tag = family.front().tag == family.back().tag](uint32_t cell,
                                                                                         uint32_t row_count) {
        any_mask |= matched.mask;
        if (!has_one_tag) return matches.push_back({cell, matched.tag, row_count, matched.mask});
        const TemplateMatch row_match = line_masks[cell] == 0 ? match : evaluate_mask(matched.mask | line_masks[cell]);
        totals[cell][static_cast<size_t>(row_match)] += row_count;
      });
    }
  }
  radix_sort(matches, std::bit_width(cell_count), [](const MatchedCount& match) { return match.cell; });
  for (const MatchedCount* next = matches.begin(); next != matches.end();) {
    const MatchedCount* const first = next;
    while (next != matches.end() && next->cell == first->cell) ++next;
    add_family_rows(line_masks[first->cell], {first, next}, totals[first->cell]);
  }

  CellMatches result{Buffer<uint32_t>(cells.get_cell_count())};
  std::ranges::fill(result.row_counts.get_span(first_cell, cell_count), kUndecidedCount);
  for (const uint32_t service : services) {
    const uint32_t first = cells.cell_offsets[service];
    const uint32_t end = cells.cell_offsets[service + 1];
    if (!directory.covers_service(service)) any_line_mask = UINT16_MAX;
    if (!directory.covers_service(service) || first == end) continue;
    const TemplateMatch unmatched = evaluate_mask(line_masks[first - first_cell]);
    const uint32_t passing_bits = unmatched == TemplateMatch::kAlways ? UINT32_MAX : 0;
    const uint32_t undecided_bits = unmatched == TemplateMatch::kDependsOnVariables ? UINT32_MAX : 0;
    for (uint32_t cell = first; cell < end; ++cell) {
      const auto [rejected_count, undecided_count, passing_count] = totals[cell - first_cell];
      const uint32_t unmatched_count = cells.row_counts[cell] - rejected_count - undecided_count - passing_count;
      const bool is_undecided = (undecided_count | (unmatched_count & undecided_bits)) != 0;
      result.row_counts[cell] = is_undecided ? kUndecidedCount : passing_count + (unmatched_count & passing_bits);
    }
  }
  result.hints = {find_absent_filters(any_mask | any_line_mask), find_absent_filters(any_line_mask)};
  return result;
}

}  // namespace wintrail
