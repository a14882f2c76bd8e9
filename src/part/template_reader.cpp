#include "part/template_reader.h"

#include "part/granule/range_renderer.h"

namespace wintrail {

using namespace columnar;

TemplateReader::TemplateReader(GranuleReader& reader)
    : decoder_(reader.get_decoder()), messages_(decoder_.read_template_indexes()) {}

size_t TemplateReader::get_template_count() const { return messages_.templates.size(); }
std::span<const uint32_t> TemplateReader::get_row_templates() const { return messages_.template_indexes; }

std::string_view TemplateReader::get_template_text(uint32_t template_index) const {
  return MessageTemplate(messages_.templates[template_index]).get_text();
}

std::optional<std::string_view> TemplateReader::find_template_text(uint32_t template_index) const {
  const MessageTemplate entry(messages_.templates[template_index]);
  return run_kernel<has_only_variable_placeholders>(entry) ? std::optional(entry.get_text()) : std::nullopt;
}

bool TemplateReader::has_row_lines(uint32_t row) const { return messages_.lines.has_row_lines(row); }

std::vector<uint32_t> TemplateReader::list_rows_with_lines(std::span<const uint32_t> rows) const {
  std::vector<uint32_t> selected;
  if (messages_.lines.empty()) return selected;
  std::ranges::copy_if(rows, std::back_inserter(selected), [&](uint32_t row) { return has_row_lines(row); });
  return selected;
}

const StringList& TemplateReader::read_line_dictionary() { return decoder_.read_line_dictionary().get_dictionary(); }
std::span<const uint32_t> TemplateReader::read_row_lines(uint32_t row) {
  return decoder_.read_lines().get_row_lines(row);
}

void TemplateReader::render_ranges(std::span<const uint32_t> rows, std::span<const TextRange> ranges,
                                   StringList& texts) {
  columnar::render_ranges(decoder_, rows, ranges, texts);
}

}  // namespace wintrail
