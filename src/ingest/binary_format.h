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

// Returns the offset of a gzip, zstd, xz, bzip2, lz4 or zip file that follows text, as from `cat app.log*`. A line may
// quote a header, so a megabyte of binary data must follow. With `is_complete`, which says that no pause of a live pipe
// has cut `text`, less is enough if the header starts a line or no line feed ends the data.
std::optional<size_t> find_joined_file(std::string_view text, bool is_complete);
// Returns the offset of a gzip or zstd stream that holds lines. It may be a joined file, or a quoted body.
std::optional<size_t> find_compressed_lines(std::string_view text);
// Throws Failure(kBadRequest) if `body` has a joined file of xz or bzip2, or a valid gzip or zstd stream that no line
// quotes.
void refuse_embedded_stream(std::string_view body);

}  // namespace wintrail
