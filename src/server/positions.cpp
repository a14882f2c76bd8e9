#include "server/positions.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <zstd.h>
#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include "server/parameters.h"
#include "shard_state/log_report.h"

namespace wintrail {
namespace {

namespace json = boost::json;

void add_position(Positions& positions, std::string_view shard, std::string_view position) {
  Position& highest = positions[ShardId(static_cast<uint32_t>(parse_unsigned("shard", shard, UINT32_MAX)))];
  highest = std::max(highest, Position(parse_unsigned("position", position)));
}

// Every insert's response has its positions twice, so this avoids format strings and JSON values.
void append_positions(std::string& text, const Positions& positions, bool quotes_shards) {
  constexpr size_t kMaxItemBytes = sizeof R"(,"4294967295":18446744073709551615)";
  const size_t start = text.size();
  text.resize(start + (kMaxItemBytes * positions.size()));
  char* output = text.data() + start;
  char* const end = text.data() + text.size();
  for (const auto& [shard, position] : positions) {
    if (output != text.data() + start) *output++ = ',';
    if (quotes_shards) *output++ = '"';
    output = std::to_chars(output, end, shard.value).ptr;
    if (quotes_shards) *output++ = '"';
    *output++ = ':';
    output = std::to_chars(output, end, position.value).ptr;
  }
  text.resize(output - text.data());
}

constexpr char kPackedPrefix = '~';
constexpr size_t kMaxPackedCount = 10'000;
// Clients may join the headers of several responses. Each can expand to kMaxPackedCount positions.
constexpr ptrdiff_t kMaxPackedItemCount = 16;
// The distance from the previous shard, and the position's quotient and remainder by kPositionsPerEpoch.
using PackedPosition = std::array<uint64_t, 3>;

// Stores the n-th byte of every PackedPosition together, so that zstd removes all but about three bytes of each.
std::string pack_positions(const Positions& positions) {
  std::string bytes(positions.size() * sizeof(PackedPosition), '\0');
  size_t index = 0;
  ShardId previous_shard;
  for (const auto& [shard, position] : positions) {
    const PackedPosition packed{shard.value - std::exchange(previous_shard, shard).value,
                                position.value / kPositionsPerEpoch, position.value % kPositionsPerEpoch};
    for (size_t byte = 0; byte < sizeof packed; ++byte) {
      bytes[(byte * positions.size()) + index] = static_cast<char>(packed[byte / 8] >> (byte % 8 * 8));
    }
    ++index;
  }
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), bytes.size());
  std::string frame(sizeof(PackedPosition) * ZSTD_compressBound(positions.size()), '\0');
  ZSTD_outBuffer output{frame.data(), frame.size(), 0};
  // A block for each byte gives it an entropy table of its own.
  for (size_t offset = 0; offset < bytes.size(); offset += positions.size()) {
    ZSTD_inBuffer input{&bytes[offset], positions.size(), 0};
    ZSTD_compressStream2(context.get(), &output, &input,
                         offset + input.size < bytes.size() ? ZSTD_e_flush : ZSTD_e_end);
  }
  frame.resize(output.pos);
  return kPackedPrefix + absl::WebSafeBase64Escape(frame);
}

void unpack_positions(Positions& positions, absl::string_view text) {
  std::string frame;
  const bool is_base64 = absl::WebSafeBase64Unescape(text, &frame);
  const uint64_t byte_count = ZSTD_getFrameContentSize(frame.data(), frame.size());
  const uint64_t count = std::min<uint64_t>(byte_count / sizeof(PackedPosition), kMaxPackedCount);
  std::string bytes(count * sizeof(PackedPosition), '\0');
  if (!is_base64 || ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) != bytes.size()) {
    throw_failure(ErrorCode::kBadRequest, "invalid packed positions: pass the Wintrail-Positions header unchanged");
  }
  ShardId shard;
  for (size_t index = 0; index < count; ++index) {
    PackedPosition packed{};
    for (size_t byte = 0; byte < sizeof packed; ++byte) {
      packed[byte / 8] |= uint64_t{static_cast<uint8_t>(bytes[(byte * count) + index])} << (byte % 8 * 8);
    }
    shard = shard + static_cast<uint32_t>(packed[0]);
    positions[shard] = std::max(positions[shard], Position((packed[1] * kPositionsPerEpoch) + packed[2]));
  }
}

std::optional<std::string> format_header_value(const Positions& positions) {
  std::string text = format_positions(positions);
  if (text.size() > kMaxPositionsHeaderBytes && positions.size() <= kMaxPackedCount) text = pack_positions(positions);
  return text.size() > kMaxPositionsHeaderBytes ? std::nullopt : std::optional(std::move(text));
}

}  // namespace

std::string format_positions(const Positions& positions) {
  std::string text;
  append_positions(text, positions, /*quotes_shards=*/false);
  return text;
}

json::value convert_positions_to_json(const Positions& positions) {
  json::object object(positions.size());
  for (const auto& [shard, position] : positions) object[fmt::to_string(shard.value)] = position.value;
  return object;
}

std::string format_positions_json(const Positions& positions) {
  std::string text = "{";
  append_positions(text, positions, /*quotes_shards=*/true);
  text += '}';
  return text;
}

void add_positions_header(HttpResponse& response, const Positions& positions) {
  if (std::optional<std::string> text = format_header_value(positions)) {
    response.headers.emplace_back("Wintrail-Positions", *std::move(text));
  } else {
    response.headers.emplace_back("Wintrail-Positions-Omitted", fmt::to_string(positions.size()));
  }
}

std::string format_omitted_positions(const Positions& positions) {
  return format_header_value(positions) ? "" : fmt::format(R"("positions":{},)", format_positions_json(positions));
}

Positions parse_positions(std::string_view text) {
  json::error_code error;
  if (text.find('{') != std::string_view::npos) return convert_json_to_positions(json::parse(text, error));
  if (std::ranges::count(text, kPackedPrefix) > kMaxPackedItemCount) {
    throw_failure(ErrorCode::kBadRequest, "positions have more than {} packed items", kMaxPackedItemCount);
  }
  Positions positions;
  for (const absl::string_view item :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ',', absl::SkipWhitespace())) {
    if (item.front() == kPackedPrefix) {
      unpack_positions(positions, item.substr(1));
      continue;
    }
    const std::string_view pair(item.data(), item.size());
    const size_t colon = pair.find(':');
    if (colon == std::string_view::npos) {
      throw_failure(ErrorCode::kBadRequest, "invalid position \"{}\": expected SHARD:POSITION, such as 7:1042", pair);
    }
    add_position(positions, pair.substr(0, colon), pair.substr(colon + 1));
  }
  return positions;
}

Positions convert_json_to_positions(const json::value& value) {
  if (!value.is_object()) throw_failure(ErrorCode::kBadRequest, "invalid positions: expected {{\"7\": 1042}}");
  Positions positions;
  for (const auto& member : value.get_object()) add_position(positions, member.key(), json::serialize(member.value()));
  return positions;
}

}  // namespace wintrail
