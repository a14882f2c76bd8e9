#include "query/cursor.h"

#include <absl/strings/escaping.h>

#include "common/checksum.h"

namespace wintrail {
namespace {

constexpr size_t kChecksumSize = 4;

std::string seal_bytes(std::string bytes) {
  const uint64_t checksum = compute_checksum(bytes);
  return bytes.append(reinterpret_cast<const char*>(&checksum), kChecksumSize);
}

template <class Cursor>
Cursor decode_as(CursorKind kind, std::string_view text) {
  Result<Cursor> cursor = capture_failure([&] { return decode_value<Cursor>(unseal_cursor(kind, text)); });
  if (cursor) return *std::move(cursor);
  throw_failure(ErrorCode::kBadRequest, "invalid cursor: pass the next_cursor of this endpoint's previous answer");
}

}  // namespace

std::string seal_cursor(CursorKind kind, std::string_view body) {
  return absl::WebSafeBase64Escape(seal_bytes(static_cast<char>(kind) + std::string(body)));
}

std::string unseal_cursor(CursorKind kind, std::string_view text) {
  std::string bytes;
  if (absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes) && bytes.size() > kChecksumSize &&
      bytes[0] == static_cast<char>(kind) && seal_bytes(bytes.substr(0, bytes.size() - kChecksumSize)) == bytes) {
    return bytes.substr(1, bytes.size() - kChecksumSize - 1);
  }
  throw_failure(ErrorCode::kCorrupt, "the cursor has another kind, or fails its checksum");
}

std::string encode_cursor(const PageCursor& cursor) { return seal_cursor(CursorKind::kPage, encode_value(cursor)); }
std::string encode_cursor(const TailCursor& cursor) { return seal_cursor(CursorKind::kTail, encode_value(cursor)); }

PageCursor decode_page_cursor(std::string_view text) { return decode_as<PageCursor>(CursorKind::kPage, text); }
TailCursor decode_tail_cursor(std::string_view text) { return decode_as<TailCursor>(CursorKind::kTail, text); }

}  // namespace wintrail
