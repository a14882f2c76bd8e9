// The members of the JSON object that ingest has made a row of, as the json stage reads them under
// LabelRules::kCurrent. They get the labels that the object's text would give.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "part/event_marker.h"
#include "query/pipeline/extractors.h"

namespace wintrail {

// True if the json stage skips a member with this stored type and value: a null, an array or an object.
inline bool is_skipped_member(FieldType type, std::string_view value) {
  return type == FieldType::kJson && (value == "null" || value.starts_with('[') || value.starts_with('{'));
}

// False only if no event with `marker` has a member with the label `name`, other than a field under its stored name,
// and the service or level under the name of its built-in label.
bool may_restore_label(const EventMarker& marker, std::string_view name);

// For the stage of one plan. Reuses its memory from line to line.
class EventMembers {
 public:
  // Adds the labels of a nested object's JSON text, whose key is given.
  using ObjectParser = absl::FunctionRef<void(std::string_view key, std::string_view text)>;

  // The other methods describe this line.
  void load_event(LogLine& line);

  // Precedes the parsing of the message, so that a skipped member takes no name from it.
  void hide_skipped_members();
  // If the message is JSON itself, the members are a shipper's envelope, which must not tell series apart. Then only
  // those that the query names become labels.
  void add_labels(const ParserHints& hints, bool is_message_json, ObjectParser parse_object);

  // Returns the event as a JSON object. The fields that are no members follow under their stored names.
  std::string_view format_object();
  // Returns what the top-level `key` stands for although the event has no such member.
  std::optional<std::string_view> find_alias(std::string_view key, bool is_message_json) const;

 private:
  struct Member {
    Field field;                    // With the path that the event had.
    const Field* stored = nullptr;  // Null if it was taken for `role`.
    CoreRole role = kNoRole;
  };

  void add_core_members(bool has_core_name);
  // Returns the path that `field` had in the event, or std::nullopt if it is no member.
  std::optional<std::string_view> restore_path(const Field& field);
  // Returns false if the field's own label does not stand for `member`.
  bool mark_field_label(const Member& member, std::string_view name, Label& label);

  LogLine* line_ = nullptr;
  absl::flat_hash_map<std::string, EventMarker> markers_;  // By path.
  const EventMarker* marker_ = nullptr;                    // Null for a row of an earlier format.
  std::vector<Member> members_;
  std::vector<const Field*> unlisted_fields_;  // Those that ingest has renamed or added.
  std::vector<Label*> field_labels_;
  std::vector<std::pair<const Member*, std::string_view>> unlabeled_members_;  // With their keys.
  absl::flat_hash_map<std::string_view, std::string_view> first_paths_;        // By label name.
  std::string buffer_;
};

}  // namespace wintrail
