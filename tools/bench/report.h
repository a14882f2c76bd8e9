// The figures of a run, and whether it met each service-level limit.
#pragma once

#include <boost/json/value.hpp>
#include <optional>

#include "bench/measurements.h"

namespace wintrail::bench {

enum class Verdict : uint8_t { kPass, kFail, kNotMeasured };

struct LimitCheck {
  std::string name;
  std::string description;
  double value = 0;
  double limit = 0;
  std::string unit;
  Verdict verdict = Verdict::kNotMeasured;
};

struct Report {
  explicit Report(Measurements run);

  // False if any answer was wrong.
  bool is_correct() const;
  // False if nothing was acknowledged or the audit could not finish.
  bool is_verified() const;
  bool meets_limits() const;

  std::string format_text() const;
  // Includes the measurements, so that reports can be merged.
  boost::json::value convert_to_json() const;

  Measurements measurements;
  double load_seconds = 0;
  std::map<std::string, double> server_cpu_seconds;  // By role.
  double total_server_cpu_seconds = 0;
  uint64_t max_resident_bytes = 0;
  std::vector<LimitCheck> limits;
};

// The inverse of Report::convert_to_json. Throws Failure(kBadRequest).
Measurements read_report_file(const std::string& path);

}  // namespace wintrail::bench
