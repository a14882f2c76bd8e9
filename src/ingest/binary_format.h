// Recognises input that is not text. A shipper drops a batch that gets 400, so text with some invalid bytes or control
// characters, and text in a legacy encoding, must never be taken for it.
#pragma once

#include <optional>
#include <string_view>

namespace wintrail {

// This much of an input is enough for find_binary_format.
inline constexpr size_t kBinarySampleBytes = size_t{64} << 10;

// Names the compressed or other binary format with which `bytes` start, or returns an empty string.
std::string_view find_binary_format(std::string_view bytes);
// Throws Failure(kBadRequest) if find_binary_format names one.
void refuse_binary_body(std::string_view body);

// Returns the offset of the first xz or bzip2 header, or of a gzip or zstd header that starts a line.
std::optional<size_t> find_compressed_data(std::string_view text);
// Throws Failure(kBadRequest) if `body` has a valid gzip or zstd stream after text, as from `cat app.log*`, that no
// line quotes. Unless the body is only a batch of an input, a header of xz or bzip2 counts too.
void refuse_embedded_stream(std::string_view body, bool is_whole_input);

}  // namespace wintrail
