#pragma once

#include <gtest/gtest-spi.h>

// For a test of docs/known-issues.md: `check` must fail once, with `text` in its message. scripts/run_tests.py
// counts such a test apart from the passes.
#define EXPECT_KNOWN_BUG(check, text)               \
  testing::Test::RecordProperty("known_bug", text); \
  EXPECT_NONFATAL_FAILURE(check, text)
