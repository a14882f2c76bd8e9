#include "part/row_batch.h"

#include "common/result.h"
#include "part/codec/string_list.h"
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
    std::copy_n(text.data(), size, destination);
  }
  return destination + size;
}

char* store_text(char* destination, std::string_view text) {
  return store_bytes(store_varint(destination, text.size()), text);
}

}  // namespace

struct RowBatchBuilder::State {
  // Rows mostly repeat the order of their keys, so the key that last followed the previous one is tried before hashing.
  // `previous_slot` is one more than the previous key's index, or 0 at the start of a row.
  uint32_t find_key(const Field& field, uint32_t previous_slot) {
    const auto type = static_cast<uint32_t>(field.type);
    const uint32_t predicted = next_keys[previous_slot];
    if (predicted < keys.size() && keys.get_tags()[predicted] == type && keys.get_strings()[predicted] == field.path) {
      return predicted;
    }
    padded_path.clear();
    padded_path.append(field.path);
    const uint32_t key_index = keys.intern(padded_path.get_view(), type);
    if (next_keys.size() == keys.size()) next_keys.push_back(keys.size());
    return next_keys[previous_slot] = key_index;
  }

  ByteBuffer bytes;
  StringDictionary keys;
  Buffer<uint32_t> next_keys{1, 0};
  ByteBuffer padded_path;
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
  if (max_size + state.keys.get_strings().bytes.size() > kMaxTextBytes / 2) {
    throw_failure(ErrorCode::kTooLarge, "a row and its field names exceed the limit of {} bytes", kMaxTextBytes / 2);
  }
  char* const start = state.bytes.reserve_tail(max_size);
  store_unaligned(start + sizeof(uint32_t), row.timestamp_ns);
  char* output = store_text(start + sizeof(uint32_t) + sizeof(int64_t), row.service);
  output = store_varint(store_text(output, row.level), row.fields.size());
  uint32_t previous_slot = 0;
  for (const Field& field : row.fields) {
    const uint32_t key_index = state.find_key(field, previous_slot);
    output = store_text(store_varint(output, key_index), field.value);
    previous_slot = key_index + 1;
  }
  output = std::copy_n(row.message.data(), row.message.size(), output);
  store_unaligned<uint32_t>(start, output - start - sizeof(uint32_t));
  state.bytes.set_end(output);
  ++row_count_;
  byte_count_ =
      state.bytes.size() + state.keys.get_strings().bytes.size() + (2 * state.keys.size()) + 1 + kPaddingBytes;
}

SharedBytes RowBatchBuilder::finish() {
  State& state = prepare_state();
  ByteBuffer& bytes = state.bytes;
  bytes[0] = kRowBatchVersion;
  store_unaligned<uint64_t>(&bytes[1], bytes.size());
  write_varint(bytes, state.keys.size());
  for (size_t index = 0; index < state.keys.size(); ++index) {
    write_varint(bytes, state.keys.get_tags()[index]);
    write_text(bytes, state.keys.get_strings()[index]);
  }
  std::memset(bytes.extend(kPaddingBytes), 0, kPaddingBytes);
  state.keys.clear();
  state.next_keys.assign(1, 0);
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
