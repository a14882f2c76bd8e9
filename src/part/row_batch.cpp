#include "part/row_batch.h"

#include <array>

#include "common/result.h"
#include "part/row_batch_format.h"

namespace wintrail {

using namespace columnar;

namespace {

// A larger batch hands over its buffer instead of being copied.
constexpr size_t kMaxCopiedBytes = 256 << 10;

constexpr size_t kMaxRowBytes = kMaxTextBytes / 2;
constexpr size_t kMaxNameBytes = (size_t{1} << (32 - kNameKindBits)) - 1;
constexpr size_t kFixedBatchBytes = sizeof(BatchTrailer) + kPaddingBytes;

// Samples the start, the middle and the end of padded `name`.
[[gnu::always_inline]] inline uint64_t hash_name(std::string_view name, uint32_t entry) {
  const size_t last_offset = std::max(name.size(), sizeof(uint64_t)) - sizeof(uint64_t);
  const auto load_word = [&](size_t offset) {
    return load_unaligned<uint64_t>(name.data() + offset) & make_low_mask(8 * name.size());
  };
  const uint64_t sample = load_word(0) + (3 * load_word(last_offset / 2)) + std::rotl(load_word(last_offset), 29);
  return (sample ^ (sample >> 32) ^ entry) * 0x9e3779b97f4a7c15;
}

template <class T>
void append_elements(ByteBuffer& output, const Buffer<T>& elements) {
  output.append({reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(T)});
}

}  // namespace

// Names are deduplicated by a small direct-mapped cache. A name that it has evicted is listed again, which costs fewer
// cycles than a dictionary for each piece would when there are thousands.
struct RowBatchBuilder::State {
  static constexpr unsigned kCacheBits = 9;

  struct CachedName {
    uint64_t batch_number = 0;
    uint32_t index = 0;
    uint32_t offset = 0;
  };

  // The name buffers must have room. `name` need not be padded.
  [[gnu::always_inline]] uint32_t find_name(std::string_view name, uint32_t kind) {
    char* const copy = name_bytes.end();
    const auto count = static_cast<uint32_t>(name_entries.size());
    const auto entry = static_cast<uint32_t>((name.size() << kNameKindBits) | kind);
    name = {copy, copy_to_padded(copy, name)};
    const uint64_t hash = hash_name(name, entry);
    CachedName& cached = cache[hash >> (64 - kCacheBits)];
    if (cached.batch_number == batch_number && name_entries[cached.index] == entry &&
        are_padded_texts_equal({&name_bytes[cached.offset], name.size()}, name)) {
      return cached.index;
    }
    cached = {batch_number, count, static_cast<uint32_t>(name_bytes.size())};
    name_bytes.set_end(name.end());
    name_entries.push_back(entry);
    return count;
  }

  // Returns a bound on the row's size.
  size_t reserve_row(const Row& row) {
    size_t value_byte_count = 0;
    size_t name_byte_count = row.service.size();
    for (const Field& field : row.fields) {
      value_byte_count += field.value.size();
      name_byte_count += field.path.size();
    }
    const size_t max_size = (4 * kMaxVarintBytes) + row.level.size() + row.message.size() + value_byte_count +
                            ((sizeof(uint32_t) + kMaxRecordLengthBytes) * row.fields.size());
    if (max_size > kMaxRowBytes)
      throw_failure(ErrorCode::kTooLarge, "a row exceeds the limit of {} bytes", kMaxRowBytes);
    if (name_bytes.size() + name_byte_count > kMaxNameBytes) {
      throw_failure(ErrorCode::kTooLarge, "field and service names exceed the limit of {} bytes", kMaxNameBytes);
    }
    name_bytes.reserve_tail(name_byte_count);
    return max_size;
  }

  WINTRAIL_KERNEL void add_row(const Row& row) {
    char* const start = bytes.reserve_tail(reserve_row(row));
    const uint32_t service_name_index = find_name(row.service, kServiceKind);
    const size_t index_size = std::min<size_t>(4, (std::bit_width(name_entries.size() + row.fields.size()) + 7) / 8);
    char* index_output =
        store_varint(copy_to_padded(store_varint(start, row.level.size()), row.level), row.fields.size());
    *index_output++ = static_cast<char>(index_size);
    char* const sizes = index_output + (index_size * row.fields.size());
    char* const record = sizes + sizeof(uint64_t);
    char* output = record;
    uint64_t hex_count = 0;
    hex_values.resize(0);
    for (const Field& field : row.fields) {
      const size_t size = field.value.size();
      char* const value = store_record_length(output, size);
      copy_to_padded(value, field.value);
      const bool is_hex = size - kMinHexFieldLength <= kMaxHexFieldLength - kMinHexFieldLength &&
                          (~TextWindow(value).match_hex_digits() & make_low_mask(size)) == 0;
      if (is_hex) {
        char* const hex_output = hex_values.extend(1 + size);
        *hex_output = static_cast<char>(size);
        std::memcpy(hex_output + 1, value, kMaxHexFieldLength);
        ++hex_count;
      } else {
        output = value + size;
      }
      store_unaligned(index_output,
                      find_name(field.path, static_cast<uint32_t>(field.type) | (is_hex ? kHexKindFlag : 0)));
      index_output += index_size;
    }
    store_unaligned<uint64_t>(sizes, (output - record) | (hex_count << 32));
    output = append_padded(output, hex_values.get_view());
    output = std::copy_n(row.message.data(), row.message.size(), output);
    bytes.set_end(output);
    row_entries.push_back({row.timestamp_ns, static_cast<uint32_t>(output - start), service_name_index});
  }

  ByteBuffer bytes;
  Buffer<BatchRowEntry> row_entries;
  Buffer<uint32_t> name_entries;
  ByteBuffer name_bytes;
  ByteBuffer hex_values;
  uint64_t batch_number = 1;
  std::array<CachedName, size_t{1} << kCacheBits> cache;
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
    state_->bytes.push_back(kRowBatchVersion);
  }
  return *state_;
}

void RowBatchBuilder::add_row(const Row& row) {
  State& state = prepare_state();
  run_kernel<&State::add_row>(&state, row);
  ++row_count_;
  byte_count_ = state.bytes.size() + (row_count_ * sizeof(BatchRowEntry)) +
                (state.name_entries.size() * sizeof(uint32_t)) + state.name_bytes.size() + kFixedBatchBytes;
}

SharedBytes RowBatchBuilder::finish() {
  State& state = prepare_state();
  ByteBuffer& bytes = state.bytes;
  const BatchTrailer trailer{bytes.size() - sizeof kRowBatchVersion, static_cast<uint32_t>(row_count_),
                             static_cast<uint32_t>(state.name_entries.size())};
  append_elements(bytes, state.row_entries);
  append_elements(bytes, state.name_entries);
  bytes.append(state.name_bytes);
  write_fixed(bytes, trailer);
  std::memset(bytes.extend(kPaddingBytes), 0, kPaddingBytes);
  state.row_entries.clear();
  state.name_entries.clear();
  state.name_bytes.clear();
  ++state.batch_number;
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

BatchReader::BatchReader(const SharedBytes& batch, Buffer<TaggedText>& names) {
  check_format(batch.size() >= kFixedBatchBytes, "a row batch lacks its trailer");
  const size_t trailer_offset = batch.size() - kFixedBatchBytes;
  const auto trailer = load_unaligned<BatchTrailer>(batch.data() + trailer_offset);
  ByteReader input(batch.get_view().substr(0, trailer_offset));
  check_format(input.read_fixed<uint8_t>() == kRowBatchVersion, "a row batch has an unknown version");
  rows_ = input.read_bytes(trailer.row_byte_count);
  entries_ = input.read_bytes(trailer.row_count * sizeof(BatchRowEntry));
  const char* name_entry = input.read_bytes(trailer.name_count * sizeof(uint32_t)).begin();
  names.resize(name_count_ = trailer.name_count);
  for (TaggedText& name : names) {
    const auto entry = load_unaligned<uint32_t>(std::exchange(name_entry, name_entry + sizeof(uint32_t)));
    name = {input.read_bytes(entry >> kNameKindBits), entry % (1U << kNameKindBits)};
  }
  check_format(input.empty(), "a row batch has trailing bytes");
}

void visit_batch_rows(const SharedBytes& batch, const std::function<void(const Row&)>& visit) {
  Buffer<TaggedText> names;
  Buffer<Field> fields;
  BatchReader(batch, names).visit_rows([&](const BatchRowEntry& entry, std::string_view bytes) {
    const TaggedText& service = names[entry.service_name_index];
    check_format(service.tag == kServiceKind, "a row's service is a key");
    BatchRow row(bytes);
    ByteReader record(row.record);
    size_t hex_count = 0;
    fields.resize(row.field_count);
    for (size_t index = 0; index < fields.size(); ++index) {
      const auto& [path, kind] = names[row.get_name_index(index, names.size())];
      fields[index] = {path, is_hex_kind(kind) ? row.rest.read_text() : read_record_value(record),
                       get_field_type(kind)};
      hex_count += static_cast<size_t>(is_hex_kind(kind));
      check_format(kind <= kMaxKeyKind && (!is_hex_kind(kind) || is_hex_text(fields[index].value)),
                   "a field of a batch disagrees with its key");
    }
    check_format(record.empty() && hex_count == row.hex_count, "a row of a batch has more values than keys");
    visit({entry.timestamp_ns, service.text, row.level, row.rest.get_remaining_bytes(), fields});
  });
}

}  // namespace wintrail
