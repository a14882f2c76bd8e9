#include "query/pipeline/version_1_rules.h"

#include <algorithm>
#include <charconv>

#include "common/units.h"
#include "query/logql/literals.h"
#include "query/template/version_1_functions.h"

namespace wintrail {
namespace {

using FilterKind = logql::LabelFilter::Kind;

struct SupportCheck {
  bool operator()(const logql::LabelFilter& filter) const {
    return filter.kind != FilterKind::kAddress && std::ranges::all_of(filter.operands, *this);
  }
  bool operator()(const logql::LineFilter& filter) const {
    return !filter.searches_fields && filter.address_ranges.empty();
  }
  bool operator()(const logql::LineFormatStage& stage) const { return is_version_1_template(stage.template_text); }
  bool operator()(const logql::LabelFormatStage& stage) const {
    return std::ranges::all_of(stage.assignments, [](const auto& assignment) {
      return !assignment.is_template || is_version_1_template(assignment.source);
    });
  }
  bool operator()(const logql::UnpackStage&) const { return false; }
  bool operator()(const logql::UnwrapStage&) const { return false; }
  bool operator()(const auto&) const { return true; }
};

}  // namespace

bool supports_version_1_rules(const logql::LogQuery& query) {
  return std::ranges::all_of(query.stages, [](const logql::Stage& stage) { return std::visit(SupportCheck(), stage); });
}

std::optional<double> parse_version_1_value(FilterKind kind, std::string_view value) {
  if (kind == FilterKind::kBytes) return try_parse_byte_count(value);
  if (kind == FilterKind::kDuration) return value.starts_with('+') ? std::nullopt : logql::parse_duration_ns(value);
  if (value.starts_with('+')) value.remove_prefix(1);
  double number = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
  return error == std::errc() && end == value.end() ? std::optional(number) : std::nullopt;
}

}  // namespace wintrail
