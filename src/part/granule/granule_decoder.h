#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "part/file/index_page.h"
#include "part/granule/field_decoder.h"
#include "part/granule/message_column.h"
#include "part/granule/message_cursor.h"

namespace wintrail::columnar {

// Reads, verifies and decodes each section of a granule on first use. Results are valid until the next open_granule.
class GranuleDecoder {
 public:
  // Both arguments must outlive the calls that follow.
  void open_granule(const PartInput& file, const Granule& granule);

  const Granule& get_granule() const { return *granule_; }
  // Reads and verifies every section at once, and returns the granule's bytes.
  std::string_view read_all_sections() { return sections_.load_all_sections(); }

  std::span<const int64_t> read_timestamps();
  std::span<const uint8_t> read_level_indexes();
  std::span<const uint32_t> read_block_indexes();

  // Each includes the steps before it. The second also says which rows have lines.
  const MessageDecoder& read_templates();
  const MessageDecoder& read_template_indexes();
  const MessageDecoder& read_messages();

  // The same for the lines of long messages.
  const LineDecoder& read_line_dictionary();
  const LineDecoder& read_lines();
  bool has_all_variables() const { return is_finished(kVariables); }
  // True if `is_found` holds for the variable section or for the variables of a key. Reads no template.
  bool find_in_variables(absl::FunctionRef<bool(std::string_view)> is_found);

  // Each row's template. With a message table it reads no template.
  std::span<const uint32_t> read_row_templates();
  // Returns null if the granule has none.
  ColumnTable* open_message_table();
  // The granule must have a message table.
  MessageTableReader& read_members();
  // Like read_templates, but does not restore templates of which only the tails are stored.
  const MessageDecoder& read_stored_templates();
  bool has_only_tails() const { return has_only_tails_; }
  MessageCursor& open_message_cursor();
  // Decodes less than read_messages if few rows are read.
  void render_message(uint32_t row, ByteBuffer& message);

  FieldDecoder& get_fields() { return fields_; }

  // Decodes the lines and the fields, and frees everything but the decoded rows. The next call must be open_granule.
  void keep_only_rows();

 private:
  enum Step : uint8_t {
    kTimestamps,
    kLevels,
    kBlocks,
    kRowTemplates,
    kTemplateIndexes,
    kVariables,
    kMessageTable,
    kMembers,
    kStoredTemplates,
    kVariableLayout,
    kMessageCursor,
    kLineCounts,
    kLineDictionary,
    kLineIndexes
  };

  template <class Decode>
  void run_step(Step step, Decode decode);
  bool is_finished(Step step) const { return ((finished_steps_ >> step) & 1) != 0; }
  void read_line_counts();
  MessageTableReader* arrange_variables();

  const Granule* granule_ = nullptr;
  GranuleSections sections_;
  // A bit for each Step.
  uint32_t finished_steps_ = 0;

  Buffer<int64_t> timestamps_;
  Buffer<uint8_t> level_indexes_;
  Buffer<uint32_t> block_indexes_;
  MessageDecoder messages_;
  bool has_only_tails_ = false;
  ByteReader template_index_input_;
  ColumnTable message_table_;
  MessageTableReader members_;
  Buffer<uint32_t> template_row_counts_;
  MessageCursor message_cursor_;
  FieldDecoder fields_;
};

}  // namespace wintrail::columnar
