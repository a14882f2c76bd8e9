#include "unit/part/column_checks.h"

#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "support/structured_messages.h"
#include "unit/part/random_rows.h"

namespace wintrail::part_model {
namespace {

// For each row with a key, its values.
using KeyValues = std::map<size_t, std::vector<std::string_view>>;
using ExpectedColumns = std::map<std::pair<std::string_view, FieldType>, KeyValues>;

template <class T>
std::vector<T> expand_to_rows(GranuleReader& reader, EntryKind kind, std::span<const T> entries) {
  if (kind == EntryKind::kRow) return {entries.begin(), entries.end()};
  EXPECT_EQ(entries.size(), reader.read_entry_row_counts(kind).size());
  std::vector<T> rows;
  for (const uint32_t entry : reader.read_row_entries(kind)) rows.push_back(entries[entry]);
  return rows;
}

void check_entry_row_counts(GranuleReader& reader, EntryKind kind) {
  const std::span<const uint32_t> counts = reader.read_entry_row_counts(kind);
  std::vector<uint32_t> expected(counts.size());
  for (const uint32_t entry : reader.read_row_entries(kind)) ++expected.at(entry);
  EXPECT_TRUE(std::ranges::equal(counts, expected));
}

void check_matches(GranuleReader& reader, const ColumnKey& key, const KeyValues& values, size_t row_count,
                   std::string_view value) {
  std::vector<ValueMatch> expected(row_count);
  for (const auto& [row, texts] : values)
    expected[row] = texts[0] == value ? ValueMatch::kEqual : ValueMatch::kDifferent;
  const std::optional<MatchColumn> column = reader.match_column(key, value);
  EXPECT_TRUE(column && expand_to_rows(reader, column->entry_kind, column->matches) == expected) << value;
}

void check_numbers(GranuleReader& reader, const ColumnKey& key, const KeyValues& values) {
  const std::optional<NumberRange> range = reader.read_number_range(key);
  const std::optional<NumberColumn> column = reader.read_number_column(key);
  if (!range && !column) return;
  const auto numbers = column ? expand_to_rows(reader, column->entry_kind, column->numbers) : std::vector<double>();
  for (const auto& [row, texts] : values) {
    size_t size = 0;
    const double expected = std::stod(std::string(texts[0]), &size);
    ASSERT_EQ(size, texts[0].size());
    ASSERT_TRUE(!range || (range->min_value <= expected && expected <= range->max_value)) << texts[0];
    ASSERT_TRUE(!column || std::bit_cast<uint64_t>(numbers[row]) == std::bit_cast<uint64_t>(expected)) << texts[0];
  }
  EXPECT_EQ(std::ranges::count_if(numbers, [](double number) { return !std::isnan(number); }),
            column ? values.size() : 0);
}

void check_column(GranuleReader& reader, const ColumnKey& key, const KeyValues& values, size_t row_count,
                  SeededRandom& random) {
  if (std::ranges::any_of(values, [](const auto& row) { return row.second.size() > 1; })) {
    EXPECT_FALSE(reader.read_column(key) || reader.match_column(key, "") || reader.read_number_column(key));
    return;
  }
  const std::string sample(std::next(values.begin(), random.draw_index(values.size()))->second[0]);
  for (const std::string& value : {sample, sample + "0", "0" + sample, std::string()})
    check_matches(reader, key, values, row_count, value);
  check_numbers(reader, key, values);
  const Column column = reader.read_column(key).value_or(Column());
  const std::vector<uint32_t> codes = expand_to_rows(reader, column.entry_kind, column.codes);
  ASSERT_EQ(codes.size(), row_count);
  EXPECT_EQ(column.values[kAbsentCode], "");
  EXPECT_EQ(std::ranges::count(codes, kAbsentCode), row_count - values.size());
  for (const auto& [row, texts] : values) {
    ASSERT_NE(codes[row], kAbsentCode);
    ASSERT_EQ(column.values[codes[row]], texts[0]);
  }
}

void check_columns(GranuleReader& reader, ColumnSource source, const ExpectedColumns& columns, size_t row_count,
                   SeededRandom& random) {
  constexpr double kMeanCheckedKeyCount = 12;
  EXPECT_TRUE(reader.find_columns(source, compute_name_code("an absent key")).empty());
  for (const auto& [name, values] : columns) {
    if (!random.draw_bool(std::min(1.0, kMeanCheckedKeyCount / static_cast<double>(columns.size())))) continue;
    SCOPED_TRACE(name.first);
    std::vector<ColumnKey> keys;
    std::ranges::copy_if(reader.find_columns(source, compute_name_code(name.first)), std::back_inserter(keys),
                         [&](const ColumnKey& key) { return std::pair(key.path, key.type) == name; });
    // Fields that look like trace ids have a key of their own.
    std::array<KeyValues, 2> groups;
    for (const auto& [row, texts] : values) {
      for (const std::string_view text : texts) {
        const bool is_hex = source == ColumnSource::kFields && text.size() >= 16 && text.size() <= 32 &&
                            text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
        groups[is_hex ? 1 : 0][row].push_back(text);
        const bool has_escape = source != ColumnSource::kFields && name.second == FieldType::kString &&
                                text.find('\\') != std::string_view::npos;
        EXPECT_TRUE(!has_escape || keys.at(0).may_have_escapes);
      }
    }
    if (groups[0].empty()) std::swap(groups[0], groups[1]);
    ASSERT_EQ(keys.size(), groups[1].empty() ? 1 : 2);
    if (keys.size() == 2) {
      const auto has_kind = [&](const ColumnKey& key, EntryKind kind) {
        const std::optional<Column> column = reader.read_column(key);
        return column && column->entry_kind == kind;
      };
      if (has_kind(keys[0], EntryKind::kRow) || has_kind(keys[1], EntryKind::kRecord)) std::swap(keys[0], keys[1]);
    }
    for (size_t index = 0; index < keys.size(); ++index)
      check_column(reader, keys[index], groups[index], row_count, random);
  }
}

}  // namespace

void check_field_columns(GranuleReader& reader, const Rows& rows, SeededRandom& random) {
  ExpectedColumns columns;
  for (size_t row = 0; row < rows.size(); ++row) {
    for (const OwnedField& field : rows[row].fields) columns[{field.path, field.type}][row].push_back(field.value);
  }
  check_columns(reader, ColumnSource::kFields, columns, rows.size(), random);
  check_entry_row_counts(reader, EntryKind::kRecord);
  const size_t row = random.draw_index(rows.size());
  const auto keys = reader.read_record_keys(reader.read_row_entries(EntryKind::kRecord)[row]);
  EXPECT_TRUE(std::ranges::equal(
      keys, rows[row].fields, {}, [&](uint32_t key) { return reader.read_field_keys()[key].path; }, &OwnedField::path));
}

void check_substring_search(GranuleReader& reader, const Rows& rows, SeededRandom& random) {
  for (int iteration = 0; iteration < 12; ++iteration) {
    const std::string source = iteration == 0 ? draw_text(random, 2) : random.draw_element(rows).message;
    const bool ignores_case = iteration % 4 == 3;
    const auto fold = [&](const std::string& text) { return ignores_case ? absl::AsciiStrToLower(text) : text; };
    const std::string substring = fold(source.substr(random.draw_integer(0, source.size()), random.draw_index(24)));
    const uint32_t first_row = random.draw_bool(0.8) ? 0 : random.draw_index(rows.size());
    const uint32_t end_row = random.draw_bool(0.8) ? rows.size() : random.draw_integer(first_row, rows.size());
    std::vector<uint32_t> expected;
    for (uint32_t row = first_row; row < end_row; ++row) {
      if (fold(rows[row].message).find(substring) != std::string::npos) expected.push_back(row);
    }
    ASSERT_TRUE(std::ranges::equal(reader.find_message_rows(substring, first_row, end_row, ignores_case), expected))
        << substring;
  }
}

void check_random_rows(GranuleReader& reader, const Rows& rows, SeededRandom& random) {
  for (int iteration = 0; iteration < 10; ++iteration) {
    // A query for the newest lines reads backwards.
    const size_t last_row = random.draw_index(rows.size());
    for (size_t row = last_row + 1; row > last_row - std::min<size_t>(last_row, 3);) {
      --row;
      ASSERT_EQ(copy_row(reader.read_row(row), rows[row].block_index), rows[row]);
    }
  }
}

void check_field_search(GranuleReader& reader, const Rows& rows, SeededRandom& random) {
  const std::vector<OwnedField>& fields = random.draw_element(rows).fields;
  const std::string source = fields.empty() ? "x" : random.draw_element(fields).value;
  const bool ignores_case = random.draw_bool(0.3);
  const auto fold = [&](const std::string& text) { return ignores_case ? absl::AsciiStrToLower(text) : text; };
  const std::string substring = fold(source.substr(random.draw_integer(0, source.size() / 2), random.draw_index(12)));
  std::vector<uint32_t> expected;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    if (std::ranges::any_of(rows[row].fields, [&](const OwnedField& field) {
          return fold(field.value).find(substring) != std::string::npos;
        })) {
      expected.push_back(row);
    }
  }
  EXPECT_TRUE(std::ranges::equal(reader.find_field_rows(substring, ignores_case), expected)) << substring;
}

std::vector<MessageFormat> check_message_columns(GranuleReader& reader, const Rows& rows, SeededRandom& random) {
  std::vector<MessageFormat> formats = expand_to_rows(reader, EntryKind::kTemplate, reader.read_message_formats());
  std::vector<std::vector<OwnedField>> members(rows.size());
  std::map<MessageFormat, ExpectedColumns> columns;
  for (size_t row = 0; row < rows.size(); ++row) {
    const std::string& message = rows[row].message;
    // An inserted part does not look into further lines, so callers compare parts without this distinction.
    if (formats[row] == MessageFormat::kTextWithoutPairs) {
      EXPECT_EQ(message.find('='), std::string::npos) << message;
      formats[row] = MessageFormat::kText;
    }
    if (formats[row] == MessageFormat::kText) {
      EXPECT_NE(message[std::min(message.find_first_not_of(" \t\r\n"), message.size())], '{') << message;
    } else if (formats[row] != MessageFormat::kUnknown) {
      members[row] = formats[row] == MessageFormat::kJson ? parse_json_members(message) : parse_logfmt_members(message);
      EXPECT_FALSE(members[row].empty()) << message;
    }
    for (const OwnedField& member : members[row])
      columns[formats[row]][{member.path, member.type}][row].push_back(member.value);
  }
  check_columns(reader, ColumnSource::kJsonMessage, columns[MessageFormat::kJson], rows.size(), random);
  check_columns(reader, ColumnSource::kLogfmtMessage, columns[MessageFormat::kLogfmt], rows.size(), random);
  check_entry_row_counts(reader, EntryKind::kTemplate);
  for (const auto& [name, values] : columns[MessageFormat::kJson]) {
    const size_t separator = name.first.find(kPathSeparator);
    EXPECT_TRUE(separator == std::string_view::npos || reader.has_message_object(name.first.substr(0, separator)));
  }
  EXPECT_FALSE(reader.has_message_object("an absent key"));
  return formats;
}

}  // namespace wintrail::part_model
