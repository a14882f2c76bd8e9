#pragma once

#include "part/granule/field_decoder.h"

namespace wintrail::columnar {

// Sets `rows` to those with a field value that contains `substring`; see GranuleReader::find_field_rows.
void find_field_rows(FieldDecoder& fields, std::string_view substring, bool ignores_ascii_case, Buffer<uint32_t>& rows);

}  // namespace wintrail::columnar
