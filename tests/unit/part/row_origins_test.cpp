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

}  // namespace
}  // namespace wintrail::part_model
