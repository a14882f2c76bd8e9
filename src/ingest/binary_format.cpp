#include "ingest/binary_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <bitset>

#include "common/utf8.h"
#include "ingest/decompressor.h"
#include "ingest/serialization_format.h"
#include "ingest/stream_decompressor.h"

namespace wintrail {
namespace {

// Every binary format has a byte that is not printable ASCII this early, while a log line starts with plain text.
constexpr size_t kPrefixBytes = 32;
// Random bytes between two newlines are almost never clean text of this length.
constexpr size_t kMinTextLineBytes = 6;
// Bounds the time for a body that quotes many headers.
constexpr int kMaxProbeCount = 16;
constexpr std::string_view kXzOrBzip2Pattern =
    R"(\xfd7zXZ\x00\x00[\x00\x01\x04\x0a]|BZh[1-9]1AY&SY(?s:.{4})[\x00-\x06])";

// Without those that terminals interpret: BEL to CR, and ESC.
bool is_binary_control(char byte) { return byte >= 0 && byte < ' ' && (byte < '\a' || byte > '\r') && byte != '\x1b'; }

std::string_view find_signature(std::string_view bytes) {
  using namespace std::string_view_literals;
  struct Signature {
    std::string_view name;
    std::string_view magic;
    size_t offset = 0;
  };
  static constexpr auto kSignatures =
      std::to_array<Signature>({{"xz", "\xfd\x37zXZ"},       {"lzma", "\x5d\0\0"sv},
                                {"lzip", "LZIP\x01"},        {"lzop", "\x89LZO"},
                                {"zip", "PK\x03\x04"},       {"7z", "7z\xbc\xaf"},
                                {"compress", "\x1f\x9d"},    {"zlib", "\x78\x01"},
                                {"zlib", "\x78\x9c"},        {"legacy lz4", "\x02\x21\x4c\x18"},
                                {"tar", "\0ustar"sv, 256},   {"systemd journal", "LPKSHHRH"},
                                {"Avro", "Obj\x01"},         {"Parquet", "PAR1\x15"},
                                {"Smile", ":)\n\0"sv},       {"Smile", ":)\n\x01"},
                                {"CBOR", "\xd9\xd9\xf7"},    {"Windows event log", "ElfFile\0"sv},
                                {"UTF-16", "\xff\xfe"},      {"UTF-16", "\xfe\xff"},
                                {"UTF-32", "\0\0\xfe\xff"sv}});
  // Indexed by Compression.
  static constexpr auto kCompressionNames =
      std::to_array<std::string_view>({"", "gzip", "deflate", "zstd", "snappy", "lz4"});
  const Compression compression = detect_compression(bytes);
  if (compression != Compression::kNone) return kCompressionNames[static_cast<size_t>(compression)];
  if (bytes.starts_with("BZh") && bytes.size() > 4 && bytes.substr(4).starts_with("1AY&SY")) return "bzip2";
  for (const auto& [name, magic, offset] : kSignatures) {
    if (bytes.size() > offset && bytes.substr(offset).starts_with(magic)) return name;
  }
  // The headers of zlib's other levels can also start a text, whose last character may be incomplete.
  if (!bytes.starts_with("\x78\x5e") && !bytes.starts_with("\x78\xda")) return {};
  while (!absl::ascii_isascii(bytes.back())) bytes.remove_suffix(1);
  return is_valid_utf8(bytes) && bytes.find('\0') == std::string_view::npos ? "" : "zlib";
}

// Latin text in UTF-16 without a byte-order mark has a NUL in every second byte.
bool is_utf16(std::string_view sample) {
  std::array<size_t, 2> null_counts{};
  for (size_t index = 0; index < sample.size(); ++index) null_counts[index % 2] += sample[index] == '\0' ? 1 : 0;
  const auto [min_count, max_count] = std::ranges::minmax(null_counts);
  return max_count >= 4 && min_count == 0 && 3 * max_count >= sample.size();
}

// A tenth of random bytes are control characters, of 24 kinds. Text has few kinds, such as the separator of FIX
// messages, or the NULs that precede the lines of a truncated file.
bool has_many_control_characters(std::string_view sample) {
  std::bitset<' '> kinds;
  size_t control_count = 0;
  size_t non_ascii_count = 0;
  for (size_t index = 0; index < sample.size(); ++index) {
    non_ascii_count += absl::ascii_isascii(sample[index]) ? 0 : 1;
    if (!is_binary_control(sample[index]) || (index > 0 && sample[index] == sample[index - 1])) continue;
    kinds.set(sample[index]);
    ++control_count;
  }
  const bool is_mostly_invalid =
      sample.size() >= kPrefixBytes && 3 * non_ascii_count >= sample.size() && !is_valid_utf8(sample);
  return 25 * control_count >= sample.size() && kinds.count() >= (is_mostly_invalid ? 3 : 8);
}

bool is_text_line(std::string_view line) {
  return line.size() >= kMinTextLineBytes && is_valid_utf8(line) && std::ranges::none_of(line, is_binary_control);
}

// True if at least half of the lines are clean text, as in a log whose first line quotes some binary data.
bool has_mostly_text_lines(std::string_view sample) {
  int text_line_surplus = 0;
  bool has_text_line = false;
  for (const absl::string_view piece : absl::StrSplit(absl::string_view(sample.data(), sample.size()), '\n')) {
    const std::string_view line(piece.data(), piece.size());
    if (line.size() < kMinTextLineBytes) continue;
    const bool is_text = is_text_line(line);
    has_text_line |= is_text;
    text_line_surplus += is_text ? 1 : -1;
  }
  return has_text_line && text_line_surplus >= 0;
}

// A file that `cat` has joined to others is not both preceded by some of a line and followed by that line's end.
bool is_quoted_stream(std::string_view body, size_t offset, size_t frame_size) {
  return offset > 0 && body[offset - 1] != '\n' && frame_size > 0 &&
         body.substr(offset + frame_size, 1).find_first_of("\r\n\"'") == 0;
}

// Returns the offset of the first header from `start` on, or text.size().
size_t find_header(std::string_view text, size_t start, const RE2& pattern) {
  re2::StringPiece match;
  const bool has_match = pattern.Match({text.data(), text.size()}, start, text.size(), RE2::UNANCHORED, &match, 1);
  return has_match ? match.data() - text.data() : text.size();
}

// Of gzip, zstd, lz4, zip, xz and bzip2. A line feed in bzip2's checksum may end a batch or precede an omitted NUL.
const RE2& get_header_pattern() {
  static const RE2 kPattern(
      fmt::format("{}|{}|{}", R"(\x1f\x8b\x08[\x00-\x1f]|\x28\xb5\x2f\xfd|\x04\x22\x4d\x18[\x40-\x7f])",
                  R"(PK\x03\x04(?s:.)\x00|BZh[1-9]1AY&SY.{0,3}\n)", kXzOrBzip2Pattern),
      RE2::Latin1);
  return kPattern;
}

// True if `bytes` start a gzip or zstd stream whose content is binary, so that it has no lines to lose.
bool has_binary_content(std::string_view bytes) {
  std::string first_output;
  if (find_stream_header(bytes.substr(0, kPrefixBytes)) == 0) (void)probe_stream(bytes, nullptr, &first_output);
  return find_binary_format(first_output) == "binary";
}

[[noreturn]] void throw_embedded_stream(std::string_view body, size_t offset) {
  throw_failure(ErrorCode::kBadRequest,
                "line {} holds {} data, which follows text; send each compressed file in a request of its own",
                1 + std::ranges::count(body.substr(0, offset), '\n'), find_signature(body.substr(offset)));
}

}  // namespace

std::string_view find_binary_format(std::string_view bytes) {
  const std::string_view sample = bytes.substr(0, kBinarySampleBytes);
  if (const std::string_view format = find_signature(sample); !format.empty()) return format;
  const auto is_plain = [](char byte) { return absl::ascii_isascii(byte) && !is_binary_control(byte); };
  if (std::ranges::all_of(sample.substr(0, kPrefixBytes), is_plain)) return {};
  if (is_utf16(sample) && !has_mostly_text_lines(sample)) return "UTF-16";
  if (const std::string_view format = find_serialization_format(bytes); !format.empty()) return format;
  // A compressed file may follow a short text.
  const size_t text_size = std::min(find_stream_header(sample), find_header(sample, 0, get_header_pattern()));
  return has_many_control_characters(sample.substr(0, text_size)) && !has_mostly_text_lines(sample) ? "binary" : "";
}

void refuse_binary_body(std::string_view body) {
  if (const std::string_view format = find_binary_format(body); !format.empty()) {
    throw_failure(ErrorCode::kBadRequest, "the request body holds {} data; convert it to UTF-8 text first", format);
  }
}

bool ends_with_text_line(std::string_view bytes) {
  if (!bytes.ends_with('\n')) return false;
  bytes.remove_suffix(1);
  return is_text_line(bytes.substr(bytes.rfind('\n') + 1));
}

std::optional<size_t> find_compressed_data(std::string_view text) {
  if (is_valid_utf8(text)) return std::nullopt;
  size_t offset = find_header(text, 0, get_header_pattern());
  for (int probe_count = 0; offset < text.size(); ++probe_count) {
    if (probe_count == kMaxProbeCount || !has_binary_content(text.substr(offset))) return offset;
    offset = find_header(text, offset + 1, get_header_pattern());
  }
  return std::nullopt;
}

void refuse_embedded_stream(std::string_view body) {
  size_t offset = find_stream_header(body);
  for (int probe_count = 0; offset < body.size() && probe_count < kMaxProbeCount; ++probe_count) {
    size_t frame_size = 0;
    if (probe_stream(body.substr(offset), &frame_size) == StreamProbe::kValid &&
        !is_quoted_stream(body, offset, frame_size)) {
      throw_embedded_stream(body, offset);
    }
    offset += 1 + find_stream_header(body.substr(offset + 1));
  }
  static const RE2 kHeader(std::string(kXzOrBzip2Pattern), RE2::Latin1);
  if (const size_t header = find_header(body, 0, kHeader); header < body.size()) throw_embedded_stream(body, header);
}

}  // namespace wintrail
