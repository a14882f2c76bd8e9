#include "query/cursor.h"

#include <absl/strings/escaping.h>

#include "common/checksum.h"

namespace wintrail {
namespace {

// A new version of either format takes a new value.
enum class CursorKind : char { kPage = 1, kTail = 2 };

constexpr size_t kChecksumSize = 4;

std::string seal_bytes(std::string bytes) {
  const uint64_t checksum = compute_checksum(bytes);
  return bytes.append(reinterpret_cast<const char*>(&checksum), kChecksumSize);
}

template <class Cursor>
std::string encode_as(CursorKind kind, const Cursor& cursor) {
  return absl::WebSafeBase64Escape(seal_bytes(static_cast<char>(kind) + encode_value(cursor)));
}

template <class Cursor>
Cursor decode_as(CursorKind kind, std::string_view text) {
  std::string bytes;
  if (absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes) && bytes.size() > kChecksumSize &&
      bytes[0] == static_cast<char>(kind) && seal_bytes(bytes.substr(0, bytes.size() - kChecksumSize)) == bytes) {
    const std::string_view body = std::string_view(bytes).substr(1, bytes.size() - kChecksumSize - 1);
    if (Result<Cursor> cursor = capture_failure([&] { return decode_value<Cursor>(body); })) return *std::move(cursor);
  }
  throw_failure(ErrorCode::kBadRequest, "invalid cursor: pass the next_cursor of this endpoint's previous answer");
}

}  // namespace

std::string encode_cursor(const PageCursor& cursor) { return encode_as(CursorKind::kPage, cursor); }
std::string encode_cursor(const TailCursor& cursor) { return encode_as(CursorKind::kTail, cursor); }

PageCursor decode_page_cursor(std::string_view text) { return decode_as<PageCursor>(CursorKind::kPage, text); }
TailCursor decode_tail_cursor(std::string_view text) { return decode_as<TailCursor>(CursorKind::kTail, text); }

}  // namespace wintrail
