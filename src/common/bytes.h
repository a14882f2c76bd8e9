#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace wintrail {

// An immutable, reference-counted byte range. Copies and slices share the buffer, and may cross threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `view` must stay valid for as long as `owner` lives.
  SharedBytes(std::shared_ptr<const void> owner, std::string_view view) : owner_(std::move(owner)), view_(view) {}

  std::string_view get_view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  // `view` must lie inside this range.
  SharedBytes make_slice(std::string_view view) const { return {owner_, view}; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

// The concatenation of its elements, which a gathering write sends without copying them.
using ByteSegments = absl::InlinedVector<SharedBytes, 1>;

inline size_t count_bytes(const ByteSegments& segments) {
  size_t byte_count = 0;
  for (const SharedBytes& segment : segments) byte_count += segment.size();
  return byte_count;
}

inline SharedBytes join_segments(const ByteSegments& segments) {
  if (segments.size() == 1) return segments.front();
  std::string bytes;
  bytes.reserve(count_bytes(segments));
  for (const SharedBytes& segment : segments) bytes.append(segment.get_view());
  return SharedBytes(std::move(bytes));
}

}  // namespace wintrail
