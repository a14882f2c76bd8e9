#include "query/series_table.h"

#include <algorithm>

namespace wintrail {

SeriesTable::SeriesId SeriesTable::find_series(std::string_view key) {
  const SeriesId series = contents_.keys.insert_key(key);
  if (series < contents_.cells.size()) return series;
  contents_.cells.emplace_back();
  if (series >= max_series_count_) {
    throw_failure(ErrorCode::kLimitExceeded,
                  "the query has more than the limit of {} series; aggregate with sum by (...) over fewer labels",
                  max_series_count_);
  }
  contents_.charge.add_bytes(SeriesIndex::kBytesPerKey + sizeof(BucketCounts) + key.size());
  return series;
}

uint64_t& SeriesTable::find_cell(SeriesId series, uint64_t bucket) {
  BucketCounts& cells = contents_.cells[series];
  auto* cell = cells.end();
  if (!cells.empty() && cells.back().bucket >= bucket) {
    cell = cells.back().bucket == bucket ? &cells.back()
                                         : std::ranges::lower_bound(cells, bucket, {}, &BucketCount::bucket);
    if (cell->bucket == bucket) return cell->count;
  }
  const size_t old_capacity = cells.capacity();
  cell = cells.insert(cell, BucketCount{bucket, 0});
  contents_.charge.add_bytes((cells.capacity() - old_capacity) * sizeof *cell);
  return cell->count;
}

template <class Change>
void SeriesTable::change_accumulator(SeriesId series, uint64_t bucket, Change change) {
  uint64_t& cell = find_cell(series, bucket);
  const bool is_new = cell == 0;
  if (is_new) {
    contents_.accumulators.emplace_back();
    cell = contents_.accumulators.size();
  }
  ValueAccumulator& accumulator = contents_.accumulators[cell - 1];
  const uint64_t old_bytes = accumulator.get_allocated_bytes();
  change(accumulator);
  contents_.charge.add_bytes((is_new ? sizeof accumulator : 0) + accumulator.get_allocated_bytes() - old_bytes);
}

void SeriesTable::add_values(SeriesId series, uint64_t bucket, std::span<const double> values,
                             std::span<const int64_t> timestamps) {
  if (values.empty()) return;
  change_accumulator(series, bucket,
                     [&](ValueAccumulator& total) { total.add_values(accumulation_, values, timestamps); });
}

void SeriesTable::add_table(SeriesTable& other) {
  // The order of two tables decides between samples with one timestamp.
  if (get_series_count() < (needs_timestamps(accumulation_) ? 1 : other.get_series_count())) {
    std::swap(contents_, other.contents_);
  }
  for (SeriesId other_series = 0; other_series < other.get_series_count(); ++other_series) {
    const SeriesId series = find_series(other.contents_.keys.get_key(other_series));
    for (const BucketCount& cell : other.contents_.cells[other_series]) {
      if (accumulation_ == Accumulation::kCount) {
        add_count(series, cell);
      } else if (cell.count > 0) {  // A cell has no accumulator if the memory limit was reached in between.
        change_accumulator(series, cell.bucket, [&](ValueAccumulator& total) {
          total.merge(accumulation_, std::move(other.contents_.accumulators[cell.count - 1]));
        });
      }
    }
  }
  other.clear();
}

void SeriesTable::add_encoded_counts(std::string_view encoded, uint64_t first_bucket, BucketRange range) {
  const SharedBytes no_buffer;
  for (encoding::Decoder input(no_buffer, encoded, 0); !input.empty();) {
    const std::string_view key = input.read_view();
    std::optional<SeriesId> series;
    for (auto bucket_count = input.read<uint64_t>(); bucket_count > 0; --bucket_count) {
      const auto bucket = input.read<uint64_t>();
      const bool is_in_range = bucket >= range.first && bucket < range.end;
      if (is_in_range && !series) series = find_series(key);
      if (accumulation_ == Accumulation::kCount) {
        const auto count = input.read<uint64_t>();
        if (is_in_range) add_count(*series, {first_bucket + bucket, count});
      } else if (is_in_range) {
        change_accumulator(*series, first_bucket + bucket,
                           [&](ValueAccumulator& total) { total.merge_encoding(accumulation_, input); });
      } else {
        ValueAccumulator().merge_encoding(accumulation_, input);
      }
    }
  }
}

std::string SeriesTable::encode_counts(uint64_t first_bucket) const {
  std::string encoded;
  for (SeriesId series = 0; series < get_series_count(); ++series) {
    const BucketCounts& cells = contents_.cells[series];
    if (cells.empty()) continue;
    const std::string_view key = contents_.keys.get_key(series);
    encoding::append_varint(encoded, key.size());
    encoded.append(key);
    encoding::append_varint(encoded, cells.size());
    for (const BucketCount& cell : cells) {
      encoding::append_varint(encoded, cell.bucket - first_bucket);
      if (accumulation_ == Accumulation::kCount) {
        encoding::append_varint(encoded, cell.count);
      } else {
        get_accumulator(cell).append_encoding(accumulation_, encoded);
      }
    }
  }
  return encoded;
}

void SeriesTable::read_cells(SeriesId series, std::vector<BucketCount>& cells) const {
  cells.assign(contents_.cells[series].begin(), contents_.cells[series].end());
}

void SeriesTable::clear() { std::exchange(contents_, {MemoryCharge(memory_)}); }

}  // namespace wintrail
