// Tells which parser extracts a label from a line, for Loki's detected_fields.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

namespace wintrail {

struct LabelParser {
  std::string_view name;
  std::vector<std::string> json_path;  // Empty unless the label is a member of the line.
};

class LabelParsers {
 public:
  // `line` must outlive this. It has passed a json stage, which limits the size of its label names. If that
  // stage has set no error on a line that is not JSON, the line is the message of an event.
  LabelParsers(std::string_view line, bool has_json_error);

  // `label` is one that a query ending in `| json | logfmt` has parsed. Returns std::nullopt if it is no field of the
  // line, as when logfmt has found a pair inside a JSON string.
  std::optional<LabelParser> find_parser(std::string_view label);

 private:
  static constexpr size_t kNoParent = SIZE_MAX;

  struct Member {
    std::string key;
    size_t parent_index = kNoParent;
  };

  // Returns false at a syntax error.
  bool add_members(std::string_view object, size_t parent_index, const std::string& prefix, size_t depth);
  std::vector<std::string> get_path(size_t member_index) const;
  bool is_logfmt_label(std::string_view label);

  std::string_view line_;
  std::vector<Member> members_;
  absl::flat_hash_map<std::string, size_t> member_indexes_;  // By folded label name.
  bool is_json_ = false;
  bool has_json_error_;
  std::optional<absl::flat_hash_set<std::string>> logfmt_labels_;
};

}  // namespace wintrail
