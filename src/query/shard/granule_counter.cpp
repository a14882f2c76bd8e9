#include "query/shard/granule_counter.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cstring>
#include <numeric>

namespace wintrail {
namespace {

using Mode = LabelSelection::Mode;

constexpr uint64_t kCacheHitCostNs = 300;
constexpr uint64_t kGroupedRowCostNs = 2;
constexpr uint64_t kSampleCostNs = 10;
constexpr size_t kMaxPendingKeyBytes = 64 << 10;

}  // namespace

GranuleCounter::GranuleCounter(const CountScan& scan, const ScanPlan& plan, Slice& slice, SeriesWriter& writer,
                               RollupQuery& rollup_query, std::optional<BatchKey> query_hash)
    : scan_(scan),
      plan_(plan),
      slice_(slice),
      query_hash_(query_hash),
      writer_(writer),
      index_counter_(scan, scanner_, grouper_, writer),
      rollup_counter_(scan, scanner_, grouper_, writer, rollup_query),
      label_lister_(scanner_, writer.get_table(), get_max_label_name_count(slice.context)) {}

void GranuleCounter::set_scope(const PartScope& scope) {
  blocks_ = scope.blocks.contains(scope.part->part.blocks) ? std::nullopt : std::optional(scope.blocks);
  writer_.set_time_range(scope.time_range, scope.times.get(), scope.row_source);
  are_rows_moved_ = scope.row_source != RowSource::kNone;
  index_counter_.set_block_selection(blocks_.has_value());
}

std::optional<uint32_t> GranuleCounter::count_granule(const ScannedPart& part, const GranuleMatch& match,
                                                      uint32_t first_row, const SearchHints& hints) {
  if (!scanner_.open_granule(part, match, writer_.get_time_range(), hints)) return std::nullopt;
  const Granule& index = *match.granule;
  // A selection of blocks rules out every shortcut, until the next set_scope.
  if (part.has_masked_rows(index)) {
    blocks_ = blocks_.value_or(kAllBlocks);
    index_counter_.set_block_selection(true);
  }
  const bool needs_only_index = plan_.column_filters.empty() && plan_.message_filters.empty() &&
                                index_counter_.is_count_in_index(part, &match) &&
                                scanner_.are_filters_in_index(part, &match);
  const bool is_one_run = match.runs.size() == 1;
  const bool uses_cache =
      !blocks_ && !hints.selected_runs && !are_rows_moved_ && query_hash_ && !needs_only_index &&
      scan_.accumulation == Accumulation::kCount &&
      writer_.enter_only_bucket(is_one_run ? match.runs[0].min_timestamp_ns : index.min_timestamp_ns,
                                is_one_run ? match.runs[0].max_timestamp_ns : index.max_timestamp_ns);
  const uint64_t matched_count = slice_.statistics.matched_line_count;
  const std::optional<uint32_t> next_row = uses_cache ? count_through_cache(first_row) : count_decoded_rows(first_row);
  if (are_rows_moved_) slice_.statistics.matched_line_count = matched_count;
  if (first_row == 0) scanner_.record_statistics();
  if (next_row) granule_.keep_decoded_columns();
  return next_row;
}

// A value is the counts of one step, followed by the row to continue at, or 0.
std::optional<uint32_t> GranuleCounter::count_through_cache(uint32_t first_row) {
  CountCache& cache = slice_.context.caches->counts;
  // Which runs of a granule are read together depends on the time range and on the part's rollups.
  uint64_t rows_hash = first_row;
  for (const ServiceRun* run : scanner_.get_runs())
    rows_hash = absl::Hash<std::pair<uint64_t, uint32_t>>()({rows_hash, run->first_row});
  const CountCache::Key key{*query_hash_, granule_.get_part().logged.id, granule_.get_index().index, rows_hash};
  uint32_t next_row = 0;
  if (const std::optional<std::string> cached = cache.find_value(key)) {
    const std::string_view counts(cached->data(), cached->size() - sizeof next_row);
    writer_.add_recorded_counts(counts);
    std::memcpy(&next_row, counts.data() + counts.size(), sizeof next_row);
    slice_.add_cost(kCacheHitCostNs);
  } else {
    writer_.start_recording();
    next_row = count_decoded_rows(first_row).value_or(0);
    std::optional<std::string> value = writer_.finish_recording();
    if (value && value->size() <= CountCache::kMaxGranuleValueBytes) {
      cache.insert_value(key, std::move(value->append(reinterpret_cast<const char*>(&next_row), sizeof next_row)));
    }
  }
  return next_row == 0 ? std::nullopt : std::optional(next_row);
}

std::optional<uint32_t> GranuleCounter::count_decoded_rows(uint32_t first_row) {
  const Verdicts verdicts = scanner_.evaluate_label_filters();
  if (is_uniformly(verdicts, Verdict::kRejected)) return std::nullopt;
  const Granule& index = granule_.get_index();
  const bool uses_groups = !grouper_.needs_lines() && scan_.labels.mode != Mode::kLabelNames;
  bool are_columns_read = false;
  const bool may_skip_rows = uses_groups && first_row == 0 && !blocks_ && plan_.message_filters.empty() &&
                             !plan_.sample && !plan_.has_late_filters() && !grouper_.needs_selected_rows();
  if (may_skip_rows && scan_.counts_bytes) {
    if (is_uniformly(verdicts, Verdict::kAccepted) && index_counter_.count_open_granule_bytes()) return std::nullopt;
  } else if (may_skip_rows) {
    if (is_uniformly(verdicts, Verdict::kAccepted) &&
        index_counter_.is_count_in_index(granule_.get_part(), &granule_.get_match())) {
      index_counter_.count_open_granule();
      return std::nullopt;
    }
    are_columns_read = verdicts.scope != EntryKind::kRow && scanner_.get_runs().size() == index.runs.size() &&
                       scanner_.accepts_all_levels() &&
                       writer_.enter_only_bucket(index.min_timestamp_ns, index.max_timestamp_ns);
    if (are_columns_read && count_entries(verdicts, grouper_.read_columns())) return std::nullopt;
  }

  RowList& rows = scanner_.select_rows({first_row, UINT32_MAX}, blocks_.value_or(kAllBlocks));
  if (rows.empty()) return std::nullopt;
  if (uses_groups) {
    if (!are_columns_read) grouper_.read_columns();
    grouper_.mark_undecided_rows(rows);
  }
  const std::optional<uint32_t> next_row = read_single_rows(rows);
  slice_.statistics.matched_line_count += rows.size();
  if (rows.empty()) return next_row;
  if (uses_groups) {
    count_selected_rows(rows);
  } else {
    label_lister_.add_row_names(rows);
  }
  return next_row;
}

void GranuleCounter::reset_groups() {
  group_sizes_.resize(std::max<size_t>(group_sizes_.size(), grouper_.get_group_count()));
  writer_.reset_groups(grouper_.get_group_count());
}

template <class Visit>
void GranuleCounter::visit_pending_groups(const ServiceRun& run, EntryScope scope, Visit visit) {
  writer_.visit_groups(
      std::span<const PendingGroup>(pending_groups_),
      [&](columnar::ByteBuffer& keys, PendingGroup pending) {
        grouper_.append_group_key(keys, run, scope, pending.first_entry);
      },
      [&](PendingGroup pending) { visit(pending.group); });
}

void GranuleCounter::add_group_counts(const ServiceRun& run, EntryScope scope) {
  visit_pending_groups(run, scope,
                       [this](uint32_t group) { writer_.add_count(group, std::exchange(group_sizes_[group], 0)); });
}

// For a granule that is wholly in the current bucket. Returns false, having counted nothing, if it needs rows.
bool GranuleCounter::count_entries(Verdicts verdicts, EntryScope group_scope) {
  const EntryScope scope = intersect_scopes(verdicts.scope, group_scope);
  const Granule& index = granule_.get_index();
  if (scope == EntryKind::kRow || grouper_.needs_representative_row() ||
      (grouper_.depends_on_run() && index.runs.size() > 1) ||
      std::ranges::count(verdicts.values, Verdict::kUndecided) > 0 || grouper_.has_undecided_rows()) {
    return false;
  }
  const std::span groups = granule_.expand_entries(grouper_.assign_groups({}), scope);
  const std::span entry_verdicts = granule_.expand_entries(verdicts, scope);
  const std::span<const uint32_t> row_counts =
      scope ? granule_.get_reader().read_entry_row_counts(*scope) : std::span(&index.row_count, 1);
  reset_groups();
  pending_groups_.clear();
  for (uint32_t entry = 0; entry < row_counts.size(); ++entry) {
    if (entry_verdicts[entry] == Verdict::kRejected || row_counts[entry] == 0) continue;
    if (group_sizes_[groups[entry]] == 0) pending_groups_.push_back({groups[entry], entry});
    group_sizes_[groups[entry]] += row_counts[entry];
    slice_.statistics.matched_line_count += row_counts[entry];
  }
  add_group_counts(index.runs[0], scope);
  return true;
}

std::optional<uint32_t> GranuleCounter::read_single_rows(RowList& rows) {
  samples_ = {};
  if (!grouper_.needs_lines() && !scanner_.has_row_checks() && !scan_.counts_bytes) return std::nullopt;
  const std::span sizes = granule_.allocate_array<double>(scan_.counts_bytes ? granule_.get_index().row_count : 0);
  samples_ = sizes;
  if ((grouper_.needs_lines() || scan_.counts_bytes) && rows.size() >= granule_.get_index().row_count / 8) {
    granule_.get_reader().prepare_all_messages();
  }
  std::optional<uint32_t> next_row;
  keep_rows(rows, [&](uint32_t row) {
    if (!next_row && granule_.is_step_over()) next_row = row;
    if (next_row) return false;
    if (!grouper_.needs_lines() && scanner_.get_row_check(row) != RowCheck::kAllStages) {
      if (!scanner_.verify_row(row)) return false;
      if (!scan_.counts_bytes) return true;
      // The text of a row without a message may be derived from its fields.
      sizes[row] = static_cast<double>(granule_.read_message(row).size());
      if (sizes[row] > 0) return true;
    }
    if (LogLine* line = scanner_.read_matching_line(row)) count_line(row, *line);
    return false;
  });
  count_pending_lines();
  return next_row;
}

SampleKey GranuleCounter::make_sample_key(uint32_t row, int64_t timestamp_ns) {
  if (!needs_timestamps(scan_.accumulation)) return {timestamp_ns};
  return {timestamp_ns, granule_.read_block(row).value, granule_.get_index().index, row};
}

void GranuleCounter::count_line(uint32_t row, LogLine& line) {
  ++slice_.statistics.matched_line_count;
  if (scan_.labels.mode == Mode::kLabelNames) return label_lister_.add_line_names(line);
  const size_t key_offset = line_keys_.size();
  line_keys_.append(key_builder_.make_key(line));
  const double sample = scan_.accumulation != Accumulation::kCount ? line.get_sample()
                        : scan_.counts_bytes                       ? static_cast<double>(line.get_message().size())
                                                                   : 1;
  pending_lines_.push_back({static_cast<uint32_t>(pending_lines_.size()), key_offset, line_keys_.size() - key_offset,
                            make_sample_key(row, line.get_timestamp_ns()), sample});
  if (pending_lines_.size() == SeriesTable::kMaxBatchSize || line_keys_.size() > kMaxPendingKeyBytes)
    count_pending_lines();
}

void GranuleCounter::count_pending_lines() {
  if (pending_lines_.empty()) return;
  writer_.reset_groups(pending_lines_.size());
  writer_.visit_groups(
      std::span<const PendingLine>(pending_lines_),
      [&](columnar::ByteBuffer& keys, const PendingLine& line) {
        keys.append(line_keys_.get_span(line.key_offset, line.key_size));
      },
      [&](const PendingLine& line) {
        writer_.enter_bucket(line.sample_key.timestamp_ns);
        if (scan_.accumulation == Accumulation::kCount) {
          writer_.add_count(line.group, static_cast<uint64_t>(line.sample));
        } else {
          writer_.add_values(line.group, {&line.sample, 1}, {&line.sample_key, 1});
        }
      });
  pending_lines_.clear();
  line_keys_.clear();
}

void GranuleCounter::count_selected_rows(const RowList& rows) {
  const EntryValues<uint32_t> entry_groups = grouper_.assign_groups(rows);
  const uint32_t* groups = entry_groups.scope ? granule_.expand_to_rows(entry_groups, rows).data() : nullptr;
  if (plan_.sample) samples_ = granule_.expand_to_rows(read_samples(granule_, *plan_.sample), rows);
  reset_groups();
  auto first = rows.begin();
  for (const ServiceRun* run : scanner_.get_runs()) {
    const auto run_end = std::lower_bound(first, rows.end(), run->first_row + run->row_count);
    if (first == run_end) continue;
    if (grouper_.depends_on_run()) writer_.reset_groups(grouper_.get_group_count());
    if (writer_.enter_only_bucket(run->min_timestamp_ns, run->max_timestamp_ns)) {
      count_bucket_rows(*run, {std::exchange(first, run_end), run_end}, groups);
      continue;
    }
    for (const int64_t* timestamps = granule_.read_timestamps().data(); first != run_end;) {
      writer_.enter_bucket(timestamps[*first]);
      const auto end = std::partition_point(first, run_end, [&, max_ns = writer_.get_bucket().max_ns](uint32_t row) {
        return timestamps[row] <= max_ns;
      });
      count_bucket_rows(*run, {std::exchange(first, end), end}, groups);
    }
  }
  slice_.add_cost((samples_.empty() ? kGroupedRowCostNs : kSampleCostNs) * rows.size());
}

void GranuleCounter::count_bucket_rows(const ServiceRun& run, std::span<const uint32_t> rows, const uint32_t* groups) {
  pending_groups_.clear();
  uint32_t* const sizes = group_sizes_.data();
  if (groups == nullptr) {
    pending_groups_.push_back({0, rows[0]});
    sizes[0] = rows.size();
  } else {
    // Whether a row is the first of its group is unpredictable, so this has no branch.
    pending_groups_.resize(std::min<size_t>(rows.size(), grouper_.get_group_count()) + 1);
    PendingGroup* next = pending_groups_.data();
    for (const uint32_t row : rows) {
      const uint32_t group = groups[row];
      *next = {group, row};
      next += sizes[group]++ == 0 ? 1 : 0;
    }
    pending_groups_.resize(next - pending_groups_.data());
  }
  samples_.empty() ? add_group_counts(run, EntryKind::kRow) : add_group_samples(run, rows, groups);
}

// Sorts the samples by group, keeping their order. group_sizes_ holds each group's next offset meanwhile.
void GranuleCounter::add_group_samples(const ServiceRun& run, std::span<const uint32_t> rows, const uint32_t* groups) {
  for (uint32_t offset = 0; const PendingGroup& pending : pending_groups_) {
    offset += std::exchange(group_sizes_[pending.group], offset);
  }
  const int64_t* timestamps = needs_timestamps(scan_.accumulation) ? granule_.read_timestamps().data() : nullptr;
  grouped_samples_.resize(std::max(grouped_samples_.size(), rows.size()));
  grouped_keys_.resize(grouped_samples_.size());
  const auto copy_rows = [&, samples = samples_.data(), output = grouped_samples_.data()](auto take_offset) {
    for (const uint32_t row : rows) {
      const uint32_t offset = take_offset(row);
      output[offset] = samples[row];
      if (timestamps != nullptr) grouped_keys_[offset] = make_sample_key(row, timestamps[row]);
    }
  };
  if (groups == nullptr) {
    copy_rows([offset = 0U](uint32_t) mutable { return offset++; });
    group_sizes_[0] = rows.size();
  } else {
    copy_rows([groups, offsets = group_sizes_.data()](uint32_t row) { return offsets[groups[row]]++; });
  }
  uint32_t offset = 0;
  visit_pending_groups(run, EntryKind::kRow, [&](uint32_t group) {
    const uint32_t size = std::exchange(group_sizes_[group], 0) - offset;
    const std::span values(&grouped_samples_[offset], size);
    if (plan_.sample) {
      writer_.add_values(group, values, {&grouped_keys_[offset], size});
    } else {
      writer_.add_count(group, static_cast<uint64_t>(std::reduce(values.begin(), values.end())));
    }
    offset += size;
  });
}

}  // namespace wintrail
