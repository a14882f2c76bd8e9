// An experiment: WINTRAIL_OFF=name,name switches overload mechanisms off. See journal/overload-ablation.md.
#pragma once

#include <cstdlib>
#include <cstring>

#define WINTRAIL_IS_OFF(name)                                     \
  ([] {                                                           \
    static const char* const names = std::getenv("WINTRAIL_OFF"); \
    static const bool is_off = names && std::strstr(names, name); \
    return is_off;                                                \
  }())
