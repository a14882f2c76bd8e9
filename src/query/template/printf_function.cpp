#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <cmath>

#include "common/result.h"
#include "query/pipeline/code_points.h"
#include "query/template/template_functions.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// Go's limit on a width or precision.
constexpr int64_t kMaxWidth = 1'000'000;

struct Directive {
  std::string flags;
  int64_t width = 0;
  std::optional<int64_t> precision;
  char verb = 'v';

  bool has_flag(char flag) const { return flags.find(flag) != std::string::npos; }
  bool has_verb(std::string_view verbs) const { return verbs.find(verb) != std::string_view::npos; }
};

// Zeros go between `sign` and `body`.
std::string pad_text(const Directive& directive, const std::string& body, const std::string& sign = "",
                     bool allows_zeros = true) {
  // A character has at most four bytes.
  const int64_t length = std::ssize(decode_code_points(std::string_view(body).substr(0, 4 * directive.width)));
  const size_t count = std::max<int64_t>(directive.width - std::ssize(sign) - length, 0);
  if (directive.has_flag('-')) return sign + body + std::string(count, ' ');
  if (directive.has_flag('0') && allows_zeros) return sign + std::string(count, '0') + body;
  return std::string(count, ' ') + sign + body;
}

std::string get_sign(const Directive& directive, bool is_negative) {
  return is_negative                                        ? "-"
         : directive.has_flag('+') && directive.verb != 'v' ? "+"
         : directive.has_flag(' ')                          ? " "
                                                            : "";
}

std::string quote_text(std::string_view text) {
  constexpr std::string_view kEscaped = "\a\b\f\n\r\t\v\\\"";
  std::string quoted = "\"";
  for (const char character : text) {
    if (const size_t index = kEscaped.find(character); index != std::string_view::npos) {
      quoted.append(1, '\\').push_back("abfnrtv\\\""[index]);
    } else {
      quoted.append(absl::ascii_iscntrl(character) ? fmt::format("\\x{:02x}", character) : std::string(1, character));
    }
  }
  return quoted + '"';
}

// These return std::nullopt if the verb does not apply to the type.
std::optional<std::string> format_text(const Directive& directive, std::string text) {
  if (directive.has_verb("xX")) {
    text = absl::BytesToHexString(text.substr(0, directive.precision.value_or(-1)));
    return pad_text(directive, directive.verb == 'X' ? absl::AsciiStrToUpper(text) : text);
  }
  if (!directive.has_verb("svq")) return std::nullopt;
  if (directive.precision) text = encode_code_points(decode_code_points(text).substr(0, *directive.precision));
  return pad_text(directive, directive.verb == 'q' ? quote_text(text) : text);
}

std::optional<std::string> format_integer(const Directive& directive, int64_t value) {
  if (directive.verb == 'c') {
    return pad_text(directive, encode_code_points(std::u32string(1, std::min<uint64_t>(value, UINT32_MAX))));
  }
  if (directive.verb == 'U') return pad_text(directive, fmt::format("U+{:04X}", value));
  if (!directive.has_verb("dvxXob")) return std::nullopt;
  const uint64_t magnitude = value < 0 ? 0 - static_cast<uint64_t>(value) : value;
  const std::string format =
      fmt::format("{{:{}0{{}}{}}}", directive.has_flag('#') ? "#" : "", directive.verb == 'v' ? 'd' : directive.verb);
  return pad_text(directive, fmt::format(fmt::runtime(format), magnitude, directive.precision.value_or(1)),
                  get_sign(directive, value < 0), !directive.precision);
}

std::optional<std::string> format_float(const Directive& directive, double value) {
  if (!directive.has_verb("fFeEgGv")) return std::nullopt;
  if (!std::isfinite(value)) return pad_text(directive, format_shortest_float(value), "", /*allows_zeros=*/false);
  const std::string format = fmt::format("{{:.{{}}{}}}", directive.verb == 'v' ? 'g' : directive.verb);
  const std::string digits = directive.has_verb("gGv") && !directive.precision
                                 ? format_shortest_float(std::abs(value))
                                 : fmt::format(fmt::runtime(format), std::abs(value), directive.precision.value_or(6));
  return pad_text(directive, directive.verb == 'G' ? absl::AsciiStrToUpper(digits) : digits,
                  get_sign(directive, std::signbit(value)));
}

std::string describe_operand(const TemplateValue& value) {
  if (std::holds_alternative<std::monostate>(value)) return "<nil>";
  return fmt::format("{}={}", get_type_name(value), convert_to_text(value));
}

std::string format_operand(Directive directive, const TemplateValue& value) {
  if (directive.verb == 'T') return pad_text(directive, std::string(get_type_name(value)));
  std::optional<std::string> text;
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    text = format_integer(directive, *integer);
  } else if (const auto* number = std::get_if<double>(&value)) {
    text = format_float(directive, *number);
  } else if (!std::holds_alternative<bool>(value) && !std::holds_alternative<std::monostate>(value)) {
    text = format_text(directive, convert_to_text(value));
  } else if (directive.has_verb(std::holds_alternative<bool>(value) ? "tv" : "v")) {
    text = pad_text(directive, convert_to_text(value));
  }
  if (text) return *text;
  const char verb = std::exchange(directive.verb, 'v');
  if (std::holds_alternative<std::monostate>(value)) return fmt::format("%!{}(<nil>)", verb);
  return fmt::format("%!{}({}={})", verb, get_type_name(value), format_operand(directive, value));
}

class PrintfFormatter {
 public:
  explicit PrintfFormatter(const TemplateCall& call) : call_(call), format_(call.get_text(0)) {}

  std::string format_arguments() {
    for (size_t length = 0; (length = format_.find('%')) != std::string_view::npos;) {
      output_.append(format_.substr(0, length));
      format_.remove_prefix(length + 1);
      append_directive();
      call_.check_result_size(output_.size());
    }
    output_.append(format_);
    if (has_explicit_index_ || argument_index_ >= call_.arguments.size()) return output_;
    for (const char* separator = "%!(EXTRA "; const TemplateValue& value : call_.arguments.subspan(argument_index_)) {
      call_.check_result_size(output_.append(std::exchange(separator, ", ")).append(describe_operand(value)).size());
    }
    return output_ + ')';
  }

 private:
  bool accept_symbol(char symbol) {
    const bool is_next = format_.starts_with(symbol);
    if (is_next) format_.remove_prefix(1);
    return is_next;
  }

  int64_t parse_digits() {
    int64_t number = 0;
    for (; !format_.empty() && absl::ascii_isdigit(format_[0]); format_.remove_prefix(1)) {
      number = std::min((10 * number) + (format_[0] - '0'), kMaxWidth);
    }
    return number;
  }

  // Parses digits, or a * that stands for the next argument.
  int64_t parse_width() {
    if (!accept_symbol('*') || argument_index_ >= call_.arguments.size()) return parse_digits();
    return std::clamp(convert_to_integer(call_.arguments[argument_index_++]), -kMaxWidth, kMaxWidth);
  }

  void append_directive() {
    Directive directive{.flags = std::string(format_.substr(0, format_.find_first_not_of("+-# 0")))};
    format_.remove_prefix(directive.flags.size());
    directive.width = parse_width();
    if (directive.width < 0) directive = {directive.flags + '-', -directive.width};
    if (accept_symbol('.')) directive.precision = std::max<int64_t>(parse_width(), 0);
    if (accept_symbol('[')) {
      argument_index_ = std::max<int64_t>(parse_digits(), 1);
      has_explicit_index_ = accept_symbol(']');
    }
    if (format_.empty()) {
      output_.append("%!(NOVERB)");
      return;
    }
    directive.verb = format_[0];
    format_.remove_prefix(1);
    if (directive.verb == '%') {
      output_.push_back('%');
    } else if (argument_index_ >= call_.arguments.size()) {
      output_.append(fmt::format("%!{}(MISSING)", directive.verb));
    } else {
      WorkGuard::count_work(estimate_value_bytes(call_.arguments[argument_index_]) + directive.precision.value_or(0));
      output_.append(format_operand(directive, call_.arguments[argument_index_++]));
    }
  }

  const TemplateCall& call_;
  std::string_view format_;
  size_t argument_index_ = 1;
  bool has_explicit_index_ = false;
  std::string output_;
};

}  // namespace

TemplateValue evaluate_printf(const TemplateCall& call) { return PrintfFormatter(call).format_arguments(); }

}  // namespace wintrail
