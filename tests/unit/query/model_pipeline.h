// Random LogQL pipelines. Each is drawn as text and as functions that say what the text means, as docs/logql.md does.
#pragma once

#include <functional>
#include <set>

#include "unit/query/model_rows.h"

namespace wintrail::model {

struct ModelQuery;

struct ModelLine {
  ModelLine(const ModelRow& stored_row, const ModelQuery& running_query);

  // With built-in labels.
  std::optional<std::string> find_value(const std::string& name) const;
  std::string get_value(const std::string& name) const { return find_value(name).value_or(""); }
  bool is_null_field(const std::string& name) const { return fields.contains(name) && fields.at(name) == "null"; }
  // Returns true if the label has kept its name.
  bool add_parsed_label(std::string name, const std::string& value, bool replaces_parsed_label = false);
  void remove_label(const std::string& name);

  const ModelRow& row;
  const ModelQuery& query;
  std::string text;
  bool is_text_derived;
  bool has_run_parser = false;
  // Absent once dropped.
  std::optional<std::string> service;
  std::optional<std::string> level;
  // No name is in two of these.
  Labels stream;
  Labels fields;
  Labels parsed;
  std::set<std::string> parsed_field_names;  // Those that `json` has found in an event.
  std::set<std::string> message_names;       // The parsed labels that have the message of an event.
  double sample = 0;
};

using ModelStage = std::function<bool(ModelLine&)>;

struct ModelQuery {
  // Returns std::nullopt if the row is of another tenant, or a stage discards it.
  std::optional<ModelLine> run_stages(const ModelRow& row) const;

  std::string tenant;
  bool is_loki = false;
  std::string text;
  std::vector<ModelStage> stages;
  std::set<std::string> read_names;  // By stages, and by the grouping if is_grouped.
  std::set<std::string> grouping_names;
  std::set<std::string> kept_names;
  bool is_grouped = false;  // The range aggregation has, or takes over, a `by` clause.
  std::string sample_name;
};

// With `has_unwrap`, the pipeline ends with an unwrap stage and its filters.
ModelQuery draw_query(SeededRandom& random, bool has_unwrap);

}  // namespace wintrail::model
