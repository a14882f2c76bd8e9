#include "query/template/line_template.h"

#include <absl/container/inlined_vector.h>

#include "query/template/template_syntax.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Expression = TemplateExpression;
using Statement = TemplateStatement;

// Loops could otherwise run for hours on one line. A value costs its bytes, and at least kStepCost.
constexpr uint64_t kStepCost = 128;
constexpr uint64_t kBaseCostLimit = uint64_t{16} << 20;
constexpr uint64_t kCostLimitFactor = 32;
// A function takes at most this multiple of its arguments, for their code points and a result that grows, unless it
// checks the line's growth.
constexpr uint64_t kCallMemoryFactor = 8;

size_t get_text_size(const TemplateValue& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr ? text->size() : 0;
}

class TemplateInterpreter {
 public:
  TemplateInterpreter(const TemplateSyntax& syntax, LogLine& line, LineTemplate::LabelLookup get_value)
      : line_(line), get_value_(get_value), variables_(syntax.variable_count) {}

  // Returns kBreak or kContinue if one of them has ended the statements.
  std::optional<Statement::Kind> run_statements(const std::vector<Statement>& statements) {
    for (const Statement& statement : statements) {
      if (const std::optional<Statement::Kind> jump = run_statement(statement)) return jump;
    }
    return std::nullopt;
  }

  void set_root_value(const TemplateValue& root) { variables_.at(0) = root; }
  std::string take_output() { return std::move(output_); }

 private:
  std::optional<Statement::Kind> run_statement(const Statement& statement) {
    if (statement.kind == Statement::Kind::kBreak || statement.kind == Statement::Kind::kContinue)
      return statement.kind;
    if (statement.kind == Statement::Kind::kPrint) {
      print_expression(statement.expression);
      return std::nullopt;
    }
    const TemplateValue value = evaluate_expression(statement.expression);
    if (statement.kind == Statement::Kind::kRange) {
      return run_loop(statement, value) ? std::nullopt : run_statements(statement.else_body);
    }
    for (const size_t variable : statement.variables) assign_variable(variable, value);
    return run_statements(is_true_value(value) ? statement.body : statement.else_body);
  }

  void assign_variable(size_t variable, const TemplateValue& value) {
    count_copy(get_text_size(value));
    variables_[variable] = value;
  }

  // Precedes a copy of `byte_count` bytes. Any copy so far may still exist.
  void count_copy(size_t byte_count) {
    WorkGuard::count_work(kStepCost + byte_count);
    copied_bytes_ += byte_count;
    WorkGuard::reserve_bytes(copied_bytes_);
  }

  void print_expression(const Expression& expression) {
    const auto* text = std::get_if<std::string>(&expression.value);
    if (expression.kind == Expression::Kind::kLabel) {
      output_.append(get_label_value(*text));
    } else if (expression.kind == Expression::Kind::kConstant && text != nullptr) {
      output_.append(*text);
    } else if (const TemplateValue value = evaluate_expression(expression);
               std::holds_alternative<std::monostate>(value)) {
      output_.append("<no value>");
    } else {
      count_copy(estimate_value_bytes(value));
      append_template_value(output_, value);
    }
    add_cost({});
    line_.check_growth(output_.size());
  }

  // Returns false if `range` is empty.
  bool run_loop(const Statement& loop, const TemplateValue& range) {
    bool has_run = false;
    const auto run_iteration = [&](const TemplateValue& key, const TemplateValue& element) {
      has_run = true;
      add_cost(element);
      if (loop.key_variable) assign_variable(*loop.key_variable, key);
      for (const size_t variable : loop.variables) assign_variable(variable, element);
      return run_statements(loop.body) != Statement::Kind::kBreak;
    };
    if (const auto* map = std::get_if<TemplateMapPointer>(&range)) {
      for (const auto& [key, element] : (*map)->members) {
        if (!run_iteration(key, element)) break;
      }
    } else if (const auto* list = std::get_if<TemplateListPointer>(&range)) {
      for (int64_t index = 0; index < std::ssize((*list)->elements) && run_iteration(index, (*list)->elements[index]);)
        ++index;
    } else if (const auto* count = std::get_if<int64_t>(&range)) {
      for (int64_t index = 0; index < *count && run_iteration(index, index);) ++index;
    } else if (!std::holds_alternative<std::monostate>(range)) {
      throw_failure(ErrorCode::kBadRequest, "range cannot iterate over {}", get_type_name(range));
    }
    return has_run;
  }

  std::string_view get_label_value(std::string_view name) {
    cost_ += line_.get_labels().size();
    const std::string_view value = get_value_(name);
    count_copy(value.size());
    return value;
  }

  void add_cost(const TemplateValue& value) {
    WorkGuard::count_work(kStepCost);
    cost_ += kStepCost + get_text_size(value);
    if (cost_ > kBaseCostLimit && cost_ - kBaseCostLimit > kCostLimitFactor * line_.get_message().size()) {
      throw_failure(ErrorCode::kLimitExceeded, "a template takes more than {} steps or {} bytes for one line",
                    kBaseCostLimit / kStepCost, kBaseCostLimit);
    }
  }

  TemplateValue evaluate_expression(const Expression& expression) {
    TemplateValue value;
    switch (expression.kind) {
      case Expression::Kind::kConstant:
        count_copy(get_text_size(expression.value));
        value = expression.value;
        break;
      case Expression::Kind::kLabel:
        value = std::string(get_label_value(std::get<std::string>(expression.value)));
        break;
      case Expression::Kind::kAllLabels:
        value = get_label_map();
        break;
      case Expression::Kind::kVariable:
        count_copy(get_text_size(variables_[expression.variable]));
        value = variables_[expression.variable];
        break;
      case Expression::Kind::kMember:
        value = evaluate_expression(expression.operands[0]);
        // Go takes a member of nil for nil, unless that nil is itself a missing member.
        if (!std::holds_alternative<std::monostate>(value) ||
            expression.operands[0].kind == Expression::Kind::kMember) {
          value = get_element(value, expression.value);
          count_copy(get_text_size(value));
        }
        break;
      case Expression::Kind::kCall:
        value = call_function(*expression.function, expression.operands);
    }
    add_cost(value);
    return value;
  }

  TemplateValue call_function(const TemplateFunction& function, const std::vector<Expression>& operands) {
    absl::InlinedVector<TemplateValue, 4> arguments;
    for (const Expression& operand : operands) {
      arguments.push_back(evaluate_expression(operand));
      if (function.evaluate == nullptr && is_true_value(arguments.back()) == (function.name == "or")) break;
    }
    if (function.evaluate == nullptr) return std::move(arguments.back());
    // `__line__` copies the line.
    uint64_t byte_count = arguments.empty() ? line_.get_text_bytes() : 0;
    for (const TemplateValue& argument : arguments) {
      byte_count += estimate_value_bytes(argument) * (get_text_size(argument) > 0 ? kCallMemoryFactor : 1);
    }
    WorkGuard::count_work(byte_count);
    WorkGuard::reserve_bytes(copied_bytes_ + byte_count);
    TemplateValue result = function.evaluate({arguments, line_});
    count_copy(get_text_size(result));
    // A function may have converted a map to text.
    for (const TemplateValue& argument : arguments) add_cost(argument);
    return result;
  }

  const TemplateMapPointer& get_label_map() {
    if (label_map_) return label_map_;
    TemplateMap map{.default_value = std::string()};
    for (const Label& label : line_.get_labels()) {
      if (label.visibility == Label::Visibility::kHidden) continue;
      count_copy(kStepCost + label.name.size() + label.value.size());
      map.members.insert_or_assign(std::string(label.name), std::string(label.value));
    }
    const bool is_native = line_.get_dialect() == logql::Dialect::kNative;
    for (const std::string_view name : {is_native ? kServiceLabel : kServiceAliasLabel, kLevelLabel}) {
      if (const auto value = line_.find_label_value(name))
        map.members.try_emplace(std::string(name), std::string(*value));
    }
    return label_map_ = make_template_map(std::move(map));
  }

  LogLine& line_;
  LineTemplate::LabelLookup get_value_;
  std::vector<TemplateValue> variables_;
  TemplateMapPointer label_map_;
  std::string output_;
  uint64_t cost_ = 0;
  uint64_t copied_bytes_ = 0;
};

}  // namespace

std::string expand_template(const TemplateSyntax& syntax, LogLine& line, const TemplateValue& root) {
  const auto get_value = [](std::string_view) { return std::string_view(); };
  TemplateInterpreter interpreter(syntax, line, get_value);
  interpreter.set_root_value(root);
  interpreter.run_statements(syntax.statements);
  return interpreter.take_output();
}

LineTemplate::LineTemplate(std::string_view source) {
  Result<TemplateSyntax> syntax = capture_failure([&] { return parse_template(source); });
  if (!syntax) throw_failure(syntax.get_error().code, "in the template `{}`: {}", source, syntax.get_error().message);
  syntax_ = std::make_shared<const TemplateSyntax>(*std::move(syntax));
}

Result<std::string> LineTemplate::expand_line(LogLine& line) const {
  return expand_labels(line, [&](std::string_view name) { return line.get_label_value(name); });
}

Result<std::string> LineTemplate::expand_labels(LogLine& line, LabelLookup get_value) const {
  Result<std::string> text = capture_failure([&] {
    TemplateInterpreter interpreter(*syntax_, line, get_value);
    interpreter.run_statements(syntax_->statements);
    return interpreter.take_output();
  });
  if (!text && text.get_error().code != ErrorCode::kBadRequest) throw Failure(text.get_error());
  return text;
}

bool LineTemplate::reads_only_named_labels() const {
  return !syntax_->reads_all_labels && !syntax_->reads_clock && !syntax_->reads_line;
}

bool LineTemplate::may_fail() const {
  return std::ranges::any_of(syntax_->statements, [](const Statement& statement) {
    return statement.kind != Statement::Kind::kPrint || (statement.expression.kind != Expression::Kind::kConstant &&
                                                         statement.expression.kind != Expression::Kind::kLabel);
  });
}

const std::vector<std::string>& LineTemplate::get_label_names() const { return syntax_->label_names; }
bool LineTemplate::reads_all_labels() const { return syntax_->reads_all_labels; }
bool LineTemplate::reads_clock() const { return syntax_->reads_clock; }

}  // namespace wintrail
