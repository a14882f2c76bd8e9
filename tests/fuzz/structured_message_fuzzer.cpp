// Treats the input as messages, separated by zero bytes. Their text must survive a message table, and the columns of
// those that the part format takes for JSON or logfmt must equal what a parser of whole messages finds.
#include <absl/strings/str_split.h>

#include "common/result.h"
#include "support/part_model.h"
#include "support/structured_messages.h"

namespace wintrail::part_model {
namespace {

uint32_t find_entry(GranuleReader& reader, EntryKind kind, uint32_t row) {
  return kind == EntryKind::kRow ? row : reader.read_row_entries(kind)[row];
}

void check_row(GranuleReader& reader, uint32_t row, const std::string& message) {
  WINTRAIL_CHECK(reader.read_message(row) == message, "row {} has another message", row);
  const MessageFormat format = reader.read_message_formats()[find_entry(reader, EntryKind::kTemplate, row)];
  if (format != MessageFormat::kJson && format != MessageFormat::kLogfmt) return;
  const bool is_json = format == MessageFormat::kJson;
  const std::vector<OwnedField> members = is_json ? parse_json_members(message) : parse_logfmt_members(message);
  WINTRAIL_CHECK(!members.empty(), "row {} does not have its format", row);
  for (const OwnedField& member : members) {
    const auto keys = reader.find_columns(is_json ? ColumnSource::kJsonMessage : ColumnSource::kLogfmtMessage,
                                          compute_name_code(member.path));
    const auto key = std::ranges::find_if(
        keys, [&](const ColumnKey& other) { return other.path == member.path && other.type == member.type; });
    WINTRAIL_CHECK(key != keys.end(), "a member of row {} has no column", row);
    if (const std::optional<Column> column = reader.read_column(*key)) {
      WINTRAIL_CHECK(column->values[column->codes[find_entry(reader, column->entry_kind, row)]] == member.value,
                     "row {} has another value", row);
    }
    if (const std::optional<MatchColumn> column = reader.match_column(*key, member.value)) {
      WINTRAIL_CHECK(column->matches[find_entry(reader, column->entry_kind, row)] == ValueMatch::kEqual,
                     "row {} does not match its value", row);
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // Fewer structured rows get no message table.
  constexpr size_t kCopyCount = 16;
  const std::vector<std::string> messages =
      absl::StrSplit(absl::string_view(reinterpret_cast<const char*>(data), size), absl::MaxSplits('\0', 7));
  Rows rows;
  for (size_t index = 0; index < kCopyCount * messages.size(); ++index)
    rows.push_back({0, "api", "info", messages[index % messages.size()]});
  const BuiltPart inserted = build_block(rows);
  for (const BuiltPart& built : {inserted, merge_in_memory({&inserted, 1})}) {
    OpenPart part(built.bytes);
    size_t first_row = 0;
    part.visit_granules({}, [&](const GranuleMatch& match) {
      const std::string& substring = messages.back();
      std::vector<uint32_t> expected;
      for (uint32_t row = 0; row < match.granule->row_count; ++row) {
        if (rows[first_row + row].message.find(substring) != std::string::npos) expected.push_back(row);
      }
      WINTRAIL_CHECK(
          std::ranges::equal(part.granule_reader.find_message_rows(substring, 0, match.granule->row_count), expected),
          "a search for the last message found other rows");
      // The step is coprime with every number of messages.
      for (uint32_t row = 0; row < match.granule->row_count; row += 11)
        check_row(part.granule_reader, row, rows[first_row + row].message);
      first_row += match.granule->row_count;
    });
  }
  return 0;
}

}  // namespace wintrail::part_model
