// Recognises binary encodings of events by their structure, because they have no magic number and are mostly text.
#pragma once

#include <string_view>

namespace wintrail {

// Returns "MessagePack", "CBOR", "BSON", "protobuf" or an empty string. `bytes` are not plain ASCII text.
std::string_view find_serialization_format(std::string_view bytes);

}  // namespace wintrail
