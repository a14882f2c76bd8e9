#include "query/shard/label_reader.h"

#include <array>
#include <functional>

#include "part/event_marker.h"
#include "part/service_key.h"
#include "query/shard/capture_columns.h"
#include "query/shard/format_columns.h"
#include "query/shard/message_columns.h"

namespace wintrail {
namespace {

constexpr std::array<uint32_t, 2> kConstantCodes = {kAbsentCode, 1};
constexpr std::array<std::string_view, 2> kSpecialValues = {"", kUndecidedValue};
constexpr LabelColumn kAbsentColumn{{{}, std::span(kConstantCodes).first(1)}, std::span(kSpecialValues).first(1)};
constexpr LabelColumn kUndecidedColumn{{{}, std::span(kConstantCodes).last(1)}, kSpecialValues};

// Each key costs a pass over the granule, so with more than this it is cheaper to read rows.
constexpr size_t kMaxKeyCount = 16;
constexpr uint64_t kColumnCostNs = 2000;
constexpr uint64_t kValueCostNs = 20;

// Makes `column` absent where its field is not the label of its name. find_first_block(service_key, value) returns the
// first block in which it is.
LabelColumn remove_displaced_fields(OpenGranule& granule, const LabelColumn& column, auto find_first_block) {
  const std::span stored_codes = granule.expand_entries(column.codes, EntryKind::kRow);
  const std::span codes = granule.allocate_array<uint32_t>(granule.get_index().row_count);
  const RowRange rows = granule.get_rows();
  bool is_changed = false;
  for (const ServiceRun& run : granule.get_index().runs) {
    std::optional<uint32_t> previous_code;
    BlockNumber first_block;
    for (uint32_t row = std::max(run.first_row, rows.first); row < std::min(run.first_row + run.row_count, rows.end);
         ++row) {
      const uint32_t code = stored_codes[row];
      if (std::exchange(previous_code, code) != code) {
        const std::string_view value = column.values[code];
        first_block = value == kUndecidedValue ? BlockNumber() : find_first_block(run.service, value);
      }
      const bool is_displaced =
          first_block > granule.get_part().logged.blocks.first && first_block > granule.read_block(row);
      codes[row] = is_displaced ? kAbsentCode : code;
      is_changed |= is_displaced;
    }
  }
  granule.get_slice().add_cost(kValueCostNs * rows.size());
  return is_changed ? LabelColumn{{EntryKind::kRow, codes}, column.values} : column;
}

}  // namespace

LabelColumn get_absent_column() { return kAbsentColumn; }
LabelColumn get_undecided_column() { return kUndecidedColumn; }

LabelColumn read_stored_column(OpenGranule& granule, const ColumnKey& key) {
  const std::optional<Column> stored = granule.get_reader().read_column(key);
  if (!stored) return kUndecidedColumn;
  granule.get_slice().add_cost(kColumnCostNs + (kValueCostNs * stored->values.size()) + stored->codes.size());
  return {{stored->entry_kind, stored->codes}, stored->values};
}

EntryValues<bool> read_trait_presence(OpenGranule& granule, uint8_t traits) {
  return granule.map_entries(EntryValues<uint8_t>{EntryKind::kRecord, granule.get_reader().read_record_traits()},
                             [=](uint8_t record_traits) { return (record_traits & traits) != 0; });
}

EntryValues<bool> read_stream_presence(OpenGranule& granule) {
  static constexpr bool kFalse = false;
  if (!granule.get_index().traits.has_stream_label) return {{}, {&kFalse, 1}};
  const std::span presence = read_trait_presence(granule, kHasStreamLabel).values;
  if (std::ranges::find(presence, false) == presence.end()) return {{}, presence.first(1)};
  return {EntryKind::kRecord, presence};
}

LabelReader::LabelReader(OpenGranule& granule, const LabelReference& label) : granule_(granule), label_(label) {
  if (label.format || granule.get_part().is_label_in_index(label, &granule.get_match())) return;
  granule.get_slice().add_cost(kColumnCostNs);
  if (label.raw_source_code &&
      !granule.get_reader().find_columns(ColumnSource::kFields, *label.raw_source_code).empty()) {
    add_rank({.unparsed_rows = kUndecidedColumn});
    return;
  }

  const ColumnParser* const member_parser = label.find_member_parser();
  bool has_irregular_member = false;
  std::string buffer;
  bool has_folded_name = false;
  Rank stream_labels{.has_stream_labels = true};
  Rank fields;
  for (ColumnKey key : granule.get_reader().find_columns(ColumnSource::kFields, label.name_code)) {
    const std::string_view name = get_field_label_name(key.path, buffer);
    if (is_event_marker(key.path)) continue;
    // The json stage may give such a field another name.
    has_irregular_member |= member_parser != nullptr && !is_stream_label(key.path) && !has_plain_path(key);
    if (!is_label_named(name, label.name)) continue;
    has_folded_name |= name != label.name;
    key.path = granule.copy_text(key.path);  // The next find_columns overwrites it.
    (is_stream_label(key.path) ? stream_labels : fields).keys.push_back(key);
  }
  // A stream label hides only the fields with exactly its name.
  if (has_folded_name) std::ranges::move(std::exchange(fields.keys, {}), std::back_inserter(stream_labels.keys));
  const bool has_stored_key = !stream_labels.keys.empty() || !fields.keys.empty();
  if (has_irregular_member) {
    add_rank({.unparsed_rows = kUndecidedColumn});
    return;
  }
  // A restored member yields to the message's JSON. It replaces a built-in label, and with an expression also a field.
  const auto has_top_rank = [&](const ColumnParser& parser) {
    return !parser.restores_members || label.source != LabelSource::kField || (has_stored_key && !parser.paths.empty());
  };
  for (const auto& parser : label.parsers) {
    if (has_top_rank(*parser)) add_rank({.unparsed_rows = find_event_member_rows(granule, *parser, label.name)});
  }
  add_rank(std::move(stream_labels));
  add_rank(std::move(fields));
  for (const auto& parser : label.parsers) {
    if (parser->captures) {
      add_rank({.parser = parser.get(), .computed = read_capture_column(granule, *parser->captures, label.name)});
      continue;
    }
    if (!parser->paths.empty() && !parser->paths.contains(label.name)) continue;
    add_rank({find_parsed_keys(granule, *parser, label.name), parser.get(),
              find_unparsed_rows(granule, *parser, label.name)});
    if (!has_top_rank(*parser)) add_rank({.unparsed_rows = find_event_member_rows(granule, *parser, label.name)});
  }
  // Labels whose names only fold to one name do not conflict, so the parsed one is the last and takes precedence.
  const auto may_replace_stored_label = [&](const Rank& rank) {
    return rank.parser != nullptr && (has_folded_name || !std::ranges::all_of(rank.keys, has_plain_path));
  };
  if ((has_stored_key || label.is_computed()) && std::ranges::any_of(ranks_, may_replace_stored_label))
    ranks_ = {Rank{.unparsed_rows = kUndecidedColumn}};
}

void LabelReader::add_rank(Rank rank) {
  if (!rank.keys.empty() || rank.unparsed_rows.values.size() > 1 || rank.computed) ranks_.push_back(std::move(rank));
}

const ColumnKey* LabelReader::find_only_key() const {
  if (ranks_.size() != 1 || ranks_[0].keys.size() != 1 || label_.source != LabelSource::kField ||
      label_.name == kErrorLabel) {
    return nullptr;
  }
  return ranks_[0].parser == nullptr || has_plain_path(ranks_[0].keys[0]) ? ranks_[0].keys.data() : nullptr;
}

bool LabelReader::has_absent_rows(const LabelColumn& column) const {
  const RowRange entries = granule_.get_defined_entries(column.codes);
  return std::ranges::count(column.codes.values.subspan(entries.first, entries.size()), kAbsentCode) > 0;
}

LabelColumn LabelReader::read_column() {
  if (label_.format) return read_format_column(granule_, *label_.format);
  LabelColumn column = get_absent_column();
  const auto add_layer = [&](auto read_layer) {
    if (has_absent_rows(column)) column = overlay_column(column, read_layer());
  };
  for (const auto& parser : label_.parsers) {
    if (label_.name == kErrorLabel) add_layer([&] { return read_parser_errors(granule_, *parser); });
  }
  bool needs_stream_role = label_.name == kServiceLabel || label_.name == kLevelLabel || label_.hides_parsed_service;
  for (const Rank& rank : ranks_) {
    if (rank.parser != nullptr && std::exchange(needs_stream_role, false)) {
      add_layer([&] { return read_built_in_column(/*is_stream_role=*/true); });
    }
    add_layer([&] { return read_rank_column(rank); });
  }
  if (label_.source != LabelSource::kField) add_layer([&] { return read_built_in_column(/*is_stream_role=*/false); });
  return column;
}

LabelColumn LabelReader::read_rank_column(const Rank& rank) {
  if (rank.computed) return *rank.computed;
  if (rank.keys.size() > kMaxKeyCount) return kUndecidedColumn;
  LabelColumn result = rank.unparsed_rows;
  const ColumnParser* const member_parser = label_.find_member_parser();
  for (const ColumnKey& key : rank.keys) {
    const bool is_field = rank.parser == nullptr && !is_stream_label(key.path);
    LabelColumn column;
    if (is_field && member_parser != nullptr) {
      column = read_member_column(granule_, *member_parser, key, member_parser == label_.parsers[0].get());
    } else {
      column =
          rank.parser == nullptr ? read_stored_column(granule_, key) : read_parsed_column(granule_, *rank.parser, key);
    }
    if (rank.parser == nullptr && label_.source != LabelSource::kField) {
      column.codes = granule_.map_entries(
          column.codes, [&](uint32_t code) { return column.values[code].empty() ? kAbsentCode : code; });
    }
    if (rank.parser == nullptr && label_.is_routing_label) {
      const uint32_t* const stored_codes = column.codes.values.data();
      column = remove_displaced_fields(granule_, column, [](std::string_view service_key, std::string_view value) {
        return BlockNumber(value.empty() || value == get_key_service(service_key) ? 0 : UINT64_MAX);
      });
      // A renamed stream label still displaces the fields of its stored name.
      if (!is_field && column.codes.values.data() != stored_codes) return kUndecidedColumn;
    } else if (is_field && label_.name == kServiceAliasLabel) {
      column =
          remove_displaced_fields(granule_, column, std::bind_front(&OpenGranule::find_first_alias_block, &granule_));
    }
    if (is_field && label_.ignores_stream_fields) {
      const LabelColumn services = read_built_in_column(/*is_stream_role=*/false);
      const uint32_t placeholder_code =
          std::ranges::find(services.values, kPlaceholderService) - services.values.begin();
      const EntryValues<bool> is_displaced = granule_.combine_entries(
          services.codes, read_stream_presence(granule_),
          [=](uint32_t code, bool has_stream_labels) { return has_stream_labels && code != placeholder_code; });
      column.codes = granule_.combine_entries(
          column.codes, is_displaced, [](uint32_t code, bool displaces) { return displaces ? kAbsentCode : code; });
    }
    // A parsed label replaces a stream label that is only a placeholder.
    if (rank.has_stream_labels && ranks_.back().parser != nullptr) {
      const std::span values = granule_.allocate_array<std::string_view>(column.values.size());
      std::ranges::replace_copy(column.values, values.begin(), std::string_view(kPlaceholderService), kUndecidedValue);
      column.values = values;
    }
    result = overlay_column(result, column, /*is_conflict_undecided=*/true);
  }
  if (rank.parser != nullptr || label_.name != kLevelLabel || label_.dialect != logql::Dialect::kNative) return result;
  if (std::ranges::count(result.values, kUndecidedValue) > 0) return kUndecidedColumn;
  // The stored label only hides a parsed one. Its value is the normalised level.
  const LabelColumn levels = read_built_in_column(/*is_stream_role=*/false);
  const auto select_level = [](uint32_t code, uint32_t level) { return code == kAbsentCode ? kAbsentCode : level; };
  return {granule_.combine_entries(result.codes, levels.codes, select_level), levels.values};
}

LabelColumn LabelReader::read_built_in_column(bool is_stream_role) {
  const Granule& index = granule_.get_index();
  std::optional<EntryValues<bool>> is_hidden;
  if (index.traits.has_stream_label && !label_.hides_parsed_service &&
      (is_stream_role || !is_built_in_visible(label_.name, true, label_.dialect))) {
    is_hidden = read_stream_presence(granule_);
    if (!is_hidden->scope) return kAbsentColumn;
  }
  // A parsed level also keeps its name on an event, and beside a detected level.
  if (is_stream_role && label_.name == kLevelLabel && label_.dialect == logql::Dialect::kLoki) return kAbsentColumn;
  if (is_stream_role && label_.name == kLevelLabel && index.traits.has_level_key) {
    is_hidden = read_trait_presence(granule_, kHasStreamLabel | kHasLevelField);
  }
  const bool is_service = label_.source == LabelSource::kService;
  const std::span<const ServiceRun> runs = granule_.get_runs();
  const std::span values =
      granule_.allocate_array<std::string_view>(1 + (is_service ? runs.size() : index.levels.size()));
  values[kAbsentCode] = {};
  for (size_t code = 1; code < values.size(); ++code) {
    values[code] = is_service ? get_key_service(runs[code - 1].service)
                              : get_level_label_value(label_.name, index.levels[code - 1]);
  }
  LabelColumn column{kUndecidedColumn.codes, values};
  if (values.size() > 2 && is_service) {
    const std::span codes = granule_.allocate_array<uint32_t>(index.row_count);
    for (uint32_t code = 0; const ServiceRun& run : runs) std::fill_n(&codes[run.first_row], run.row_count, ++code);
    column.codes = {EntryKind::kRow, codes};
  } else if (values.size() > 2) {
    column.codes =
        granule_.map_entries(EntryValues<uint8_t>{EntryKind::kRow, granule_.get_reader().read_level_indexes()},
                             [](uint8_t level) { return level + 1U; });
  }
  if (is_stream_role) {
    const std::string_view missing = is_service ? kPlaceholderService : "";
    const uint32_t missing_code = std::ranges::find(values.subspan(1), missing) - values.begin();
    column.codes =
        granule_.map_entries(column.codes, [=](uint32_t code) { return code == missing_code ? kAbsentCode : code; });
  }
  if (is_hidden) {
    column.codes = granule_.combine_entries(column.codes, *is_hidden,
                                            [](uint32_t code, bool hides) { return hides ? kAbsentCode : code; });
  }
  return column;
}

LabelColumn LabelReader::overlay_column(const LabelColumn& upper, const LabelColumn& lower,
                                        bool is_conflict_undecided) {
  if (upper.values.size() == 1) return lower;
  if (lower.values.size() == 1) return upper;
  const auto offset = static_cast<uint32_t>(upper.values.size());
  const std::span values = granule_.allocate_array<std::string_view>(offset + lower.values.size());
  std::ranges::copy(lower.values, std::ranges::copy(upper.values, values.begin()).out);
  values[offset + kAbsentCode] = is_conflict_undecided ? kUndecidedValue : "";
  return {granule_.combine_entries(upper.codes, lower.codes,
                                   [=](uint32_t upper_code, uint32_t lower_code) {
                                     if (lower_code == kAbsentCode) return upper_code;
                                     if (upper_code == kAbsentCode) return offset + lower_code;
                                     return is_conflict_undecided ? offset + kAbsentCode : upper_code;
                                   }),
          values};
}

}  // namespace wintrail
