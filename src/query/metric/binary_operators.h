#pragma once

#include "query/metric/series_stream.h"

namespace wintrail {

// `expression` must be a scalar.
double evaluate_scalar(const logql::MetricExpression& expression);

// Passes the series of the binary operation `expression`, which is no scalar, to `sink`. The source of a scalar operand
// is not called. Throws Failure(kBadRequest) if the series of the operands match ambiguously at some point.
void apply_binary_operator(const logql::MetricExpression& expression, const EvaluationContext& context,
                           SeriesSource left, SeriesSource right, SeriesSink sink);

}  // namespace wintrail
