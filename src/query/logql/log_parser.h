// The grammar of selectors and pipelines, which the metric grammar builds on.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "query/logql/ast.h"
#include "query/logql/lexer.h"

namespace wintrail::logql {

class LogParser {
 public:
  LogParser(std::string_view source, Dialect dialect) : lexer_(source), dialect_(dialect) {}

  Lexer& get_lexer() { return lexer_; }

  LogQuery parse_log_query();
  // Appends the stages that follow, if any, to `query`.
  void parse_stages(LogQuery& query);
  std::string parse_label_name();
  std::string parse_string();
  std::optional<Comparison> accept_comparison();

  // Enforces kMaxTermCount.
  void count_term();
  // Enforces kMaxNestingDepth until the result is destroyed.
  auto enter_nesting() {
    increase_depth();
    return absl::Cleanup([this] { --depth_; });
  }

 private:
  void increase_depth();
  std::optional<LineFilter> accept_line_filter();
  void parse_line_filter_operand(LineFilter& filter);
  std::optional<SignatureStage> accept_signature_filter();
  SignatureStage parse_signature_stage();
  Stage parse_piped_stage();
  LabelFilter parse_text_matcher(std::string name);
  LabelFilter parse_disjunction();
  LabelFilter parse_conjunction();
  std::vector<LabelFilter> parse_and_operands();
  bool accept_filter_separator();
  LabelFilter parse_label_predicate();
  void parse_quantity(LabelFilter& filter);
  // Parses `function("argument")` if it is next, and returns the argument.
  std::optional<std::string> accept_call(std::string_view function);
  std::vector<Extraction> parse_extractions();
  LogfmtStage parse_logfmt_stage();
  ProjectionStage parse_projection_stage(bool is_keep);
  LabelFormatStage parse_label_format_stage();
  UnwrapStage parse_unwrap_stage();

  Lexer lexer_;
  Dialect dialect_;
  int depth_ = 0;
  int term_count_ = 0;
};

}  // namespace wintrail::logql
