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

// True if the last line is complete and has no binary data, which is almost never so for compressed bytes.
bool ends_with_text_line(std::string_view bytes);

// Returns the offset of the first header of gzip, zstd, xz, bzip2, lz4 or zip, except those of streams that decompress
// to binary data. No text around a header tells a file that `cat` has joined from a quotation, so none is considered.
std::optional<size_t> find_compressed_data(std::string_view text);
// Throws Failure(kBadRequest) if `body` has a header of xz or bzip2, or a valid gzip or zstd stream that no line
// quotes.
void refuse_embedded_stream(std::string_view body);

}  // namespace wintrail
