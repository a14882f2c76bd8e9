// Durations and sizes as users type and read them. The parse_ functions throw Failure(kBadRequest).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// Accepts "0" or a sequence of terms such as "1h30m" and "1.5s". Units: ns, us, ms, s, m, h, d, w, y (365 days).
Duration parse_duration(std::string_view text);
std::optional<Duration> try_parse_duration(std::string_view text);
// Exact, so parse_duration reads it back: "30d", "1m30s", "250ms". `duration` must not be negative.
std::string format_duration(Duration duration);

// Accepts a number with an optional unit, in any letter case: B, kB, MB, GB and TB are powers of 1000; KiB, MiB, GiB
// and TiB are powers of 1024.
uint64_t parse_byte_count(std::string_view text);
std::optional<uint64_t> try_parse_byte_count(std::string_view text);
// Rounded for display: "512 B", "1.5 MB".
std::string format_byte_count(uint64_t byte_count);

}  // namespace wintrail
