// Gathers one shard's lines into the row batches that a gateway sends to a writer in another site.
// Prints CPU time and bytes per line for each codec.
#include <CLI/CLI.hpp>
#include <iostream>
#include <limits>

#include "common/checksum.h"
#include "cpu_time.h"
#include "ingest/batch_decoder.h"
#include "part/event_marker.h"
#include "rpc/payload_compression.h"

namespace wintrail {
namespace {

struct Options {
  size_t message_bytes = 256 << 10;
  size_t piece_rows = 17;
  size_t sender_count = 2000;
  int repeat_count = 3;
};

struct Messages {
  std::vector<SharedBytes> batches;
  double line_count = 0;
};

// Senders take lines at random, so the pieces of a batch overlap in time.
Messages read_messages(const Options& options) {
  const ShardRouter router({.shards = std::vector<ShardPlacement>(1)});
  std::vector<std::pair<std::string, size_t>> senders(options.sender_count);
  Messages messages;
  std::vector<RowSelection> pieces;
  size_t byte_count = 0;
  size_t line_count = 0;
  for (std::string line; std::getline(std::cin, line);) {
    auto& [body, row_count] = senders[compute_checksum(line) % senders.size()];
    body.append(line).push_back('\n');
    if (++row_count < options.piece_rows) continue;
    line_count += std::exchange(row_count, 0);
    InsertRequest request{.body = std::exchange(body, {}), .format_version = kEventMarkerFormatVersion};
    for (const DecodedPiece& piece : decode_batch(request, router, 0, 1 << 30).pieces)
      byte_count += pieces.emplace_back(piece.rows).size();
    if (byte_count < options.message_bytes) continue;
    messages.batches.push_back(gather_rows(std::exchange(pieces, {})));
    messages.line_count += static_cast<double>(std::exchange(line_count, 0));
    byte_count = 0;
  }
  return messages;
}

void print_codec_report(std::string_view name, PayloadCodec codec, const Messages& messages, int repeat_count) {
  double input_bytes = 0;
  double output_bytes = 0;
  double min_compression_seconds = std::numeric_limits<double>::infinity();
  double min_decompression_seconds = min_compression_seconds;
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    input_bytes = output_bytes = 0;
    double compression_seconds = 0;
    double decompression_seconds = 0;
    for (const SharedBytes& batch : messages.batches) {
      // A gateway compresses rows that it has just gathered.
      const ByteSegments payload{SharedBytes(std::string(batch.get_view()))};
      const double start_seconds = read_cpu_seconds();
      const SharedBytes compressed = compress_payload(payload, codec);
      const double middle_seconds = read_cpu_seconds();
      const SharedBytes restored = compressed.empty() ? batch : decompress_payload(compressed, batch.size());
      decompression_seconds += read_cpu_seconds() - middle_seconds;
      compression_seconds += middle_seconds - start_seconds;
      WINTRAIL_CHECK(restored.get_view() == batch.get_view(), "{} has changed a batch", name);
      input_bytes += static_cast<double>(batch.size());
      output_bytes += static_cast<double>(compressed.empty() ? batch.size() : compressed.size());
    }
    min_compression_seconds = std::min(min_compression_seconds, compression_seconds);
    min_decompression_seconds = std::min(min_decompression_seconds, decompression_seconds);
  }
  fmt::print("{:<6} {:7.1f} of {:.1f} B/line, compression {:7.1f} ns/line, decompression {:6.1f} ns/line\n", name,
             output_bytes / messages.line_count, input_bytes / messages.line_count,
             min_compression_seconds * 1e9 / messages.line_count,
             min_decompression_seconds * 1e9 / messages.line_count);
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) {
  using wintrail::PayloadCodec;
  wintrail::Options options;
  CLI::App app("Measures the codecs between sites on NDJSON or plain lines from standard input");
  app.add_option("--message-bytes", options.message_bytes, "Size of the pieces of a message");
  app.add_option("--piece-rows", options.piece_rows, "Rows in a piece")->check(CLI::PositiveNumber);
  app.add_option("--senders", options.sender_count, "Clients that share the lines")->check(CLI::PositiveNumber);
  app.add_option("--repeats", options.repeat_count, "Print the least time of this many")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  std::ios::sync_with_stdio(false);
  const wintrail::Messages messages = wintrail::read_messages(options);
  wintrail::print_codec_report("fast", PayloadCodec::kRows, messages, options.repeat_count);
  wintrail::print_codec_report("lz4", PayloadCodec::kLz4, messages, options.repeat_count);
  wintrail::print_codec_report("zstd", PayloadCodec::kZstd, messages, options.repeat_count);
}
