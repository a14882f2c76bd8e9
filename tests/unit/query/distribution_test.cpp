#include "query/distribution.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "query/metric/quantile_window.h"
#include "query/sort_key.h"

namespace wintrail {
namespace {

constexpr int kValueKindCount = 7;

double draw_value(std::mt19937_64& random, uint64_t kind) {
  constexpr std::array kSpecialValues = {0.0, -0.0, HUGE_VAL, -HUGE_VAL, double{NAN}, 0x1p53, -0x1p63, 5e-324, 1e300};
  switch (kind) {
    case 0:
      return static_cast<double>(random() % 50);
    case 1:
      return static_cast<double>(random() % 100'000) - 1000;
    case 2:
      return static_cast<double>(random() % 100'000) / 1000;
    case 3:
      return static_cast<double>(random() >> (random() % 64)) / std::pow(10, random() % 14);
    case 4:
      return std::bit_cast<double>(random());
    case 5:
      return kSpecialValues[random() % kSpecialValues.size()];
    default:
      return draw_value(random, random() % (kValueKindCount - 1));
  }
}

std::vector<double> draw_values(std::mt19937_64& random, uint64_t kind) {
  std::vector<double> values(1 + (random() % (uint64_t{1} << (random() % 10))));
  for (double& value : values) value = draw_value(random, kind);
  return values;
}

Distribution count_in_map(const std::vector<double>& values) {
  std::map<uint64_t, uint64_t> counts;
  for (const double value : values) ++counts[make_sort_key(value)];
  Distribution distribution;
  for (const auto [key, count] : counts) distribution.emplace_back(key, count);
  return distribution;
}

TEST(DistributionTest, CountingMergingAndEncodingLoseNothing) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 3000; ++round) {
    std::vector<double> values = draw_values(random, random() % kValueKindCount);
    const std::vector<double> more_values = draw_values(random, random() % kValueKindCount);
    const Distribution distribution = count_values(values);
    ASSERT_EQ(distribution, count_in_map(values)) << round;
    ASSERT_EQ(decode_distribution(encode_distribution(distribution, kNeverCancelled), kNeverCancelled), distribution)
        << round;
    values.insert(values.end(), more_values.begin(), more_values.end());
    ASSERT_EQ(merge_distributions(distribution, count_values(more_values), kNeverCancelled), count_in_map(values));
  }
}

TEST(DistributionTest, ShortDecimalsTakeAByteForEachDistinctValue) {
  for (const double divisor : {1.0, 1000.0}) {
    std::vector<double> values(40'000);
    for (size_t index = 0; index < values.size(); ++index) values[index] = static_cast<double>(index % 4000) / divisor;
    EXPECT_LT(encode_distribution(count_values(values), kNeverCancelled).size(), 4010);
  }
}

TEST(DistributionTest, CorruptEncodingsAreRejected) {
  using std::string_view_literals::operator""sv;
  // Empty, without a value, an unknown exponent, a count of 0, a repeated value, and truncated.
  for (const std::string_view encoded : {""sv, "\0"sv, "\x0e\x04"sv, "\0\0"sv, "\0\x04\x01"sv, "\0\x06"sv}) {
    EXPECT_EQ(capture_failure([&] { return decode_distribution(encoded, kNeverCancelled); }).get_error().code,
              ErrorCode::kCorrupt);
  }
}

double compute_quantile(std::vector<double> values, double quantile) {
  std::ranges::sort(values, {}, make_sort_key);
  const double rank = quantile * static_cast<double>(values.size() - 1);
  const auto index = static_cast<size_t>(rank);
  const double weight = rank - std::floor(rank);
  return (values[index] * (1 - weight)) + (values[std::min(index + 1, values.size() - 1)] * weight);
}

TEST(QuantileWindowTest, EqualsTheQuantileOfEachWindowsSortedSamples) {
  std::mt19937_64 random(2);
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  const EvaluationContext context{.memory = memory, .is_cancelled = kNeverCancelled};
  for (int round = 0; round < 400; ++round) {
    const uint64_t kind = random() % kValueKindCount;
    std::vector<std::vector<double>> cell_values(30);
    std::vector<std::string> payloads(cell_values.size());
    std::vector<BucketEntry> cells;
    for (size_t cell = 0; cell < cell_values.size(); ++cell) {
      cell_values[cell] = draw_values(random, random() % 8 == 0 ? random() % kValueKindCount : kind);
      payloads[cell] = encode_distribution(count_values(cell_values[cell]), kNeverCancelled);
      cells.emplace_back(cell, payloads[cell].size(), payloads[cell].data());
    }
    const double quantile = std::array{0.0, 0.01, 0.5, 0.99, 1.0}[random() % 5];
    QuantileWindow quantiles(cells, quantile, context);
    for (CellRange window{0, 1}; window.end <= cells.size();) {
      std::vector<double> values;
      for (size_t cell = window.first; cell < window.end; ++cell) {
        values.insert(values.end(), cell_values[cell].begin(), cell_values[cell].end());
      }
      ASSERT_EQ(make_sort_key(quantiles.get_quantile(window)), make_sort_key(compute_quantile(values, quantile)))
          << "round " << round << ", first cell " << window.first;
      window.first += random() % 3;
      window.end = std::max(window.first + 1, window.end + (random() % 4));
    }
  }
}

}  // namespace
}  // namespace wintrail
