#include "query/shard/fragment_filter.h"

#include <algorithm>

namespace wintrail {
namespace {

using Mask = FragmentFilter::Mask;

// Bit i says that filter i's text is present, and bit i + kMaxFilterCount that it may be.
constexpr unsigned kMaxFilterCount = 7;
constexpr Mask kKnownBit = 1 << 15;
constexpr size_t kMinKnownMaskCount = 4096;

}  // namespace

FragmentFilter::FragmentFilter(std::span<const MessagePredicate> filters) {
  const auto can_match = [](const RequiredLiteral& literal) {
    return FragmentDictionary::can_match_substring(literal.text);
  };
  for (const MessagePredicate& filter : filters) {
    if (filters_.size() == kMaxFilterCount || filter.searches_fields() || filter.get_substrings().empty() ||
        !std::ranges::all_of(filter.get_substrings(), can_match)) {
      has_other_filters_ = true;
      continue;
    }
    if (filter.is_negated()) negated_bits_ |= 1 << filters_.size();
    const auto index = &filter - filters.data();
    filters_.push_back({filter.get_substrings(), index < 32 ? 1U << index : 0});
  }
}

FragmentFilter::KnownMasks& FragmentFilter::find_known_masks(
    const std::shared_ptr<TemplateCache::SharedDictionary>& dictionary) {
  const std::scoped_lock lock(mutex_);
  KnownMasks& known = known_masks_[dictionary];
  if (known.empty()) known = KnownMasks((dictionary->entries.get_entry_count() * 5 / 4) + kMinKnownMaskCount);
  return known;
}

std::vector<Mask> FragmentFilter::search_entries(const FragmentDictionary& dictionary,
                                                 std::span<const uint32_t> entries) const {
  std::vector<Mask> masks(entries.size(), kKnownBit);
  for (size_t index = 0; index < filters_.size(); ++index) {
    const Mask possible_bit = 1 << (index + kMaxFilterCount);
    for (const RequiredLiteral& substring : filters_[index].substrings) {
      const std::array<Mask, 3> bits = {0, possible_bit,
                                        substring.is_sufficient ? static_cast<Mask>(1 << index) : possible_bit};
      std::ranges::transform(
          masks, dictionary.match_substring(entries, substring.text, substring.ignores_case), masks.begin(),
          [&](Mask mask, TemplateMatch match) -> Mask { return mask | bits[static_cast<size_t>(match)]; });
    }
  }
  return masks;
}

template <class GetEntry, class Visit>
void FragmentFilter::visit_matches(const FragmentDictionary& dictionary, KnownMasks& known, size_t count,
                                   GetEntry get_entry, Visit visit) const {
  std::vector<uint32_t> new_indexes;
  const std::span known_masks(known);
  for (size_t index = 0; index < count; ++index) {
    const uint32_t entry = get_entry(index);
    const Mask mask = entry < known_masks.size() ? known_masks[entry].load(std::memory_order_relaxed) : 0;
    if (mask == kKnownBit) [[likely]] {
      continue;
    }
    mask == 0 ? new_indexes.push_back(index) : visit(index, mask);
  }
  if (new_indexes.empty()) return;
  std::vector<uint32_t> entries(new_indexes.size());
  std::ranges::transform(new_indexes, entries.begin(), get_entry);
  for (size_t index = 0; const Mask mask : search_entries(dictionary, entries)) {
    if (entries[index] < known.size()) known[entries[index]].store(mask, std::memory_order_relaxed);
    if (mask != kKnownBit) visit(new_indexes[index], mask);
    ++index;
  }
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

// The summary does not say which fragments of two ordinals share a row. So in each family, one ordinal divides the rows
// and the others count as present on all, if they have one mask on all, or else as possible.
std::optional<uint32_t> FragmentFilter::count_set_rows(const FragmentDictionary& dictionary,
                                                       std::span<const FragmentCount> counts, uint32_t row_count,
                                                       Mask line_mask, std::span<MatchedCount> matches) const {
  std::array<uint32_t, 3> totals{};  // By TemplateMatch.
  const auto add_rows = [&](Mask mask, uint32_t count) {
    totals[static_cast<size_t>(evaluate_mask(mask))] += count;
    row_count -= count;
  };
  const auto get_family = [](const MatchedCount& match) { return match.position.family; };
  const auto get_ordinal = [](const MatchedCount& match) { return match.position.ordinal; };
  std::ranges::sort(matches, {},
                    [](const MatchedCount& match) { return std::pair(match.position.family, match.position.ordinal); });
  std::vector<FragmentPosition> positions;
  while (!matches.empty()) {
    std::span family(matches.begin(), std::ranges::upper_bound(matches, get_family(matches[0]), {}, get_family));
    matches = matches.subspan(family.size());
    if (get_ordinal(family.front()) == get_ordinal(family.back())) {
      for (const MatchedCount& match : family) add_rows(match.mask | line_mask, match.row_count);
      continue;
    }
    if (positions.empty()) positions = dictionary.get_positions(counts);
    uint32_t family_row_count = 0;
    for (size_t index = 0; index < counts.size(); ++index) {
      const bool is_first = positions[index].family == get_family(family[0]) && positions[index].ordinal == 0;
      family_row_count += is_first ? counts[index].row_count : 0;
    }
    Mask shared_mask = line_mask;
    std::span<MatchedCount> dividing;
    while (!family.empty()) {
      const std::span column(family.begin(), std::ranges::upper_bound(family, get_ordinal(family[0]), {}, get_ordinal));
      family = family.subspan(column.size());
      Mask any_mask = 0;
      Mask common_mask = UINT16_MAX;
      uint32_t column_row_count = 0;
      for (const MatchedCount& match : column) {
        any_mask |= match.mask;
        common_mask &= match.mask;
        column_row_count += match.row_count;
      }
      if (column_row_count < family_row_count) common_mask = kKnownBit;
      if (dividing.empty() && common_mask != any_mask) {
        dividing = column;
      } else {
        shared_mask |= common_mask | ((any_mask | (any_mask << kMaxFilterCount)) & ~((1U << kMaxFilterCount) - 1));
      }
    }
    for (const MatchedCount& match : dividing) {
      add_rows(match.mask | shared_mask, match.row_count);
      family_row_count -= match.row_count;
    }
    add_rows(shared_mask, family_row_count);
  }
  add_rows(line_mask, row_count);
  if (totals[static_cast<size_t>(TemplateMatch::kDependsOnVariables)] > 0) return std::nullopt;
  return totals[static_cast<size_t>(TemplateMatch::kAlways)];
}

std::optional<std::vector<uint32_t>> FragmentFilter::count_rows(const TemplateCache::Summary& summary,
                                                                std::span<const uint32_t> row_sets,
                                                                SearchHints& hints) {
  const FragmentDictionary& dictionary = summary.dictionary->entries;
  const FragmentSummary& fragments = summary.fragments;
  KnownMasks& known = find_known_masks(summary.dictionary);
  Mask line_mask = 0;
  visit_matches(
      dictionary, known, fragments.line_words.size(), [&](size_t index) { return fragments.line_words[index]; },
      [&](size_t, Mask mask) { line_mask |= mask; });
  Mask any_mask = line_mask;
  std::optional<std::vector<uint32_t>> row_counts(std::in_place);
  std::vector<FragmentCount> matched_counts;
  std::vector<MatchedCount> matches;
  for (const uint32_t set_index : row_sets) {
    const FragmentSummary::RowSet& row_set = fragments.row_sets[set_index];
    const uint32_t first = set_index == 0 ? 0 : fragments.row_sets[set_index - 1].count_end;
    const auto counts = std::span(fragments.counts).subspan(first, row_set.count_end - first);
    matched_counts.clear();
    matches.clear();
    visit_matches(
        dictionary, known, counts.size(), [&](size_t index) -> uint32_t { return counts[index].entry; },
        [&](size_t index, Mask mask) {
          any_mask |= mask;
          matched_counts.push_back(counts[index]);
          matches.push_back({{}, mask, counts[index].row_count});
        });
    if (!row_counts) continue;
    if (!matches.empty()) {
      for (size_t index = 0; const FragmentPosition position : dictionary.get_positions(matched_counts))
        matches[index++].position = position;
    }
    const std::optional<uint32_t> row_count = count_set_rows(dictionary, counts, row_set.row_count, line_mask, matches);
    row_count ? row_counts->push_back(*row_count) : row_counts.reset();
  }
  hints = {find_absent_filters(any_mask), find_absent_filters(line_mask)};
  return row_counts;
}

}  // namespace wintrail
