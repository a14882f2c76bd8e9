#include "query/metric/key_operations.h"

#include <algorithm>
#include <utility>

#include "common/json_text.h"
#include "common/utf8.h"
#include "query/logql/literals.h"
#include "query/pipeline/label_names.h"
#include "query/series_key.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

constexpr size_t kMaxDescribedValueBytes = 1024;
constexpr size_t kMaxDescriptionBytes = 4096;

std::string_view remove_alias_mark(std::string_view name) {
  return name.substr(0, name.size() - (name.ends_with(kAliasMark) ? 1 : 0));
}

// True if `name` is an alias of the label `label_name` of a key.
bool is_alias(std::string_view label_name, std::string_view name, bool has_aliases) {
  return (has_aliases || label_name.ends_with(kAliasMark)) &&
         resolve_label_alias(remove_alias_mark(label_name)) == resolve_label_alias(name);
}

std::string_view find_label_value(std::string_view key, std::string_view name, bool has_aliases) {
  WorkGuard::count_work(key.size());
  std::string_view found_value;
  const bool is_service = get_label_source(name) == LabelSource::kService;
  visit_key_labels(key, [&](std::string_view label_name, std::string_view value) {
    if (remove_alias_mark(label_name) == name ||
        (is_service && found_value.empty() && is_alias(label_name, name, has_aliases))) {
      found_value = value;
    }
  });
  return found_value;
}

}  // namespace

std::string_view get_key_label(std::string_view key, std::string_view name, const EvaluationContext& context) {
  return find_label_value(key, name, /*has_aliases=*/context.dialect == logql::Dialect::kNative);
}

std::string set_key_label(std::string_view key, std::string_view name, std::string_view value) {
  WorkGuard::count_work(key.size() + value.size());
  std::string result;
  visit_key_labels(key, [&](std::string_view label_name, std::string_view label_value) {
    if (label_name > name) append_key_label(result, name, std::exchange(value, {}));
    if (remove_alias_mark(label_name) != name) append_key_label(result, label_name, label_value);
  });
  append_key_label(result, name, value);
  return result;
}

void project_key(std::string_view key, const logql::Grouping& grouping, const EvaluationContext& context,
                 std::string& output) {
  output.clear();
  const bool has_aliases = context.dialect == logql::Dialect::kNative;
  const auto is_named = [&](std::string_view name, std::string_view listed) {
    return is_label_named(name, listed) || (has_aliases && is_extracted_name(name, listed));
  };
  if (!grouping.is_without) {
    for (const std::string& listed : grouping.names) {
      std::string_view found_value = find_label_value(key, listed, has_aliases && !grouping.has_resolved_names);
      if (found_value.empty() && !grouping.has_resolved_names) {
        visit_key_labels(key, [&](std::string_view name, std::string_view value) {
          if (is_named(name, listed)) found_value = value;
        });
      }
      append_key_label(output, listed, found_value);
    }
    return;
  }
  visit_key_labels(key, [&](std::string_view name, std::string_view value) {
    WorkGuard::count_work(grouping.names.size() * name.size());
    const auto is_excluded_by = [&](const std::string& listed) {
      return is_named(name, listed) || is_alias(name, listed, has_aliases);
    };
    if (std::ranges::none_of(grouping.names, is_excluded_by)) append_key_label(output, name, value);
  });
}

void remove_alias_marks(std::string& key) {
  if (key.find(kAliasMark) == std::string::npos) return;
  const std::string marked_key = std::exchange(key, {});
  visit_key_labels(marked_key, [&](std::string_view name, std::string_view value) {
    append_possibly_empty_label(key, remove_alias_mark(name), value);
  });
}

std::string describe_key(std::string_view key) {
  std::string text = "{";
  visit_key_labels(key, [&](std::string_view name, std::string_view value) {
    if (text.size() > kMaxDescriptionBytes) return;
    append_json_string(text.append(text.size() > 1 ? ", " : "").append(name).append("="),
                       repair_utf8(value.substr(0, kMaxDescribedValueBytes)));
  });
  return text + '}';
}

}  // namespace wintrail
