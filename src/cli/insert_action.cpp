#include <zstd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <filesystem>

#include "cli/batch_claims.h"
#include "cli/batch_reader.h"
#include "cli/client_actions.h"
#include "cli/input_progress.h"
#include "cli/state_files.h"
#include "common/encoding.h"
#include "common/units.h"
#include "ingest/batch_decoder.h"
#include "ingest/binary_format.h"
#include "ingest/retry_refusal.h"
#include "runtime/async.h"
#include "server/access_control.h"
#include "server/positions.h"
#include "server/responses.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr uint64_t kMaxPrintedWarnings = 10;
// How long lines wait in a pipe before the user is told why.
constexpr Duration kWaitNoticeTime = 3s;

// A node refuses a request whose rows exceed 192 MiB. The row of a text line has its service twice, and the tenant.
size_t get_max_line_count(const DecodeParameters& parameters) {
  return (size_t{128} << 20) / ((2 * parameters.default_service.size()) + 128);
}

bool contains_json_line(std::string_view body) {
  const size_t first = body.find_first_not_of(" \t\r\n\xef\xbb\xbf");
  return (first != std::string_view::npos && body[first] == '{') || body.find("\n{") != std::string_view::npos;
}

// Decodes `body` as a node will. A body that a node will refuse counts as having no timestamps.
bool has_timestamp_on_every_line(const std::string& body, const DecodeParameters& parameters) try {
  const ShardRouter router(ClusterMap{.shards_per_group = 1, .shards = std::vector<ShardPlacement>(1)});
  const int64_t now_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  InsertRequest request{.body = body,
                        .parameters = {.timestamp_field = parameters.timestamp_field},
                        .may_be_array = false,
                        .is_framed_by_lines = true};
  bool has_arrival_time = false;
  for (const DecodedPiece& piece : decode_batch(request, router, now_ns, RecordFramer::kMaxRecordBytes).pieces) {
    visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) { has_arrival_time |= row.timestamp_ns == now_ns; });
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

// True if a line may only quote the compressed data at `offset`, so that an error must not stop the lines after it.
bool may_be_quotation(const InputStream& input, const LineBatch& batch, size_t offset) {
  constexpr size_t kMaxQuotationBytes = size_t{1} << 20;
  const std::string_view body = batch.body;
  if (body.size() - offset > kMaxQuotationBytes && !ends_with_text_line(body)) return false;
  const bool is_live = !input.is_regular_file() && !batch.final_records && !input.has_ended();
  return is_live || (offset > 0 && body[offset - 1] != '\n' && body.ends_with('\n'));
}

class Uploader {
 public:
  Uploader(EventLoop& loop, const ConnectionOptions& connection, const InsertCommandOptions& options)
      : loop_(loop), client_(loop, connection), options_(options), start_time_(loop.get_time()), uploads_(loop) {
    if (options_.paths.empty()) options_.paths = {"-"};
    if (options_.save_directory.empty()) options_.save_directory = get_default_save_directory();
    key_ = parse_resume_key(options_.idempotency_key, options_.save_directory);
    if (!key_.base.empty()) claims_ = std::make_shared<BatchClaims>(describe_job(), loop.draw_random());
    if (key_.base.empty()) key_.base = fmt::format("{:016x}{:016x}", loop.draw_random(), loop.draw_random());
    for (const std::string& path : options_.paths) measure_input(path);
    for (const auto& [input_index, point] : key_.points) earlier_saved_line_count_ += point.saved_line_count;
  }

  Task<ExitCode> upload_inputs() {
    for (size_t index = 0; index < options_.paths.size() && !error_; ++index) {
      if (is_interrupted_) {
        record_error(make_error(ErrorCode::kInternal, "interrupted before {} was read", options_.paths[index]));
      } else {
        co_await upload_input(index);
      }
    }
    co_await limit_uploads(0);
    print_progress("");
    if (earlier_saved_line_count_ > 0) {
      print_diagnostic(
          fmt::format("an earlier run has saved {} lines as unconfirmed-*.log in its --save-directory, and "
                      "this run has not sent them",
                      format_count(earlier_saved_line_count_)));
    }
    if (error_) throw Failure(explain_error(*error_));
    print_summary();
    if (binary_input_error_) throw Failure(*binary_input_error_);
    co_return has_saved_batch_ || earlier_saved_line_count_ > 0 ? ExitCode::kBatchesSaved : ExitCode::kSuccess;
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
  // What the runs that repeat each other's batches have in common.
  std::string describe_job() const {
    const std::string_view tenant = client_.get_tenant().empty() ? kDefaultTenantName : client_.get_tenant();
    return fmt::format("{}/{}{}", tenant, key_.base, encode_value(options_.decoding));
  }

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
    const auto earlier_point = key_.points.find(input_index);
    const BatchOptions batch_options{
        .max_bytes = options_.batch_bytes,
        .max_line_count = get_max_line_count(options_.decoding),
        .format = options_.format,
        .is_cut_by_size = !options_.idempotency_key.empty(),
        .resume_point = earlier_point != key_.points.end() ? earlier_point->second : ResumePoint{},
        .checksum_context = encode_value(options_.decoding)};
    const auto opened =
        capture_failure([&] { return std::make_shared<BatchReader>(options_.paths[input_index], batch_options); });
    if (!opened) co_return record_error(opened.get_error());
    const std::shared_ptr<BatchReader> reader = reader_ = *opened;
    const std::string input_name = reader->get_input().get_name();
    progress_.emplace(input_index, batch_options.resume_point);
    wait_start_time_ = loop_.get_time();
    const uint64_t earlier_input_bytes = read_input_bytes_;
    const auto read_batch = [reader, timeout = options_.flush_interval] { return reader->read_batch(timeout); };
    while (!error_) {
      if (is_interrupted_ && reader->get_input().is_regular_file()) {
        co_return record_error({ErrorCode::kInternal, "interrupted"});
      }
      Result<std::optional<LineBatch>> batch = co_await run_work(loop_, WorkClass::kDecode, read_batch);
      if (!batch) co_return record_error(batch.get_error());
      if (!*batch) co_return co_await finish_input(*reader);
      read_input_bytes_ = earlier_input_bytes + reader->get_input().get_read_byte_count();
      explain_wait(*reader, **batch);
      if ((*batch)->body.empty()) continue;
      if ((*batch)->is_cut_by_stop) co_return save_interrupted_batch(input_index, input_name, **batch);
      if (!check_for_compressed_data(reader->get_input(), **batch)) co_return;

      // Lines without a timestamp are ordered by their arrival time, so their batches must not overtake each other.
      const bool is_json = contains_json_line((*batch)->body);
      bool is_concurrent = false;
      if (is_json && upload_count_ > 0 && (*batch)->body.size() <= RecordFramer::kMaxRecordBytes) {
        const auto check_timestamps = std::bind_front(has_timestamp_on_every_line, (*batch)->body, options_.decoding);
        is_concurrent = *co_await run_work(loop_, WorkClass::kDecode, check_timestamps);
      }
      co_await limit_uploads(is_concurrent ? options_.concurrency - 1 : 0);
      if (error_ || (claims_ && !co_await claim_batch(input_index, reader->get_input(), **batch))) co_return;
      uploads_.spawn_task(
          upload_batch(input_index, input_name, std::move(**batch), is_json, !reader->get_input().is_regular_file()));
    }
  }

  // Returns false, and records the error, if the batch would store lines of another run again.
  Task<bool> claim_batch(size_t input_index, const InputStream& input, LineBatch batch) {
    const std::string location =
        fmt::format("the lines from {}:{} on were not stored", input.get_name(), batch.first_line_number);
    const int64_t now_seconds = Duration(loop_.get_unix_time_ns()) / 1s;
    const auto write_claim = [=, claims = claims_, batch = std::move(batch)] {
      return claims->claim_batch(input_index, batch, now_seconds);
    };
    const Result<std::optional<BatchClaim>> other_claim = co_await run_work(loop_, WorkClass::kDecode, write_claim);
    if (!other_claim && !input.is_regular_file() && !std::exchange(has_explained_claims_, true)) {
      print_diagnostic(fmt::format("warning: {}; if this pipe ends early, a repeated run stores its last lines again",
                                   other_claim.get_error().message));
    }
    if (!other_claim || !*other_claim) co_return true;
    // The printed key then repeats the other run's batch, and goes on after it.
    const BatchClaim& claim = **other_claim;
    progress_.at(input_index)
        .record_attempt({.end_offset = claim.end_offset, .final_records = claim.final_records},
                        claim.first_attempt_seconds);
    record_error(make_error(ErrorCode::kBadRequest,
                            "{}, because another run with this key has sent some of them in a different batch; its "
                            "input was shorter or longer, or its flags differed. Use another key for another input",
                            location));
    co_return false;
  }

  // Tells once why the lines of a pipe are not being stored.
  void explain_wait(const BatchReader& reader, const LineBatch& batch) {
    if (!batch.body.empty() || !(reader.has_unsent_records() || reader.has_undecided_line())) {
      wait_start_time_ = loop_.get_time();
    }
    if (loop_.get_time() - wait_start_time_ < kWaitNoticeTime || std::exchange(has_explained_wait_, true)) return;
    print_diagnostic(
        reader.has_unsent_records()
            ? "waiting for a full batch: with --idempotency-key, lines are sent only by --batch-size or at the end of "
              "the input; omit the key for a live pipe"
            : "waiting for more input, which tells whether the last lines are text or a part of some JSON; --format "
              "text sends each line at once, and --format json each element of an array");
  }

  // Returns the path. Only a repetition of the same batch replaces the file, and not another batch with equal lines.
  std::string save_batch(size_t input_index, const LineBatch& batch) const {
    const std::string identity =
        fmt::format("{}/{}/{}/{}", describe_job(), input_index, batch.first_line_number, compute_checksum(batch.body));
    const std::filesystem::path path = std::filesystem::path(options_.save_directory) /
                                       fmt::format("unconfirmed-{:016x}.log", compute_checksum(identity));
    save_file(path, batch.body);
    return path;
  }

  // The lines may exist nowhere else.
  void save_interrupted_batch(size_t input_index, const std::string& input_name, const LineBatch& batch) {
    const Result<std::string> path = capture_failure([&] { return save_batch(input_index, batch); });
    record_error(make_error(ErrorCode::kInternal,
                            "interrupted: the lines from {}:{} on were not stored, because a repeated run with this "
                            "key would store them again; {}",
                            input_name, batch.first_line_number,
                            path ? "those that were read are saved in " + *path : path.get_error().message));
  }

  // Compressed data always fails the run. Returns false, and records the error, if it does so before `batch` is sent.
  bool check_for_compressed_data(const InputStream& input, const LineBatch& batch) {
    const std::optional<size_t> offset = binary_input_error_ ? std::nullopt : find_compressed_data(batch.body);
    if (!offset) return true;
    Error error = make_error(
        ErrorCode::kBadRequest,
        "{}:{}: compressed data follows text, but is damaged, starts within a line, or is neither gzip nor zstd, ",
        input.get_name(), batch.first_line_number + std::count(batch.body.data(), &batch.body[*offset], '\n'));
    if (options_.format == InputFormat::kText || may_be_quotation(input, batch, *offset)) {
      error.message += "and was stored as text";
      binary_input_error_ = error;
      return true;
    }
    error.message += fmt::format(
        "so the lines from {} on were not stored; decompress it first, or pass --format text if the log only quotes it",
        batch.first_line_number);
    record_error(error);
    return false;
  }

  Task<> finish_input(const BatchReader& reader) {
    skipped_line_count_ += reader.get_skipped_line_count();
    // A pipe that is still open after --stop-timeout may have more lines.
    if (reader.get_input().has_ended()) co_return;
    co_await limit_uploads(0);
    record_error(make_error(ErrorCode::kInternal, "interrupted before the end of {}", reader.get_input().get_name()));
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
    request.parameters.emplace_back("framing", "lines");
    const bool has_warnings = options_.format == InputFormat::kAuto ? is_json : options_.format == InputFormat::kJson;
    request.headers = {
        {"content-type", has_warnings ? "application/x-ndjson; arrays=split" : "text/plain; arrays=split"},
        {"idempotency-key",
         fmt::format("{}/{}/{}", escape_control_characters(key_.base), input_index, batch.first_line_number)}};
    return request;
  }

  RetryPolicy make_retry_policy(std::optional<int64_t> earlier_attempt_seconds) const {
    RetryPolicy policy = options_.retry_policy;
    policy.sends_retry_age = true;
    if (options_.retry_age > 0s) policy.earlier_attempt_age = options_.retry_age + (loop_.get_time() - start_time_);
    if (earlier_attempt_seconds) {
      const Duration age = Duration(loop_.get_unix_time_ns()) - std::chrono::seconds(*earlier_attempt_seconds);
      policy.earlier_attempt_age = std::max(age, policy.earlier_attempt_age.value_or(0s));
    }
    return policy;
  }

  Task<Ok> upload_batch(size_t input_index, std::string input_name, LineBatch batch, bool is_json, bool is_from_pipe) {
    ++upload_count_;
    InputProgress& progress = progress_.at(input_index);
    const auto earlier_attempt_seconds = progress.record_attempt(batch, Duration(loop_.get_unix_time_ns()) / 1s);
    const Status status =
        co_await send_batch(make_request(input_index, batch, is_json), input_name, batch, earlier_attempt_seconds);
    Error error = status ? Error{} : status.get_error();
    const std::string location = fmt::format("the batch at {}:{}", input_name, batch.first_line_number);
    // A pipe's later lines exist nowhere else, so one line that exceeds a limit must not end it.
    const bool is_oversized_line = is_from_pipe && error.code == ErrorCode::kTooLarge && batch.line_count == 1;
    const bool must_save = is_oversized_line || is_retry_refusal(error);
    if (status || (must_save && save_unconfirmed_batch(input_index, batch, location, error))) {
      status ? progress.record_acknowledgement(batch.end_offset) : progress.record_saved_batch(batch);
      co_return Ok{};
    }
    if (!error.is_outcome_unknown) progress.record_refusal(batch.end_offset);
    if (!error.is_outcome_unknown && claims_) claims_->release_batch(input_index, batch);
    error.message = fmt::format("{} {}: {}", location,
                                error.is_outcome_unknown ? "may not be stored" : "was not stored", error.message);
    record_error(error);
    co_return Ok{};
  }

  Task<Status> send_batch(HttpRequest request, const std::string& input_name, const LineBatch& batch,
                          std::optional<int64_t> earlier_attempt_seconds) {
    if (batch.body.size() > RecordFramer::kMaxRecordBytes) {
      co_return make_error(ErrorCode::kTooLarge, "the line is longer than {} MiB", RecordFramer::kMaxRecordBytes >> 20);
    }
    request.body = batch.body;
    if (client_.has_remote_url()) {
      request.headers.emplace_back("content-encoding", "zstd");
      const auto compress = [body = std::move(request.body)] { return compress_body(body); };
      request.body = *co_await run_work(loop_, WorkClass::kSeal, compress);
    }
    try {
      json::object response;
      co_await client_.send_request(std::move(request), make_retry_policy(earlier_attempt_seconds),
                                    [&response](const std::string& body) { response = json::parse(body).as_object(); });
      record_response(response, input_name, batch.first_line_number);
    } catch (const Failure& failure) {
      co_return failure.get_error();
    } catch (const std::exception& exception) {
      co_return Error{ErrorCode::kInternal, fmt::format("unexpected response to an insert: {}", exception.what()),
                      /*is_outcome_unknown=*/true};
    }
    stored_byte_count_ += batch.body.size();
    report_progress();
    co_return Ok{};
  }

  // After a 409, only the user can choose between missing lines and duplicates. Returns false, and adds the
  // cause to `error`, if the batch cannot be saved.
  bool save_unconfirmed_batch(size_t input_index, const LineBatch& batch, const std::string& location, Error& error) {
    const Result<std::string> path = capture_failure([&] { return save_batch(input_index, batch); });
    if (!path) return error.message += "; " + path.get_error().message, false;
    if (error.code == ErrorCode::kTooLarge) {
      print_diagnostic(fmt::format("{} is too large: {}\nIt is saved in {}.", location, error.message, *path));
    } else {
      print_diagnostic(fmt::format(
          "{} may be stored in part: {}\nIt is saved in {}. Inserting that file with the same flags, but with --format "
          "text and no --idempotency-key, stores all its lines, some of them perhaps twice.",
          location, error.message, *path));
    }
    return has_saved_batch_ = true;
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
      if (skipped_line_count_ > earlier_saved_line_count_) {
        summary += fmt::format("; skipped {} that an earlier run stored",
                               format_count(skipped_line_count_ - earlier_saved_line_count_));
      }
      if (warning_count_ > 0) summary += fmt::format("; {} with warnings", format_count(warning_count_));
      write_output(summary + '\n');
    }
  }

  Error explain_error(Error error) const {
    ResumeKey key = key_;
    for (const auto& [input_index, progress] : progress_) key.points[input_index] = progress.get_resume_point();
    std::erase_if(key.points, [](const auto& entry) { return entry.second.get_sent_offset() == 0; });
    if (key.points.empty()) return error;
    error.message += fmt::format(
        "\n{} lines were acknowledged. To resume without duplicates, repeat the command with --idempotency-key {}",
        format_count(accepted_count_), format_resume_key(key, options_.save_directory));
    return error;
  }

  EventLoop& loop_;
  ApiClient client_;
  InsertCommandOptions options_;
  ResumeKey key_;
  std::shared_ptr<BatchClaims> claims_;  // Null without --idempotency-key.
  TimePoint start_time_;
  std::shared_ptr<BatchReader> reader_;       // Of the current input.
  std::map<size_t, InputProgress> progress_;  // By the index of each input that has been opened.
  uint64_t total_input_bytes_ = 0;
  uint64_t read_input_bytes_ = 0;
  uint64_t stored_byte_count_ = 0;
  uint64_t accepted_count_ = 0;
  uint64_t deduplicated_count_ = 0;
  uint64_t warning_count_ = 0;
  Positions positions_;
  uint64_t skipped_line_count_ = 0;
  uint64_t earlier_saved_line_count_ = 0;
  // Since when lines have waited in the reader.
  TimePoint wait_start_time_;
  bool has_explained_wait_ = false;
  bool has_explained_claims_ = false;
  bool has_saved_batch_ = false;
  bool is_interrupted_ = false;
  std::optional<Error> error_;
  std::optional<Error> binary_input_error_;
  // Uploads whose results have not been taken from uploads_.
  size_t upload_count_ = 0;
  TaskGroup<Ok> uploads_;
};

}  // namespace

ExitCode run_insert(const ConnectionOptions& connection, const InsertCommandOptions& options) {
  if (options.batch_bytes == 0 || options.batch_bytes > RecordFramer::kMaxRecordBytes ||
      options.flush_interval < 10ms) {
    throw_failure(ErrorCode::kBadRequest, "--batch-size must be from 1 to 64MiB, and --flush-interval at least 10ms");
  }
  EventLoop loop;
  Uploader uploader(loop, connection, options);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.set_signal_handler(signal_number, [&] { uploader.handle_interrupt(); });
  }
  if (options.paths.empty() && isatty(STDIN_FILENO) != 0)
    print_diagnostic("reading standard input; end it with Ctrl-D");
  return loop.run_task(uploader.upload_inputs());
}

}  // namespace wintrail
