#pragma once

#include <re2/re2.h>

#include <span>
#include <string>

namespace wintrail {

// Appends `replacement` with Go's $1, $name, ${name} and $$ expanded from the `groups` of a match of `regex`. The
// thread's WorkGuard bounds the output.
void append_replacement(std::string& output, re2::StringPiece replacement, const RE2& regex,
                        std::span<const re2::StringPiece> groups);

}  // namespace wintrail
