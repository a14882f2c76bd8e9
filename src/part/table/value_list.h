// The text values of a column page, in one of three forms. Each starts with a number, which tells them apart:
//
// - a string list of all values;
// - a string list of the fewer distinct values, and then the index of each value;
// - 0, a prefix that all values have, and a string list of the hex digits after it, as for "user_1742".
#pragma once

#include "part/codec/text_codec.h"

namespace wintrail::columnar {

// `values` must not be empty. They `may_repeat` if they are of several columns.
void write_value_list(ByteBuffer& output, const StringList& values, Alphabet alphabet, bool may_repeat);
void read_value_list(ByteReader& input, size_t count, StringList& values, Alphabet alphabet);

}  // namespace wintrail::columnar
