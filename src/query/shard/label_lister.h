#pragma once

#include "query/series_table.h"
#include "query/shard/granule_scanner.h"

namespace wintrail {

// Adds the names of labels to a table as series keys, in time linear in the size of the rows. The Loki dialect lists
// only stream labels, because Grafana selects the context of a line by every listed label.
class LabelLister {
 public:
  // The arguments must outlive the lister. It adds no name once `table` has `max_name_count`.
  LabelLister(GranuleScanner& scanner, SeriesTable& table, uint64_t max_name_count)
      : scanner_(scanner), table_(table), max_name_count_(max_name_count) {}

  void add_line_names(const LogLine& line);
  // For rows of the open granule, before any stage.
  void add_row_names(const RowList& rows);

 private:
  void add_name(std::string_view name);
  bool is_listed(std::string_view built_in_name, bool has_stream_labels) const;
  bool lists_fields() const;
  void add_service_name(bool has_stream_labels);

  GranuleScanner& scanner_;
  SeriesTable& table_;
  uint64_t max_name_count_;
};

}  // namespace wintrail
