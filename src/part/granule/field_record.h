// How row batches and granules represent the fields of a row.
//
// - The shape is the sequence of the row's keys. A key is a path and a kind.
// - Values that look like trace or span ids are hex values, which are stored apart because they rarely repeat.
// - The record is the concatenation of all other values, each after its length. It usually describes the row's source,
//   and recurs as a whole, so a row costs one dictionary lookup however many fields it has.
#pragma once

#include <cstdint>
#include <string_view>

#include "part/codec/text_codec.h"
#include "part/row.h"

namespace wintrail::columnar {

// A key's kind is its FieldType, plus this flag if its values are hex values.
inline constexpr uint32_t kHexKindFlag = 2;
inline constexpr unsigned kKeyKindBits = 2;
inline constexpr uint32_t kMaxKeyKind = (1 << kKeyKindBits) - 1;

inline FieldType get_field_type(uint32_t kind) { return static_cast<FieldType>(kind & ~kHexKindFlag); }
inline bool is_hex_kind(uint32_t kind) { return (kind & kHexKindFlag) != 0; }

// Longer hex strings are mostly container ids and digests, which do repeat.
inline constexpr size_t kMinHexFieldLength = 16;
inline constexpr size_t kMaxHexFieldLength = 32;

// A length has 6 bits in each byte, lowest first. The top bit is always set, so that no length byte is part of a word
// and records can be scanned for ids as plain text.
inline constexpr uint8_t kLengthByteFlag = 0x80;
inline constexpr uint8_t kLengthContinuesFlag = 0x40;
inline constexpr size_t kMaxRecordLengthBytes = 6;

// Returns the end of the length.
[[gnu::always_inline]] inline char* store_record_length(char* destination, size_t length) {
  for (; length >= kLengthContinuesFlag; length >>= 6) {
    *destination++ = static_cast<char>(length | kLengthByteFlag | kLengthContinuesFlag);
  }
  *destination = static_cast<char>(length | kLengthByteFlag);
  return destination + 1;
}

[[gnu::always_inline]] inline std::string_view read_record_value(ByteReader& record) {
  uint64_t length = record.read_fixed<uint8_t>() ^ kLengthByteFlag;
  if (length < kLengthContinuesFlag) [[likely]] {
    return record.read_bytes(length);
  }
  uint64_t byte = length;
  length %= kLengthContinuesFlag;
#pragma nounroll
  for (size_t index = 1; byte >= kLengthContinuesFlag; ++index) {
    check_format(byte < kLengthByteFlag && index < kMaxRecordLengthBytes, "a length in a record is malformed");
    byte = record.read_fixed<uint8_t>() ^ kLengthByteFlag;
    length |= (byte % kLengthContinuesFlag) << (6 * index);
  }
  return record.read_bytes(length);
}

}  // namespace wintrail::columnar
