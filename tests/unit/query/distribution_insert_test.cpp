#include <gtest/gtest.h>

#include <cmath>

#include "query/distribution.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

TEST(DistributionInsertTest, GivesTheEncodingOfTheSumUnlessTheExponentGrows) {
  SeededRandom random(1);
  const auto draw_distribution = [&](size_t count, double scale, bool has_special_values) {
    const auto range = random.draw_element<int64_t>({10, 3000, int64_t{1} << 40});
    std::vector<double> values;
    for (size_t index = 0; index < count; ++index) {
      const int64_t code = static_cast<int64_t>(random.draw_index(range)) - (range / 4);
      const double value = static_cast<double>(code) / scale;
      values.insert(values.end(), random.draw_bool(0.01) ? 5000 : random.draw_element<size_t>({1, 1, 2, 40}), value);
      if (has_special_values) values.push_back(random.draw_element<double>({NAN, -0.0, HUGE_VAL, -HUGE_VAL}));
    }
    return count_values(values);
  };
  size_t inserted_count = 0;
  constexpr size_t kCaseCount = 1000;
  for (size_t index = 0; index < kCaseCount; ++index) {
    const Distribution stored =
        draw_distribution(1 + random.draw_index(400), random.draw_element({1.0, 100.0, 3.0}), random.draw_bool(0.1));
    const Distribution added =
        draw_distribution(1 + random.draw_index(40), random.draw_element({1.0, 10.0}), random.draw_bool(0.1));
    const std::string encoded = encode_distribution(stored, kNeverCancelled);
    const Distribution sum = merge_distributions(stored, added, kNeverCancelled);
    const std::string expected = encode_distribution(sum, kNeverCancelled);
    ASSERT_EQ(decode_distribution(expected, kNeverCancelled), sum);
    const std::optional<std::string> inserted = insert_into_distribution(encoded, added, kNeverCancelled);
    ASSERT_EQ(inserted, expected[0] == encoded[0] ? std::optional(expected) : std::nullopt) << index;
    inserted_count += inserted ? 1 : 0;
  }
  EXPECT_GT(inserted_count, kCaseCount / 2);
}

}  // namespace
}  // namespace wintrail
