#include "bench/ledger.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace wintrail::bench {
namespace {

constexpr size_t kMaxServiceCount = size_t{1} << 20;
constexpr size_t kSampledServiceCount = size_t{1} << 16;
constexpr uint64_t kServiceSampleStride = 16;
constexpr size_t kSampledLineCount = 1000;
// Covers a query's duration and the difference between the clocks of the generator and the servers.
constexpr int64_t kExpiryMarginNs = 15 * kSecondNs;

struct BucketState {
  Bucket bucket = 0;
  int64_t first_sent_ns = 0;
  LineCounts sent;
  LineCounts acknowledged;
};

void count_line(LineCounts& counts, const LineRecord& record, int increment) {
  counts.by_level[static_cast<size_t>(record.level)] += increment;
  for (uint8_t bits = record.search_term_bits; bits != 0; bits &= bits - 1) {
    counts.by_search_term[std::countr_zero(bits)] += increment;
  }
  if (record.level == Level::kError) counts.errors_by_host_class[record.host_class] += increment;
  if (record.request.format == RequestFormat::kNone) return;
  counts.by_duration_class[record.request.duration_class] += increment;
  if (record.request.is_server_error) counts.server_errors_by_route[record.request.route_index] += increment;
}

}  // namespace

struct alignas(64) Ledger::ServiceState {
  BucketState& get_bucket_state(Bucket bucket, int64_t now_ns) {
    const BucketState* hint = last_bucket.load(std::memory_order_relaxed);
    if (hint != nullptr && hint->bucket == bucket) return buckets[hint - buckets.data()];
    auto found = std::ranges::lower_bound(buckets, bucket, {}, &BucketState::bucket);
    if (found == buckets.end() || found->bucket != bucket) {
      found = buckets.insert(found, {.bucket = bucket, .first_sent_ns = now_ns});
    }
    last_bucket.store(&*found, std::memory_order_relaxed);
    return *found;
  }

  BucketCounts get_counts(BucketRange range, LineCounts BucketState::* member, int64_t expiry_ns) {
    const std::lock_guard lock(mutex);
    BucketCounts counts;
    auto state = std::ranges::lower_bound(buckets, range.first, {}, &BucketState::bucket);
    for (; state != buckets.end() && state->bucket <= range.last; ++state) {
      if (state->first_sent_ns > expiry_ns) counts.emplace_back(state->bucket, (*state).*member);
    }
    return counts;
  }

  std::mutex mutex;
  // These two are atomic so that they can be prefetched without the lock.
  std::atomic<const BucketState*> last_bucket = nullptr;
  std::atomic<const RecentLines::Entry*> next_entry = nullptr;
  RecentLines recent_lines;
  std::vector<BucketState> buckets;  // Ascending.
  std::atomic<RequestFormat> request_format = RequestFormat::kNone;
  RecentLines recent_errors;
  RecentLines customer_lines;
  std::string name;
};

uint64_t LineCounts::get_total() const { return std::accumulate(by_level.begin(), by_level.end(), uint64_t{0}); }

Ledger::Ledger(LedgerOptions options)
    : options_(options),
      knows_all_lines_(options.knows_all_lines),
      services_(kMaxServiceCount),
      sampled_services_(kSampledServiceCount) {}

Ledger::~Ledger() = default;

std::optional<ServiceIndex> Ledger::add_service(std::string_view name) {
  const std::lock_guard lock(mutex_);
  if (const auto found = service_indexes_.find(name); found != service_indexes_.end()) return found->second;
  const ServiceIndex index = service_count_;
  if (index == kMaxServiceCount) return std::nullopt;
  services_[index] = std::make_unique<ServiceState>();
  services_[index]->name = name;
  service_indexes_.emplace(services_[index]->name, index);
  return service_count_++;
}

std::optional<ServiceIndex> Ledger::find_service(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const auto found = service_indexes_.find(name);
  return found == service_indexes_.end() ? std::nullopt : std::optional(found->second);
}

const std::string& Ledger::get_service_name(ServiceIndex service) const { return services_[service]->name; }

RequestFormat Ledger::get_request_format(ServiceIndex service) const { return services_[service]->request_format; }

std::optional<ServiceIndex> Ledger::draw_service(Random& random) const {
  const uint64_t sample_count = (sent_line_count_ + kServiceSampleStride - 1) / kServiceSampleStride;
  if (sample_count == 0) return std::nullopt;
  return sampled_services_[random.draw_below(std::min(sample_count, kSampledServiceCount))].load();
}

template <class Function>
void Ledger::visit_records(const Batch& batch, Function update_service) {
  constexpr size_t kPrefetchDistance = 6;
  const std::vector<LineRecord>& records = batch.records;
  const auto get_upcoming_state = [&](size_t index) -> const ServiceState& {
    return *services_[records[std::min(index, records.size() - 1)].service];
  };
  for (size_t index = 0; index < records.size();) {
    const ServiceState& later = get_upcoming_state(index + (2 * kPrefetchDistance));
    __builtin_prefetch(&later.mutex, 1);
    __builtin_prefetch(&later.buckets, 1);
    const ServiceState& sooner = get_upcoming_state(index + kPrefetchDistance);
    const auto* bucket = reinterpret_cast<const char*>(sooner.last_bucket.load(std::memory_order_relaxed));
    __builtin_prefetch(bucket, 1);
    if (bucket != nullptr) __builtin_prefetch(bucket + sizeof(BucketState) - 1, 1);
    __builtin_prefetch(sooner.next_entry.load(std::memory_order_relaxed), 1);
    const ServiceIndex service = records[index].service;
    ServiceState& state = *services_[service];
    const std::lock_guard lock(state.mutex);
    for (; index < records.size() && records[index].service == service; ++index) update_service(state, records[index]);
  }
}

BatchId Ledger::record_sent(const Batch& batch, int64_t now_ns) {
  if (batch.unchecked_line_count > 0) knows_all_lines_ = false;
  const BatchId id = history_.add_batch(now_ns);
  int64_t newest_ns = 0;
  visit_records(batch, [&](ServiceState& state, const LineRecord& record) {
    count_line(state.get_bucket_state(find_bucket(record.timestamp_ns), now_ns).sent, record, 1);
    const RecentLines::Entry entry{record.timestamp_ns, record.message_hash, id};
    state.recent_lines.add_line(entry, history_, now_ns);
    state.next_entry.store(std::to_address(state.recent_lines.get_entries().end()), std::memory_order_relaxed);
    if (record.level == Level::kError && record.has_search_term(0))
      state.recent_errors.add_line(entry, history_, now_ns);
    if (record.request.format != RequestFormat::kNone)
      state.request_format.store(record.request.format, std::memory_order_relaxed);
    if (record.request.is_tracked_customer) state.customer_lines.add_line(entry, history_, now_ns);
    newest_ns = std::max(newest_ns, std::min(record.timestamp_ns, now_ns));
  });
  // A lost update only ends the query range one bucket early, for a moment.
  if (newest_ns > newest_timestamp_ns_) newest_timestamp_ns_ = newest_ns;
  sample_services(batch);
  return id;
}

void Ledger::sample_services(const Batch& batch) {
  const uint64_t first_line = sent_line_count_.fetch_add(batch.records.size());
  for (size_t index = -first_line % kServiceSampleStride; index < batch.records.size(); index += kServiceSampleStride) {
    const size_t slot = (first_line + index) / kServiceSampleStride % kSampledServiceCount;
    sampled_services_[slot].store(batch.records[index].service, std::memory_order_relaxed);
  }
}

void Ledger::record_acknowledged(BatchId id, const Batch& batch, int64_t now_ns) {
  history_.acknowledge_batch(id, now_ns);
  visit_records(batch, [&](ServiceState& state, const LineRecord& record) {
    count_line(state.get_bucket_state(find_bucket(record.timestamp_ns), now_ns).acknowledged, record, 1);
  });
  if (batch.unchecked_line_count > 0 || batch.records.empty()) return;
  sample_line(batch, history_.get_sent_ns(id));
}

// Reservoir sampling, with at most one line from each batch.
void Ledger::sample_line(const Batch& batch, int64_t sent_ns) {
  const std::lock_guard lock(mutex_);
  acknowledged_line_count_ += batch.records.size();
  size_t slot = sampled_lines_.size();
  if (slot < kSampledLineCount) {
    sampled_lines_.emplace_back();
  } else {
    slot = random_.draw_below(kSampledLineCount);
    const bool is_selected = random_.draw_below(acknowledged_line_count_) < kSampledLineCount * batch.records.size();
    if (!is_selected && sampled_lines_[slot].sent_ns > get_expiry_ns(sent_ns)) return;
  }
  const size_t end = std::min(batch.body.find('\n', random_.draw_below(batch.body.size())), batch.body.size());
  const size_t start = end == 0 ? 0 : batch.body.rfind('\n', end - 1) + 1;
  sampled_lines_[slot] = {batch.body.substr(start, end - start), sent_ns};
}

void Ledger::record_refused(const Batch& batch) {
  visit_records(batch, [this](ServiceState& state, const LineRecord& record) {
    count_line(state.get_bucket_state(find_bucket(record.timestamp_ns), 0).sent, record, -1);
  });
}

int64_t Ledger::get_expiry_ns(int64_t now_ns) const {
  return options_.retention == 0s ? INT64_MIN : now_ns + kExpiryMarginNs - options_.retention.count();
}

BucketCounts Ledger::get_acknowledged_counts(ServiceIndex service, BucketRange range, int64_t now_ns) const {
  return services_[service]->get_counts(range, &BucketState::acknowledged, get_expiry_ns(now_ns));
}

BucketCounts Ledger::get_sent_counts(ServiceIndex service, BucketRange range) const {
  return services_[service]->get_counts(range, &BucketState::sent, INT64_MIN);
}

SentLines Ledger::get_sent_lines(ServiceIndex service, LineFilter filter, int64_t start_ns, int64_t end_ns,
                                 int64_t query_start_ns) const {
  const int64_t expiry_ns = get_expiry_ns(query_start_ns);
  ServiceState& state = *services_[service];
  const std::lock_guard lock(state.mutex);
  const RecentLines& recent = filter == LineFilter::kAll               ? state.recent_lines
                              : filter == LineFilter::kTrackedCustomer ? state.customer_lines
                                                                       : state.recent_errors;
  SentLines sent{.floor_ns = recent.get_floor_ns()};
  for (const RecentLines::Entry& entry : recent.get_entries()) {
    if (entry.timestamp_ns < start_ns || entry.timestamp_ns >= end_ns) continue;
    const bool is_required =
        history_.is_acknowledged_before(entry.batch, query_start_ns) && history_.get_sent_ns(entry.batch) > expiry_ns;
    sent.lines.push_back({entry.timestamp_ns, entry.message_hash, is_required});
  }
  return sent;
}

std::set<Bucket> Ledger::get_buckets() const {
  std::set<Bucket> buckets;
  for (ServiceIndex service = 0; service < service_count_; ++service) {
    const std::lock_guard lock(services_[service]->mutex);
    for (const BucketState& state : services_[service]->buckets) buckets.insert(state.bucket);
  }
  return buckets;
}

BucketRange Ledger::get_last_hour() const {
  const Bucket last = find_bucket(newest_timestamp_ns_);
  return make_range(last - 59, last);
}

std::vector<std::string> Ledger::get_sampled_lines(int64_t now_ns) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> lines;
  for (const SampledLine& line : sampled_lines_) {
    if (line.sent_ns > get_expiry_ns(now_ns)) lines.push_back(line.text);
  }
  return lines;
}

std::optional<std::string> Ledger::draw_sampled_line(Random& random, int64_t now_ns) const {
  const std::lock_guard lock(mutex_);
  if (sampled_lines_.empty()) return std::nullopt;
  const SampledLine& line = random.draw_item(sampled_lines_);
  return line.sent_ns > get_expiry_ns(now_ns) ? std::optional(line.text) : std::nullopt;
}

}  // namespace wintrail::bench
