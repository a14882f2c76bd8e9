#include "query/metric/key_operations.h"

#include <algorithm>
#include <utility>

#include "common/json_text.h"
#include "query/pipeline/label_names.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

bool is_same_label(std::string_view left, std::string_view right, logql::Dialect dialect) {
  return left == right ||
         (dialect == logql::Dialect::kNative && resolve_label_alias(left) == resolve_label_alias(right));
}

}  // namespace

std::string_view get_key_label(std::string_view key, std::string_view name, logql::Dialect dialect) {
  std::string_view found_value;
  const bool is_service = get_label_source(name) == LabelSource::kService;
  visit_key_labels(key, [&](std::string_view label_name, std::string_view value) {
    if (label_name == name || (is_service && found_value.empty() && is_same_label(label_name, name, dialect)))
      found_value = value;
  });
  return found_value;
}

std::string set_key_label(std::string_view key, std::string_view name, std::string_view value) {
  std::string result;
  visit_key_labels(key, [&](std::string_view label_name, std::string_view label_value) {
    if (label_name > name) append_key_label(result, name, std::exchange(value, {}));
    if (label_name != name) append_key_label(result, label_name, label_value);
  });
  append_key_label(result, name, value);
  return result;
}

void project_key(std::string_view key, const logql::Grouping& grouping, logql::Dialect dialect, std::string& output) {
  output.clear();
  if (!grouping.is_without) {
    for (const std::string& name : grouping.names) append_key_label(output, name, get_key_label(key, name, dialect));
    return;
  }
  visit_key_labels(key, [&](std::string_view name, std::string_view value) {
    const auto is_excluded_by = [&](const std::string& listed) { return is_same_label(listed, name, dialect); };
    if (std::ranges::none_of(grouping.names, is_excluded_by)) append_key_label(output, name, value);
  });
}

std::string describe_key(std::string_view key) {
  std::string text = "{";
  visit_key_labels(key, [&](std::string_view name, std::string_view value) {
    append_json_string(text.append(text.size() > 1 ? ", " : "").append(name).append("="), value);
  });
  return text + '}';
}

}  // namespace wintrail
