// Two ways to find a line's timestamp, service, level and message among its leaves, for JsonLineEncoder. Both have:
//   LeafUse classify_leaf(ScannedLeaf&)        May rename the leaf, which is then at the top level.
//   bool finish_row(EncodedRow&, add_field)    Sets the four. Returns false to decline the line.
//   Field make_marker(MarkerWriter&, const EncodedRow&)    Follows finish_row.
#pragma once

#include "ingest/event_mapper.h"
#include "ingest/field_aliases.h"
#include "ingest/level.h"
#include "ingest/level_detection.h"
#include "ingest/object_scanner.h"
#include "part/collected_line.h"

namespace wintrail {

enum class LeafUse : uint8_t { kField, kRenamedField, kConsumed, kDeclined };

inline constexpr std::string_view kRawLevelName = "level_raw";

// Such a field may need an alias row.
[[gnu::always_inline]] inline bool has_service_name_path(std::string_view path) {
  return path.size() == std::string_view("service_name").size() && is_service_label(path);
}

struct RoleContext {
  EventMapper& mapper;
  TextArena& arena;
  std::string_view fallback_service;
  // The first `added_field_count` are set. One more is free, for the level.
  std::span<RenamedKey<std::string_view>> renamed_keys;
  size_t added_field_count = 0;
};

// For a line that has all four as strings under these very names, with a normalised level. No alias can outrank them.
class CanonicalRoles {
 public:
  explicit CanonicalRoles(const RoleContext& context) : mapper_(context.mapper) {}

  [[gnu::always_inline]] LeafUse classify_leaf(const ScannedLeaf& leaf) {
    if (!leaf.parent.empty()) return LeafUse::kField;
    if (const CoreRole role = find_core_role(leaf.key, std::equal_to()); role != kNoRole) {
      const bool is_first = std::exchange(values_[role], leaf.value).data() == nullptr;
      return is_first && leaf.type == FieldType::kString ? LeafUse::kConsumed : LeafUse::kDeclined;
    }
    return has_service_name_path(leaf.key) ? LeafUse::kDeclined : LeafUse::kField;
  }

  [[gnu::always_inline]] bool finish_row(EncodedRow& row, auto /*add_field*/) {
    const auto& [timestamp, service, level, message] = values_;
    if (message.empty() || !is_valid_service(service) || !is_level_name(level)) return false;
    const std::optional<int64_t> timestamp_ns = mapper_.parse_timestamp_text(timestamp);
    row = {timestamp_ns.value_or(0), service, level, message};
    return timestamp_ns.has_value();
  }

  [[gnu::always_inline]] Field make_marker(MarkerWriter& writer, const EncodedRow& row) const {
    return writer.make_canonical_marker(values_[kTimestampRole], row.timestamp_ns);
  }

 private:
  EventMapper& mapper_;
  CoreValues values_;
};

// For a line with a timestamp and a message, in which the first alias of each role is its best.
class AliasedRoles {
 public:
  explicit AliasedRoles(const RoleContext& context) : context_(context) {}

  [[gnu::always_inline]] LeafUse classify_leaf(ScannedLeaf& leaf) {
    Field field{leaf.key, leaf.value, leaf.type};
    if (!leaf.parent.empty()) {
      if (!may_be_alias_parent(leaf.parent)) return LeafUse::kField;
      field.path = context_.arena.join_padded(leaf.parent, leaf.key);
    }
    if (const FieldAlias* alias = kAliasTable.find_entry(field.path)) {
      if (const LeafUse use = classify_alias(field, *alias, leaf); use != LeafUse::kField) return use;
      // Every core name is an alias, and the encoder checks parents.
      if (has_core_first_key(field.path)) return LeafUse::kDeclined;
    }
    if (roles_[kLevelRole].alias == nullptr && !is_collected_) is_collected_ = marks_collected_line(field);
    return field.path == kRawLevelName || has_service_name_path(field.path) ? LeafUse::kDeclined : LeafUse::kField;
  }

  [[gnu::always_inline]] bool finish_row(EncodedRow& row, auto add_field) {
    const auto& [timestamp, service, level, message] = roles_;
    if (timestamp.alias == nullptr || message.alias == nullptr) return false;
    if (timestamp.has_rival && is_ambiguous_time_name(*timestamp.alias) && is_epoch_time(timestamp.field)) return false;
    const std::optional<int64_t> timestamp_ns =
        context_.mapper.parse_field_timestamp(timestamp.field, *timestamp.alias);
    row = {timestamp_ns.value_or(0), select_service(), level_,
           strip_line_terminator(message.field.value, *message.alias)};
    if (!timestamp_ns || row.service.empty() || row.message.empty()) return false;
    if (level.alias != nullptr) {
      if (appends_raw_level_) add_field(kRawLevelName, level.field.value);
      return !level.has_rival || !is_level_number(level.field.value);
    }
    if (level.has_rival || timestamp.alias->name == kSerilogTimeName) return false;
    if (!context_.mapper.detects_wrapped_levels()) return true;
    row.level = normalize_level(detect_line_level(row.message));
    if (row.level.empty()) return true;
    add_field("level", "");
    // A field at a greater depth may mark the line too.
    return is_collected_ || message.alias->name == "log";
  }

  [[gnu::always_inline]] Field make_marker(MarkerWriter& writer, const EncodedRow& row) const {
    const auto& [timestamp, service, level, message] = roles_;
    WrittenKeys keys{{timestamp.field.path, service.field.path, level.field.path, message.field.path},
                     {message.field.value.begin() + row.message.size(), message.field.value.end()},
                     context_.renamed_keys.first(context_.added_field_count + (has_raw_level_ ? 1 : 0))};
    if (has_raw_level_)
      context_.renamed_keys[context_.added_field_count] = {kRawLevelName, std::exchange(keys.paths[kLevelRole], {})};
    return writer.make_marker(keys, timestamp.field.value, row.timestamp_ns);
  }

 private:
  struct Role {
    const FieldAlias* alias = nullptr;
    Field field;
    // Another field has an alias of this role, and may count in place of this one or of none.
    bool has_rival = false;
  };

  [[gnu::always_inline]] LeafUse classify_alias(Field field, const FieldAlias& alias, ScannedLeaf& leaf) {
    Role& role = roles_[alias.role];
    if (alias.is_kept) {
      if (!has_expected_type(field, alias.role)) return LeafUse::kField;
      role.has_rival |= kept_service_.alias == &alias;
      if (kept_service_.alias == nullptr || &alias < kept_service_.alias) kept_service_ = {&alias, field};
      return LeafUse::kField;
    }
    if (alias.is_inferred || !alias.required_fields[0].empty() || (role.alias != nullptr && &alias > role.alias)) {
      role.has_rival = true;
      return LeafUse::kField;
    }
    if (role.alias != nullptr || !has_expected_type(field, alias.role)) return LeafUse::kDeclined;
    role.alias = &alias;
    role.field = field;
    if (alias.role != kLevelRole) return LeafUse::kConsumed;
    // FieldList::read_event moves this member behind the others.
    const bool is_core_value = field.type == FieldType::kString && field.path == kCoreNames[kLevelRole];
    bool is_consumed = false;
    // If the address of `field` escaped, copying it above would load words as a vector, which stalls store forwarding.
    Field level_field{field.path, field.value, field.type};
    level_ = FieldList::convert_level(level_field, is_consumed);
    has_raw_level_ = !is_consumed;
    appends_raw_level_ = is_core_value && !is_consumed;
    if (is_consumed || is_core_value) return LeafUse::kConsumed;
    leaf.key = kRawLevelName;
    return LeafUse::kRenamedField;
  }

  // The result is padded, or empty to decline the line.
  [[gnu::always_inline]] std::string_view select_service() const {
    const Role& service = roles_[kServiceRole];
    if (service.alias != nullptr) return service.field.value;
    if (service.has_rival) return {};
    std::string_view name = context_.mapper.get_default_service();
    if (name.empty() && kept_service_.alias != nullptr)
      return is_generic_container_name(kept_service_.field.value) ? "" : kept_service_.field.value;
    if (name.empty()) name = context_.fallback_service;
    context_.arena.reserve_bytes(name.size() + columnar::kPaddingBytes);
    return context_.arena.store_text(name);
  }

  const RoleContext& context_;
  std::array<Role, kNoRole> roles_;
  Role kept_service_;
  std::string_view level_;
  bool has_raw_level_ = false;
  bool appends_raw_level_ = false;
  bool is_collected_ = false;
};

}  // namespace wintrail
