#include "part/row_batch.h"

#include <gtest/gtest.h>

#include <random>

#include "common/result.h"

namespace wintrail {
namespace {

std::string format_row(const Row& row) {
  std::string text = fmt::format("{} {} {} {}", row.timestamp_ns, row.service, row.level, row.message);
  for (const Field& field : row.fields) text += fmt::format(" {}={}", field.path, field.value);
  return text;
}

std::vector<std::string> format_rows(const SharedBytes& batch) {
  std::vector<std::string> rows;
  visit_batch_rows(batch, [&](const Row& row) { rows.push_back(format_row(row)); });
  return rows;
}

TEST(RowBatchTest, EachGroupGetsItsRowsInOrder) {
  std::mt19937_64 engine(3);
  RowBatchBuilder builder;
  std::vector<RowSelection> selections;
  std::vector<std::string> gathered_rows;
  for (int round = 0; round < 200; ++round) {
    const size_t group_count = 1 + (engine() % 40);
    std::vector<std::vector<std::string>> expected_rows(group_count);
    std::vector<uint32_t> row_groups(engine() % 300);
    for (uint32_t& group : row_groups) {
      group = engine() % group_count;
      const std::string service(engine() % 70, static_cast<char>('a' + (engine() % 3)));
      const std::string path(1 + (engine() % 90), 'k');
      const std::string message(engine() % 200, 'm');
      const std::array<Field, 2> fields{{{path, "value"}, {"id", "0123456789abcdef"}}};
      const Row row{static_cast<int64_t>(engine()), service, "info", message, std::span(fields).first(engine() % 3)};
      builder.add_row(row);
      expected_rows[group].push_back(format_row(row));
    }
    std::vector<std::vector<std::string>> rows;
    for (const RowSelection& selection : builder.finish_groups(row_groups, group_count, UINT64_MAX)) {
      ASSERT_LE(selection.encode_rows().size(), selection.size());
      rows.push_back(format_rows(selection.encode_rows()));
      ASSERT_EQ(selection.get_row_count(), rows.back().size());
      selections.push_back(selection);
      std::ranges::copy(rows.back(), std::back_inserter(gathered_rows));
    }
    std::erase_if(expected_rows, [](const std::vector<std::string>& group) { return group.empty(); });
    ASSERT_EQ(rows, expected_rows) << "round " << round;
    ASSERT_EQ(builder.get_row_count(), 0);
  }
  EXPECT_GT(std::ranges::count_if(selections, &RowSelection::is_whole_batch), 0);
  EXPECT_EQ(format_rows(gather_rows(selections)), gathered_rows);
}

TEST(RowBatchTest, GatheredBatchListsASharedShapeOnce) {
  const std::string path(1000, 'k');
  const std::array<Field, 1> fields{{{path, "value"}}};
  RowBatchBuilder builder;
  std::vector<RowSelection> selections;
  for (int batch = 0; batch < 10; ++batch) {
    builder.add_row({.service = "shop", .fields = fields});
    builder.add_row({.service = "mail"});
    selections.push_back(builder.finish_groups(std::vector<uint32_t>{0, 1}, 2, UINT64_MAX).front());
  }
  EXPECT_EQ(selections.back().list_services(), std::vector<std::string_view>{"shop"});
  EXPECT_EQ(format_rows(selections.back().get_source_batch()).size(), 2);
  EXPECT_LT(gather_rows(selections).size(), 2000);
}

TEST(RowBatchTest, AShapeCountsAgainstTheLimitInEachGroup) {
  const std::string path(1000, 'k');
  const std::array<Field, 1> fields{{{path, "value"}}};
  RowBatchBuilder builder;
  std::vector<uint32_t> row_groups;
  for (uint32_t group = 0; group < 10; ++group) {
    builder.add_row({.service = "shop", .fields = fields});
    row_groups.push_back(group);
  }
  ASSERT_LT(builder.get_byte_count(), 5000);
  EXPECT_EQ(capture_failure([&] { builder.finish_groups(row_groups, 10, 5000); }).get_error().code,
            ErrorCode::kTooLarge);
}

}  // namespace
}  // namespace wintrail
