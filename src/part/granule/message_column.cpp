#include "part/granule/message_column.h"

#include "part/codec/integer_codec.h"
#include "part/granule/id_hash.h"
#include "part/granule/number_columns.h"

namespace wintrail::columnar {
namespace {

// Calls visit(index) for each string that contains non-empty `substring` before its last `trailer_size` bytes.
template <class Visit>
void visit_strings_containing(std::string_view bytes, std::span<const uint32_t> offsets, size_t trailer_size,
                              std::string_view substring, Visit visit) {
  const uint32_t* next_offset = offsets.data();
  for (size_t offset = 0; (offset = find_substring(bytes, substring, offset)) != std::string_view::npos;
       offset = *next_offset) {
    while (*next_offset <= offset) ++next_offset;
    if (offset + substring.size() + trailer_size <= *next_offset) {
      visit(next_offset - offsets.data() - 1);
    }
  }
}

}  // namespace

void MessageDecoder::read_templates(ByteReader& input, size_t row_count) {
  read_strings(input, row_count, templates);
  for (size_t index = 0; index < templates.size(); ++index) {
    check_format(templates[index].size() >= MessageTemplate::kTrailerBytes, "a template lacks its trailer");
  }
  lines.read_dictionary(input);
}

void MessageDecoder::read_template_indexes(ByteReader& input, size_t row_count, std::span<const uint32_t> run_sizes) {
  template_indexes.resize(row_count);
  check_format(read_dictionary_indexes(input, template_indexes, run_sizes) == templates.size(),
               "template indexes disagree with their dictionary");
  lines.read_indexes(input, row_count);
}

void MessageDecoder::read_variables(ByteReader input) {
  const size_t row_count = template_indexes.size();
  number_offsets.resize(row_count + 1);
  hex_offsets.resize(row_count + 1);
  uint32_t number_count = 0;
  uint32_t hex_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const MessageTemplate message_template(templates[template_indexes[row]]);
    number_offsets[row] = std::exchange(number_count, number_count + message_template.get_number_count());
    hex_offsets[row] = std::exchange(hex_count, hex_count + message_template.get_hex_count());
  }
  number_offsets.back() = number_count;
  hex_offsets.back() = hex_count;
  read_hex_strings(input, hex_count, hex_values);
  check_format(hex_values.size() == hex_count, "hex values disagree with their templates");
  numbers.resize(number_count);
  read_numbers(input, templates, template_indexes, numbers);
}

void MessageEncoder::prefetch_rows(const MessageDecoder& source, uint32_t row, uint32_t row_count,
                                   const SourceMap& map) {
  prefetch_next_line(&source.template_indexes[row]);
  prefetch_next_line(&source.number_offsets[row]);
  prefetch_next_line(&source.hex_offsets[row]);
  const uint32_t* numbers = &source.numbers[source.number_offsets[row + row_count]];
  for (size_t offset = 0; offset < 64; offset += 16) prefetch_next_line(numbers + offset);
  source.hex_values.prefetch_after(source.hex_offsets[row]);
  // Entries are in order of first use, so new ones follow the greatest index.
  const uint32_t index = std::ranges::max(source.template_indexes.get_span(row, row_count));
  prefetch_next_line(&source.templates.offsets[index]);
  prefetch_next_line(&map.template_handles[index]);
}

void MessageEncoder::write_templates(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort) const {
  // Every search decompresses the templates. While they are few, zstd would save less than a byte for each row.
  constexpr size_t kMinZstdBytesPerRow = 32;
  const StringList& templates = templates_.get_dictionary().get_strings();
  write_strings(output, templates,
                templates.bytes.size() < kMinZstdBytesPerRow * templates_.size() ? Effort::kLow : effort);
  lines_.write_dictionary(output, effort);
  write_dictionary_indexes(output, templates_.get_indexes(), run_sizes, effort);
  lines_.write_indexes(output, templates_.size());
}

void MessageEncoder::write_variables(ByteBuffer& output, Effort effort) const {
  write_hex_strings(output, hex_values_, effort);
  write_numbers(output, templates_.get_dictionary().get_strings(), templates_.get_indexes(), numbers_, effort);
}

void MessageEncoder::collect_ids(Buffer<uint32_t>& hashes) const {
  collect_word_hashes(hex_values_, hashes);
  lines_.collect_ids(hashes);
  const StringList& templates = templates_.get_dictionary().get_strings();
  bool needs_rendering = false;
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate message_template(templates[index]);
    if (!message_template.has_text_ids()) continue;
    needs_rendering |= message_template.has_variables();
    if (!message_template.has_variables()) collect_id_hashes(message_template.get_text(), hashes);
  }
  if (!needs_rendering) return;
  ByteBuffer message;
  const uint32_t* numbers = numbers_.data();
  size_t hex_index = 0;
  for (const uint32_t index : templates_.get_indexes()) {
    const MessageTemplate message_template(templates[index]);
    if (message_template.has_text_ids() && message_template.has_variables()) {
      render_message(message_template, numbers, hex_values_, hex_index, message);
      collect_id_hashes(message.get_view(), hashes);
    }
    numbers += message_template.get_number_count();
    hex_index += message_template.get_hex_count();
  }
}

void MessageEncoder::clear() {
  templates_.clear();
  numbers_.clear();
  hex_values_.clear();
  lines_.clear();
}

Buffer<TemplateMatch> match_templates(const StringList& templates, std::string_view substring, bool ignores_ascii_case,
                                      const std::function<bool(std::string_view)>& do_hex_values_contain) {
  // Invalid UTF-8 can equal a placeholder, so finding it in a template proves nothing.
  const bool has_placeholder = std::ranges::any_of(
      substring, [](uint8_t byte) { return byte == kNumberPlaceholder || byte == kHexPlaceholder; });
  SubstringRequirements requirements = analyze_substring(substring);
  ByteBuffer folded_bytes;
  if (ignores_ascii_case) {
    fold_ascii_case(templates.bytes.get_view(), folded_bytes);
    // Upper-case hex digits do not form hex values.
    requirements.hex_run = {};
  }
  const std::string_view bytes = ignores_ascii_case ? folded_bytes.get_view() : templates.bytes.get_view();
  Buffer<TemplateMatch> matches(templates.size(), TemplateMatch::kNever);
  const bool may_be_in_hex_value = !requirements.hex_run.empty() && do_hex_values_contain(requirements.hex_run);
  const auto get_text = [&](size_t index) {
    return bytes.substr(templates.offsets[index], templates[index].size() - MessageTemplate::kTrailerBytes);
  };
  const auto classify_candidate = [&](size_t index) {
    const MessageTemplate message_template(templates[index]);
    const auto contains = [&](std::string_view text) {
      return find_substring(get_text(index), text, 0) != std::string_view::npos;
    };
    if (!has_placeholder && (requirements.literal.size() == substring.size() || contains(substring))) {
      matches[index] = TemplateMatch::kAlways;
    } else if ((has_placeholder || (message_template.has_variables() &&
                                    can_variables_complete(get_text(index), substring, requirements.literal))) &&
               (requirements.hex_run.empty() || (may_be_in_hex_value && message_template.get_hex_count() > 0) ||
                contains(requirements.hex_run))) {
      matches[index] = TemplateMatch::kDependsOnVariables;
    }
  };
  if (requirements.literal.empty()) {
    for (size_t index = 0; index < templates.size(); ++index) classify_candidate(index);
  } else {
    visit_strings_containing(bytes, templates.offsets, MessageTemplate::kTrailerBytes, requirements.literal,
                             classify_candidate);
  }
  return matches;
}

Buffer<TemplateMatch> match_lines(const StringList& lines, std::string_view substring, bool ignores_ascii_case) {
  if (substring.find('\n') != std::string_view::npos) return {lines.size(), TemplateMatch::kDependsOnVariables};
  ByteBuffer folded_bytes;
  if (ignores_ascii_case) fold_ascii_case(lines.bytes.get_view(), folded_bytes);
  Buffer<TemplateMatch> matches(lines.size(), TemplateMatch::kNever);
  visit_strings_containing((ignores_ascii_case ? folded_bytes : lines.bytes).get_view(), lines.offsets, 0, substring,
                           [&](size_t index) { matches[index] = TemplateMatch::kAlways; });
  return matches;
}

}  // namespace wintrail::columnar
