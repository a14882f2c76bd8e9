#include "bench/replay.h"

#include <fcntl.h>
#include <poll.h>
#include <simdjson.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "common/file_descriptor.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

constexpr size_t kReadSize = size_t{1} << 20;
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;  // For each input.
constexpr int kPollTimeoutMs = 100;

[[noreturn]] void throw_read_failure(const std::string& path) {
  throw_failure(ErrorCode::kBadRequest, "cannot read input {}: {}", path, std::strerror(errno));
}

}  // namespace

struct LineParser::State {
  struct Fields {
    std::optional<std::string_view> timestamp;
    std::optional<std::string_view> service;
    std::optional<std::string_view> level;
    std::optional<std::string_view> message;
  };

  std::optional<LineRecord> describe_json_line(std::string_view line) {
    simdjson::dom::object object;
    if (parser.parse(line.data(), line.size(), /*realloc_if_needed=*/false).get(object) != simdjson::SUCCESS) return {};
    Fields fields;
    for (const auto [key, value] : object) {
      std::string_view text;
      if (value.get(text) != simdjson::SUCCESS) continue;
      if (key == "timestamp") fields.timestamp = text;
      if (key == "service") fields.service = text;
      if (key == "level") fields.level = text;
      if (key == "message") fields.message = text;
    }
    if (!fields.timestamp || !fields.service || fields.service->empty() || !fields.message) return {};
    const std::optional<int64_t> timestamp_ns = parse_rfc3339(*fields.timestamp);
    const std::optional<ServiceIndex> service = find_or_add_service(*fields.service);
    if (!timestamp_ns || !service) return {};
    return describe_line(*service, *timestamp_ns, parse_level(fields.level.value_or("")), *fields.message);
  }

  std::optional<ServiceIndex> find_or_add_service(std::string_view name) {
    if (const auto found = service_indexes.find(name); found != service_indexes.end()) return found->second;
    const std::optional<ServiceIndex> service = ledger.add_service(name);
    if (service) service_indexes.emplace(ledger.get_service_name(*service), *service);
    return service;
  }

  Ledger& ledger;
  simdjson::dom::parser parser;
  // Avoids the ledger's lock.
  absl::flat_hash_map<std::string_view, ServiceIndex> service_indexes;
};

LineParser::LineParser(Ledger& ledger) : state_(std::make_unique<State>(ledger)) {}
LineParser::~LineParser() = default;

void LineParser::describe_batch(Batch& batch) {
  batch.body.reserve(batch.body.size() + simdjson::SIMDJSON_PADDING);
  for (std::string_view rest = batch.body; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    if (const std::optional<LineRecord> record = state_->describe_json_line(line)) {
      batch.records.push_back(*record);
    } else {
      ++batch.unchecked_line_count;
    }
  }
}

ReplaySource::ReplaySource(Ledger& ledger, ReplayOptions options)
    : ledger_(ledger), options_(std::move(options)), inputs_(options_.paths.size()) {
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const std::string& path = inputs_[index].path = options_.paths[index];
    if (path != "-" && access(path.c_str(), R_OK) != 0) throw_read_failure(path);
  }
  for (Input& input : inputs_) {
    readers_.emplace_back([this, &input] {
      const Status status = capture_failure([&] { read_input(input); });
      const std::lock_guard lock(mutex_);
      if (status_) status_ = status;
      input.has_ended = true;
    });
  }
}

ReplaySource::~ReplaySource() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  for (Input& input : inputs_) input.has_space.notify_one();
}

void ReplaySource::read_input(Input& input) {
  // Without O_NONBLOCK, opening a named pipe would wait for its writer and could not be interrupted.
  const FileDescriptor file(input.path == "-" ? dup(STDIN_FILENO) : open(input.path.c_str(), O_RDONLY | O_NONBLOCK));
  if (!file) throw_read_failure(input.path);
  fcntl(file.get(), F_SETPIPE_SZ, kReadSize);  // Fewer context switches; fails harmlessly on a file.
  LineParser parser(ledger_);
  std::vector<char> buffer(kReadSize);
  Batch batch;
  size_t line_count = 0;
  const auto finish_batch = [&] {
    batch.records.reserve(std::exchange(line_count, 0));
    parser.describe_batch(batch);
    Batch next;
    next.body.reserve(batch.body.size() * 9 / 8);
    return push_batch(input, std::exchange(batch, std::move(next)));
  };
  while (!is_stopping_) {
    pollfd readable{.fd = file.get(), .events = POLLIN};
    if (poll(&readable, 1, kPollTimeoutMs) <= 0) continue;
    const ssize_t size = read(file.get(), buffer.data(), buffer.size());
    if (size == 0) break;
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (size < 0) throw_read_failure(input.path);
    for (std::string_view rest(buffer.data(), size); !rest.empty();) {
      const size_t line_end = rest.find('\n');
      const size_t length = line_end == std::string_view::npos ? rest.size() : line_end + 1;
      batch.body += rest.substr(0, length);
      rest.remove_prefix(length);
      if (line_end == std::string_view::npos) break;
      const bool is_full = ++line_count >= options_.max_line_count || batch.body.size() >= options_.max_byte_count;
      if (is_full && !finish_batch()) return;
    }
  }
  finish_batch();
}

bool ReplaySource::push_batch(Input& input, Batch batch) {
  if (batch.get_line_count() == 0) return true;
  std::unique_lock lock(mutex_);
  input.has_space.wait(lock, [&] { return input.queued_byte_count < kMaxQueuedBytes || is_stopping_; });
  input.queued_byte_count += batch.body.size();
  input.batches.push_back(std::move(batch));
  return !is_stopping_;
}

std::optional<Batch> ReplaySource::take_batch(const BatchRequest& /*request*/) {
  const std::lock_guard lock(mutex_);
  for (size_t count = 0; count < inputs_.size() && inputs_[next_input_].is_exhausted(); ++count) {
    next_input_ = (next_input_ + 1) % inputs_.size();
  }
  Input& input = inputs_[next_input_];
  if (input.batches.empty()) return std::nullopt;
  next_input_ = (next_input_ + 1) % inputs_.size();
  Batch batch = std::move(input.batches.front());
  input.batches.pop_front();
  input.queued_byte_count -= batch.body.size();
  // Waking the reader only after some space has built up lets it work in long runs.
  if (input.queued_byte_count < kMaxQueuedBytes * 7 / 8) input.has_space.notify_one();
  return batch;
}

bool ReplaySource::is_exhausted() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(inputs_, &Input::is_exhausted);
}

void ReplaySource::throw_if_failed() const {
  const std::lock_guard lock(mutex_);
  status_.throw_if_error();
}

}  // namespace wintrail::bench
