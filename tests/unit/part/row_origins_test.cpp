#include "part/file/row_origins.h"

#include <gmock/gmock.h>

#include "support/string_file.h"
#include "unit/part/random_rows.h"

namespace wintrail::part_model {
namespace {

TEST(RowOrigins, NameTheBatchOfEachRowInRowOrder) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SeededRandom random(seed);
    Rows rows = RowGenerator(random).draw_block(random.draw_element({1, 40, 3000}));
    const size_t batch_row_count = random.draw_element({1, 7, 5000});
    for (size_t index = 0; index < rows.size(); ++index) rows[index].message = std::to_string(index / batch_row_count);
    const BuiltPart part = build_block(rows, batch_row_count);
    std::vector<uint32_t> expected_indexes;
    OpenPart open_part(part.bytes);
    open_part.visit_granules({}, [&](const GranuleMatch& match) {
      for (const OwnedRow& row : open_part.read_granule_rows(*match.granule))
        expected_indexes.push_back(std::stoul(row.message));
    });
    EXPECT_EQ(read_row_origins(*make_part_input(part.bytes), rows.size()).row_batch_indexes, expected_indexes) << seed;
  }
}

TEST(RowOrigins, CountTheKeysOfEachBatchAndEndWithAMerge) {
  const SharedBytes rows = encode_batch(Rows{{1, "api"}});
  const std::vector<KeyedRows> batches{{.rows = rows, .omission_keys = {{}, {}}}, {.rows = rows}};
  const std::vector<BuiltPart> parts{build_part(batches, 1), build_part(batches, 2)};
  EXPECT_THAT(read_row_origins(*make_part_input(parts[0].bytes), 2).batch_key_counts, testing::ElementsAre(3, 1));
  EXPECT_THAT(read_row_origins(*make_part_input(merge_in_memory(parts).bytes), 4).batch_key_counts, testing::IsEmpty());
}

TEST(BlockRows, KeepNothingOfTheRowsOutsideTheirPieces) {
  const Rows kept_rows{{2, "api", "info", "b"}, {3, "api", "info", "c"}, {5, "web", "info", "e"}};
  const OwnedRow omitted_row{1, "QZXJKVWY", "info", "QZXJKVWY", {{"QZXJKVWY", "QZXJKVWY"}}};
  BlockRows block;
  block.batches = {encode_batch(Rows{omitted_row, kept_rows[0], kept_rows[1], omitted_row, kept_rows[2], omitted_row})};
  block.add_piece({1, 1, 1}, {}, 1, 2);
  block.add_piece({2, 2, 2}, {}, 4, 1);
  const BuiltPart part = build_part(block, 0, 0);
  EXPECT_EQ(OpenPart(part.bytes).read_all_rows(), compute_expected_rows({&kept_rows, 1}));
  EXPECT_THAT(read_row_origins(*make_part_input(part.bytes), 3).row_batch_indexes, testing::ElementsAre(0, 0, 1));
  EXPECT_EQ(read_batch_keys(*make_part_input(part.bytes), 0, 0).at(0).keys, block.keys);
  EXPECT_EQ(part.bytes.get_view().find("QZXJKVWY"), std::string::npos);
  block.add_piece({3, 3, 3}, {}, 5, 2);
  EXPECT_EQ(capture_failure([&] { build_part(block, 0, 0); }).get_error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace wintrail::part_model
