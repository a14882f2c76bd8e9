#include "query/pipeline/extractors.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "query/logql/literals.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// Compares without sanitising `key`, since most keys differ from every name in their first byte. May be true in error.
bool may_yield_name(std::string_view key, std::string_view name, bool is_prefix) {
  if (absl::ascii_isdigit(key[0])) return name.starts_with('_');
  for (size_t index = 0; index < key.size(); ++index) {
    if (!absl::ascii_isascii(key[index])) return true;
    if (index == name.size() || name[index] != (absl::ascii_isalnum(key[index]) ? key[index] : '_')) return false;
  }
  return is_prefix || name.size() == key.size() || name.substr(key.size()) == kConflictSuffix;
}

}  // namespace

std::string_view clean_parsed_value(LogLine& line, std::string_view value) {
  if (line.get_dialect() == logql::Dialect::kNative || value.find(kReplacementText) == std::string_view::npos)
    return value;
  return line.store_text(absl::StrReplaceAll({value.data(), value.size()}, {{kReplacementText.data(), " "}}));
}

bool ParserHints::may_read_label(std::string_view key, bool is_prefix) const {
  WorkGuard::count_work(names.size() + key.size());
  return !is_complete ||
         std::ranges::any_of(names, [&](const std::string& name) { return may_yield_name(key, name, is_prefix); });
}

bool ParsedLabelWriter::is_key_needed(std::string_view key, bool is_prefix) const {
  return key.empty() ? is_prefix : hints_.may_read_label(key, is_prefix);
}

bool ParsedLabelWriter::is_named(std::string_view name) const {
  return std::ranges::find(hints_.names, name) != hints_.names.end();
}

std::string_view ParsedLabelWriter::make_label_name(std::string_view key, bool is_key_temporary) const {
  std::string buffer;
  std::string_view name = get_field_label_name(key, buffer);
  // Loki folds non-ASCII characters, and has no query that could name them.
  if (!buffer.empty() && line_.get_dialect() == logql::Dialect::kLoki && !is_named(name) &&
      !hints_.unfolded_names.contains(name)) {
    name = buffer = logql::fold_label_name(name);
  }
  return is_key_temporary || !buffer.empty() ? line_.store_text(name) : name;
}

void ParsedLabelWriter::add_label(std::string_view key, std::string_view value, bool is_key_temporary) {
  std::string buffer;
  if (line_.is_message_derived() && line_.mark_parsed_field(get_field_label_name(key, buffer), label_indexes_)) return;
  const std::string_view name = make_label_name(key, is_key_temporary);
  if (line_.add_parsed_label(name, clean_parsed_value(line_, value)) && hints_.is_complete && is_named(name))
    ++named_label_count_;
}

}  // namespace wintrail
