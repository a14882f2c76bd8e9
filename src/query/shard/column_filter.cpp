#include "query/shard/column_filter.h"

#include <array>
#include <cmath>
#include <cstring>

#include "query/logql/literals.h"
#include "query/shard/message_columns.h"

namespace wintrail {
namespace {

using FilterKind = logql::LabelFilter::Kind;

constexpr uint64_t kValueCostNs = 30;
// A dictionary of this size is evaluated only for the values of rows that are still candidates.
constexpr size_t kMinLazyValueCount = 128;

Verdict make_verdict(bool is_accepted) { return is_accepted ? Verdict::kAccepted : Verdict::kRejected; }

// A conditional on captured values would select between their addresses, which does not vectorise.
Verdict select_verdict(bool condition, Verdict if_true, Verdict if_false) { return condition ? if_true : if_false; }

Verdicts simplify_verdicts(const OpenGranule& granule, Verdicts verdicts) {
  const RowRange entries = granule.get_defined_entries(verdicts);
  const Verdict* first = &verdicts.values[entries.first];
  return std::memcmp(first, first + 1, entries.size() - 1) == 0 ? make_uniform_verdicts(*first) : verdicts;
}

Verdict evaluate_value(const ColumnFilter& filter, std::string_view value) {
  if (value == kUndecidedValue) return Verdict::kUndecided;
  if (filter.line_predicate) return make_verdict(filter.line_predicate->matches_message(value));
  if (!filter.predicate) {
    if (value.empty()) return Verdict::kRejected;
    return logql::parse_label_value(filter.kind, value) ? Verdict::kAccepted : Verdict::kUndecided;
  }
  if (!filter.predicate->matches_value(value)) return Verdict::kRejected;
  return filter.predicate->is_invalid_value(value) ? Verdict::kUndecided : Verdict::kAccepted;
}

// To a filter on a quantity or an address, a label that a parser has left empty is not absent.
bool is_empty_value_undecided(const ColumnFilter& filter, bool is_absent) {
  const ColumnParsers& parsers = filter.label.parsers;
  return (!parsers.empty() || filter.label.format) && filter.predicate &&
         (filter.predicate->may_set_error() || filter.kind == FilterKind::kAddress) &&
         (!is_absent || (!parsers.empty() && !parsers[0]->paths.empty()));
}

std::optional<Verdicts> evaluate_stored_numbers(OpenGranule& granule, const ColumnFilter& filter,
                                                const ColumnKey& key) {
  const double bound = filter.number;
  const auto evaluate_number = [&](double number) {
    return make_verdict(!filter.predicate || filter.predicate->matches_number(number));
  };
  const Verdict less = evaluate_number(-HUGE_VAL);
  const Verdict equal = evaluate_number(bound);
  const Verdict greater = evaluate_number(HUGE_VAL);
  if (is_empty_value_undecided(filter, /*is_absent=*/true) || !std::isfinite(bound)) return std::nullopt;
  if (const std::optional<NumberRange> range = granule.get_reader().read_number_range(key);
      range &&
      std::max({evaluate_number(range->min_value), evaluate_number(range->max_value),
                evaluate_number(std::clamp(bound, range->min_value, range->max_value))}) == Verdict::kRejected) {
    return make_uniform_verdicts(Verdict::kRejected);
  }
  const std::optional<NumberColumn> column = granule.read_number_column(key);
  if (!column) return std::nullopt;
  return granule.map_entries(EntryValues<double>{column->entry_kind, column->numbers}, [=](double number) {
    return select_verdict(
        number < bound, less,
        select_verdict(number == bound, equal, select_verdict(number > bound, greater, Verdict::kRejected)));
  });
}

std::optional<Verdicts> evaluate_stored_matches(OpenGranule& granule, const ColumnFilter& filter,
                                                const ColumnKey& key) {
  const std::string& value = *filter.compared_value;
  const ColumnParser* const parser =
      key.source == ColumnSource::kFields ? filter.label.find_member_parser() : filter.label.parsers[0].get();
  if (parser != nullptr && !is_parsed_text_comparable(*parser, key, value)) return std::nullopt;
  const std::optional<MatchColumn> column = granule.get_reader().match_column(key, value);
  if (!column) return std::nullopt;
  const Verdict absent = evaluate_value(filter, "");
  const Verdict equal = evaluate_value(filter, value);
  const Verdict different = value.empty() ? evaluate_value(filter, "different") : absent;
  return granule.map_entries(EntryValues<ValueMatch>{column->entry_kind, column->matches}, [=](ValueMatch match) {
    return select_verdict(match == ValueMatch::kEqual, equal,
                          select_verdict(match == ValueMatch::kAbsent, absent, different));
  });
}

// The result is arbitrary for the rows that `previous` rejects.
Verdicts evaluate_dictionary(OpenGranule& granule, const ColumnFilter& filter, const LabelColumn& column,
                             Verdicts previous) {
  const std::span verdicts = granule.allocate_array<Verdict>(column.values.size());
  const RowRange rows = granule.get_rows();
  // A value of another tenant must not fail the query or slow it down.
  const bool is_lazy =
      (column.codes.scope && is_shared_granule(granule.get_index())) ||
      (verdicts.size() >= kMinLazyValueCount &&
       (rows.size() < granule.get_index().row_count / 2 || (previous.scope && verdicts.size() * 8 >= rows.size())));
  std::ranges::fill(verdicts, is_lazy ? Verdict::kRejected : Verdict::kUndecided);
  if (is_lazy) {
    const std::span codes = granule.expand_entries(column.codes, EntryKind::kRow);
    const std::span candidates = granule.expand_entries(previous, EntryKind::kRow);
    for (uint32_t row = rows.first; row < rows.end; ++row) {
      if (candidates[row] != Verdict::kRejected) verdicts[codes[row]] = Verdict::kUndecided;
    }
  }
  Slice& slice = granule.get_slice();
  for (size_t code = 0; code < verdicts.size(); ++code) {
    if (verdicts[code] == Verdict::kRejected) continue;
    slice.context.check_cancellation();
    slice.add_cost(kValueCostNs);
    granule.begin_value(column.values[code]);
    const bool is_undecided = column.values[code].empty() && is_empty_value_undecided(filter, code == kAbsentCode);
    try {
      verdicts[code] = is_undecided ? Verdict::kUndecided : evaluate_value(filter, column.values[code]);
    } catch (const Failure& failure) {
      if (failure.get_error().code != ErrorCode::kLimitExceeded) throw;
      // The value stays undecided, so it fails the query only if one of its rows is selected.
    }
  }
  if (std::ranges::count(verdicts, verdicts[0]) == std::ssize(verdicts)) return make_uniform_verdicts(verdicts[0]);
  return granule.map_entries(column.codes, [values = verdicts.data()](uint32_t code) { return values[code]; });
}

// Marks the rows that have a value in `marks`.
Verdicts mark_undecided_rows(OpenGranule& granule, Verdicts verdicts, const LabelColumn& marks) {
  if (marks.values.size() == 1) return verdicts;
  return granule.combine_entries(verdicts, marks.codes, [](Verdict verdict, uint32_t code) {
    return code == kAbsentCode ? verdict : Verdict::kUndecided;
  });
}

Verdicts evaluate_leaf(OpenGranule& granule, const ColumnFilter& filter, Verdicts previous) {
  LabelReader label(granule, filter.label);
  std::optional<Verdicts> verdicts;
  if (const ColumnKey* key = label.find_only_key()) {
    if (filter.kind == FilterKind::kNumber) verdicts = evaluate_stored_numbers(granule, filter, *key);
    if (filter.compared_value) verdicts = evaluate_stored_matches(granule, filter, *key);
  }
  if (!verdicts) return evaluate_dictionary(granule, filter, label.read_column(), previous);
  return mark_undecided_rows(granule, *verdicts, label.get_unparsed_rows());
}

// An undecided operand may set an error, whatever the other operands give.
Verdict conjoin_operands(Verdict left, Verdict right) {
  return left == Verdict::kUndecided || right == Verdict::kUndecided ? Verdict::kUndecided : std::min(left, right);
}

Verdicts evaluate_filter(OpenGranule& granule, const ColumnFilter& filter, Verdicts previous) {
  if (filter.operands.empty()) {
    Verdicts verdicts = evaluate_leaf(granule, filter, previous);
    for (const auto& parser : filter.excusing_parsers) {
      verdicts = mark_undecided_rows(granule, verdicts, read_parser_errors(granule, *parser));
    }
    return simplify_verdicts(granule, verdicts);
  }
  const bool is_conjunction = filter.kind == FilterKind::kAnd;
  Verdicts verdicts = make_uniform_verdicts(make_verdict(is_conjunction));
  for (const ColumnFilter& operand : filter.operands) {
    verdicts = granule.combine_entries(verdicts, evaluate_filter(granule, operand, previous),
                                       [is_conjunction](Verdict left, Verdict right) {
                                         if (is_conjunction) return conjoin_operands(left, right);
                                         return left == Verdict::kRejected ? right : left;
                                       });
  }
  return simplify_verdicts(granule, verdicts);
}

}  // namespace

Verdicts make_uniform_verdicts(Verdict verdict) {
  static constexpr std::array kVerdicts = {Verdict::kRejected, Verdict::kUndecided, Verdict::kAccepted};
  return {{}, {&kVerdicts[static_cast<size_t>(verdict)], 1}};
}

Verdicts apply_column_filter(OpenGranule& granule, const ColumnFilter& filter, Verdicts previous) {
  if (is_uniformly(previous, Verdict::kRejected)) return previous;
  granule.get_slice().context.check_cancellation();
  const Verdicts verdicts = evaluate_filter(granule, filter, previous);
  if (is_uniformly(previous, Verdict::kAccepted)) return verdicts;
  const auto conjoin = [reads_error = filter.reads_error](Verdict before, Verdict verdict) {
    return reads_error && before == Verdict::kUndecided ? before : std::min(before, verdict);
  };
  return simplify_verdicts(granule, granule.combine_entries(previous, verdicts, conjoin));
}

EntryValues<double> read_samples(OpenGranule& granule, const ColumnFilter& unwrap) {
  LabelReader label(granule, unwrap.label);
  if (const ColumnKey* key = label.find_only_key(); key != nullptr && unwrap.kind == FilterKind::kNumber) {
    if (const auto column = granule.read_number_column(*key)) return {column->entry_kind, column->numbers};
  }
  const LabelColumn column = label.read_column();
  const std::span samples = granule.allocate_array<double>(column.values.size());
  const logql::UnwrapStage stage{.conversion = unwrap.kind};
  std::ranges::transform(column.values, samples.begin(),
                         [&](std::string_view value) { return logql::convert_sample(stage, value).value_or(0); });
  granule.get_slice().add_cost(kValueCostNs * samples.size());
  return granule.map_entries(column.codes, [&](uint32_t code) { return samples[code]; });
}

}  // namespace wintrail
