// Measures the gateway's decode stage (decompress, parse, route, encode, hash) in every protocol.
//
// usage: ingest_decode NDJSON_FILE [LINES_PER_REQUEST [FORMAT [OUTPUT_DIRECTORY]]]
//
// The file's rows are encoded the way each protocol's shippers encode them. FORMAT selects one protocol, or `all`.
// With OUTPUT_DIRECTORY, the request bodies are written there, so that they can be sent to a running node.
#include <libdeflate.h>
#include <simdjson.h>
#include <snappy.h>

#include <filesystem>
#include <fstream>
#include <protozero/pbf_writer.hpp>

#include "common/json_text.h"
#include "cpu_time.h"
#include "ingest/batch_decoder.h"
#include "ingest/level.h"

namespace wintrail {
namespace {

using protozero::pbf_writer;

constexpr uint64_t kMaxBodyBytes = uint64_t{64} << 20;
constexpr int64_t kArrivalTimeNs = 2'000'000'000'000'000'000;
constexpr int kRunCount = 7;

ShardRouter make_router(size_t shard_count) {
  return ShardRouter({.shards_per_group = 2, .shards = std::vector<ShardPlacement>(shard_count)});
}

std::string make_flat_name(std::string_view path) {
  std::string name(path);
  std::ranges::replace(name, kPathSeparator, '_');
  return name;
}

std::string quote_text(std::string_view text) {
  std::string json_text;
  append_json_string(json_text, text);
  return json_text;
}

int get_severity_number(const Row& row) {
  const auto* level = std::ranges::find(kLevelNames, row.level);
  return level == kLevelNames.end() ? 0 : static_cast<int>(4 * (level - kLevelNames.begin())) + 1;
}

void add_otlp_attribute(pbf_writer& parent, uint32_t number, std::string_view key, std::string_view value) {
  pbf_writer attribute(parent, number);
  attribute.add_string(1, make_flat_name(key));
  pbf_writer(attribute, 2).add_string(1, value.data(), value.size());
}

// A record, without its resource or stream.
void append_record(std::string& output, const Row& row, BodyFormat format) {
  if (format == BodyFormat::kOtlpProtobuf || format == BodyFormat::kLokiProtobuf) {
    pbf_writer parent(output);
    pbf_writer record(parent, 2);
    if (format == BodyFormat::kOtlpProtobuf) {
      record.add_fixed64(1, row.timestamp_ns);
      record.add_int32(2, get_severity_number(row));
      pbf_writer(record, 5).add_string(1, row.message.data(), row.message.size());
      for (const Field& field : row.fields) add_otlp_attribute(record, 6, field.path, field.value);
      return;
    }
    {
      pbf_writer timestamp(record, 1);
      timestamp.add_int64(1, row.timestamp_ns / 1'000'000'000);
      timestamp.add_int64(2, row.timestamp_ns % 1'000'000'000);
    }
    record.add_string(2, row.message.data(), row.message.size());
    for (const Field& field : row.fields) {
      pbf_writer pair(record, 3);
      pair.add_string(1, make_flat_name(field.path));
      pair.add_string(2, field.value.data(), field.value.size());
    }
    return;
  }
  const bool is_otlp = format == BodyFormat::kOtlpJson;
  std::vector<std::string> members;
  for (const Field& field : row.fields) {
    members.push_back(fmt::format(fmt::runtime(is_otlp ? R"({{"key":{},"value":{{"stringValue":{}}}}})" : "{}:{}"),
                                  quote_text(make_flat_name(field.path)), quote_text(field.value)));
  }
  output += fmt::format(
      fmt::runtime(
          is_otlp
              ? R"({0}{{"timeUnixNano":"{1}","severityNumber":{4},"body":{{"stringValue":{2}}},"attributes":[{3}]}})"
              : R"({0}["{1}",{2},{{{3}}}])"),
      output.empty() ? "" : ",", row.timestamp_ns, quote_text(row.message), fmt::join(members, ","),
      get_severity_number(row));
}

void append_stream(std::string& body, const std::string& service, const std::string& level, const std::string& records,
                   BodyFormat format) {
  const char* separator = body.empty() ? "" : ",";
  std::string stream;
  pbf_writer stream_writer(stream);
  if (format == BodyFormat::kOtlpProtobuf) {
    {
      pbf_writer resource(stream_writer, 1);
      add_otlp_attribute(resource, 1, "service.name", service);
    }
    stream_writer.add_message(2, records);
    pbf_writer(body).add_message(1, stream);
  } else if (format == BodyFormat::kLokiProtobuf) {
    stream_writer.add_string(1, fmt::format("{{level={}, service_name={}}}", quote_text(level), quote_text(service)));
    pbf_writer(body).add_message(1, stream + records);
  } else if (format == BodyFormat::kOtlpJson) {
    body += fmt::format(R"({}{{"resource":{{"attributes":[{{"key":"service.name","value":{{"stringValue":{}}}}}]}},)"
                        R"("scopeLogs":[{{"scope":{{}},"logRecords":[{}]}}]}})",
                        separator, quote_text(service), records);
  } else {
    body += fmt::format(R"({}{{"stream":{{"level":{},"service_name":{}}},"values":[{}]}})", separator,
                        quote_text(level), quote_text(service), records);
  }
}

void visit_rows(const std::string& ndjson, const std::function<void(const Row&)>& visit) {
  InsertRequest request{.body = ndjson};
  visit_batch_rows(decode_batch(request, make_router(1), kArrivalTimeNs, kMaxBodyBytes).pieces.at(0).rows.encode_rows(),
                   visit);
}

std::string encode_text(const std::string& ndjson) {
  std::string body;
  visit_rows(ndjson, [&](const Row& row) { body.append(row.message) += '\n'; });
  return body;
}

std::string encode_streams(const std::string& ndjson, BodyFormat format) {
  const bool is_loki = format == BodyFormat::kLokiJson || format == BodyFormat::kLokiProtobuf;
  std::map<std::pair<std::string, std::string>, std::string> streams;
  visit_rows(ndjson, [&](const Row& row) {
    append_record(streams[{std::string(row.service), std::string(is_loki ? row.level : "")}], row, format);
  });
  std::string body;
  for (const auto& [labels, records] : streams) append_stream(body, labels.first, labels.second, records, format);
  if (format == BodyFormat::kOtlpProtobuf) return body;
  if (format != BodyFormat::kLokiProtobuf)
    return fmt::format(R"({{"{}":[{}]}})", is_loki ? "streams" : "resourceLogs", body);
  std::string compressed;
  snappy::Compress(body.data(), body.size(), &compressed);
  return compressed;
}

std::string compress_gzip(const std::string& body) {
  static libdeflate_compressor* const compressor = libdeflate_alloc_compressor(6);
  std::string output(libdeflate_gzip_compress_bound(compressor, body.size()), '\0');
  output.resize(libdeflate_gzip_compress(compressor, body.data(), body.size(), output.data(), output.size()));
  return output;
}

std::vector<InsertRequest> make_requests(const std::string& path, size_t lines_per_request, BodyFormat format) {
  std::vector<InsertRequest> requests;
  std::ifstream input(path);
  std::string line;
  for (size_t index = 0; std::getline(input, line); ++index) {
    if (index % lines_per_request == 0) requests.push_back({.format = format});
    requests.back().body.append(format == BodyFormat::kElasticsearchBulk ? "{\"create\":{}}\n" : "").append(line) +=
        '\n';
  }
  if (format == BodyFormat::kLines || format == BodyFormat::kElasticsearchBulk) return requests;
  for (InsertRequest& request : requests)
    request.body = format == BodyFormat::kText ? encode_text(request.body) : encode_streams(request.body, format);
  return requests;
}

// Each body is copied first, untimed, so that it is in the cache as it is after a socket read.
void measure_requests(std::string_view name, const std::vector<InsertRequest>& requests) {
  const ShardRouter router = make_router(60);
  std::vector<double> run_ns;
  uint64_t line_count = 0;
  uint64_t body_bytes = 0;
  uint64_t row_bytes = 0;
  InsertRequest request;
  for (int run = 0; run < kRunCount; ++run) {
    line_count = body_bytes = row_bytes = 0;
    double cpu_seconds = 0;
    for (const InsertRequest& original : requests) {
      request = original;
      const double start_seconds = read_cpu_seconds();
      const DecodedBatch batch = decode_batch(request, router, kArrivalTimeNs, kMaxBodyBytes);
      cpu_seconds += read_cpu_seconds() - start_seconds;
      line_count += batch.report.line_count;
      body_bytes += batch.body_bytes;
      for (const DecodedPiece& piece : batch.pieces) row_bytes += piece.rows.size();
    }
    run_ns.push_back(cpu_seconds * 1e9 / static_cast<double>(line_count));
  }
  std::ranges::sort(run_ns);
  fmt::print("{:24} ns/line best {:7.1f} median {:7.1f} worst {:7.1f}  body B/line {:5}  row B/line {:5}\n", name,
             run_ns.front(), run_ns[kRunCount / 2], run_ns.back(), body_bytes / line_count, row_bytes / line_count);
}

void write_bodies(const std::filesystem::path& directory, const std::vector<InsertRequest>& requests) {
  std::filesystem::create_directories(directory);
  for (size_t index = 0; index < requests.size(); ++index) {
    std::ofstream(directory / std::to_string(index)) << requests[index].body;
  }
}

void run_benchmark(const std::vector<std::string>& arguments) {
  const size_t lines_per_request = arguments.size() > 1 ? std::stoul(arguments[1]) : 500;
  const std::string selection = arguments.size() > 2 ? arguments[2] : "all";
  fmt::print("simdjson kernel: {}\n", simdjson::get_active_implementation()->name());
  for (size_t index = 0; index < kBodyFormatNames.size(); ++index) {
    const auto format = static_cast<BodyFormat>(index);
    const std::string name(kBodyFormatNames[index]);
    if (format == BodyFormat::kRecoveredRows || (selection != "all" && selection != name)) continue;
    std::vector<InsertRequest> requests = make_requests(arguments[0], lines_per_request, format);
    measure_requests(name, requests);
    if (arguments.size() > 3) write_bodies(std::filesystem::path(arguments[3]) / name, requests);
    if ((format != BodyFormat::kLines && format != BodyFormat::kOtlpProtobuf) || selection != "all") continue;
    for (InsertRequest& request : requests)
      request = {.format = format, .compression = Compression::kGzip, .body = compress_gzip(request.body)};
    measure_requests(name + " with gzip", requests);
  }
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    fmt::print(stderr, "usage: ingest_decode NDJSON_FILE [LINES_PER_REQUEST [FORMAT [OUTPUT_DIRECTORY]]]\n");
    return 2;
  }
  wintrail::run_benchmark({arguments + 1, arguments + argument_count});
}
