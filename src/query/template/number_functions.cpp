#include <boost/multiprecision/cpp_dec_float.hpp>
#include <cmath>
#include <functional>

#include "common/result.h"
#include "query/logql/literals.h"
#include "query/template/template_functions.h"

namespace wintrail {
namespace {

using Call = TemplateCall;
using Value = TemplateValue;
using Kind = logql::LabelFilter::Kind;
using Decimal = boost::multiprecision::number<boost::multiprecision::cpp_dec_float<50>, boost::multiprecision::et_off>;

constexpr auto kSelectMax = [](auto left, auto right) { return std::max(left, right); };
constexpr auto kSelectMin = [](auto left, auto right) { return std::min(left, right); };

// `Integer` is unsigned where the operation may overflow, so that it wraps as in Go.
template <class Integer, class Operation>
Value fold_integers(const Call& call) {
  auto result = static_cast<Integer>(convert_to_integer(call.arguments[0]));
  for (const Value& value : call.arguments.subspan(1)) {
    result = Operation()(result, static_cast<Integer>(convert_to_integer(value)));
  }
  return static_cast<int64_t>(result);
}

template <class Operation>
Value divide_integers(const Call& call) {
  if (convert_to_integer(call.arguments[1]) == 0) throw_failure(ErrorCode::kBadRequest, "integer divide by zero");
  return fold_integers<__int128, Operation>(call);
}

template <class Operation>
Value fold_floats(const Call& call) {
  double result = convert_to_float(call.arguments[0]);
  for (const Value& value : call.arguments.subspan(1)) result = Operation()(result, convert_to_float(value));
  return result;
}

Decimal convert_to_decimal(const Value& value) {
  const double number = convert_to_float(value);
  if (!std::isfinite(number)) throw_failure(ErrorCode::kBadRequest, "the operand {} is not finite", number);
  return Decimal(fmt::format("{}", number));
}

// Loki computes in decimal, so that 0.1 + 0.2 is 0.3, and rounds a quotient to 16 places.
template <class Operation>
Value fold_decimals(const Call& call) {
  constexpr bool kIsDivision = std::is_same_v<Operation, std::divides<>>;
  constexpr int64_t kQuotientScale = 10'000'000'000'000'000;
  Decimal result = convert_to_decimal(call.arguments[0]);
  for (const Value& value : call.arguments.subspan(1)) {
    if (kIsDivision && convert_to_float(value) == 0) throw_failure(ErrorCode::kBadRequest, "decimal division by 0");
    result = Operation()(result, convert_to_decimal(value));
    if (kIsDivision) result = round(result * kQuotientScale) / kQuotientScale;
  }
  return result == 0 ? 0.0 : std::strtod(result.str(40, std::ios::scientific).c_str(), nullptr);
}

// round NUMBER PLACES [THRESHOLD]
Value round_number(const Call& call) {
  const double scale = std::pow(10, call.get_integer(1));
  const double scaled = scale * convert_to_float(call.arguments[0]);
  const double threshold = call.arguments.size() > 2 ? convert_to_float(call.arguments[2]) : 0.5;
  return (scaled - std::trunc(scaled) >= threshold ? std::ceil(scaled) : std::floor(scaled)) / scale;
}

template <Kind kConversion>
Value convert_quantity(const Call& call) {
  if (const std::optional<double> sample = logql::convert_sample({.conversion = kConversion}, call.get_text(0)))
    return *sample;
  throw_failure(ErrorCode::kBadRequest, "{}", logql::describe_invalid_value(kConversion, call.get_text(0)));
}

constexpr size_t kUnlimited = TemplateFunction::kUnlimited;
constexpr TemplateFunction kFunctions[] = {
    {"int", 1, 1, [](const Call& call) -> Value { return convert_to_integer(call.arguments[0]); }},
    {"float64", 1, 1, [](const Call& call) -> Value { return convert_to_float(call.arguments[0]); }},
    {"add", 1, kUnlimited, fold_integers<uint64_t, std::plus<>>},
    {"sub", 2, 2, fold_integers<uint64_t, std::minus<>>},
    {"mul", 1, kUnlimited, fold_integers<uint64_t, std::multiplies<>>},
    {"div", 2, 2, divide_integers<std::divides<>>},
    {"mod", 2, 2, divide_integers<std::modulus<>>},
    {"max", 1, kUnlimited, fold_integers<int64_t, decltype(kSelectMax)>},
    {"min", 1, kUnlimited, fold_integers<int64_t, decltype(kSelectMin)>},
    {"addf", 1, kUnlimited, fold_decimals<std::plus<>>},
    {"subf", 1, kUnlimited, fold_decimals<std::minus<>>},
    {"mulf", 1, kUnlimited, fold_decimals<std::multiplies<>>},
    {"divf", 1, kUnlimited, fold_decimals<std::divides<>>},
    {"maxf", 1, kUnlimited, fold_floats<decltype(kSelectMax)>},
    {"minf", 1, kUnlimited, fold_floats<decltype(kSelectMin)>},
    {"ceil", 1, 1, [](const Call& call) -> Value { return std::ceil(convert_to_float(call.arguments[0])); }},
    {"floor", 1, 1, [](const Call& call) -> Value { return std::floor(convert_to_float(call.arguments[0])); }},
    {"round", 2, 3, round_number},
    {"bytes", 1, 1, convert_quantity<Kind::kBytes>},
    {"duration", 1, 1, convert_quantity<Kind::kDuration>},
    {"duration_seconds", 1, 1, convert_quantity<Kind::kDuration>},
};

}  // namespace

std::span<const TemplateFunction> list_number_functions() { return kFunctions; }

}  // namespace wintrail
