#include "part/file/id_index.h"

#include <optional>

#include "part/file/field_index.h"
#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

// Copies `hashes`, each ANDed with `mask`, but for most repetitions, which a direct-mapped table finds. Returns the end
// of the copy.
WINTRAIL_KERNEL uint32_t* copy_new_hashes(std::span<const uint32_t> hashes, uint32_t mask, Buffer<uint32_t>& table,
                                          uint32_t* output) {
  constexpr size_t kMaxTableSize = 8192;
  table.assign(std::min(kMaxTableSize, std::bit_ceil(hashes.size())), UINT32_MAX);
  const std::span<uint32_t> slots = table;
#pragma unroll 4
  for (const uint32_t whole_hash : hashes) {
    const uint32_t hash = *output = whole_hash & mask;
    output += static_cast<size_t>(std::exchange(slots[(hash >> kExtraIdHashBits) & (slots.size() - 1)], hash) != hash);
  }
  return output;
}

// With the remaining bits, a lookup passes a wrong granule in under one part of 512. Format version 3 keeps the
// margin of release 0.4.0, whose replicas repeat its merges.
unsigned count_needless_hash_bits(size_t entry_count, uint32_t format_version) {
  constexpr unsigned kMinHashBits = 20;
  const unsigned margin_bits = format_version == kRollupFormatVersion ? 6 : 9;
  return kIdHashBits - std::clamp<unsigned>(std::bit_width(entry_count) + margin_bits, kMinHashBits, kIdHashBits);
}

size_t count_kept_granules(const IdSource& source, std::span<const uint32_t> granules) {
  return std::ranges::count_if(granules,
                               [&](uint32_t granule) { return source.granule_map[granule] != kDroppedGranule; });
}

// Ascending indexes into the granules of a segment.
using GranuleSet = std::vector<uint16_t>;

GranuleSet intersect_sets(const std::optional<GranuleSet>& left, const GranuleSet& right) {
  if (!left) return right;
  GranuleSet result;
  std::ranges::set_intersection(*left, right, std::back_inserter(result));
  return result;
}

GranuleSet find_field(IdSegmentReader& reader, const IdSegment& segment, const RequiredField& field,
                      GranuleRange range) {
  const GranuleSet with_any_value = reader.find_hash(segment, hash_field_key(field.name, false), range);
  GranuleSet with_indexed_value = reader.find_hash(segment, hash_field_key(field.name, true), range);
  if (field.value && !with_indexed_value.empty()) {
    with_indexed_value = intersect_sets(with_indexed_value,
                                        reader.find_hash(segment, hash_field_value(field.name, *field.value), range));
  }
  GranuleSet result;
  std::ranges::set_union(with_any_value, with_indexed_value, std::back_inserter(result));
  return result;
}

}  // namespace

void IdIndexWriter::make_room(size_t granule_count, size_t entry_count) {
  const IdSegmentLimits limits = get_id_segment_limits(format_version_);
  if (granules_.size() + granule_count > limits.granule_count ||
      writer_.get_entry_count() + entry_count > limits.entry_count)
    write_segment(min_dropped_bits_);
}

void IdIndexWriter::add_granule(uint32_t granule, std::span<const uint32_t> hashes, bool is_copyable) {
  if (hashes.empty()) return;
  make_room(1, hashes.size());
  IdEntries& entries = writer_.reserve_entries(hashes.size());
  uint32_t* const first = entries.hashes.reserve_tail(hashes.size());
  uint32_t* const end = run_kernel<copy_new_hashes>(hashes, UINT32_MAX << min_dropped_bits_, recent_hashes_, first);
  entries.hashes.set_end(end);
  std::fill_n(entries.granule_indexes.extend(end - first), end - first, granules_.size());
  granules_.push_back(granule);
  are_copyable_.push_back(is_copyable);
}

void IdIndexWriter::copy_entries(std::span<const IdSource> sources, const std::function<void()>& check_cancellation) {
  for (const bool has_short_hashes : {false, true}) {
    for (const IdSource& source : sources) {
      for (const IdSegment& segment : source.footer.id_segments) {
        if (count_kept_granules(source, segment.granules) == 0) continue;
        check_cancellation();
        const uint32_t version = std::min(source.footer.format_version, format_version_);
        if (has_short_hashes !=
            (get_min_dropped_bits(version) > 0 || IdSegmentReader(source.file, version).read_dropped_bits(segment) > 0))
          continue;
        if (has_short_hashes && min_dropped_bits_ == 0) {
          write_segment(0);
          min_dropped_bits_ = kExtraIdHashBits;
        }
        // A source of a newer format version may have more granules than one segment here.
        const size_t max_granule_count = get_id_segment_limits(format_version_).granule_count;
        for (std::span remaining(segment.granules); !remaining.empty();) {
          const std::span granules = remaining.first(std::min(remaining.size(), max_granule_count));
          copy_segment(source, segment, granules, check_cancellation);
          remaining = remaining.subspan(granules.size());
        }
      }
    }
  }
}

void IdIndexWriter::copy_segment(const IdSource& source, const IdSegment& segment, std::span<const uint32_t> granules,
                                 const std::function<void()>& check_cancellation) {
  constexpr size_t kFullPageEntries = 1024;
  const size_t kept_count = count_kept_granules(source, granules);
  make_room(kept_count, segment.page_bounds.size() * kFullPageEntries * kept_count / segment.granules.size());

  const Buffer<uint32_t> new_indexes(segment.granules.size(), kDroppedGranule);
  for (const uint32_t& source_granule : granules) {
    const uint32_t granule = source.granule_map[source_granule];
    if (granule == kDroppedGranule) continue;
    new_indexes[&source_granule - segment.granules.data()] = granules_.size();
    granules_.push_back(granule);
  }
  are_copyable_.resize(granules_.size(), true);
  IdSegmentReader reader(source.file, source.footer.format_version);
  IdEntries page_entries;
  for (size_t page = 0; page < segment.page_bounds.size(); ++page) {
    check_cancellation();
    reader.read_page(segment, page, page_entries);
    IdEntries& entries = writer_.reserve_entries(page_entries.size());
    uint32_t* const hashes = entries.hashes.reserve_tail(page_entries.size());
    uint16_t* const granule_indexes = entries.granule_indexes.reserve_tail(page_entries.size());
    size_t count = 0;
    for (size_t index = 0; index < page_entries.size(); ++index) {
      const uint32_t new_index = new_indexes[page_entries.granule_indexes[index]];
      hashes[count] = page_entries.hashes[index];
      granule_indexes[count] = new_index;
      count += static_cast<size_t>(new_index != kDroppedGranule);
    }
    entries.hashes.set_end(hashes + count);
    entries.granule_indexes.set_end(granule_indexes + count);
  }
}

void IdIndexWriter::write_segment(unsigned dropped_bits) {
  if (granules_.empty()) return;
  writer_.write_segment(output_, dropped_bits, segments_.emplace_back(IdSegment{std::exchange(granules_, {})}));
  are_copyable_.clear();
}

// Copyable granules keep whole hashes, in a second segment, because a merge moves their entries to a larger part.
void IdIndexWriter::write_small_index() {
  // With longer hashes, the saved bytes are not worth a second page for each lookup.
  constexpr unsigned kMaxDividedHashBits = 25;
  const unsigned dropped_bits = count_needless_hash_bits(writer_.get_entry_count(), format_version_);
  if (dropped_bits <= min_dropped_bits_) return;
  if (std::ranges::count(are_copyable_, true) == 0) return write_segment(dropped_bits);
  if (kIdHashBits - dropped_bits > kMaxDividedHashBits ||
      2 * std::ranges::count(are_copyable_, true) > std::ssize(granules_))
    return;
  const std::vector<uint32_t> granules = std::exchange(granules_, {});
  const std::vector<bool> are_copyable = std::exchange(are_copyable_, {});
  IdEntries& new_entries = writer_.reserve_entries(0);
  const IdEntries entries = std::exchange(new_entries, {});
  for (const bool is_copyable : {false, true}) {
    const Buffer<uint16_t> new_indexes(granules.size());
    for (size_t index = 0; index < granules.size(); ++index) {
      new_indexes[index] = granules_.size();
      if (are_copyable[index] == is_copyable) granules_.push_back(granules[index]);
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      if (are_copyable[entries.granule_indexes[index]] != is_copyable) continue;
      new_entries.hashes.push_back(entries.hashes[index]);
      new_entries.granule_indexes.push_back(new_indexes[entries.granule_indexes[index]]);
    }
    write_segment(is_copyable ? min_dropped_bits_ : dropped_bits);
  }
}

std::vector<IdSegment> IdIndexWriter::finish() {
  if (segments_.empty()) write_small_index();
  write_segment(min_dropped_bits_);
  return std::move(segments_);
}

std::optional<std::vector<uint32_t>> find_indexed_granules(const PartInput& file, const Footer& footer,
                                                           const GranuleFilter& filter, GranuleRange range) {
  const bool has_field_index = footer.format_version > 1 && footer.unindexed_granules.size() < footer.granule_count;
  const auto fields = has_field_index ? filter.required_fields : std::span<const RequiredField>();
  if (filter.id_tokens.empty() && fields.empty()) return std::nullopt;
  std::vector<uint32_t> granules;
  if (filter.id_tokens.empty()) granules = footer.unindexed_granules;
  IdSegmentReader reader(file, footer.format_version);
  for (const IdSegment& segment : footer.id_segments) {
    if (std::ranges::none_of(segment.granules, [&](uint32_t granule) { return range.contains(granule); })) continue;
    // Nothing stands for all granules.
    std::optional<GranuleSet> matches;
    for (const std::string_view token : filter.id_tokens) {
      if (!matches || !matches->empty())
        matches = intersect_sets(matches, reader.find_hash(segment, hash_id_token(token), range));
    }
    for (const uint16_t index : matches.value_or(GranuleSet())) {
      if (std::ranges::binary_search(footer.unindexed_granules, segment.granules[index]))
        granules.push_back(segment.granules[index]);
    }
    for (const RequiredField& field : fields) {
      if (!matches || !matches->empty()) matches = intersect_sets(matches, find_field(reader, segment, field, range));
    }
    for (const uint16_t index : matches.value_or(GranuleSet())) granules.push_back(segment.granules[index]);
  }
  std::ranges::sort(granules);
  granules.erase(std::ranges::unique(granules).begin(), granules.end());
  return granules;
}

IdPresence probe_id_index(const PartInput& file, const Footer& footer, std::span<const std::string> tokens, bool waits,
                          uint64_t readahead_bytes) {
  IdSegmentReader reader(file, footer.format_version);
  for (const std::string& token : tokens) {
    const uint32_t hash = hash_id_token(token);
    IdPresence presence = IdPresence::kAbsent;
    for (const IdSegment& segment : footer.id_segments) {
      if (!waits && !reader.try_load_page(segment, hash, readahead_bytes)) {
        presence = IdPresence::kPending;
      } else if (reader.has_hash(segment, hash)) {
        presence = IdPresence::kPossible;
        break;
      }
    }
    if (presence != IdPresence::kPossible) return presence;
  }
  return IdPresence::kPossible;
}

}  // namespace wintrail::columnar
