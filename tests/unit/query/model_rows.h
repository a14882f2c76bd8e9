// Random rows for the model of LogQL. A row remembers the members that its message was written from, so the model needs
// no parser, and shares no code with the engine's.
#pragma once

#include <map>
#include <optional>

#include "unit/query/test_cluster.h"

namespace wintrail::model {

inline constexpr int64_t kTimeSpanNs = 1'000'000;
inline constexpr const char* kRareId = "4bf92f3577b34da6";

using Labels = std::map<std::string, std::string>;

struct Member {
  std::string path;  // Nested keys are joined with '/'.
  std::string value;
  bool is_string = true;  // Otherwise `value` is JSON text.

  std::string get_label_name() const;
};

struct ModelRow {
  enum class Syntax : uint8_t { kPlain, kLogfmt, kJson, kTruncatedJson, kNoMessage };

  int64_t timestamp_ns = 0;  // Unique.
  std::string tenant;
  std::string service;
  std::string level;
  Labels stream;
  std::vector<Member> fields;
  Syntax syntax = Syntax::kPlain;
  std::vector<Member> members;
  std::string text;  // The message, or for kNoMessage the fields as JSON.
};

class ModelStore {
 public:
  // Only a store with `has_irregular_rows` has values that do not convert, repeated keys and truncated lines.
  ModelStore(TestCluster& cluster, bool has_irregular_rows)
      : cluster_(cluster), has_irregular_rows_(has_irregular_rows) {}

  // Rows of part format version 1 have no tenant and no stream labels.
  void insert_batch(uint64_t row_count);
  // In the order of their timestamps.
  const std::map<int64_t, ModelRow>& get_rows() const { return rows_; }

 private:
  ModelRow draw_source();
  void draw_fields(ModelRow& row);
  void draw_message(ModelRow& row);
  Member draw_member(const std::string& path);

  TestCluster& cluster_;
  bool has_irregular_rows_;
  std::map<int64_t, ModelRow> rows_;
};

}  // namespace wintrail::model
