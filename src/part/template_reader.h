// The messages of a granule as templates and variables, for work that is done once for each template. A row's message
// is its template, with a variable for each placeholder (granule/message_template.h), and then its lines.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "part/codec/string_list.h"
#include "part/reader.h"
#include "part/template_match.h"

namespace wintrail {

namespace columnar {
struct MessageDecoder;
}  // namespace columnar

// Valid until `reader` opens another granule. All texts are padded.
class TemplateReader {
 public:
  explicit TemplateReader(GranuleReader& reader);

  size_t get_template_count() const;
  std::span<const uint32_t> get_row_templates() const;
  std::string_view get_template_text(uint32_t template_index) const;
  // Returns std::nullopt if a placeholder byte of the template stands for itself, which takes invalid UTF-8.
  std::optional<std::string_view> find_template_text(uint32_t template_index) const;

  bool has_row_lines(uint32_t row) const;
  std::vector<uint32_t> list_rows_with_lines(std::span<const uint32_t> rows) const;
  // Each entry starts with a line feed.
  const columnar::StringList& read_line_dictionary();
  // For a row that has lines: their indexes into that dictionary.
  std::span<const uint32_t> read_row_lines(uint32_t row);

  // Sets `texts` to a part of the message of each of `rows`, which ascend: what the bytes ranges[its template] of its
  // template stand for. find_template_text must return those templates.
  void render_ranges(std::span<const uint32_t> rows, std::span<const TextRange> ranges, columnar::StringList& texts);

 private:
  columnar::GranuleDecoder& decoder_;
  const columnar::MessageDecoder& messages_;
};

}  // namespace wintrail
