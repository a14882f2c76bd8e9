#include <string>
#include <vector>

#include "part/row_batch.h"
#include "part/row_batch_format.h"

namespace wintrail {

using namespace columnar;

namespace {

void read_text_list(ByteReader& input, uint64_t count, Buffer<std::string_view>& texts) {
  check_format(count <= UINT32_MAX, "a row batch has too many names");
  ByteReader sizes(input.read_bytes(count * sizeof(uint32_t)));
  texts.resize(count);
  for (std::string_view& text : texts) text = input.read_bytes(sizes.read_fixed<uint32_t>());
}

}  // namespace

void BatchReader::open_batch(std::string_view batch) {
  check_format(batch.size() >= kFixedBatchBytes, "a row batch lacks its trailer");
  const size_t trailer_offset = batch.size() - kFixedBatchBytes;
  const auto trailer = load_unaligned<BatchTrailer>(batch.data() + trailer_offset);
  ByteReader input(batch.substr(0, trailer_offset));
  check_format(input.read_fixed<uint8_t>() == kRowBatchVersion, "a row batch has an unknown version");
  rows_ = input.read_bytes(trailer.row_byte_count);
  entries_ = input.read_bytes(trailer.row_count * sizeof(BatchRowEntry));
  read_text_list(input, trailer.service_count, services_);
  read_text_list(input, trailer.shape_count, shapes_);
  check_format(input.empty(), "a row batch has trailing bytes");
}

void BatchReader::prefetch_trailer(std::string_view batch) {
  __builtin_prefetch(batch.data());
  if (batch.size() >= kFixedBatchBytes) __builtin_prefetch(batch.end() - kFixedBatchBytes);
}

void BatchReader::prefetch_tables(std::string_view batch) {
  if (batch.size() < kFixedBatchBytes) return;
  const size_t start = load_unaligned<BatchTrailer>(batch.end() - kFixedBatchBytes).row_byte_count;
  if (start < batch.size()) prefetch_bytes(&batch[start], batch.size() - start);
}

void visit_batch_rows(const SharedBytes& batch, const std::function<void(const Row&)>& visit) {
  visit_batch_rows_while(batch, [&](const Row& row) { return visit(row), true; });
}

void visit_batch_rows_while(const SharedBytes& batch, const std::function<bool(const Row&)>& visit) {
  struct Key {
    std::string path;
    uint32_t kind;
  };
  BatchReader reader;
  reader.open_batch(batch.get_view());
  std::vector<std::vector<Key>> shapes;
  for (const std::string_view shape : reader.get_shapes()) {
    std::vector<Key>& keys = shapes.emplace_back();
    std::string parent;
    visit_shape_keys(
        shape, [&](std::string_view new_parent) { parent = new_parent; },
        [&](std::string_view leaf, uint32_t kind) { keys.push_back({parent + std::string(leaf), kind}); });
  }
  Buffer<Field> fields;
  bool continues = true;
  reader.visit_rows([&](const BatchRowEntry& entry, std::string_view bytes) {
    if (!continues) return;
    BatchRow row(bytes);
    ByteReader record(row.record);
    fields.clear();
    for (const auto& [path, kind] : shapes[entry.shape_index]) {
      fields.push_back(
          {path, is_hex_kind(kind) ? row.rest.read_text() : read_record_value(record), get_field_type(kind)});
      check_format(!is_hex_kind(kind) || is_hex_text(fields.back().value), "a hex value has another character");
    }
    check_format(record.empty(), "a row of a batch has more values than keys");
    continues = visit({entry.timestamp_ns, reader.get_services()[entry.service_index], row.level,
                       row.rest.get_remaining_bytes(), fields});
  });
}

}  // namespace wintrail
