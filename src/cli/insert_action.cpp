#include <re2/re2.h>
#include <zstd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <filesystem>

#include "cli/batch_reader.h"
#include "cli/client_actions.h"
#include "cli/resume_key.h"
#include "common/encoding.h"
#include "common/units.h"
#include "common/utf8.h"
#include "ingest/batch_decoder.h"
#include "runtime/async.h"
#include "server/positions.h"
#include "server/responses.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr uint64_t kMaxPrintedWarnings = 10;
// A pipe may never end. After this many cuts and this time, when its first keys expire, they are no longer recorded.
constexpr uint64_t kMaxResumableTimedCuts = 100;
constexpr Duration kResumeTime = 1h;

bool contains_json_line(std::string_view body) {
  const size_t first = body.find_first_not_of(" \t\r\n\xef\xbb\xbf");
  return (first != std::string_view::npos && body[first] == '{') || body.find("\n{") != std::string_view::npos;
}

// Returns the index of the first line with which a gzip, zstd, xz or bzip2 file starts, as after `cat app.log*`.
std::optional<uint64_t> find_compressed_line(std::string_view body) {
  static const RE2 kHeader(
      R"((?m)^(\x1f\x8b\x08[\x00-\x1f]|\x28\xb5\x2f\xfd|\xfd7zXZ\x00|BZh[1-9]1AY&SY(?s:.{4})[\x00-\x06]))",
      RE2::Latin1);
  re2::StringPiece header;
  if (is_valid_utf8(body) || !RE2::PartialMatch({body.data(), body.size()}, kHeader, &header)) return std::nullopt;
  return std::ranges::count(body.substr(0, header.data() - body.data()), '\n');
}

// Decodes `body` as a node will. A body that a node will refuse counts as having no timestamps.
bool has_timestamp_on_every_line(const std::string& body, bool follows_text, const DecodeParameters& parameters) try {
  const ShardRouter router(ClusterMap{.shards_per_group = 1, .shards = std::vector<ShardPlacement>(1)});
  const int64_t now_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  InsertRequest request{.body = body,
                        .parameters = {.timestamp_field = parameters.timestamp_field},
                        .may_be_array = false,
                        .follows_text = follows_text};
  bool has_arrival_time = false;
  for (const DecodedPiece& piece : decode_batch(request, router, now_ns, BatchReader::kMaxLineBytes).pieces) {
    visit_batch_rows(piece.rows, [&](const Row& row) { has_arrival_time |= row.timestamp_ns == now_ns; });
  }
  return !has_arrival_time;
} catch (const Failure&) {
  return false;
}

std::string compress_body(const std::string& body) {
  std::string compressed(ZSTD_compressBound(body.size()), '\0');
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), body.data(), body.size(), 1));
  return compressed;
}

class Uploader {
 public:
  Uploader(EventLoop& loop, const ConnectionOptions& connection, const InsertCommandOptions& options)
      : loop_(loop), client_(loop, connection), options_(options), start_time_(loop.get_time()), uploads_(loop) {
    if (options_.paths.empty()) options_.paths = {"-"};
    key_ = parse_resume_key(options_.idempotency_key);
    if (key_.base.empty()) key_.base = fmt::format("{:016x}{:016x}", loop.draw_random(), loop.draw_random());
    for (const std::string& path : options_.paths) measure_input(path);
  }

  Task<> upload_inputs() {
    for (size_t index = 0; index < options_.paths.size() && !error_; ++index) {
      if (is_interrupted_) {
        record_error(make_error(ErrorCode::kInternal, "interrupted before {} was read", options_.paths[index]));
      } else {
        co_await upload_input(index);
      }
    }
    co_await limit_uploads(0);
    print_progress("");
    if (error_) throw Failure(explain_error(*error_));
    print_summary();
    if (binary_input_error_) throw Failure(*binary_input_error_);
  }

  // The first signal ends the input, so that `tail -f FILE | wintrail insert` loses nothing that it has read. A
  // producer that got the same signal may still log its shutdown.
  void handle_interrupt() {
    if (std::exchange(is_interrupted_, true)) {
      print_diagnostic(explain_error({ErrorCode::kInternal, "interrupted", /*is_outcome_unknown=*/true}).message);
      std::quick_exit(128 + SIGINT);
    }
    if (reader_ && !reader_->get_input().is_regular_file()) reader_->stop_reading(options_.stop_timeout);
  }

 private:
  // Fails on a mistyped name before anything is stored.
  void measure_input(const std::string& path) {
    std::error_code error;
    if (path != "-" && (std::filesystem::is_directory(path, error) || error)) {
      throw_failure(ErrorCode::kBadRequest, "cannot open {}: {}", path, error ? error.message() : "Is a directory");
    }
    const uint64_t byte_count = std::filesystem::file_size(path == "-" ? "/dev/stdin" : path, error);
    if (!error) total_input_bytes_ += byte_count;
  }

  Task<> upload_input(size_t input_index) {
    const auto opened = capture_failure(
        [&] { return std::make_shared<BatchReader>(options_.paths[input_index], options_.batch_bytes); });
    if (!opened) co_return record_error(opened.get_error());
    const std::shared_ptr<BatchReader> reader = reader_ = *opened;
    if (!options_.idempotency_key.empty()) {
      reader->make_cuts_repeatable(key_.end_offsets[input_index]);
      // Without the URL and the tenant, because other spellings of them name the same destination.
      BatchLog batch_log(
          fmt::format("{}/{}/{}/{}", key_.base, input_index, options_.batch_bytes, encode_value(options_.decoding)),
          loop_.draw_random());
      reader->set_batch_log(batch_log);
      if (!reader->get_input().is_regular_file()) batch_logs_.emplace(input_index, std::move(batch_log));
    }
    const uint64_t earlier_input_bytes = read_input_bytes_;
    const auto read_batch = [reader, timeout = options_.flush_interval] { return reader->read_batch(timeout); };
    while (!error_) {
      if (is_interrupted_ && reader->get_input().is_regular_file()) {
        co_return record_error({ErrorCode::kInternal, "interrupted"});
      }
      Result<std::optional<LineBatch>> batch = co_await run_work(loop_, WorkClass::kDecode, read_batch);
      if (!batch) co_return record_error(batch.get_error());
      if (!*batch) co_return co_await check_input_end(reader->get_input());
      read_input_bytes_ = earlier_input_bytes + reader->get_input().get_read_byte_count();
      if ((*batch)->body.empty()) continue;
      check_for_compressed_data(reader->get_input().get_name(), **batch);

      // Lines without a timestamp are ordered by their arrival time, so their batches must not overtake each other.
      const bool is_json = contains_json_line((*batch)->body);
      bool is_concurrent = false;
      if (is_json && upload_count_ > 0) {
        const auto check_timestamps =
            std::bind_front(has_timestamp_on_every_line, (*batch)->body, (*batch)->follows_text, options_.decoding);
        is_concurrent = *co_await run_work(loop_, WorkClass::kDecode, check_timestamps);
      }
      co_await limit_uploads(is_concurrent ? options_.concurrency - 1 : 0);
      if (error_) co_return cancel_logged_batch(input_index, **batch);
      record_cut(input_index, **batch);
      uploads_.spawn_task(upload_batch(input_index, reader->get_input().get_name(), std::move(**batch), is_json));
    }
  }

  // The run fails only at its end, because a log may quote such bytes, and its later lines must still be stored.
  void check_for_compressed_data(const std::string& input_name, const LineBatch& batch) {
    const std::optional<uint64_t> line_index = binary_input_error_ ? std::nullopt : find_compressed_line(batch.body);
    if (!line_index) return;
    binary_input_error_ = make_error(
        ErrorCode::kBadRequest,
        "{}:{}: compressed data follows text, and was stored as text; pass each compressed file as an argument",
        input_name, batch.first_line_number + *line_index);
  }

  // A pipe that is still open after --stop-timeout may have more lines.
  Task<> check_input_end(const InputStream& input) {
    if (input.has_ended()) co_return;
    co_await limit_uploads(0);
    record_error(make_error(ErrorCode::kInternal, "interrupted before the end of {}", input.get_name()));
  }

  // For a batch that was not stored. Only the last one can end within a line, and a stored batch may follow another.
  void cancel_logged_batch(size_t input_index, const LineBatch& batch) {
    if (batch.is_last && batch.logged_batch) batch_logs_.at(input_index).append_refusal(*batch.logged_batch);
  }

  bool is_resumable() const {
    return timed_cut_count_ <= kMaxResumableTimedCuts || loop_.get_time() - start_time_ < kResumeTime;
  }

  void record_cut(size_t input_index, const LineBatch& batch) {
    if (const auto batch_log = batch_logs_.find(input_index); batch_log != batch_logs_.end() && !batch.logged_batch) {
      print_diagnostic(
          fmt::format("warning: cannot write to {}, so only the key that a failure prints can resume this run",
                      batch_log->second.get_directory().string()));
      batch_logs_.erase(batch_log);
    }
    if (batch.is_cut_by_time) ++timed_cut_count_;
    if (batch.has_split_array) key_.end_offsets[input_index].insert(BatchReader::kArrayMarker);
    if (!is_resumable()) return;
    last_offsets_[input_index] = batch.end_offset;
    if (batch.is_cut_by_time) key_.end_offsets[input_index].insert(batch.end_offset);
    // A cut by size can retreat to the start of a block in braces. A run that resumes up to the end of this batch would
    // then join it with the previous one.
    const uint64_t previous_start_offset = std::exchange(last_start_offset_, batch.start_offset);
    if (batch.start_offset > 0 && batch.end_offset - previous_start_offset <= options_.batch_bytes &&
        key_.end_offsets[input_index].insert(batch.start_offset).second) {
      ++timed_cut_count_;
    }
  }

  // A resumed run need not repeat a batch that was refused, and that may end inside a line of a growing input.
  void forget_last_cut(size_t input_index, const LineBatch& batch) {
    cancel_logged_batch(input_index, batch);
    last_offsets_[input_index] = batch.start_offset;
    if (batch.start_offset == 0) last_offsets_.erase(input_index);
  }

  Task<> limit_uploads(size_t max_count) {
    for (; upload_count_ > max_count; --upload_count_) co_await uploads_.wait_for_result();
  }

  HttpRequest make_request(size_t input_index, const LineBatch& batch, bool is_json) const {
    const DecodeParameters& decoding = options_.decoding;
    HttpRequest request{.method = "POST", .path = "/api/v1/insert"};
    request.parameters = {{"service", decoding.default_service},
                          {"timestamp_field", decoding.timestamp_field},
                          {"service_field", decoding.service_field},
                          {"level_field", decoding.level_field},
                          {"message_field", decoding.message_field}};
    std::erase_if(request.parameters, [](const auto& parameter) { return parameter.second.empty(); });
    request.headers = {
        {"content-type", fmt::format("{}; arrays=split{}", is_json ? "application/x-ndjson" : "text/plain",
                                     batch.follows_text ? "; follows=text" : "")},
        {"idempotency-key",
         fmt::format("{}/{}/{}", escape_control_characters(key_.base), input_index, batch.first_line_number)}};
    return request;
  }

  Task<Ok> upload_batch(size_t input_index, std::string input_name, LineBatch batch, bool is_json) {
    ++upload_count_;
    HttpRequest request = make_request(input_index, batch, is_json);
    const size_t byte_count = batch.body.size();
    if (client_.has_remote_url()) {
      request.headers.emplace_back("content-encoding", "zstd");
      const auto compress = [body = std::move(batch.body)] { return compress_body(body); };
      request.body = *co_await run_work(loop_, WorkClass::kSeal, compress);
    } else {
      request.body = std::move(batch.body);
    }
    try {
      json::object response;
      co_await client_.send_request(std::move(request), options_.retry_policy,
                                    [&response](const std::string& body) { response = json::parse(body).as_object(); });
      record_response(response, input_name, batch.first_line_number);
      stored_byte_count_ += byte_count;
      report_progress();
    } catch (const Failure& failure) {
      Error error = failure.get_error();
      if (batch.is_last && !error.is_outcome_unknown) forget_last_cut(input_index, batch);
      error.message = fmt::format("the batch at {}:{} {}: {}", input_name, batch.first_line_number,
                                  error.is_outcome_unknown ? "may not be stored" : "was not stored", error.message);
      record_error(error);
    } catch (const std::exception& exception) {
      record_error({ErrorCode::kInternal, fmt::format("unexpected response to an insert: {}", exception.what()),
                    /*is_outcome_unknown=*/true});
    }
    co_return Ok{};
  }

  void record_error(const Error& error) {
    if (!error_) error_ = error;
    error_->is_outcome_unknown |= error.is_outcome_unknown;
  }

  void record_response(const json::object& response, const std::string& input_name, uint64_t first_line_number) {
    accepted_count_ += response.at("accepted").to_number<uint64_t>();
    deduplicated_count_ += response.at("deduplicated").to_number<uint64_t>();
    for (const auto& [shard, position] : convert_json_to_positions(response.at("positions"))) {
      positions_[shard] = std::max(positions_[shard], position);
    }
    const json::array& warnings = response.at("warnings").as_array();
    for (size_t index = 0; index < warnings.size() && warning_count_ + index < kMaxPrintedWarnings; ++index) {
      const auto line_in_batch = warnings[index].at("line").to_number<uint64_t>();
      const json::string& message = warnings[index].at("message").as_string();
      const std::string prefix = fmt::format("line {}: ", line_in_batch);
      print_diagnostic(fmt::format("{}:{}: warning: {}", input_name, first_line_number + line_in_batch - 1,
                                   std::string_view(message).substr(message.starts_with(prefix) ? prefix.size() : 0)));
    }
    const json::value* omitted_count = response.if_contains("omitted_warnings");
    warning_count_ += warnings.size() + (omitted_count != nullptr ? omitted_count->to_number<uint64_t>() : 0);
  }

  std::string describe_throughput() const {
    const double seconds = convert_to_seconds(loop_.get_time() - start_time_);
    return fmt::format("{} line{} ({}) in {:.1f} s, {} lines/s", format_count(accepted_count_),
                       accepted_count_ == 1 ? "" : "s", format_byte_count(stored_byte_count_), seconds,
                       format_count(static_cast<uint64_t>(static_cast<double>(accepted_count_) / seconds)));
  }

  void report_progress() const {
    if (options_.is_quiet) return;
    const bool is_size_known = read_input_bytes_ > 0 && read_input_bytes_ <= total_input_bytes_;
    print_progress((is_size_known ? fmt::format("{}% read; ", 100 * read_input_bytes_ / total_input_bytes_) : "") +
                   "inserted " + describe_throughput());
  }

  void print_summary() const {
    if (options_.prints_json) {
      const json::object summary = {{"accepted", accepted_count_},
                                    {"deduplicated", deduplicated_count_},
                                    {"warning_count", warning_count_},
                                    {"positions", convert_positions_to_json(positions_)}};
      write_output(json::serialize(summary) + '\n');
    } else if (!options_.is_quiet) {
      std::string summary = "Inserted " + describe_throughput();
      if (deduplicated_count_ > 0) summary += fmt::format("; {} already stored", format_count(deduplicated_count_));
      if (warning_count_ > 0) summary += fmt::format("; {} with warnings", format_count(warning_count_));
      write_output(summary + '\n');
    }
  }

  Error explain_error(Error error) const {
    if (accepted_count_ == 0 && !error.is_outcome_unknown) return error;
    error.message += fmt::format("\n{} lines were acknowledged.", format_count(accepted_count_));
    if (!is_resumable()) return error;
    ResumeKey key = key_;
    for (const auto& [input_index, offset] : last_offsets_) key.end_offsets[input_index].insert(offset);
    error.message += fmt::format(
        " To resume without duplicates, repeat the command within an hour of its start with --idempotency-key {}",
        format_resume_key(key));
    return error;
  }

  EventLoop& loop_;
  ApiClient client_;
  InsertCommandOptions options_;
  ResumeKey key_;
  TimePoint start_time_;
  std::shared_ptr<BatchReader> reader_;    // Of the current input.
  std::map<size_t, BatchLog> batch_logs_;  // By the index of each pipe, if the user has given a key.
  uint64_t total_input_bytes_ = 0;
  uint64_t read_input_bytes_ = 0;
  uint64_t stored_byte_count_ = 0;
  uint64_t accepted_count_ = 0;
  uint64_t deduplicated_count_ = 0;
  uint64_t warning_count_ = 0;
  Positions positions_;
  uint64_t timed_cut_count_ = 0;  // Also counts the cuts by size that key_ lists.
  uint64_t last_start_offset_ = 0;
  // For each input, the end of the last batch that was sent. A resumed run must not cut by time before it.
  std::map<size_t, uint64_t> last_offsets_;
  bool is_interrupted_ = false;
  std::optional<Error> error_;
  std::optional<Error> binary_input_error_;
  // Uploads whose results have not been taken from uploads_.
  size_t upload_count_ = 0;
  TaskGroup<Ok> uploads_;
};

}  // namespace

ExitCode run_insert(const ConnectionOptions& connection, const InsertCommandOptions& options) {
  if (options.batch_bytes == 0 || options.batch_bytes > BatchReader::kMaxLineBytes || options.flush_interval < 10ms) {
    throw_failure(ErrorCode::kBadRequest, "--batch-size must be from 1 to 64MiB, and --flush-interval at least 10ms");
  }
  EventLoop loop;
  Uploader uploader(loop, connection, options);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.set_signal_handler(signal_number, [&] { uploader.handle_interrupt(); });
  }
  if (options.paths.empty() && isatty(STDIN_FILENO) != 0)
    print_diagnostic("reading standard input; end it with Ctrl-D");
  loop.run_task(uploader.upload_inputs());
  return ExitCode::kSuccess;
}

}  // namespace wintrail
