#include "query/encoded_counts.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "query/value_accumulator.h"

namespace wintrail {
namespace {

struct Cell {
  uint64_t bucket = 0;
  uint64_t count = 0;         // For kCount.
  std::string_view encoding;  // For the other accumulations.
};

// For encodings that this node has made, so it checks nothing.
class SeriesReader {
 public:
  SeriesReader(std::string_view counts, Accumulation accumulation) : input_(counts), accumulation_(accumulation) {}

  bool empty() const { return input_.empty(); }
  std::string_view get_remainder() const { return input_; }
  std::string_view read_key() {
    const uint64_t size = read_varint();
    return std::exchange(input_, input_.substr(size)).substr(0, size);
  }

  // Appends the cells of the series whose key was read last. An empty map leaves the buckets as they are.
  void read_cells(std::span<const uint64_t> bucket_map, std::vector<Cell>& cells) {
    for (uint64_t cell_count = read_varint(); cell_count > 0; --cell_count) {
      const uint64_t bucket = bucket_map.empty() ? read_varint() : bucket_map[read_varint()];
      const char* const start = input_.begin();
      const uint64_t count = read_varint();
      if (accumulation_ != Accumulation::kCount)
        skip_varints(ValueAccumulator::count_further_varints(accumulation_, count));
      if (bucket != kDroppedBucket) cells.push_back({bucket, count, {start, input_.begin()}});
    }
  }

 private:
  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const auto byte = static_cast<uint8_t>(input_[0]);
      input_.remove_prefix(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
  }

  void skip_varints(uint64_t count) {
    for (; count > 0; input_.remove_prefix(1)) count -= static_cast<uint8_t>(input_[0]) < 0x80 ? 1 : 0;
  }

  std::string_view input_;
  Accumulation accumulation_;
};

void append_sum(std::string& output, std::span<const Cell> cells, Accumulation accumulation) {
  if (accumulation == Accumulation::kCount) {
    uint64_t count = 0;
    for (const Cell& cell : cells) count += cell.count;
    encoding::append_varint(output, count);
  } else if (cells.size() == 1) {
    output.append(cells[0].encoding);
  } else {
    const SharedBytes no_buffer;
    ValueAccumulator sum;
    for (const Cell& cell : cells) {
      encoding::Decoder input(no_buffer, cell.encoding, 0);
      sum.merge_encoding(accumulation, input);
    }
    sum.append_encoding(accumulation, output);
  }
}

// `cells` are sorted by bucket.
void append_series(std::string& output, std::string_view key, std::span<const Cell> cells, Accumulation accumulation) {
  if (cells.empty()) return;
  size_t bucket_count = 1;
  for (size_t index = 1; index < cells.size(); ++index)
    bucket_count += cells[index].bucket != cells[index - 1].bucket ? 1 : 0;
  encoding::append_varint(output, key.size());
  encoding::append_varint(output.append(key), bucket_count);
  for (size_t first = 0, end = 0; first < cells.size(); first = end) {
    while (end < cells.size() && cells[end].bucket == cells[first].bucket) ++end;
    encoding::append_varint(output, cells[first].bucket);
    append_sum(output, cells.subspan(first, end - first), accumulation);
  }
}

}  // namespace

std::string renumber_buckets(std::string_view counts, Accumulation accumulation, std::span<const uint64_t> bucket_map,
                             std::string_view added_counts) {
  // For each added series, the encoding from its cells on.
  absl::flat_hash_map<std::string_view, std::string_view> added_series;
  std::vector<std::string_view> added_keys;
  std::vector<Cell> cells;
  for (SeriesReader reader(added_counts, accumulation); !reader.empty(); cells.clear()) {
    added_keys.push_back(reader.read_key());
    added_series.emplace(added_keys.back(), reader.get_remainder());
    reader.read_cells({}, cells);
  }
  std::string output;
  output.reserve(counts.size() + added_counts.size());
  std::vector<Cell> added_cells;
  std::vector<Cell> merged_cells;
  const auto finish_series = [&](std::string_view key) {
    if (const auto added = added_series.extract(key)) {
      added_cells.clear();
      SeriesReader(added.mapped(), accumulation).read_cells({}, added_cells);
      merged_cells.resize(cells.size() + added_cells.size());
      std::ranges::merge(cells, added_cells, merged_cells.begin(), {}, &Cell::bucket, &Cell::bucket);
      cells.swap(merged_cells);
    }
    append_series(output, key, cells, accumulation);
    cells.clear();
  };
  for (SeriesReader reader(counts, accumulation); !reader.empty();) {
    const std::string_view key = reader.read_key();
    reader.read_cells(bucket_map, cells);
    finish_series(key);
  }
  std::ranges::for_each(added_keys, finish_series);
  return output;
}

}  // namespace wintrail
