#include "ingest/json_line_encoder.h"

#include <absl/container/inlined_vector.h>

#include "ingest/line_roles.h"
#include "part/row_fields_writer.h"

namespace wintrail {
namespace {

using columnar::Padding;

// A field takes at least five bytes, so no line of such a chunk has too many.
constexpr size_t kMaxChunkBytes = 4 * FieldList::kMaxFieldCount;
constexpr uint32_t kMaxBackoffCallCount = 64;
// For a level that is renamed, and the lengths of added fields.
constexpr size_t kAddedFieldBytes = 32;
// A line whose marker has more is declined.
constexpr size_t kMaxMarkerBytes = 512;

// Makes room for any line of up to `byte_count` bytes. Leaves and values are shorter than their JSON text. Parents
// can repeat, so add_leaf checks for them.
void reserve_buffers(JsonLineEncoder::Buffers& buffers, size_t byte_count, std::span<const Field> added_fields) {
  byte_count += kAddedFieldBytes + kMaxMarkerBytes;
  for (const Field& field : added_fields) byte_count += field.path.size() + field.value.size() + kAddedFieldBytes;
  buffers.shape.resize(byte_count);
  buffers.shape.reserve_tail(byte_count + (2 * FieldList::kMaxParentPathBytes));
  buffers.record.reserve_tail(byte_count);
  buffers.hex_values.reserve_tail(byte_count);
}

// The visitor of an ObjectScanner, for one line.
template <class Roles>
class LeafEncoder {
 public:
  [[gnu::always_inline]] LeafEncoder(JsonLineEncoder::Buffers& buffers, Roles& roles, bool has_added_fields)
      : buffers_(buffers),
        roles_(roles),
        shape_(buffers.shape.data()),
        values_{buffers.record.data(), buffers.hex_values.data()},
        has_added_fields_(has_added_fields) {}

  [[gnu::always_inline]] bool add_leaf(ScannedLeaf leaf) {
    const LeafUse use = roles_.classify_leaf(leaf);
    if (use == LeafUse::kRenamedField) add_top_level_field(leaf.key, leaf.value, leaf.type);
    if (use != LeafUse::kField) return use != LeafUse::kDeclined;
    // Such a field may have the name of an added one.
    if (has_added_fields_ && (leaf.parent.empty() ? leaf.key : leaf.parent).starts_with('_')) return false;
    path_bytes_ += leaf.parent.size() + leaf.key.size();
    const uint32_t kind = static_cast<uint32_t>(leaf.type) | values_.add_value<Padding::kPresent>(leaf.value);
    if (!std::exchange(has_new_parent_, false)) [[likely]] {
      shape_.add_key<Padding::kPresent>(leaf.key, kind);
      return true;
    }
    if (shape_.get_end() > buffers_.shape.end() || has_core_first_key(leaf.parent) ||
        has_first_key(leaf.parent, kRawLevelName))
      return false;
    shape_.add_key<Padding::kPresent>(leaf.parent, leaf.key, kind);
    return true;
  }
  [[gnu::always_inline]] void change_parent() { has_new_parent_ = true; }

  [[gnu::always_inline]] void add_top_level_field(std::string_view key, std::string_view value,
                                                  FieldType type = FieldType::kString) {
    path_bytes_ += key.size();
    shape_.add_key("", key, static_cast<uint32_t>(type) | values_.add_value(value));
    has_new_parent_ = true;
  }

  // `marker` is padded, and is the last field.
  [[gnu::always_inline]] void add_marker(const Field& marker) {
    path_bytes_ += marker.path.size();
    const uint32_t kind = static_cast<uint32_t>(marker.type) | values_.add_value<Padding::kPresent>(marker.value);
    if (has_new_parent_) {
      shape_.add_key<Padding::kPresent>(marker.path.substr(0, 0), marker.path, kind);
    } else {
      shape_.add_key<Padding::kPresent>(marker.path, kind);
    }
  }

  [[gnu::always_inline]] void set_fields(EncodedRow& row) const {
    row.shape = {buffers_.shape.data(), shape_.get_end()};
    row.shape_hash = shape_.get_hash();
    row.record = {buffers_.record.data(), values_.record_end};
    row.hex_values = {buffers_.hex_values.data(), values_.hex_end};
  }
  uint64_t get_path_bytes() const { return path_bytes_; }

 private:
  const JsonLineEncoder::Buffers& buffers_;
  Roles& roles_;
  columnar::ShapeWriter shape_;
  columnar::ValueWriter values_;
  uint64_t path_bytes_ = 0;
  const bool has_added_fields_;
  bool has_new_parent_ = false;
};

}  // namespace

template <class Roles>
WINTRAIL_KERNEL bool JsonLineEncoder::encode_chunk(std::string_view lines, const Document& document) {
  // The check for added fields would slow the canonical lines down.
  const std::span<const Field> added_fields =
      std::is_same_v<Roles, AliasedRoles> ? document.added_fields : std::span<const Field>();
  reserve_buffers(buffers_, lines.size(), added_fields);
  buffers_.arena.clear_text();
  if (std::exchange(indexed_end_, lines.end()) != lines.end()) buffers_.string_stops.index_text(lines);
  absl::InlinedVector<RenamedKey<std::string_view>, 3> renamed_keys(added_fields.size() + 1);
  for (size_t index = 0; index < added_fields.size(); ++index)
    renamed_keys[index].stored_key = added_fields[index].path;
  const RoleContext context{mapper_,
                            buffers_.arena,
                            document.fallback_service,
                            {renamed_keys.data(), renamed_keys.size()},
                            added_fields.size()};
  MarkerWriter* const marker_writer = mapper_.find_marker_writer();
  for (const char* line = lines.begin(); line < lines.end(); line = reader_.get_next_line_address()) {
    if (*line != '{') return false;
    Roles roles(context);
    LeafEncoder encoder(buffers_, roles, !added_fields.empty());
    const char* const end =
        ObjectScanner({line, lines.end()}, buffers_.string_stops, buffers_.arena).scan_object(encoder);
    if (end == nullptr) return false;
    for (const Field& field : added_fields) encoder.add_top_level_field(field.path, field.value);
    const auto add_field = [&](std::string_view key, std::string_view value)
                               __attribute__((always_inline)) { encoder.add_top_level_field(key, value); };
    EncodedRow row;
    if (!roles.finish_row(row, add_field)) return false;
    if (marker_writer != nullptr) {
      const Field marker = roles.make_marker(*marker_writer, row);
      if (marker.path.size() + marker.value.size() > kMaxMarkerBytes) return false;
      encoder.add_marker(marker);
    }
    if (!reader_.skip_line(end)) return false;
    encoder.set_fields(row);
    sink_.add_encoded_row(row, encoder.get_path_bytes());
    backoff_call_count_ = 0;
    if (document.is_single) break;
  }
  return true;
}

bool JsonLineEncoder::encode_next_lines(const Document& document) {
  if (mapper_.has_custom_names() || skipped_call_count_++ < backoff_call_count_) return false;
  uses_aliases_ |= !document.added_fields.empty();
  const char* declined_line = nullptr;
  for (std::string_view lines = reader_.peek_lines(); !lines.empty() && lines.size() <= kMaxChunkBytes;
       lines = reader_.peek_lines()) {
    if (uses_aliases_ ? columnar::run_kernel<&JsonLineEncoder::encode_chunk<AliasedRoles>>(this, lines, document)
                      : columnar::run_kernel<&JsonLineEncoder::encode_chunk<CanonicalRoles>>(this, lines, document)) {
      if (document.is_single) return true;
      continue;
    }
    if (!document.added_fields.empty()) break;
    uses_aliases_ = !uses_aliases_;
    const char* const line = reader_.get_next_line_address();
    if (std::exchange(declined_line, line) == line) break;
  }
  backoff_call_count_ = std::min((2 * backoff_call_count_) + 1, kMaxBackoffCallCount);
  skipped_call_count_ = 1;
  return false;
}

void JsonLineEncoder::encode_lines() { encode_next_lines({}); }

bool JsonLineEncoder::encode_document(std::span<const Field> added_fields, std::string_view fallback_service) {
  return encode_next_lines({added_fields, fallback_service, /*is_single=*/true});
}

}  // namespace wintrail
