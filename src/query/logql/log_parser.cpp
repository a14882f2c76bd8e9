#include "query/logql/log_parser.h"

#include <re2/re2.h>

#include <algorithm>

#include "common/result.h"
#include "common/utf8.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"

namespace wintrail::logql {
namespace {

constexpr std::pair<std::string_view, Comparison> kComparisons[] = {
    {"=", Comparison::kEqual},        {"==", Comparison::kEqual},    {"!=", Comparison::kNotEqual},
    {"=~", Comparison::kRegex},       {"!~", Comparison::kNotRegex}, {"<", Comparison::kLess},
    {"<=", Comparison::kLessOrEqual}, {">", Comparison::kGreater},   {">=", Comparison::kGreaterOrEqual}};

bool is_regex(Comparison comparison) { return comparison == Comparison::kRegex || comparison == Comparison::kNotRegex; }

bool applies_to_text(Comparison comparison) { return comparison <= Comparison::kNotRegex; }

// True for `.+`, and for alternatives of plain text with `.*` at their ends, which Loki matches without an engine.
bool is_text_search(const std::string& expression) {
  static const RE2 kTextSearch = [] {
    const std::string character = R"((?:[^\\.*+?()|[\]{}^$]|\\\W))";
    const std::string alternative = fmt::format(R"((?:\.\*)?(?:{0}|\((?:{0}|\|)*\))*(?:\.\*)?)", character);
    return RE2(fmt::format(R"(\.\+|(?:\(\?i\))?{0}(?:\|{0})*)", alternative));
  }();
  return RE2::FullMatch(expression, kTextSearch);
}

LabelFilter combine_filters(LabelFilter::Kind kind, std::vector<LabelFilter> operands) {
  if (operands.size() == 1) return std::move(operands[0]);
  return {.kind = kind, .operands = std::move(operands)};
}

}  // namespace

void LogParser::count_term() {
  if (++term_count_ > kMaxTermCount) {
    throw_failure(ErrorCode::kLimitExceeded, "the query has more than {} filters, stages and operators", kMaxTermCount);
  }
}

void LogParser::increase_depth() {
  if (++depth_ > kMaxNestingDepth) {
    throw_failure(ErrorCode::kLimitExceeded, "the query nests deeper than {} levels", kMaxNestingDepth);
  }
}

LogQuery LogParser::parse_log_query() {
  LogQuery query{.dialect = dialect_};
  const size_t offset = lexer_.peek_token().offset;
  lexer_.expect_token("{");
  while (!lexer_.accept_token("}")) {
    LabelFilter matcher = parse_text_matcher(parse_label_name());
    matcher.is_in_selector = true;
    query.stages.emplace_back(std::move(matcher));
    if (!lexer_.accept_token(",") && !lexer_.is_next("}")) lexer_.throw_unexpected("',' or '}'");
  }
  query.text = lexer_.get_source_since(offset);
  parse_stages(query);
  return query;
}

void LogParser::parse_stages(LogQuery& query) {
  const size_t offset = lexer_.peek_token().offset;
  bool is_unwrapped = query.find_unwrap_stage() != nullptr;
  while (true) {
    const size_t stage_offset = lexer_.peek_token().offset;
    if (std::optional<SignatureStage> stage = accept_signature_filter()) {
      query.stages.emplace_back(std::move(*stage));
    } else if (std::optional<LineFilter> filter = accept_line_filter()) {
      query.stages.emplace_back(std::move(*filter));
    } else if (lexer_.accept_token("|")) {
      query.stages.push_back(parse_piped_stage());
    } else {
      break;
    }
    if (is_unwrapped && !std::holds_alternative<LabelFilter>(query.stages.back())) {
      lexer_.throw_syntax_error(stage_offset, "only label filters may follow unwrap");
    }
    is_unwrapped |= std::holds_alternative<UnwrapStage>(query.stages.back());
  }
  query.text += lexer_.get_source_since(offset);
}

std::string LogParser::parse_label_name() {
  count_term();
  if (lexer_.peek_token().kind == Token::Kind::kString) return sanitize_label_name(repair_utf8(parse_string()));
  return sanitize_label_name(lexer_.expect_kind(Token::Kind::kIdentifier, "a label name"));
}

std::optional<Comparison> LogParser::accept_comparison() {
  for (const auto& [symbol, comparison] : kComparisons) {
    if (lexer_.accept_token(symbol)) return comparison;
  }
  return std::nullopt;
}

std::string LogParser::parse_string() { return lexer_.expect_kind(Token::Kind::kString, "a quoted string"); }

std::optional<std::string> LogParser::accept_call(std::string_view function) {
  if (!lexer_.accept_token(function)) return std::nullopt;
  lexer_.expect_token("(");
  std::string argument = parse_string();
  lexer_.expect_token(")");
  return argument;
}

void LogParser::parse_line_filter_operand(LineFilter& filter) {
  count_term();
  const size_t offset = lexer_.peek_token().offset;
  std::optional<std::string> field_text;
  std::optional<std::string> field_path;
  bool searches_service_and_level = false;
  if (lexer_.accept_token("any_field")) {
    lexer_.expect_token("(");
    field_text = parse_string();
    const bool has_scope = lexer_.accept_token(",");
    if (has_scope && lexer_.peek_token().kind == Token::Kind::kString) field_path = parse_string();
    searches_service_and_level = has_scope && !field_path;
    if (searches_service_and_level) {
      for (const std::string_view token : {"service", ",", "level"}) lexer_.expect_token(token);
    }
    lexer_.expect_token(")");
  }
  if (filter.alternatives.empty() && filter.address_ranges.empty()) {
    filter.searches_fields = field_text.has_value();
    filter.searches_service_and_level = searches_service_and_level;
    filter.field_path = field_path;
  }
  if (filter.searches_fields != field_text.has_value()) {
    lexer_.throw_syntax_error(offset, "any_field() must enclose every operand of 'or', or none");
  }
  if (filter.searches_service_and_level != searches_service_and_level) {
    lexer_.throw_syntax_error(offset, "every operand of 'or' must name service and level, or none");
  }
  if (filter.field_path != field_path) {
    lexer_.throw_syntax_error(offset, "every operand of 'or' must name the same field, or none");
  }
  if (field_text) {
    filter.alternatives.push_back(*std::move(field_text));
  } else if (std::optional<std::string> range = accept_call("ip")) {
    if (filter.kind != LineFilter::Kind::kSubstring) lexer_.throw_syntax_error(offset, "ip() needs |= or !=");
    filter.address_ranges.push_back(*std::move(range));
  } else {
    filter.alternatives.push_back(parse_string());
  }
}

std::optional<LineFilter> LogParser::accept_line_filter() {
  using Kind = LineFilter::Kind;
  static constexpr std::pair<std::string_view, Kind> kOperators[] = {{"|=", Kind::kSubstring}, {"!=", Kind::kSubstring},
                                                                     {"|~", Kind::kRegex},     {"!~", Kind::kRegex},
                                                                     {"|>", Kind::kPattern},   {"!>", Kind::kPattern}};
  for (const auto& [symbol, kind] : kOperators) {
    if (!lexer_.accept_token(symbol)) continue;
    LineFilter filter{.kind = kind, .is_negated = symbol[0] == '!'};
    do {
      parse_line_filter_operand(filter);
    } while (lexer_.accept_token("or"));
    return filter;
  }
  return std::nullopt;
}

std::optional<SignatureStage> LogParser::accept_signature_filter() {
  if (!lexer_.is_next("|>") && !lexer_.is_next("!>")) return std::nullopt;
  Lexer lookahead = lexer_;
  lookahead.take_token();
  if (!lookahead.is_next("signature")) return std::nullopt;
  using Kind = SignatureStage::Kind;
  SignatureStage stage{.kind = lexer_.take_token().text == "|>" ? Kind::kFilter : Kind::kNegatedFilter};
  do {
    count_term();
    std::optional<std::string> pattern = accept_call("signature");
    if (!pattern) lexer_.throw_unexpected("signature() around every operand of 'or'");
    stage.patterns.push_back(*std::move(pattern));
  } while (lexer_.accept_token("or"));
  return stage;
}

SignatureStage LogParser::parse_signature_stage() {
  constexpr double kMaxSamplingInterval = 1e15;
  SignatureStage stage;
  if (lexer_.peek_token().kind == Token::Kind::kQuantity) {
    const std::optional<double> interval = parse_number(lexer_.peek_token().text);
    if (!interval || !(*interval >= 1 && *interval <= kMaxSamplingInterval))
      lexer_.throw_unexpected("a sampling interval from 1 to 1e15");
    stage.sampling_interval = static_cast<uint64_t>(*interval);
    lexer_.take_token();
  } else if (lexer_.peek_token().kind == Token::Kind::kString) {
    do {
      stage.patterns.push_back(parse_string());
    } while (lexer_.accept_token(","));
  }
  return stage;
}

Stage LogParser::parse_piped_stage() {
  // A label may have the name of a stage, as in `| pattern="x"`; the operator after it tells them apart.
  Lexer lookahead = lexer_;
  const Token first = lookahead.take_token();
  const bool is_label_filter =
      first.kind != Token::Kind::kIdentifier || std::ranges::any_of(kComparisons, [&](const auto& entry) {
        const bool may_start_line_filter = entry.first[0] == '!';
        const bool takes_no_argument = lexer_.is_next("json") || lexer_.is_next("logfmt") ||
                                       lexer_.is_next("decolorize") || lexer_.is_next("unpack");
        return lookahead.is_next(entry.first) && !(may_start_line_filter && takes_no_argument);
      });
  if (is_label_filter) return parse_disjunction();
  count_term();
  if (lexer_.accept_token("json")) return JsonStage{parse_extractions()};
  if (lexer_.accept_token("logfmt")) return parse_logfmt_stage();
  if (lexer_.accept_token("regexp")) return RegexpStage{parse_string()};
  if (lexer_.accept_token("pattern")) return PatternStage{parse_string()};
  if (lexer_.accept_token("drop")) return parse_projection_stage(/*is_keep=*/false);
  if (lexer_.accept_token("keep")) return parse_projection_stage(/*is_keep=*/true);
  if (lexer_.accept_token("line_format")) return LineFormatStage{parse_string()};
  if (lexer_.accept_token("label_format")) return parse_label_format_stage();
  if (lexer_.accept_token("decolorize")) return DecolorizeStage{};
  if (lexer_.accept_token("unpack")) return UnpackStage{};
  if (lexer_.accept_token("signature")) return parse_signature_stage();
  if (lexer_.accept_token("unwrap")) return parse_unwrap_stage();
  throw_failure(ErrorCode::kUnsupported, "the pipeline stage '{}' is not supported", first.text);
}

LabelFilter LogParser::parse_text_matcher(std::string name) {
  const size_t offset = lexer_.peek_token().offset;
  const std::optional<Comparison> comparison = accept_comparison();
  if (!comparison || !applies_to_text(*comparison)) {
    lexer_.throw_syntax_error(offset, fmt::format("expected =, !=, =~ or !~ after the label '{}'", name));
  }
  return {.name = std::move(name), .comparison = *comparison, .text = parse_string(), .dialect = dialect_};
}

LabelFilter LogParser::parse_disjunction() {
  const auto nesting = enter_nesting();
  // A list without `or` is flat, so its length does not count as nesting.
  std::vector<LabelFilter> conjuncts;
  std::vector<LabelFilter> operands = parse_and_operands();
  for (; accept_filter_separator(); operands = parse_and_operands()) {
    std::ranges::move(operands, std::back_inserter(conjuncts));
  }
  std::vector<LabelFilter> alternatives;
  alternatives.push_back(combine_filters(LabelFilter::Kind::kAnd, std::move(operands)));
  while (lexer_.accept_token("or")) alternatives.push_back(parse_conjunction());
  conjuncts.push_back(combine_filters(LabelFilter::Kind::kOr, std::move(alternatives)));
  return combine_filters(LabelFilter::Kind::kAnd, std::move(conjuncts));
}

LabelFilter LogParser::parse_conjunction() {
  std::vector<LabelFilter> operands = parse_and_operands();
  if (accept_filter_separator()) operands.push_back(parse_disjunction());
  return combine_filters(LabelFilter::Kind::kAnd, std::move(operands));
}

std::vector<LabelFilter> LogParser::parse_and_operands() {
  std::vector<LabelFilter> operands;
  do {
    operands.push_back(parse_label_predicate());
  } while (lexer_.accept_token("and"));
  return operands;
}

// As in Loki's grammar, a comma or a space takes everything after it as one operand: a, b or c is a and (b or c).
bool LogParser::accept_filter_separator() {
  return lexer_.accept_token(",") || lexer_.is_next("(") ||
         (lexer_.peek_token().kind == Token::Kind::kIdentifier && !lexer_.is_next("or"));
}

LabelFilter LogParser::parse_label_predicate() {
  if (lexer_.accept_token("(")) {
    LabelFilter filter = parse_disjunction();
    lexer_.expect_token(")");
    return filter;
  }
  LabelFilter filter{.name = parse_label_name(), .dialect = dialect_};
  const std::optional<Comparison> comparison = accept_comparison();
  if (!comparison) lexer_.throw_unexpected(fmt::format("a comparison after the label '{}'", filter.name));
  filter.comparison = *comparison;
  const bool is_quantity = lexer_.peek_token().kind == Token::Kind::kQuantity || lexer_.is_next("-");
  if (!applies_to_text(*comparison) || (is_quantity && !is_regex(*comparison))) {
    parse_quantity(filter);
  } else if (std::optional<std::string> range = is_regex(*comparison) ? std::nullopt : accept_call("ip")) {
    filter.kind = LabelFilter::Kind::kAddress;
    filter.text = *std::move(range);
  } else {
    filter.text = parse_string();
    filter.dot_matches_newline = dialect_ == Dialect::kNative || is_text_search(filter.text);
  }
  return filter;
}

void LogParser::parse_quantity(LabelFilter& filter) {
  static constexpr std::string_view kDescription = "a number, a duration or a byte size";
  static constexpr std::pair<LabelFilter::Kind, std::optional<double> (*)(std::string_view)> kParsers[] = {
      {LabelFilter::Kind::kNumber, parse_number},
      {LabelFilter::Kind::kDuration, parse_duration_ns},
      {LabelFilter::Kind::kBytes, parse_byte_size}};
  const double sign = lexer_.accept_token("-") ? -1 : 1;
  for (const auto& [kind, parse_text] : kParsers) {
    if (const std::optional<double> value = parse_text(lexer_.peek_token().text)) {
      lexer_.expect_kind(Token::Kind::kQuantity, kDescription);
      filter.kind = kind;
      filter.number = sign * *value;
      return;
    }
  }
  lexer_.throw_unexpected(kDescription);
}

std::vector<Extraction> LogParser::parse_extractions() {
  std::vector<Extraction> extractions;
  if (lexer_.peek_token().kind != Token::Kind::kIdentifier) return extractions;
  do {
    std::string source = lexer_.peek_token().text;
    std::string name = parse_label_name();
    if (lexer_.accept_token("=")) source = parse_string();
    extractions.push_back({std::move(name), std::move(source)});
  } while (lexer_.accept_token(","));
  return extractions;
}

LogfmtStage LogParser::parse_logfmt_stage() {
  LogfmtStage stage;
  while (lexer_.is_next("--strict") || lexer_.is_next("--keep-empty")) {
    (lexer_.take_token().text == "--strict" ? stage.is_strict : stage.keeps_empty_values) = true;
  }
  stage.extractions = parse_extractions();
  return stage;
}

ProjectionStage LogParser::parse_projection_stage(bool is_keep) {
  ProjectionStage stage{.is_keep = is_keep};
  do {
    std::string name = parse_label_name();
    if (lexer_.is_next("=") || lexer_.is_next("=~") || lexer_.is_next("!=") || lexer_.is_next("!~")) {
      stage.matchers.push_back(parse_text_matcher(std::move(name)));
    } else {
      stage.matchers.push_back({.name = std::move(name), .comparison = Comparison::kRegex, .text = ".*"});
    }
  } while (lexer_.accept_token(","));
  return stage;
}

LabelFormatStage LogParser::parse_label_format_stage() {
  LabelFormatStage stage;
  do {
    const size_t offset = lexer_.peek_token().offset;
    std::string name = parse_label_name();
    if (dialect_ == Dialect::kLoki &&
        std::ranges::count(stage.assignments, name, &LabelFormatStage::Assignment::name) > 0) {
      lexer_.throw_syntax_error(offset, fmt::format("label_format sets the label '{}' twice", name));
    }
    if (name == "__error__") lexer_.throw_syntax_error(offset, "label_format cannot set __error__");
    lexer_.expect_token("=");
    const bool is_template = lexer_.peek_token().kind == Token::Kind::kString;
    stage.assignments.push_back({std::move(name), is_template ? parse_string() : parse_label_name(), is_template});
  } while (lexer_.accept_token(","));
  return stage;
}

UnwrapStage LogParser::parse_unwrap_stage() {
  const size_t offset = lexer_.peek_token().offset;
  UnwrapStage stage{.name = parse_label_name()};
  if (!lexer_.accept_token("(")) return stage;
  if (stage.name != "bytes" && stage.name != "duration" && stage.name != "duration_seconds") {
    lexer_.throw_syntax_error(offset,
                              fmt::format("expected bytes, duration or duration_seconds, found '{}'", stage.name));
  }
  stage.conversion = stage.name == "bytes" ? LabelFilter::Kind::kBytes : LabelFilter::Kind::kDuration;
  stage.name = parse_label_name();
  lexer_.expect_token(")");
  return stage;
}

}  // namespace wintrail::logql
