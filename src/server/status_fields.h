// Reads the fields of a /api/v1/status document. A field that is absent or of another type reads as empty, because an
// earlier release has fewer fields, and an unknown count is null.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>

namespace wintrail::status_fields {

inline const boost::json::value& get_field(const boost::json::value& object, std::string_view key) {
  static const boost::json::value null_value;
  const boost::json::value* value = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  return value != nullptr ? *value : null_value;
}

// False for an absent field.
inline bool is_null(const boost::json::value& object, std::string_view key) {
  return object.is_object() && object.get_object().contains(key) && object.at(key).is_null();
}

inline bool get_flag(const boost::json::value& object, std::string_view key) { return get_field(object, key) == true; }

inline uint64_t get_count(const boost::json::value& object, std::string_view key) {
  boost::json::error_code ignored_error;
  return get_field(object, key).to_number<uint64_t>(ignored_error);
}

inline std::string get_text(const boost::json::value& object, std::string_view key) {
  const boost::json::string* text = get_field(object, key).if_string();
  return text != nullptr ? std::string(*text) : "";
}

inline const boost::json::array& get_array(const boost::json::value& object, std::string_view key) {
  static const boost::json::array empty_array;
  const boost::json::array* array = get_field(object, key).if_array();
  return array != nullptr ? *array : empty_array;
}

}  // namespace wintrail::status_fields
