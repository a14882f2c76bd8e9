// The members of a native line. No two have one key, and a filter finds each under the name that the line shows.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <forward_list>

#include "query/pipeline/log_line.h"

namespace wintrail {

struct ShownFields {
  // With `reserves_provenance_keys`, no field has the key _shard or _block. The values refer to `line`.
  ShownFields(const LogLine& line, bool reserves_provenance_keys);
  ShownFields(const ShownFields&) = delete;

  // Returns the value of the last field whose shown path has the label name `name`.
  std::optional<std::string_view> find_value(std::string_view name) const;

  // The keys and values of the service, the level and the message.
  std::array<std::pair<std::string_view, std::string_view>, 3> built_ins;
  absl::InlinedVector<Field, 32> fields;
  std::forward_list<std::string> texts;  // The changed paths.
};

}  // namespace wintrail
