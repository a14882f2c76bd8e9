// The values of one key in one granule, as GranuleReader returns them.
#pragma once

#include <cstdint>
#include <exception>
#include <optional>
#include <span>
#include <string_view>

#include "part/row.h"

namespace wintrail {

// Keys are looked up by this code of their path. It depends only on the ASCII letters and digits, in order, so a path
// and every label name that differs from it in other bytes have the same code. Part of the format.
enum class NameCode : uint64_t {};
NameCode compute_name_code(std::string_view name);

enum class ColumnSource : uint8_t { kFields, kJsonMessage, kLogfmtMessage };

// What a message's template says about its syntax. The values are part of the format.
enum class MessageFormat : uint8_t {
  // Its first byte other than white space is not '{', and it is not kLogfmt. A lenient parser may find pairs in it.
  kText,
  // One JSON object, which is valid except that a number may have leading zeros and a \u escape too few digits.
  // It starts with the brace, has under 1,000 values and 70 levels, and no key has an escape.
  kJson,
  // Only pairs, with spaces between them. A key is [A-Za-z_@][A-Za-z0-9_@./-]*. A value is a JSON string, or any number
  // of bytes above the space other than '"' and '='.
  kLogfmt,
  // Anything else. It has no columns, and must be rendered to be parsed.
  kUnknown,
  // kText that is not blank, and is known to have no '=' in any of its lines.
  kTextWithoutPairs,
};

// The values with one path and one type. The values of a message are its exact text: for kString the bytes between the
// quotes, with their escapes; for kJson any other JSON value but a non-empty object, or an unquoted logfmt value.
struct ColumnKey {
  std::string_view path;
  FieldType type = FieldType::kString;
  ColumnSource source = ColumnSource::kFields;
  uint32_t index = 0;
  bool may_have_escapes = false;  // If not, no value of a message's kString key has a backslash.
};

// What a column has an element for. Rows with equal fields, trace ids aside, share a record, and rows whose messages
// differ only in numbers and hex values share a template.
enum class EntryKind : uint8_t { kRow, kRecord, kTemplate };

inline constexpr uint32_t kAbsentCode = 0;

struct Column {
  EntryKind entry_kind = EntryKind::kRow;
  // For each entry, an index into `values`.
  std::span<const uint32_t> codes;
  // values[kAbsentCode] is empty. The others are padded, and are distinct unless they rarely repeat.
  std::span<const std::string_view> values;
};

enum class ValueMatch : uint8_t { kAbsent, kDifferent, kEqual };

struct MatchColumn {
  EntryKind entry_kind = EntryKind::kRow;
  std::span<const ValueMatch> matches;  // For each entry.
};

struct NumberRange {
  double min_value = 0;
  double max_value = 0;
};

struct NumberColumn {
  EntryKind entry_kind = EntryKind::kRow;
  // For each entry, what strtod gives for its value, or NaN if it lacks the key.
  std::span<const double> numbers;
};

// Bits that describe the keys of a record.
enum RecordTrait : uint8_t { kHasKey = 1, kHasStreamLabel = 2, kHasLevelField = 4 };

// The part of GranuleReader that labels are resolved from, which also describes the methods.
class ColumnProvider {
 public:
  virtual ~ColumnProvider() = default;

  virtual std::span<const int64_t> read_timestamps() = 0;
  virtual std::span<const uint8_t> read_level_indexes() = 0;
  virtual std::span<const ColumnKey> find_columns(ColumnSource source, NameCode name) = 0;
  virtual std::optional<Column> read_column(const ColumnKey& key) = 0;
  virtual std::optional<MatchColumn> match_column(const ColumnKey& key, std::string_view value) = 0;
  virtual std::optional<NumberColumn> read_number_column(const ColumnKey& key) = 0;
  virtual std::optional<NumberRange> read_number_range(const ColumnKey& key) = 0;
  virtual std::span<const uint32_t> read_row_entries(EntryKind kind) = 0;
  virtual std::span<const uint32_t> read_entry_row_counts(EntryKind kind) = 0;
  virtual std::span<const uint8_t> read_record_traits() = 0;
  virtual std::span<const MessageFormat> read_message_formats() = 0;
  virtual bool has_message_object(std::string_view path) = 0;
};

// Thrown by a reader of a ColumnProvider that has no granule behind it, for anything that only a granule has.
struct RowsUnavailable : std::exception {};

}  // namespace wintrail
