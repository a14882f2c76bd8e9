// Cursors as opaque, URL-safe text: a kind and version byte, the encoded struct and a checksum, in base64.
#pragma once

#include <string>
#include <string_view>

#include "query/requests.h"

namespace wintrail {

// A new version of a format takes a new value.
enum class CursorKind : char { kPage = 1, kTail = 2, kDeletionScope = 3, kAdminPrecondition = 16 };

std::string seal_cursor(CursorKind kind, std::string_view body);
// Throws Failure(kCorrupt) unless `text` is a result of seal_cursor for `kind`.
std::string unseal_cursor(CursorKind kind, std::string_view text);

// Also holds the first page's time range, so that the default of "the last hour" does not move between pages.
struct PageCursor {
  LineKey after;
  TimeRange time_range;
  bool is_forward = false;
  // Of after.shard when the page was read, so that the cursor is refused if restore-log has renumbered after.block.
  Position position;
  TieHistory tie_history;  // Of `after`.
  // Those of the first page, which apply to all.
  logql::LabelRules label_rules = logql::LabelRules::kPrevious;
};

std::string encode_cursor(const PageCursor& cursor);
std::string encode_cursor(const TailCursor& cursor);

// These throw Failure(kBadRequest).
PageCursor decode_page_cursor(std::string_view text);
TailCursor decode_tail_cursor(std::string_view text);

}  // namespace wintrail
