#include "ingest/level.h"

#include <absl/strings/ascii.h>

#include "ingest/name_table.h"

namespace wintrail {
namespace {

struct Spelling {
  std::string_view name;
  uint8_t level_index = 0;
};

constexpr auto kSpellings = std::to_array<Spelling>({{"trace", 0},       {"trc", 0},
                                                     {"verbose", 0},     {"vrb", 0},
                                                     {"silly", 0},       {"finest", 0},
                                                     {"finer", 0},       {"10", 0},
                                                     {"debug", 1},       {"dbg", 1},
                                                     {"dbug", 1},        {"fine", 1},
                                                     {"20", 1},          {"7", 1},
                                                     {"info", 2},        {"inf", 2},
                                                     {"notice", 2},      {"30", 2},
                                                     {"6", 2},           {"5", 2},
                                                     {"information", 2}, {"informational", 2},
                                                     {"warn", 3},        {"warning", 3},
                                                     {"wrn", 3},         {"40", 3},
                                                     {"4", 3},           {"error", 4},
                                                     {"err", 4},         {"eror", 4},
                                                     {"severe", 4},      {"exception", 4},
                                                     {"50", 4},          {"3", 4},
                                                     {"fatal", 5},       {"ftl", 5},
                                                     {"critical", 5},    {"crit", 5},
                                                     {"alert", 5},       {"emerg", 5},
                                                     {"panic", 5},       {"dpanic", 5},
                                                     {"60", 5},          {"2", 5},
                                                     {"1", 5},           {"0", 5},
                                                     {"emergency", 5}});

}  // namespace

std::string_view normalize_level(std::string_view text) {
  static constexpr NameTable kTable(kSpellings);
  const Spelling* spelling = kTable.find_entry(text);
  if (spelling == nullptr) [[unlikely]] {
    // Layouts such as log4j's %-5level pad the name.
    const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
    if (stripped.size() < text.size()) spelling = kTable.find_entry({stripped.data(), stripped.size()});
  }
  return spelling != nullptr ? kLevelNames[spelling->level_index] : std::string_view();
}

}  // namespace wintrail
