// Stores the structured messages of a granule by key. Three sections and the pages of a column table follow the fields:
//
// 1. The prefixes (structure_parser.h) and the key of each; the distinct sequences of prefixes; each template's
// sequence.
// 2. Each row's template, which the template section then omits.
// 3. A column table whose entries are the templates, whose values are patterns, and whose payloads are variables.
//
// The variable section keeps those of unstructured messages. The template section keeps whole templates while they are
// few, since every search reads them, and otherwise only their tails.
#pragma once

#include <functional>

#include "part/structure/structure_parser.h"
#include "part/structure/variable_layout.h"
#include "part/table/column_table.h"

namespace wintrail::columnar {

// From GranuleLocation::message_table_section.
enum MessageTableSection : uint8_t { kMemberSection, kRowTemplateSection, kMessageKeySection };

class MessageTableWriter {
 public:
  // Returns false if a table is not worth writing. The arguments must outlive the calls that follow.
  bool prepare_table(const StringList& templates, std::span<const uint32_t> template_indexes,
                     std::span<const FurtherLines> lines);

  std::span<const MessageFormat> get_formats() const { return parser_.get_formats(); }
  StringList list_tails() const;
  // Writes the variable section, and keeps the other variables for write_sections. The arguments are in row order.
  void write_variables(ByteBuffer& output, std::span<const uint32_t> numbers, const StringList& hex_values);
  void write_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes,
                      const std::function<void()>& end_section);

 private:
  void transpose_members();
  void write_members(ByteBuffer& output, std::span<const uint32_t> key_order);

  const StringList* templates_ = nullptr;
  std::span<const uint32_t> template_indexes_;
  Buffer<uint32_t> template_row_counts_;
  StructureParser parser_;
  TableColumns columns_;
  TablePatterns patterns_;
  VariableLayout layout_;
  StringList payloads_;
};

}  // namespace wintrail::columnar
