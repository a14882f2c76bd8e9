#include "part/template_dictionary.h"

#include "part/granule/granule_decoder.h"
#include "part/granule/message_search.h"

namespace wintrail {

using namespace columnar;

namespace {

// An offset, a level, and hash slots at the table's mean load factor.
constexpr size_t kEntryOverheadBytes = 56;

// Sets `whole` to the template of a row's whole message. Its placeholders all precede the lines, which stay literal.
void join_template_lines(const MessageDecoder& messages, uint32_t row, ByteBuffer& whole) {
  const std::string_view entry = messages.templates[messages.template_indexes[row]];
  const std::string_view text = MessageTemplate(entry).get_text();
  whole.clear();
  whole.append(text);
  messages.lines.append_row_text(row, whole);
  whole.append(entry.substr(text.size()));
}

}  // namespace

struct TemplateDictionary::State {
  StringDictionary levels;
  StringDictionary entries;  // Tagged with the level.
};

TemplateDictionary::TemplateDictionary() : state_(std::make_unique<State>()) {}
TemplateDictionary::~TemplateDictionary() = default;

bool TemplateDictionary::count_granule_rows(GranuleReader& reader, std::vector<uint32_t>& row_counts,
                                            size_t max_byte_count) {
  const MessageDecoder& messages = reader.get_decoder().read_template_indexes();
  reader.get_decoder().read_lines();
  const std::span<const uint8_t> level_indexes = reader.read_level_indexes();
  std::vector<uint32_t> levels;
  for (const std::string_view level : reader.get_granule().levels) levels.push_back(state_->levels.intern(level));
  const auto add_entry = [&](std::string_view text, uint32_t row) {
    const uint32_t entry = state_->entries.intern(text, levels[level_indexes[row]]);
    if (entry >= row_counts.size()) row_counts.resize(entry + 1);
    return entry;
  };
  // Nearly every template has one level, so this saves all but its first lookup.
  struct LastUse {
    uint32_t level_index = UINT32_MAX;
    uint32_t entry = 0;
  };
  std::vector<LastUse> last_uses(messages.templates.size());
  ByteBuffer whole;
  for (uint32_t row = 0; row < level_indexes.size(); ++row) {
    if (messages.lines.has_row_lines(row)) [[unlikely]] {
      join_template_lines(messages, row, whole);
      const uint32_t entry = add_entry(whole.get_view(), row);
      ++row_counts[entry];
      if (get_byte_count() > max_byte_count) return false;
      continue;
    }
    const uint32_t template_index = messages.template_indexes[row];
    LastUse& use = last_uses[template_index];
    if (use.level_index != level_indexes[row]) {
      use = {level_indexes[row], add_entry(messages.templates[template_index], row)};
      if (get_byte_count() > max_byte_count) return false;
    }
    ++row_counts[use.entry];
  }
  return true;
}

uint32_t TemplateDictionary::copy_entry(const TemplateDictionary& source, uint32_t source_entry) {
  const uint32_t level = state_->levels.intern(source.get_level_name(source.get_entry_levels()[source_entry]));
  return state_->entries.intern(source.state_->entries.get_strings()[source_entry], level);
}

size_t TemplateDictionary::get_entry_count() const { return state_->entries.size(); }

size_t TemplateDictionary::get_byte_count() const {
  return state_->entries.get_strings().bytes.size() + state_->levels.get_strings().bytes.size() +
         (kEntryOverheadBytes * (get_entry_count() + get_level_count()));
}

size_t TemplateDictionary::get_level_count() const { return state_->levels.size(); }

std::string_view TemplateDictionary::get_level_name(uint32_t level) const {
  return state_->levels.get_strings()[level];
}

std::span<const uint32_t> TemplateDictionary::get_entry_levels() const { return state_->entries.get_tags(); }

std::vector<TemplateMatch> TemplateDictionary::match_substring(std::string_view substring,
                                                               bool ignores_ascii_case) const {
  std::vector<TemplateMatch> matches(get_entry_count(), TemplateMatch::kAlways);
  if (substring.empty() || matches.empty()) return matches;
  std::ranges::copy(match_templates(state_->entries.get_strings(), substring, ignores_ascii_case,
                                    [](std::string_view) { return true; }),
                    matches.begin());
  return matches;
}

std::vector<uint32_t> TemplateDictionary::find_empty_entries() const {
  return find_empty_templates(state_->entries.get_strings());
}

}  // namespace wintrail
