// Rules out rows of a substring search by comparing its runs of digits with the rows' variables, which costs a fraction
// of rendering the rows.
//
// If no variable of a template is next to a digit or to another variable, then each run of digits in its messages lies
// within the template's text, or within a hex value, or is exactly one number.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "part/granule/message_column.h"

namespace wintrail::columnar {

class DigitFilter {
 public:
  // The arguments must outlive the filter, and the variables of `messages` must have been read. The filter does less
  // work, and rules out fewer rows, the lower the `candidate_count` of rows that would otherwise be rendered. `hex_run`
  // is from find_hex_run.
  DigitFilter(const MessageDecoder& messages, std::string_view substring, std::string_view hex_run,
              size_t candidate_count);

  // Returns false only if the template and variables of `row` do not contain the substring.
  bool may_match_row(uint32_t row);

 private:
  // Bit i stands for runs_[i].
  using RunBits = uint8_t;
  static constexpr size_t kMaxRunCount = 7;
  static constexpr RunBits kUnknownBits = 0x80;

  struct DigitRun {
    std::string_view digits;
    bool starts_number = false;
    // The positions in a number at which the digits may end, each of which takes a pass over the numbers.
    size_t pass_count = 0;
  };

  static std::vector<DigitRun> find_digit_runs(std::string_view substring);
  void mark_variables(const DigitRun& run, RunBits bit);
  RunBits find_template_runs(std::string_view text) const;

  const MessageDecoder& messages_;
  std::vector<std::string_view> runs_;
  RunBits all_bits_ = 0;
  // The runs that each may hold.
  Buffer<RunBits> template_bits_;
  Buffer<RunBits> number_bits_;
  Buffer<RunBits> hex_bits_;
};

}  // namespace wintrail::columnar
