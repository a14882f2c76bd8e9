#include "query/pipeline/series_key_builder.h"

#include <algorithm>

#include "common/utf8.h"
#include "query/series_key.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Mode = LabelSelection::Mode;

constexpr std::string_view kParserErrorSuffix = "ParserErr";
constexpr size_t kMaxErrorDetailsBytes = 200;

bool is_alias(std::string_view name, std::string_view other_name, const LogLine& line) {
  return is_built_in_visible(kServiceLabel, line.has_stream_labels(), line.get_dialect()) && name != other_name &&
         resolve_label_alias(name) == resolve_label_alias(other_name);
}

}  // namespace

bool SeriesKeyBuilder::is_excluded(std::string_view name, const LogLine& line) const {
  if (is_label_named(name, line.get_sample_label())) return true;
  if (scan_.labels.mode != Mode::kAllExcept) return false;
  WorkGuard::count_work((scan_.labels.names.size() + scan_.labels.later_excluded_names.size()) * name.size());
  return std::ranges::any_of(scan_.labels.names, [&](std::string_view excluded) {
    return is_label_named(name, excluded) || line.is_shown_as(name, excluded) || is_alias(name, excluded, line);
  });
}

// A line can have 100,000 labels, so only those that the scan names are looked up.
void SeriesKeyBuilder::collect_labels(LogLine& line) {
  const LabelSelection& selection = scan_.labels;
  const bool includes_fields =
      selection.mode == Mode::kAllExcept || (selection.includes_metadata && line.has_stream_labels());
  labels_.clear();
  for (const Label& label : line.get_labels()) {
    if (!label.is_listed() || (!includes_fields && label.origin == Label::Origin::kField && !label.is_parsed)) continue;
    labels_.push_back({label.name, labels_.size(), label.find_value()});
  }
  const auto add_named_label = [&](std::string_view name) {
    labels_.push_back({name, labels_.size(), line.find_label_value(name)});
  };
  add_named_label(selection.uses_service_alias ? kServiceAliasLabel : kServiceLabel);
  // Where `level` is not built in, the loop has taken it if it belongs to the key.
  if (is_built_in_visible(kLevelLabel, line.has_stream_labels(), line.get_dialect())) {
    add_named_label(kLevelLabel);
  }
  if (selection.mode == Mode::kStream) std::ranges::for_each(selection.names, add_named_label);
  std::ranges::sort(labels_, {}, [](const KeyLabel& label) { return std::pair(label.name, ~label.index); });
  labels_.erase(std::ranges::unique(labels_, {}, &KeyLabel::name).begin(), labels_.end());
}

const std::string& SeriesKeyBuilder::make_key(LogLine& line) {
  key_.clear();
  if (scan_.fails_on_error && !line.get_error().empty() &&
      !(scan_.counts_parser_errors && line.get_error().ends_with(kParserErrorSuffix))) {
    const std::string_view details = line.get_label_value(kErrorDetailsLabel).substr(0, kMaxErrorDetailsBytes);
    key_.append(1, kErrorKeyPrefix).append("'").append(line.get_error()).append("'");
    return details.empty() ? key_ : key_.append(" (").append(repair_utf8(details)).append(")");
  }
  if (scan_.labels.mode == Mode::kNamed) {
    for (const std::string& name : scan_.labels.names) append_key_label(key_, name, line.get_label_value(name));
    return key_;
  }
  collect_labels(line);
  for (const auto& [name, index, value] : labels_) {
    if (value && (!value->empty() || scan_.dialect == logql::Dialect::kLoki) && !is_excluded(name, line)) {
      const bool is_marked = std::ranges::any_of(
          scan_.labels.later_excluded_names, [&](std::string_view excluded) { return is_alias(name, excluded, line); });
      append_possibly_empty_label(key_, is_marked ? std::string(name) + kAliasMark : name, *value);
    }
  }
  return key_;
}

}  // namespace wintrail
