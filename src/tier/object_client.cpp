#include "tier/object_client.h"

#include <thread>

#include "common/result.h"

namespace wintrail {
namespace {

constexpr int kMaxAttemptCount = 7;
// No attempt starts later than this after the first.
constexpr Duration kMaxRetryTime = 5s;
// A rare slow request is cheaper to repeat than to await. Each stalled attempt doubles it.
constexpr Duration kFirstStallTimeout = 1s;
constexpr Duration kTestStallTimeout = 4s;
constexpr Duration kTestInterval = 1s;
constexpr Duration kWriteRetryTimeout = 10s;
constexpr std::string_view kMarkerText =
    "Wintrail keeps tiered parts here. Change or delete nothing in this directory.\n";

ObjectAddress get_marker_address(const ObjectAddress& address) {
  return {address.location, address.name.substr(0, address.name.find('/')) + "/marker"};
}

[[noreturn]] void throw_unavailable(std::string_view location, std::string_view reason) {
  throw_failure(ErrorCode::kObjectUnavailable, "the object storage at {} is unavailable: {}", location, reason);
}

template <class T>
T get_value(std::string_view location, Result<T> result) {
  if (!result) throw_unavailable(location, result.get_error().message);
  return std::move(*result);
}

}  // namespace

std::string format_cluster_directory(ClusterId cluster, uint64_t bootstrap_id) {
  return fmt::format("{:016x}-{:x}", cluster, bootstrap_id);
}

std::string format_shard_directory(std::string_view cluster_directory, ShardId shard) {
  return fmt::format("{}/{}", cluster_directory, shard);
}

std::string format_object_name(std::string_view shard_directory, PartId id) {
  return fmt::format("{}/{:016x}", shard_directory, id);
}

ObjectClient::ObjectClient(ObjectClientOptions options, std::function<TimePoint()> get_time)
    : options_(std::move(options)), get_time_(std::move(get_time)), cache_(options_.cache_bytes) {}

ObjectClient::Location& ObjectClient::open_location(const std::string& location) {
  std::unique_lock lock(mutex_);
  if (!locations_.contains(location)) {
    // Opening a directory on a stalled mount must not block cancel_requests.
    lock.unlock();
    auto store = get_value(location, capture_failure([&] { return options_.open_store(location); }));
    store->limit_write_rate(options_.transfer_bytes_per_second);
    lock.lock();
    locations_.try_emplace(location, Location{std::move(store)});
  }
  if (is_cancelled_) throw_unavailable(location, "the node is shutting down");
  return locations_.at(location);
}

template <class Request>
auto ObjectClient::send_request(ObjectOperation operation, const std::string& location, Request request) {
  ObjectStore& store = *open_location(location).store;
  ++statistics_.request_counts[static_cast<size_t>(operation)];
  auto result = capture_failure([&] { return request(store); });
  if (!result) ++statistics_.failure_counts[static_cast<size_t>(operation)];
  return result;
}

bool ObjectClient::admit_read(Location& location) {
  const std::scoped_lock lock(mutex_);
  if (!location.failure) return false;
  if (get_time_() < location.next_test_time) throw Failure({ErrorCode::kObjectUnavailable, *location.failure});
  location.next_test_time = get_time_() + kTestStallTimeout + kTestInterval;
  return true;
}

std::string ObjectClient::read_range(const ObjectAddress& address, uint64_t offset, uint64_t byte_count,
                                     const Verifier& is_intact) {
  Location& location = open_location(address.location);
  const int max_attempt_count = admit_read(location) ? 1 : kMaxAttemptCount;
  awaited_byte_count_ += byte_count;
  auto bytes = capture_failure([&] { return retry_read(address, offset, byte_count, is_intact, max_attempt_count); });
  awaited_byte_count_ -= byte_count;
  const std::scoped_lock lock(mutex_);
  location.failure.reset();
  if (!bytes && bytes.get_error().code == ErrorCode::kObjectUnavailable) {
    location.failure = bytes.get_error().message;
    location.failed_address = address;
    location.next_test_time = get_time_() + kTestInterval;
  }
  return std::move(*bytes);
}

std::string ObjectClient::describe_read_failure() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, location] : locations_) {
    if (location.failure) return *location.failure;
  }
  return "";
}

void ObjectClient::repeat_failed_reads() {
  std::vector<ObjectAddress> addresses;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, location] : locations_) {
      if (location.failure) addresses.push_back(location.failed_address);
    }
  }
  for (const ObjectAddress& address : addresses) (void)capture_failure([&] { read_range(address, 0, 1); });
}

std::string ObjectClient::retry_read(const ObjectAddress& address, uint64_t offset, uint64_t byte_count,
                                     const Verifier& is_intact, int max_attempt_count) {
  const TimePoint deadline = get_time_() + kMaxRetryTime;
  Duration stall_timeout = max_attempt_count == 1 ? kTestStallTimeout : kFirstStallTimeout;
  std::optional<std::string> damaged_bytes;
  for (int attempt = 1;; ++attempt) {
    const TimePoint start_time = get_time_();
    auto bytes = send_request(ObjectOperation::kRead, address.location, [&](ObjectStore& store) {
      return store.read_range(address.name, offset, byte_count, stall_timeout);
    });
    if (bytes) statistics_.read_bytes += byte_count;
    if (bytes && (!is_intact || is_intact(*bytes))) return std::move(*bytes);
    const Error error = bytes ? make_error(ErrorCode::kUnreachable, "{} bytes at offset {} of {} fail their checksum",
                                           byte_count, offset, address.name)
                              : bytes.get_error();
    // Damage in transit differs from one attempt to the next.
    if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt || (bytes && damaged_bytes == *bytes)) {
      check_marker(address);
      throw_failure(ErrorCode::kObjectLost, "the object {}/{} is missing or damaged: {}", address.location,
                    address.name, error.message);
    }
    if (bytes && !damaged_bytes) max_attempt_count = std::max(max_attempt_count, attempt + 1);
    if (bytes) damaged_bytes = std::move(*bytes);
    if (error.code != ErrorCode::kUnreachable || attempt >= max_attempt_count || get_time_() >= deadline)
      throw_unavailable(address.location, error.message);
    if (get_time_() >= start_time + stall_timeout) stall_timeout *= 2;
    if (attempt > 1) std::this_thread::sleep_for(options_.retry_delay * (1 << (attempt - 2)));
  }
}

bool ObjectClient::write_object(const ObjectAddress& address, uint64_t byte_count, const ChunkSource& source) {
  bool has_failed_request = false;
  Status source_status = Ok{};
  const Status status = send_request(ObjectOperation::kWrite, address.location, [&](ObjectStore& store) {
    const ChunkSource observed_source = [&] {
      auto chunk = capture_failure(source);
      if (!chunk) source_status = chunk.get_error();
      return std::move(*chunk);
    };
    const uint64_t failed_count = store.get_failed_write_count();
    store.write_object(address.name, byte_count, observed_source, kWriteRetryTimeout);
    has_failed_request = store.get_failed_write_count() != failed_count;
  });
  source_status.throw_if_error();
  get_value(address.location, status);
  statistics_.written_bytes += byte_count;
  return has_failed_request;
}

void ObjectClient::remove_object(const ObjectAddress& address, bool may_be_partial) {
  get_value(address.location, send_request(ObjectOperation::kDelete, address.location, [&](ObjectStore& store) {
              if (may_be_partial) store.abort_writes(address.name);
              store.remove_object(address.name);
            }));
}

ObjectSizes ObjectClient::list_objects(const ObjectAddress& directory) {
  check_marker(directory);
  return get_value(directory.location,
                   send_request(ObjectOperation::kList, directory.location,
                                [&](ObjectStore& store) { return store.list_objects(directory.name, kMaxRetryTime); }));
}

void ObjectClient::write_marker(const ObjectAddress& address) {
  write_object(get_marker_address(address), kMarkerText.size(), [] { return std::string(kMarkerText); });
}

void ObjectClient::check_marker(const ObjectAddress& address) {
  const std::string name = get_marker_address(address).name;
  for (int attempt = 1;; ++attempt) {
    const auto text = send_request(ObjectOperation::kRead, address.location,
                                   [&](ObjectStore& store) { return store.read_range(name, 0, 1, kTestStallTimeout); });
    if (text) return;
    if (text.get_error().code == ErrorCode::kNotFound)
      throw_unavailable(address.location, fmt::format("it lacks {}; check this node's endpoint or mount", name));
    if (attempt == 2) get_value(address.location, text);
  }
}

void ObjectClient::cancel_requests() {
  const std::scoped_lock lock(mutex_);
  is_cancelled_ = true;
  for (const auto& [name, location] : locations_) location.store->cancel_requests();
}

}  // namespace wintrail
