#include "ingest/canonical_line_encoder.h"

#include "ingest/level.h"
#include "ingest/object_scanner.h"
#include "part/row_fields_writer.h"

namespace wintrail {
namespace {

// A field takes at least five bytes, so no line of such a chunk has too many.
constexpr size_t kMaxChunkBytes = 4 * FieldList::kMaxFieldCount;
constexpr uint32_t kMaxBackoffCallCount = 64;

// The visitor of an ObjectScanner, for one line.
class LeafEncoder {
 public:
  // Makes room for any line of up to `byte_count` bytes. Leaves and values are shorter than their JSON text. Parents
  // can repeat, so add_leaf checks for them.
  static void reserve_buffers(CanonicalLineEncoder::Buffers& buffers, size_t byte_count) {
    buffers.shape.resize(byte_count);
    buffers.shape.reserve_tail(byte_count + (2 * FieldList::kMaxParentPathBytes));
    buffers.record.reserve_tail(byte_count);
    buffers.hex_values.reserve_tail(byte_count);
  }

  [[gnu::always_inline]] LeafEncoder(CanonicalLineEncoder::Buffers& buffers, CoreValues& core_values)
      : buffers_(buffers),
        core_values_(core_values),
        shape_(buffers.shape.data()),
        values_{buffers.record.data(), buffers.hex_values.data()} {}

  [[gnu::always_inline]] bool add_leaf(const ScannedLeaf& leaf) {
    if (leaf.parent.empty()) {
      if (const CoreRole role = find_core_role(leaf.key, std::equal_to()); role != kNoRole) {
        return std::exchange(core_values_[role], leaf.value).data() == nullptr && leaf.type == FieldType::kString;
      }
      if (leaf.key.size() == std::string_view("service_name").size() && is_service_label(leaf.key)) return false;
    }
    path_bytes_ += leaf.parent.size() + leaf.key.size();
    const uint32_t kind = static_cast<uint32_t>(leaf.type) | values_.add_value(leaf.value);
    if (!std::exchange(has_new_parent_, false)) [[likely]] {
      shape_.add_key(leaf.key, kind);
      return true;
    }
    if (shape_.get_end() > buffers_.shape.end() || has_core_first_key(leaf.parent)) return false;
    shape_.add_key(leaf.parent, leaf.key, kind);
    return true;
  }
  [[gnu::always_inline]] void change_parent() { has_new_parent_ = true; }

  [[gnu::always_inline]] EncodedRow make_row(int64_t timestamp_ns) const {
    return {.timestamp_ns = timestamp_ns,
            .service = core_values_[kServiceRole],
            .level = core_values_[kLevelRole],
            .message = core_values_[kMessageRole],
            .shape = {buffers_.shape.data(), shape_.get_end()},
            .shape_hash = shape_.get_hash(),
            .record = {buffers_.record.data(), values_.record_end},
            .hex_values = {buffers_.hex_values.data(), values_.hex_end}};
  }
  uint64_t get_path_bytes() const { return path_bytes_; }

 private:
  const CanonicalLineEncoder::Buffers& buffers_;
  CoreValues& core_values_;
  columnar::ShapeWriter shape_;
  columnar::ValueWriter values_;
  uint64_t path_bytes_ = 0;
  bool has_new_parent_ = false;
};

}  // namespace

WINTRAIL_KERNEL bool CanonicalLineEncoder::encode_chunk(std::string_view lines) {
  LeafEncoder::reserve_buffers(buffers_, lines.size());
  buffers_.arena.clear_text();
  for (const char* line = lines.begin(); line < lines.end(); line = reader_.get_next_line_address()) {
    if (*line != '{') return false;
    CoreValues core_values;
    LeafEncoder encoder(buffers_, core_values);
    const char* const end = ObjectScanner({line, lines.end()}, buffers_.arena).scan_object(encoder);
    const auto& [timestamp, service, level, message] = core_values;
    if (end == nullptr || message.empty() || !is_valid_service(service) || !is_level_name(level)) return false;
    const std::optional<int64_t> timestamp_ns = timestamp_parser_.parse_text(timestamp);
    if (!timestamp_ns || !reader_.skip_line(end)) return false;
    sink_.add_encoded_row(encoder.make_row(*timestamp_ns), encoder.get_path_bytes());
    backoff_call_count_ = 0;
  }
  return true;
}

void CanonicalLineEncoder::encode_lines() {
  if (skipped_call_count_++ < backoff_call_count_) return;
  for (std::string_view lines = reader_.peek_lines(); !lines.empty() && lines.size() <= kMaxChunkBytes;
       lines = reader_.peek_lines()) {
    if (!columnar::run_kernel<&CanonicalLineEncoder::encode_chunk>(this, lines)) break;
  }
  backoff_call_count_ = std::min((2 * backoff_call_count_) + 1, kMaxBackoffCallCount);
  skipped_call_count_ = 1;
}

}  // namespace wintrail
