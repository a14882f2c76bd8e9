#include "query/shard/granule_scanner.h"

#include <algorithm>
#include <numeric>

#include "part/service_key.h"

namespace wintrail {
namespace {

// Beyond this many index lookups in a part, listing all its services is cheaper.
constexpr size_t kMaxLookupCount = 128;

// Rough costs, which only decide where slices end.
constexpr uint64_t kLookupCostNs = 3000;
constexpr uint64_t kRunCostNs = 20;
constexpr uint64_t kGranuleReadCostNs = 5000;
constexpr uint64_t kColumnRowCostNs = 4;
constexpr uint64_t kSearchRowCostNs = 10;
constexpr uint64_t kDecodeRowCostNs = 30;
constexpr uint64_t kLineCostNs = 150;

// Their buffers are worth keeping from one slice to the next.
struct ThreadReaders {
  std::unique_ptr<GranuleReader> current = std::make_unique<GranuleReader>();
  std::unique_ptr<GranuleReader> kept = std::make_unique<GranuleReader>();
};

ThreadReaders& get_thread_readers() {
  thread_local ThreadReaders readers;
  return readers;
}

// Keeps the rows for which `is_kept` holds, without a branch that depends on the data.
template <class Predicate>
void keep_rows(RowList& rows, Predicate is_kept) {
  size_t kept_count = 0;
  for (const uint32_t row : rows) {
    rows[kept_count] = row;
    kept_count += is_kept(row) ? 1 : 0;
  }
  rows.resize(kept_count);
}

void remove_rows(RowList& rows, const RowList& removed) {
  auto next = removed.begin();
  keep_rows(rows, [&](uint32_t row) {
    while (next != removed.end() && *next < row) ++next;
    return next == removed.end() || *next != row;
  });
}

void add_rows(RowList& rows, std::span<const uint32_t> added) {
  RowList united;
  united.reserve(rows.size() + added.size());
  std::ranges::set_union(rows, added, std::back_inserter(united));
  rows = std::move(united);
}

bool accepts_value(const std::vector<LabelPredicate>& filters, std::string_view value) {
  return std::ranges::all_of(filters, [&](const LabelPredicate& filter) {
    return filter.matches_labels([&](std::string_view name) { return get_level_label_value(name, value); });
  });
}

// The keys of a tenant are one range.
std::span<const ServiceRun> select_tenant_runs(std::span<const ServiceRun> runs, std::string_view tenant) {
  const auto is_own = [&](const ServiceRun& run) { return get_key_tenant(run.service) == tenant; };
  const auto first = std::ranges::find_if(runs, is_own);
  return {first, std::partition_point(first, runs.end(), is_own)};
}

}  // namespace

std::vector<GranuleMatch> GranuleScanner::find_candidate_granules(const ScannedPart& part, TimeRange time_range) {
  slice_.current_part = part.logged.id;
  const size_t token_set_count = std::max<size_t>(plan_.id_token_sets.size(), 1);
  const bool looks_up_services = plan_.services && plan_.services->size() * token_set_count <= kMaxLookupCount;
  std::vector<GranuleMatch> matches;
  for (size_t index = 0; index < token_set_count * (looks_up_services ? plan_.services->size() : 1); ++index) {
    std::vector<std::string_view> tokens;
    if (!plan_.id_token_sets.empty()) {
      const std::vector<std::string>& token_set = plan_.id_token_sets[index % token_set_count];
      tokens.assign(token_set.begin(), token_set.end());
    }
    GranuleFilter filter{
        .min_timestamp_ns = time_range.min_ns, .max_timestamp_ns = time_range.max_ns, .id_tokens = tokens};
    std::string service_key;
    if (looks_up_services) {
      filter.service = service_key =
          make_service_key(slice_.context.tenant, (*plan_.services)[index / token_set_count]);
    }
    std::vector<GranuleMatch> found = part.reader->find_granules(filter);
    slice_.add_cost(kLookupCostNs + kRunCostNs * found.size());
    if (matches.empty()) {
      matches = std::move(found);
    } else {
      std::ranges::move(found, std::back_inserter(matches));
    }
  }
  for (GranuleMatch& match : matches) match.runs = select_tenant_runs(match.runs, slice_.context.tenant);
  std::erase_if(matches, [](const GranuleMatch& match) { return match.runs.empty(); });
  if (token_set_count > 1) {
    const auto get_key = [](const GranuleMatch& match) {
      return std::pair(match.granule->index, match.runs[0].first_row);
    };
    std::ranges::sort(matches, {}, get_key);
    matches.erase(std::ranges::unique(matches, {}, get_key).begin(), matches.end());
  }
  return matches;
}

GranuleScanner::GranuleScanner(const ScanPlan& plan, Slice& slice) : plan_(plan), slice_(slice) {}

bool GranuleScanner::open_granule(const ScannedPart& part, const GranuleMatch& match, TimeRange time_range) {
  close_granule();
  part_ = &part;
  match_ = &match;
  time_range_ = time_range;
  are_rows_loaded_ = false;
  timestamps_ = {};
  column_count_ = 0;
  slice_.current_part = part.logged.id;
  slice_.add_cost(kRunCostNs * (match.runs.size() + 1));

  accepted_levels_.clear();
  for (const std::string_view level : match.granule->levels) {
    accepted_levels_.push_back(accepts_level_name(level) ? 1 : 0);
  }
  const auto is_accepted = [&](const LevelCount& count) { return accepts_level(count.level_index); };
  runs_.clear();
  for (const ServiceRun& run : match.runs) {
    if (time_range.overlaps(run.min_timestamp_ns, run.max_timestamp_ns) &&
        (plan_.level_filters.empty() || std::ranges::any_of(run.level_counts, is_accepted)) &&
        (plan_.service_filters.empty() || accepts_service(run.service))) {
      runs_.push_back(&run);
    }
  }
  return !runs_.empty();
}

bool GranuleScanner::accepts_level_name(std::string_view level) const {
  return accepts_value(plan_.level_filters, level);
}

bool GranuleScanner::accepts_service(std::string_view service_key) {
  const std::string_view service = get_key_service(service_key);
  if (plan_.services) return accepts_value(plan_.service_filters, service);
  const auto [decision, is_new] = service_decisions_.try_emplace(absl::string_view(service.data(), service.size()));
  if (is_new) {
    decision->second = accepts_value(plan_.service_filters, service);
    slice_.add_cost(kLineCostNs * plan_.service_filters.size());
  }
  return decision->second;
}

void GranuleScanner::close_granule() {
  reader_ = nullptr;
  if (cache_entry_) slice_.context.caches->granules.return_entry(std::move(cache_entry_));
}

GranuleReader& GranuleScanner::get_reader() {
  if (reader_ != nullptr) return *reader_;
  slice_.add_cost(kGranuleReadCostNs);
  slice_.scanned_row_count += get_granule().row_count;
  if (part_->uses_granule_cache) {
    cache_entry_ = slice_.context.caches->granules.take_entry(part_->logged.id, part_->reader, match_->granule);
    return *(reader_ = &cache_entry_->reader);
  }
  const ThreadReaders& readers = get_thread_readers();
  if (slice_.kept_part == part_->reader && slice_.kept_granule == match_->granule.get())
    return *(reader_ = readers.kept.get());
  readers.current->open_granule(*part_->reader, match_->granule);
  return *(reader_ = readers.current.get());
}

void GranuleScanner::keep_granule() {
  if (ThreadReaders& readers = get_thread_readers(); reader_ == readers.current.get()) {
    std::swap(readers.current, readers.kept);
    slice_.kept_part = part_->reader;
    slice_.kept_granule = match_->granule.get();
  }
  close_granule();
}

std::span<const int64_t> GranuleScanner::read_timestamps() {
  if (timestamps_.empty()) {
    timestamps_ = get_reader().read_timestamps();
    slice_.add_cost(kColumnRowCostNs * timestamps_.size());
  }
  return timestamps_;
}

void GranuleScanner::begin_row_read() {
  // A slice ends only between granules, and a long pipeline can spend seconds on one.
  if (slice_.context.is_cancelled.load(std::memory_order_relaxed))
    throw_failure(ErrorCode::kCancelled, "the query was cancelled");
  if (!std::exchange(are_rows_loaded_, true)) slice_.add_cost(kDecodeRowCostNs * get_granule().row_count);
}

std::string_view GranuleScanner::read_message(uint32_t row) {
  begin_row_read();
  const std::string_view message = get_reader().read_message(row);
  slice_.add_cost(kLineCostNs + message.size());
  return message;
}

LogLine* GranuleScanner::read_line(uint32_t row, size_t stage_count) {
  begin_row_read();
  line_.load_row(get_reader().read_row(row), plan_.dialect);
  slice_.add_cost((stage_count + 1) * (kLineCostNs + line_.get_message().size()));
  return plan_.run_stages(line_, stage_count) ? &line_ : nullptr;
}

RowRange GranuleScanner::find_rows_in_time_range(const ServiceRun& run) {
  RowRange rows{run.first_row, run.first_row + run.row_count};
  if (time_range_.contains(run.min_timestamp_ns, run.max_timestamp_ns)) return rows;
  const int64_t* timestamps = read_timestamps().data();
  rows.first = std::lower_bound(timestamps + rows.first, timestamps + rows.end, time_range_.min_ns) - timestamps;
  rows.end = std::upper_bound(timestamps + rows.first, timestamps + rows.end, time_range_.max_ns) - timestamps;
  return rows;
}

const LabelColumn& GranuleScanner::read_label_column(const std::string& name) {
  for (size_t index = 0; index < column_count_; ++index) {
    if (columns_[index].name == name) return columns_[index];
  }
  if (column_count_ == columns_.size()) columns_.emplace_back();
  LabelColumn& column = columns_[column_count_++];
  column.name = name;
  column.values.assign(1, "");
  column.codes.assign(get_granule().row_count, 0);
  slice_.add_cost(kColumnRowCostNs * column.codes.size());
  const LabelSource source = get_label_source(name);
  if (source == LabelSource::kService) {
    for (const ServiceRun* run : runs_) {
      std::fill_n(column.codes.begin() + run->first_row, run->row_count, column.values.size());
      column.values.push_back(get_key_service(run->service));
    }
  } else if (source == LabelSource::kLevel) {
    column.values.clear();
    for (const std::string_view level : get_granule().levels)
      column.values.push_back(get_level_label_value(name, level));
    std::ranges::copy(get_reader().read_level_indexes(), column.codes.begin());
  } else {
    load_field_column(column);
  }
  return column;
}

void GranuleScanner::load_field_column(LabelColumn& column) {
  GranuleReader& reader = get_reader();
  const std::span<const FieldKey> keys = reader.read_field_keys();
  slice_.add_cost(kRunCostNs * keys.size());
  std::string buffer;
  std::vector<uint32_t> key_indexes;
  for (uint32_t index = 0; index < keys.size(); ++index) {
    if (get_field_label_name(keys[index].path, buffer) == column.name) key_indexes.push_back(index);
  }
  // Where several paths or types have one name, the row's last field counts.
  std::vector<uint32_t> field_indexes(key_indexes.size() > 1 ? column.codes.size() : 0);
  for (const uint32_t key_index : key_indexes) {
    const FieldColumn fields = reader.read_field_column(key_index);
    const auto first_code = static_cast<uint32_t>(column.values.size());
    column.values.insert(column.values.end(), fields.values.begin(), fields.values.end());
    slice_.add_cost(kDecodeRowCostNs * fields.values.size());
    for (const FieldOccurrence& occurrence : fields.occurrences) {
      if (!field_indexes.empty()) {
        if (occurrence.field_index < field_indexes[occurrence.row]) continue;
        field_indexes[occurrence.row] = occurrence.field_index;
      }
      column.codes[occurrence.row] = first_code + occurrence.value_index;
    }
  }
}

RowList& GranuleScanner::select_rows() {
  select_by_time_and_level();
  for (const LabelPredicate& filter : plan_.column_filters) apply_label_filter(filter, rows_);
  for (const MessagePredicate& filter : plan_.message_filters) apply_message_filter(filter, rows_);
  return rows_;
}

void GranuleScanner::select_by_time_and_level() {
  rows_.clear();
  for (const ServiceRun* run : runs_) {
    const RowRange range = find_rows_in_time_range(*run);
    rows_.resize(rows_.size() + range.end - range.first);
    std::iota(rows_.end() - (range.end - range.first), rows_.end(), range.first);
  }
  slice_.add_cost(rows_.size());
  if (rows_.empty() || std::ranges::find(accepted_levels_, 0) == accepted_levels_.end()) return;
  keep_rows(rows_, [levels = get_reader().read_level_indexes().data(),
                    accepted = accepted_levels_.data()](uint32_t row) { return accepted[levels[row]] != 0; });
}

void GranuleScanner::apply_label_filter(const LabelPredicate& predicate, RowList& rows) {
  if (rows.empty()) return;
  if (predicate.is_conjunction()) {
    for (const LabelPredicate& operand : predicate.get_operands()) apply_label_filter(operand, rows);
  } else if (!predicate.is_leaf()) {
    RowList undecided = std::exchange(rows, {});
    for (const LabelPredicate& operand : predicate.get_operands()) {
      RowList accepted = undecided;
      apply_label_filter(operand, accepted);
      remove_rows(undecided, accepted);
      add_rows(rows, accepted);
    }
  } else {
    const LabelColumn& column = read_label_column(predicate.get_name());
    enum class Decision : uint8_t { kUnknown, kRejected, kAccepted };
    std::vector<Decision> decisions(column.values.size());
    slice_.add_cost(rows.size() + kDecodeRowCostNs * decisions.size());
    keep_rows(rows, [&](uint32_t row) {
      Decision& decision = decisions[column.codes[row]];
      if (decision == Decision::kUnknown) {
        decision =
            predicate.matches_value(column.values[column.codes[row]]) ? Decision::kAccepted : Decision::kRejected;
      }
      return decision == Decision::kAccepted;
    });
  }
}

RowList GranuleScanner::find_substring_rows(const MessagePredicate& predicate, const RowList& rows) {
  RowList found;
  const uint32_t span_length = rows.back() + 1 - rows.front();
  for (const RequiredLiteral& substring : predicate.get_substrings()) {
    add_rows(found,
             get_reader().find_message_rows(substring.text, rows.front(), rows.back() + 1, substring.ignores_case));
    slice_.add_cost(kSearchRowCostNs * span_length);
  }
  if (span_length > rows.size()) keep_rows(found, [&](uint32_t row) { return std::ranges::binary_search(rows, row); });
  return found;
}

void GranuleScanner::apply_message_filter(const MessagePredicate& predicate, RowList& rows) {
  if (rows.empty()) return;
  const auto matches_row = [&](uint32_t row) { return predicate.matches_message(read_message(row)); };
  if (predicate.get_substrings().empty()) return keep_rows(rows, matches_row);
  RowList matching = find_substring_rows(predicate, rows);
  if (!predicate.is_substring_search()) {
    keep_rows(matching, [&](uint32_t row) { return matches_row(row) != predicate.is_negated(); });
  }
  if (predicate.is_negated()) {
    remove_rows(rows, matching);
  } else {
    rows.assign(matching.begin(), matching.end());
  }
}

}  // namespace wintrail
