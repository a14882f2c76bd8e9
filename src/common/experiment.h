// Switches of the experiments in journal/cost-of-an-incident-line.md.
#pragma once

#include <cstdlib>

#define WINTRAIL_EXPERIMENT(NAME)                             \
  ([] {                                                       \
    static const int kValue = [] {                            \
      const char* text = std::getenv("EXPERIMENT_" #NAME);    \
      return text == nullptr ? 0 : std::atoi(text);           \
    }();                                                      \
    return kValue;                                            \
  }())

inline thread_local bool is_building_part = false;
