#include "query/pipeline/version_1_rules.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace wintrail {
namespace {

// Version 1 replaces the other characters of a name.
bool is_ascii_name(const std::string& name) { return std::ranges::all_of(name, absl::ascii_isascii); }

bool supports_filter(const logql::LabelFilter& filter) {
  if (!filter.operands.empty()) return std::ranges::all_of(filter.operands, supports_filter);
  return filter.kind == logql::LabelFilter::Kind::kText && is_ascii_name(filter.name);
}

}  // namespace

bool supports_version_1_rules(const logql::LogQuery& query) {
  return std::ranges::all_of(query.stages, [](const logql::Stage& stage) {
    if (const auto* filter = std::get_if<logql::LabelFilter>(&stage)) return supports_filter(*filter);
    const auto* filter = std::get_if<logql::LineFilter>(&stage);
    return filter != nullptr && !filter->searches_fields && filter->address_ranges.empty();
  });
}

bool supports_version_1_rules(const LabelSelection& labels) {
  return (labels.mode == LabelSelection::Mode::kNamed || labels.mode == LabelSelection::Mode::kStream) &&
         std::ranges::all_of(labels.names, is_ascii_name);
}

void request_version_1_rules(ShardQueryRequest& request) {
  if (request.log_scan) request.log_scan->uses_version_1_rules = true;
  for (CountScan& scan : request.count_scans) scan.uses_version_1_rules = true;
}

bool is_from_version_1_gateway(const ShardQueryRequest& request) {
  return request.log_scan ? request.log_scan->max_bytes == 0
                          : std::ranges::none_of(request.count_scans, &CountScan::accepts_bucket_logs);
}

}  // namespace wintrail
