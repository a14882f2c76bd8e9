// The functions of one vector. Each passes the series of `expression` to `sink`, given those of its operand.
#pragma once

#include "query/metric/series_stream.h"

namespace wintrail {

class RegexCompiler;

// sum, min, max, avg, stdvar, stddev and count.
void aggregate_groups(const logql::MetricExpression& expression, const EvaluationContext& context, SeriesSource operand,
                      SeriesSink sink);

// topk and bottomk. Of equal values, that of the lower key is selected.
void select_extremes(const logql::MetricExpression& expression, const EvaluationContext& context, SeriesSource operand,
                     SeriesSink sink);

void replace_label(const logql::LabelReplacement& arguments, RegexCompiler& compiler, const EvaluationContext& context,
                   SeriesSource operand, SeriesSink sink);

// Ascends with the preference of topk, bottomk, sort or sort_desc. NaN comes last.
uint64_t make_preference_key(logql::Operation operation, double value);

}  // namespace wintrail
