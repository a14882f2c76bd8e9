#include "query/pipeline/series_key_builder.h"

#include <algorithm>

#include "common/utf8.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

using Mode = LabelSelection::Mode;

constexpr size_t kMaxErrorDetailsBytes = 200;

}  // namespace

void SeriesKeyBuilder::collect_names(const LogLine& line) {
  const LabelSelection& selection = scan_.labels;
  names_ = {selection.uses_service_alias ? kServiceAliasLabel : kServiceLabel, kLevelLabel};
  const bool includes_fields =
      selection.mode == Mode::kAllExcept || (selection.includes_metadata && line.has_stream_labels());
  for (const Label& label : line.get_labels()) {
    if (includes_fields || label.origin != Label::Origin::kField) names_.push_back(label.name);
  }
  if (selection.mode == Mode::kStream) names_.insert(names_.end(), selection.names.begin(), selection.names.end());
  const bool has_aliases = is_built_in_visible(kServiceLabel, line.has_stream_labels(), line.get_dialect());
  std::erase_if(names_, [&](std::string_view name) {
    const auto is_excluded_by = [&](std::string_view excluded) {
      return is_label_named(name, excluded) ||
             (has_aliases && resolve_label_alias(name) == resolve_label_alias(excluded));
    };
    return is_label_named(name, line.get_sample_label()) ||
           (selection.mode == Mode::kAllExcept && std::ranges::any_of(selection.names, is_excluded_by));
  });
  std::ranges::sort(names_);
  names_.erase(std::ranges::unique(names_).begin(), names_.end());
}

const std::string& SeriesKeyBuilder::make_key(LogLine& line) {
  key_.clear();
  if (scan_.fails_on_error && !line.get_error().empty()) {
    const std::string_view details = line.get_label_value(kErrorDetailsLabel).substr(0, kMaxErrorDetailsBytes);
    key_.append(1, kErrorKeyPrefix).append("'").append(line.get_error()).append("'");
    return details.empty() ? key_ : key_.append(" (").append(repair_utf8(details)).append(")");
  }
  if (scan_.labels.mode == Mode::kNamed) {
    for (const std::string& name : scan_.labels.names) append_key_label(key_, name, line.get_label_value(name));
    return key_;
  }
  collect_names(line);
  for (const std::string_view name : names_) {
    const std::optional<std::string_view> value = line.find_label_value(name);
    if (value && (!value->empty() || scan_.dialect == logql::Dialect::kLoki)) {
      append_possibly_empty_label(key_, name, *value);
    }
  }
  return key_;
}

}  // namespace wintrail
