#include "part/row_batch.h"

#include <array>

#include "common/result.h"
#include "part/row_batch_format.h"

namespace wintrail {

using namespace columnar;

namespace {

// A larger batch hands over its buffer instead of being copied.
constexpr size_t kMaxCopiedBytes = 256 << 10;

// Copies short texts inline. Neither range need be padded.
char* store_bytes(char* destination, std::string_view text) {
  const size_t size = text.size();
  if (size >= 16 && size <= 32) {
    std::memcpy(destination, text.data(), 16);
    std::memcpy(destination + size - 16, text.data() + size - 16, 16);
  } else if (size >= 4 && size <= 8) {
    std::memcpy(destination, text.data(), 4);
    std::memcpy(destination + size - 4, text.data() + size - 4, 4);
  } else {
    text.copy(destination, size);
  }
  return destination + size;
}

char* store_text(char* destination, std::string_view text) {
  return store_bytes(store_varint(destination, text.size()), text);
}

// Samples the start, the middle and the end of unpadded `path`.
uint64_t hash_path(std::string_view path) {
  const size_t size = path.size();
  uint64_t sample = size;
  if (size >= 8) {
    sample += load_unaligned<uint64_t>(path.data()) + (3 * load_unaligned<uint64_t>(&path[(size - 8) / 2])) +
              std::rotl(load_unaligned<uint64_t>(&path[size - 8]), 29);
  } else if (size >= 4) {
    sample += (uint64_t{load_unaligned<uint32_t>(path.data())} << 32) + load_unaligned<uint32_t>(&path[size - 4]);
  } else if (size > 0) {
    sample += (uint8_t(path.front()) << 8) + (uint8_t(path[size / 2]) << 16) + (uint64_t{uint8_t(path.back())} << 24);
  }
  return sample * 0x9e3779b97f4a7c15;
}

}  // namespace

// Keys are deduplicated by a small direct-mapped cache. A key that it has evicted is listed again, which costs fewer
// cycles than a dictionary for each piece would when there are thousands.
struct RowBatchBuilder::State {
  static constexpr unsigned kCacheBits = 9;

  struct CachedKey {
    uint32_t index = UINT32_MAX;
    uint32_t path_offset = 0;
    uint32_t path_size = 0;
    uint16_t hash = 0;
    FieldType type = FieldType::kString;
  };

  uint32_t find_key(const Field& field) {
    const uint64_t hash = hash_path(field.path) + (uint64_t{static_cast<uint8_t>(field.type)} << 63);
    const auto short_hash = static_cast<uint16_t>(hash >> 32);
    const size_t slot = hash >> (64 - kCacheBits);
    CachedKey& cached = cache[slot];
    if (cached.hash == short_hash && cached.index < key_count && cached.type == field.type &&
        std::string_view(keys.data() + cached.path_offset, cached.path_size) == field.path) {
      return cached.index;
    }
    if (keys.size() + field.path.size() > kMaxTextBytes) {
      throw_failure(ErrorCode::kTooLarge, "field names exceed the limit of {} bytes", kMaxTextBytes);
    }
    char* output = keys.reserve_tail(1 + kMaxVarintBytes + field.path.size());
    *output = static_cast<char>(field.type);
    keys.set_end(store_text(output + 1, field.path));
    if (cached.index == UINT32_MAX) used_slots.push_back(slot);
    cached = {key_count, static_cast<uint32_t>(keys.size() - field.path.size()),
              static_cast<uint32_t>(field.path.size()), short_hash, field.type};
    return key_count++;
  }

  void clear_keys() {
    for (const uint16_t slot : used_slots) cache[slot] = {};
    used_slots.clear();
    keys.clear();
    key_count = 0;
  }

  ByteBuffer bytes;
  ByteBuffer keys;
  uint32_t key_count = 0;
  Buffer<uint16_t> used_slots;
  std::array<CachedKey, size_t{1} << kCacheBits> cache;
};

RowBatchBuilder::RowBatchBuilder() = default;
RowBatchBuilder::RowBatchBuilder(RowBatchBuilder&& other) noexcept { *this = std::move(other); }
RowBatchBuilder::~RowBatchBuilder() = default;

RowBatchBuilder& RowBatchBuilder::operator=(RowBatchBuilder&& other) noexcept {
  state_ = std::move(other.state_);
  row_count_ = std::exchange(other.row_count_, 0);
  byte_count_ = std::exchange(other.byte_count_, 0);
  return *this;
}

RowBatchBuilder::State& RowBatchBuilder::prepare_state() {
  if (state_ == nullptr) state_ = std::make_unique<State>();
  if (state_->bytes.empty()) {
    state_->bytes.reserve_tail(4000);
    state_->bytes.resize(kRowBatchHeaderBytes);
  }
  return *state_;
}

void RowBatchBuilder::add_row(const Row& row) {
  State& state = prepare_state();
  size_t max_size = (5 * kMaxVarintBytes) + row.service.size() + row.level.size() + row.message.size();
  for (const Field& field : row.fields) max_size += kMaxVarintBytes + field.value.size();
  if (max_size > kMaxTextBytes / 2) {
    throw_failure(ErrorCode::kTooLarge, "a row exceeds the limit of {} bytes", kMaxTextBytes / 2);
  }
  char* const start = state.bytes.reserve_tail(max_size);
  store_unaligned(start + sizeof(uint32_t), row.timestamp_ns);
  char* output = store_text(start + sizeof(uint32_t) + sizeof(int64_t), row.service);
  output = store_varint(store_text(output, row.level), row.fields.size());
  for (const Field& field : row.fields) output = store_text(store_varint(output, state.find_key(field)), field.value);
  output = std::copy_n(row.message.data(), row.message.size(), output);
  store_unaligned<uint32_t>(start, output - start - sizeof(uint32_t));
  state.bytes.set_end(output);
  ++row_count_;
  byte_count_ = state.bytes.size() + 1 + state.keys.size() + kPaddingBytes;
}

SharedBytes RowBatchBuilder::finish() {
  State& state = prepare_state();
  ByteBuffer& bytes = state.bytes;
  bytes[0] = kRowBatchVersion;
  store_unaligned<uint64_t>(&bytes[1], bytes.size());
  write_varint(bytes, state.key_count);
  bytes.append(state.keys);
  std::memset(bytes.extend(kPaddingBytes), 0, kPaddingBytes);
  state.clear_keys();
  row_count_ = 0;
  byte_count_ = 0;
  if (bytes.size() > kMaxCopiedBytes) {
    const auto owner = std::make_shared<const ByteBuffer>(std::move(bytes));
    return {owner, owner->get_view()};
  }
  SharedBytes batch{std::string(bytes.get_view())};
  bytes.clear();
  return batch;
}

ByteReader columnar::open_row_batch(const SharedBytes& batch, Buffer<FieldKey>& keys) {
  check_format(batch.size() >= kPaddingBytes, "a row batch lacks its padding");
  ByteReader input(batch.get_view().substr(0, batch.size() - kPaddingBytes));
  check_format(input.read_fixed<uint8_t>() == kRowBatchVersion, "a row batch has an unknown version");
  const ByteReader rows(input.read_bytes(input.read_fixed<uint64_t>() - kRowBatchHeaderBytes));
  keys.resize(input.read_bounded_varint(input.get_remaining_bytes().size()));
  for (FieldKey& key : keys) {
    key.type = static_cast<FieldType>(input.read_bounded_varint(static_cast<uint8_t>(FieldType::kJson)));
    key.path = input.read_text();
  }
  check_format(input.empty(), "a row batch has trailing bytes");
  return rows;
}

void visit_batch_rows(const SharedBytes& batch, const std::function<void(const Row&)>& visit) {
  Buffer<FieldKey> keys;
  Buffer<Field> fields;
  for (ByteReader rows = open_row_batch(batch, keys); !rows.empty();) {
    BatchRowParser parser(read_batch_row(rows));
    Row row{parser.get_timestamp(), parser.get_service(), parser.read_level()};
    fields.clear();
    row.message = parser.read_fields(keys.size(), [&](size_t key_index, std::string_view value) {
      fields.push_back({keys[key_index].path, value, keys[key_index].type});
    });
    row.fields = fields;
    visit(row);
  }
}

}  // namespace wintrail
