#pragma once

#include <cstdint>
#include <span>

#include "part/file/index_page.h"
#include "part/granule/field_columns.h"
#include "part/granule/message_column.h"

namespace wintrail::columnar {

// Reads, verifies and decodes each section of a granule on first use. Results are valid until the next open_granule.
class GranuleDecoder {
 public:
  // Both arguments must outlive the calls that follow.
  void open_granule(const PartInput& file, const Granule& granule);

  // Reads and verifies every section at once, and returns the granule's bytes.
  std::string_view read_all_sections();

  std::span<const int64_t> read_timestamps();
  std::span<const uint8_t> read_level_indexes();
  std::span<const uint32_t> read_block_indexes();

  // Each includes the steps before it.
  const MessageDecoder& read_templates();
  const MessageDecoder& read_template_indexes();
  const MessageDecoder& read_messages();

  // The concatenation of the messages' hex values. Far cheaper than read_messages.
  ByteBuffer read_hex_text();

  FieldDecoder& read_field_keys();
  // Reads what FieldDecoder::get_column needs.
  const FieldDecoder& read_field_values(uint32_t key_index);
  FieldDecoder& read_all_fields();

  // Frees everything but the decoded rows. The next call must be open_granule.
  void keep_only_rows() {
    bytes_ = {};
    fields_.release_columns();
  }

 private:
  struct Section {
    uint64_t offset;  // In the granule.
    bool is_loaded;
    bool is_decoded;
  };

  void load_sections(size_t first_index, size_t end_index);
  ByteReader load_section(size_t index);
  Buffer<uint32_t> list_run_sizes() const;
  void read_field_page(size_t page_index);
  void read_hex_fields();
  template <class Decode>
  void decode_section(size_t index, Decode decode);

  const PartInput* file_ = nullptr;
  const Granule* granule_ = nullptr;
  // The last element only marks the end.
  Buffer<Section> sections_;
  ByteBuffer bytes_;

  Buffer<int64_t> timestamps_;
  Buffer<uint8_t> level_indexes_;
  Buffer<uint32_t> block_indexes_;
  MessageDecoder messages_;
  ByteReader template_index_input_;
  bool has_template_indexes_ = false;
  FieldDecoder fields_;
  bool has_field_rows_ = false;
};

}  // namespace wintrail::columnar
