// Feeds one shard's lines through the decoder, build_part and every merge level, then reads the result.
// Prints CPU time and bytes per line for each stage.
#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>

#include "common/checksum.h"
#include "cpu_time.h"
#include "ingest/batch_decoder.h"
#include "part/event_marker.h"
#include "part/file/index_page.h"
#include "part/part.h"
#include "part/rollup/rollup_format.h"
#include "support/string_file.h"
#include "tier/object_builder.h"

// Freed memory is reused, as in a node that has run for a while. See touch_heap.
extern "C" const char* const malloc_conf =
    "oversize_threshold:0,dirty_decay_ms:-1,thp:always,lg_extent_max_active_fit:64";

namespace wintrail {
namespace {

struct Options {
  size_t block_rows = 33'333;
  size_t piece_rows = 50;
  std::vector<size_t> fan_ins = {24, 24};
  uint64_t group_count = 1;
  MergeOptions merge;
  std::filesystem::path body_directory;
  std::string substring = "timeout";
  std::vector<std::string> columns;
  std::vector<uint32_t> read_row_counts = {1, 10, 100, 8192};
  int scan_count = 1;
  bool skips_reads = false;
};

struct Stage {
  double cpu_ns = 0;
  double byte_count = 0;
  std::array<double, columnar::kRollupSectionCount> rollup_byte_counts{};
};

template <class Function>
double measure_cpu_ns(Function function) {
  const double start_seconds = read_cpu_seconds();
  function();
  return (read_cpu_seconds() - start_seconds) * 1e9;
}

class ShardBenchmark {
 public:
  explicit ShardBenchmark(const Options& options)
      : options_(options),
        senders_(std::max<size_t>(1, options.block_rows / options.piece_rows)),
        levels_(options.fan_ins.size() + 1),
        stages_(levels_.size()) {}

  // Senders take lines at random and flush in turn, so a piece spans one block interval and blocks overlap in time.
  void add_line(std::string_view line) {
    input_byte_count_ += static_cast<double>(line.size() + 1);
    senders_[compute_checksum(line) % senders_.size()].append(line).push_back('\n');
    if (++line_count_ % options_.piece_rows != 0) return;
    flush_sender(next_sender_++);
    if (next_sender_ == senders_.size()) seal_block();
  }

  // Adds the request bodies that ingest_decode wrote to `directory`, which is named after their protocol.
  void add_bodies(const std::filesystem::path& directory) {
    const auto* const name = std::ranges::find(kBodyFormatNames, directory.filename());
    WINTRAIL_CHECK(name != kBodyFormatNames.end(), "{} is not named after a protocol", directory.string());
    request_.format = static_cast<BodyFormat>(name - kBodyFormatNames.begin());
    uint64_t block_row_count = 0;
    for (size_t index = 0; std::ifstream file{directory / std::to_string(index)}; ++index) {
      request_.body.assign(std::istreambuf_iterator(file), {});
      input_byte_count_ += static_cast<double>(request_.body.size());
      const uint64_t row_count = decode_request(index);
      line_count_ += static_cast<int64_t>(row_count);
      block_row_count += row_count;
      if (block_row_count < options_.block_rows) continue;
      seal_block();
      block_row_count = 0;
    }
  }

  void finish() {
    for (size_t sender = 0; sender < senders_.size(); ++sender) flush_sender(sender);
    seal_block();
    for (size_t level = 0; level + 1 < levels_.size(); ++level) merge_level(level);
  }

  void print_write_report() const {
    const auto line_count = static_cast<double>(line_count_);
    fmt::print("{} lines of {:.1f} B\n", line_count_, input_byte_count_ / line_count);
    double total_ns = 0;
    const auto print_stage = [&](const std::string& name, const Stage& stage) {
      fmt::print("{:<10} {:8.1f} ns/line {:8.2f} B/line\n", name, stage.cpu_ns / line_count,
                 stage.byte_count / line_count);
      total_ns += stage.cpu_ns;
      std::array rollup_bytes = stage.rollup_byte_counts;
      if (rollup_bytes[0] == 0) return;
      for (double& byte_count : rollup_bytes) byte_count /= line_count;
      fmt::print("  B/line of rollup cells, fragments, postings, keys, values, tables: {:.3f}\n",
                 fmt::join(rollup_bytes, " "));
    };
    print_stage("decode", decoding_);
    for (size_t level = 0; level < stages_.size(); ++level) {
      print_stage(level == 0 ? "build_part" : fmt::format("merge {}", level), stages_[level]);
    }
    fmt::print("total      {:8.1f} ns/line {:8.2f} ns/B\n", total_ns / line_count, total_ns / input_byte_count_);
    fmt::print("checksum of all parts {:016x}\n", checksum_sum_);
  }

  const std::vector<BuiltPart>& get_final_parts() const { return levels_.back(); }
  const BuiltPart& get_inserted_part() const { return inserted_part_; }

 private:
  void flush_sender(size_t sender) {
    if (senders_[sender].empty()) return;
    request_.body.assign(senders_[sender]);
    senders_[sender].clear();
    decode_request(sender);
  }

  // Returns the number of rows in request_.
  uint64_t decode_request(size_t sender) {
    DecodedBatch batch;
    decoding_.cpu_ns += measure_cpu_ns([&] { batch = decode_batch(request_, router_, line_count_ * 1000, 1 << 30); });
    for (const DecodedPiece& piece : batch.pieces) {
      pieces_.push_back(
          {{static_cast<uint32_t>(sender), 1, static_cast<uint32_t>(line_count_)}, piece.rows.encode_rows()});
      decoding_.byte_count += static_cast<double>(piece.rows.size());
    }
    return batch.report.line_count;
  }

  void seal_block() {
    next_sender_ = 0;
    BuiltPart part;
    stages_[0].cpu_ns +=
        measure_cpu_ns([&] { part = build_part(pieces_, 0, std::nullopt, /*may_use_row_codec=*/true); });
    pieces_.clear();
    if (part.summary.row_count >= inserted_part_.summary.row_count) inserted_part_ = part;
    add_part(0, std::move(part));
  }

  void add_part(size_t level, BuiltPart part) {
    stages_[level].byte_count += static_cast<double>(part.bytes.size());
    checksum_sum_ += part.summary.checksum;
    const std::unique_ptr<PartInput> file = make_part_input(part.bytes);
    const columnar::FileRange directory = columnar::read_footer(*file).rollup_directory;
    for (const columnar::RollupEntry& rollup : columnar::read_rollup_directory(*file, directory).rollups) {
      for (size_t section = 0; const uint32_t size : rollup.section_sizes)
        stages_[level].rollup_byte_counts[section++] += size;
    }
    levels_[level].push_back(std::move(part));
    if (level + 1 < levels_.size() && levels_[level].size() == options_.fan_ins[level]) merge_level(level);
  }

  void merge_level(size_t level) {
    if (levels_[level].empty()) return;
    std::vector<std::unique_ptr<PartInput>> files;
    size_t byte_count = 0;
    for (const BuiltPart& part : std::exchange(levels_[level], {})) {
      files.push_back(make_part_input(part.bytes));
      byte_count += part.bytes.size();
    }
    StringWritableFile output;
    output.reserve_bytes(byte_count);
    PartSummary summary;
    stages_[level + 1].cpu_ns +=
        measure_cpu_ns([&] { summary = merge_parts(files, output, std::atomic<bool>(false), options_.merge); });
    add_part(level + 1, {summary, output.take_bytes()});
  }

  Options options_;
  std::vector<std::string> senders_;
  size_t next_sender_ = 0;
  ShardRouter router_{{.shards = std::vector<ShardPlacement>(1)}};
  InsertRequest request_{.format_version = kEventMarkerFormatVersion};
  std::vector<KeyedRows> pieces_;
  std::vector<std::vector<BuiltPart>> levels_;
  BuiltPart inserted_part_;
  Stage decoding_;
  std::vector<Stage> stages_;
  uint64_t checksum_sum_ = 0;
  int64_t line_count_ = 0;
  double input_byte_count_ = 0;
};

struct ColumnQuery {
  // `text` is [json:|logfmt:]NAME=VALUE.
  explicit ColumnQuery(std::string_view text) {
    if (text.starts_with("json:")) source = ColumnSource::kJsonMessage;
    if (text.starts_with("logfmt:")) source = ColumnSource::kLogfmtMessage;
    if (source != ColumnSource::kFields) text.remove_prefix(text.find(':') + 1);
    name = compute_name_code(text.substr(0, text.find('=')));
    value = text.substr(text.find('=') + 1);
  }

  ColumnSource source = ColumnSource::kFields;
  NameCode name{};
  std::string value;
};

template <class T, class Predicate>
size_t count_rows_if(GranuleReader& reader, EntryKind kind, std::span<const T> entries, Predicate is_counted) {
  if (kind == EntryKind::kRow) return std::ranges::count_if(entries, is_counted);
  const std::span<const uint32_t> row_counts = reader.read_entry_row_counts(kind);
  size_t count = 0;
  for (size_t entry = 0; entry < entries.size(); ++entry) count += is_counted(entries[entry]) ? row_counts[entry] : 0;
  return count;
}

size_t count_equal_rows(GranuleReader& reader, const ColumnKey& key, const std::string& value) {
  const std::optional<MatchColumn> column = reader.match_column(key, value);
  if (!column) return 0;
  return count_rows_if(reader, column->entry_kind, column->matches,
                       [](ValueMatch match) { return match == ValueMatch::kEqual; });
}

size_t count_distinct_values(GranuleReader& reader, const ColumnKey& key, const std::string& /*value*/) {
  const std::optional<Column> column = reader.read_column(key);
  return column ? column->values.size() - 1 : 0;
}

size_t count_greater_rows(GranuleReader& reader, const ColumnKey& key, const std::string& value) {
  const std::optional<NumberColumn> column = reader.read_number_column(key);
  if (!column) return 0;
  return count_rows_if(reader, column->entry_kind, column->numbers,
                       [limit = std::stod(value)](double number) { return number > limit; });
}

// Reads consecutive rows from a random row of each granule, newest first, as a query for the newest lines does.
void print_row_reads(std::string_view name, const BuiltPart& part, const Options& options) {
  PartCache cache(64 << 20);
  const PartReader reader(cache, PartId(1), make_part_input(part.bytes));
  const std::vector<GranuleMatch> matches = reader.find_granules({});
  GranuleReader granule_reader;
  std::minstd_rand random;
  for (const uint32_t row_count : options.read_row_counts) {
    const double cpu_ns = measure_cpu_ns([&] {
      for (int scan = 0; scan < options.scan_count; ++scan) {
        for (const GranuleMatch& match : matches) {
          granule_reader.open_granule(reader, match.granule);
          const uint32_t count = std::min(row_count, match.granule->row_count);
          const uint32_t first_row = random() % (match.granule->row_count - count + 1);
          for (uint32_t row = first_row + count; row > first_row;) granule_reader.read_row(--row);
        }
      }
    });
    fmt::print("read {:4} rows of each {} granule: {:7.1f} us\n", row_count, name,
               cpu_ns / 1e3 / options.scan_count / static_cast<double>(matches.size()));
  }
}

void print_read_report(const BuiltPart& part, const Options& options) {
  PartCache cache(64 << 20);
  const PartReader reader(cache, PartId(1), make_part_input(part.bytes));
  const auto row_count = static_cast<double>(part.summary.row_count);
  std::vector<GranuleMatch> matches;
  const double index_ns = measure_cpu_ns([&] { matches = reader.find_granules({}); });
  // The last two are the field table and the message table.
  std::array<double, columnar::kFieldKeySection + 2> section_bytes{};
  auto other_bytes = static_cast<double>(part.bytes.size());
  for (const GranuleMatch& match : matches) {
    for (size_t section = 0; const uint32_t size : match.granule->location->section_sizes) {
      const bool is_message_table = section >= match.granule->location->message_table_section;
      section_bytes[std::min<size_t>(section++, columnar::kFieldKeySection) + (is_message_table ? 1 : 0)] +=
          size / row_count;
      other_bytes -= size;
    }
  }
  fmt::print("first final part: {} rows, {} granules in {} time segments, index decoded in {:.0f} us\n", row_count,
             matches.size(), list_time_segments(part.summary).size(), index_ns / 1e3);
  fmt::print(
      "B/line of timestamps, levels, blocks, templates, variables, shapes, hex fields, records, field table, message "
      "table: {:.2f}; "
      "indexes and keys: {:.2f}\n",
      fmt::join(section_bytes, " "), other_bytes / row_count);

  GranuleReader granule_reader;
  const auto print_scan = [&](std::string_view name, auto count_rows) {
    size_t count = 0;
    double cpu_ns = std::numeric_limits<double>::infinity();
    for (int scan = 0; scan < options.scan_count; ++scan) {
      count = 0;
      cpu_ns = std::min(cpu_ns, measure_cpu_ns([&] {
                          for (const GranuleMatch& match : matches) {
                            granule_reader.open_granule(reader, match.granule);
                            count += count_rows(match.granule->row_count);
                          }
                        }));
    }
    fmt::print("{:<40} {:7.2f} ns/line (result {})\n", name, cpu_ns / row_count, count);
  };
  print_scan("find " + options.substring,
             [&](uint32_t end) { return granule_reader.find_message_rows(options.substring, 0, end).size(); });
  print_scan("find a hex id",
             [&](uint32_t end) { return granule_reader.find_message_rows("00605130d69dfe64", 0, end).size(); });
  print_scan("read timestamps", [&](uint32_t) { return granule_reader.read_timestamps().size(); });
  for (const std::string& text : options.columns) {
    const ColumnQuery query(text);
    const auto print_column_scan = [&](std::string_view verb, auto count_rows) {
      print_scan(fmt::format("{} {}", verb, text), [&](uint32_t) {
        size_t count = 0;
        for (const ColumnKey& key : granule_reader.find_columns(query.source, query.name))
          count += count_rows(granule_reader, key, query.value);
        return count;
      });
    };
    print_column_scan("match", count_equal_rows);
    print_column_scan("group", count_distinct_values);
    if (double number = 0; absl::SimpleAtod(query.value, &number)) print_column_scan("exceed", count_greater_rows);
    if (query.source != ColumnSource::kFields) continue;
    const RequiredField field{query.name, query.value};
    size_t count = 0;
    const double cpu_ns =
        measure_cpu_ns([&] { count = reader.find_granules({.required_fields = {&field, 1}}).size(); });
    fmt::print("index lookup of {}: {:.1f} us, {} granules\n", text, cpu_ns / 1e3, count);
  }
  print_scan("read all messages", [&](uint32_t end) {
    size_t byte_count = 0;
    for (uint32_t row = 0; row < end; ++row) byte_count += granule_reader.read_message(row).size();
    return byte_count;
  });

  constexpr int kLookupCount = 1000;
  double match_count = 0;
  const double lookup_ns = measure_cpu_ns([&] {
    for (int lookup = 0; lookup < kLookupCount; ++lookup) {
      const std::string token = fmt::format("absent_{}", lookup);
      match_count += static_cast<double>(reader.find_granules({.id_tokens = find_id_tokens(token)}).size());
    }
  });
  fmt::print("id lookup: {:.1f} us, {:.2f} false positives\n", lookup_ns / kLookupCount / 1e3,
             match_count / kLookupCount);
}

void print_tier_report(const BuiltPart& part) {
  for (const bool keeps_batch_keys : {false, true}) {
    const ObjectPlan plan =
        plan_object(*make_part_input(part.bytes), part.summary, {keeps_batch_keys}, std::atomic<bool>(false));
    const auto get_percentage = [&](uint64_t byte_count) {
      return 100.0 * static_cast<double>(byte_count) / static_cast<double>(part.bytes.size());
    };
    fmt::print("stub {} batch keys: {} B, {:.3f}% of the part's {} B; object: {:.1f}%\n",
               keeps_batch_keys ? "with" : "without", plan.stub.size(), get_percentage(plan.stub.size()),
               part.bytes.size(), get_percentage(plan.object.byte_count));
  }
}

// In a virtual machine, the first touch of a huge page can cost more than sealing a block.
void touch_heap() {
  const columnar::ByteBuffer bytes(size_t{384} << 20, 1);
  asm volatile("" : : "r"(bytes.data()) : "memory");
}

// Whether the line's service hashes to the first of `group_count` shard groups.
bool is_in_first_group(std::string_view line, uint64_t group_count) {
  constexpr std::string_view kKey = R"("service":")";
  const size_t key_offset = group_count == 1 ? std::string_view::npos : line.find(kKey);
  if (key_offset == std::string_view::npos) return true;
  line.remove_prefix(key_offset + kKey.size());
  return compute_checksum(line.substr(0, line.find('"'))) % group_count == 0;
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) {
  wintrail::Options options;
  CLI::App app("Measures the part format on NDJSON or plain lines from standard input");
  app.add_option("--block-rows", options.block_rows, "Rows in an inserted part")->check(CLI::PositiveNumber);
  app.add_option("--piece-rows", options.piece_rows, "Rows in a row batch")->check(CLI::PositiveNumber);
  app.add_option("--fan-in", options.fan_ins, "Sources of a merge, for each level");
  app.add_option("--format-version", options.merge.format_version, "Of merged parts")
      ->check(CLI::Range(wintrail::kPartFormatVersion, wintrail::kMaxPartFormatVersion));
  app.add_option("--groups", options.group_count, "Keep the services of one of this many groups")
      ->check(CLI::PositiveNumber);
  app.add_option("--bodies", options.body_directory, "Read the request bodies of ingest_decode instead of lines")
      ->check(CLI::ExistingDirectory);
  app.add_option("--substring", options.substring, "Text to search for");
  app.add_option("--column", options.columns, "Keys to scan, each as [json:|logfmt:]NAME=VALUE");
  app.add_option("--read-rows", options.read_row_counts, "Numbers of consecutive rows to read from each granule");
  app.add_option("--scans", options.scan_count, "Repeat each scan, and print its least time")
      ->check(CLI::PositiveNumber);
  app.add_flag("--skip-reads", options.skips_reads, "Measure only the write path, as for a profile");
  CLI11_PARSE(app, argument_count, arguments);

  std::ios::sync_with_stdio(false);
  wintrail::touch_heap();
  wintrail::ShardBenchmark benchmark(options);
  if (!options.body_directory.empty()) benchmark.add_bodies(options.body_directory);
  for (std::string line; options.body_directory.empty() && std::getline(std::cin, line);) {
    if (wintrail::is_in_first_group(line, options.group_count)) benchmark.add_line(line);
  }
  benchmark.finish();
  benchmark.print_write_report();
  wintrail::print_tier_report(benchmark.get_final_parts().front());
  if (options.skips_reads) return 0;
  wintrail::print_read_report(benchmark.get_final_parts().front(), options);
  wintrail::print_row_reads("inserted", benchmark.get_inserted_part(), options);
  wintrail::print_row_reads("merged", benchmark.get_final_parts().front(), options);
}
