// Decompresses gzip and zstd as their bytes arrive, and finds such streams within text.
#pragma once

#include <memory>
#include <span>

#include "common/result.h"
#include "ingest/insert_request.h"

namespace wintrail {

class StreamDecompressor {
 public:
  virtual ~StreamDecompressor() = default;
  // Removes what it consumes from `input`, and returns the number of bytes written to `output`. Stops after a frame.
  virtual Result<size_t> decompress_bytes(std::string_view& input, std::span<char> output) = 0;
  bool is_between_frames() const { return is_between_frames_; }

 protected:
  bool is_between_frames_ = false;
};

// Returns null unless `compression` is gzip or zstd. The window of `zstd --long=31` takes 2 GiB.
std::unique_ptr<StreamDecompressor> make_stream_decompressor(Compression compression, bool allows_long_window);

// Returns the offset of the first magic number of gzip or zstd, which the end of `bytes` may cut, or else their size.
size_t find_stream_header(std::string_view bytes);

// With kHeaderOnly and kTruncated, the bytes are valid as far as they go, and too few to tell.
enum class StreamProbe : uint8_t { kValid, kInvalid, kHeaderOnly, kTruncated };

// `bytes` start at a result of find_stream_header. Tells a stream, whose first frame or first 256 KiB are valid, from
// text that quotes a header. Sets `frame_size`, unless it is null, if the first frame ends within that limit.
// Sets `first_output`, unless it is null, to at most 128 decompressed bytes.
StreamProbe probe_stream(std::string_view bytes, size_t* frame_size = nullptr, std::string* first_output = nullptr);

}  // namespace wintrail
