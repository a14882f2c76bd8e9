// The values of Go templates, and Go's rules for printing and converting them.
#pragma once

#include <absl/time/time.h>

#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

namespace wintrail {

struct TemplateTime {
  absl::Time time;
  absl::TimeZone zone;
  bool prints_rfc3339 = false;  // As __timestamp__ does in the native dialect.
};

struct TemplateList;
struct TemplateMap;
using TemplateListPointer = std::shared_ptr<const TemplateList>;
using TemplateMapPointer = std::shared_ptr<const TemplateMap>;

// std::monostate is nil.
using TemplateValue = std::variant<std::monostate, bool, int64_t, double, std::string, TemplateTime,
                                   TemplateListPointer, TemplateMapPointer>;

struct TemplateList {
  std::vector<TemplateValue> elements;
  size_t byte_count = 0;  // See estimate_value_bytes.
};

struct TemplateMap {
  std::map<std::string, TemplateValue, std::less<>> members;
  TemplateValue default_value;  // Of a missing key.
  size_t byte_count = 0;        // See estimate_value_bytes.
};

// These set `byte_count`.
TemplateListPointer make_template_list(std::vector<TemplateValue> elements);
TemplateMapPointer make_template_map(TemplateMap map);

// The memory of a value with all that it contains. That is also about the most that its text takes.
size_t estimate_value_bytes(const TemplateValue& value);

bool is_true_value(const TemplateValue& value);
// Go's %v.
void append_template_value(std::string& output, const TemplateValue& value);
std::string convert_to_text(TemplateValue value);
// Go's %g with the fewest digits.
std::string format_shortest_float(double value);
// These give 0 for what is not a number.
int64_t convert_to_integer(const TemplateValue& value);
double convert_to_float(const TemplateValue& value);
// Returns the Go type, for messages.
std::string_view get_type_name(const TemplateValue& value);
// Returns container[key], or what a time's method of that name returns. Throws Failure(kBadRequest).
TemplateValue get_element(const TemplateValue& container, const TemplateValue& key);

}  // namespace wintrail
