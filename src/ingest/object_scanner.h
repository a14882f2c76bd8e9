// Reads and validates a JSON object of the usual form in one pass over its string stops. See journal/json-parsing.md.
//
// It declines what loggers rarely write: whitespace other than spaces before a key and one after a colon, an escape in
// a key or an array, a surrogate, and deep nesting. It also declines all invalid JSON. JsonCursor then reads the line,
// so the two must agree on every line that this accepts. It never reads beyond a control character, such as a line
// terminator.
#pragma once

#include <array>

#include "ingest/field_list.h"
#include "ingest/string_stop_index.h"

namespace wintrail {

// All texts are padded.
struct ScannedLeaf {
  // The keys of the enclosing objects, each followed by kPathSeparator. Valid only during the visit.
  std::string_view parent;
  std::string_view key;
  std::string_view value;
  FieldType type;
};

// A Visitor has two methods:
//   bool add_leaf(const ScannedLeaf&)   Returns false to decline the object.
//   void change_parent()                The next leaf may have another parent than the one before.
class ObjectScanner {
 public:
  // `text` must be valid UTF-8 that starts with '{', and ends where the text of `stops` does. `arena` receives the
  // values that differ from their JSON text.
  [[gnu::always_inline]] ObjectScanner(std::string_view text, const StringStopIndex& stops, TextArena& arena)
      : next_(text.begin()), end_(text.end()), stops_(stops.get_view()), arena_(arena) {}

  // Returns the address after the object, or null if it is declined.
  template <class Visitor>
  [[gnu::always_inline]] const char* scan_object(Visitor& visitor) {
    ParentPath path;
    std::string_view parent(path.bytes.data(), 0);
    size_t depth = 0;
    for (++next_;;) {
      ScannedLeaf leaf{.parent = parent};
      uint64_t stops = 0;
      if (!scan_key(leaf.key, stops)) return nullptr;
      if (*next_ == '"') {
        leaf.type = FieldType::kString;
        if (!scan_string(leaf.key.begin(), stops, leaf.value)) return nullptr;
      } else if (*next_ == '{' && next_[1] != '}') {
        if (depth == kMaxDepth || parent.size() + leaf.key.size() > FieldList::kMaxParentPathBytes) return nullptr;
        path.sizes[depth++] = parent.size();
        char* const separator = columnar::append_padded(&path.bytes[parent.size()], leaf.key);
        *separator = kPathSeparator;
        parent = {parent.begin(), separator + 1};
        visitor.change_parent();
        ++next_;
        continue;
      } else {
        leaf.type = FieldType::kJson;
        if (!scan_json_text(leaf.value)) return nullptr;
      }
      if (!visitor.add_leaf(leaf)) return nullptr;
      for (; *next_ != ','; visitor.change_parent()) {
        if (*next_++ != '}') return nullptr;
        if (depth == 0) return next_;
        parent = {parent.begin(), path.sizes[--depth]};
      }
      ++next_;
    }
  }

 private:
  static constexpr size_t kMaxDepth = 16;
  static_assert(kMaxDepth + kMaxCompactedDepth < JsonCursor::kMaxDepth);

  struct ParentPath {
    std::array<char, FieldList::kMaxParentPathBytes + 1 + columnar::kPaddingBytes> bytes;
    std::array<uint16_t, kMaxDepth> sizes;
  };

  // Moves to the value. `stops` receives the string stops after the key's closing quote, counted from its first byte.
  [[gnu::always_inline]] bool scan_key(std::string_view& key, uint64_t& stops) {
    while (*next_ != '"') [[unlikely]] {
      if (*next_++ != ' ') return false;
    }
    const char* const begin = next_ + 1;
    stops = stops_.load_stops(begin);
    const char* end = begin + std::countr_zero(stops);
    if (stops == 0) [[unlikely]] {
      end = stops_.find_stop(begin);
    }
    if (std::memcmp(end, "\":", 2) != 0) return false;
    stops &= stops - 1;
    key = {begin, end};
    next_ = end + 2;
    if (*next_ == ' ') [[unlikely]] {
      ++next_;
      asm("");  // Keeps the branch, so that the address of the value does not wait for this load.
    }
    return true;
  }

  // The lowest bit of `stops`, if there is one, is the opening quote. A short member thus takes one load.
  [[gnu::always_inline]] bool scan_string(const char* window, uint64_t stops, std::string_view& value) {
    const char* const begin = next_ + 1;
    stops &= stops - 1;
    const char* const stop = stops != 0 ? window + std::countr_zero(stops) : stops_.find_stop(begin);
    if (*stop == '"') [[likely]] {
      value = {begin, stop};
      next_ = stop + 1;
      return true;
    }
    return take_rewritten_text(unescape_json_string(begin, reserve_output()), value);
  }

  [[gnu::always_inline]] bool scan_json_text(std::string_view& value) {
    const columnar::ShortTextWindow window(next_);
    value = {next_, static_cast<size_t>(std::countr_zero(window.match_byte(',') | window.match_byte('}')))};
    if (is_short_json_literal(value)) [[likely]] {
      next_ = value.end();
      return true;
    }
    return take_rewritten_text(compact_json_value(next_, reserve_output()), value);
  }

  // No value is longer than its JSON text.
  [[gnu::always_inline]] char* reserve_output() { return arena_.reserve_bytes(end_ - next_ + columnar::kPaddingBytes); }

  [[gnu::always_inline]] bool take_rewritten_text(RewrittenText text, std::string_view& value) {
    if (text.input_end == nullptr) return false;
    next_ = text.input_end;
    value = arena_.commit_bytes(text.output_end - arena_.reserve_bytes(0));
    return true;
  }

  const char* next_;
  const char* end_;
  StringStopIndex::View stops_;
  TextArena& arena_;
};

}  // namespace wintrail
