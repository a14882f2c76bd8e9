// Makes the markers of part/event_marker.h. Consecutive events mostly differ only in the digits of their timestamps, so
// it keeps the last few markers, and compares.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "ingest/text.h"
#include "part/event_marker.h"

namespace wintrail {

// EventKeys, as views.
struct WrittenKeys {
  std::array<std::string_view, kNoRole> paths;
  std::string_view line_terminator;
  std::span<const RenamedKey<std::string_view>> renamed_keys;
};

class MarkerWriter {
 public:
  // `time_text` is the value at keys.paths[kTimestampRole], or empty. The result is padded, and valid until the next
  // call.
  [[gnu::always_inline]] Field make_marker(const WrittenKeys& keys, std::string_view time_text, int64_t timestamp_ns) {
    for (const KnownMarker& known : known_markers_) {
      if (known.has_time_layout(time_text, timestamp_ns) && known.has_keys(keys)) return {known.path, known.value};
    }
    return add_marker(keys, time_text, timestamp_ns);
  }
  // The same for an event with all of kCoreNames and no other change.
  [[gnu::always_inline]] Field make_canonical_marker(std::string_view time_text, int64_t timestamp_ns) {
    for (const KnownMarker& known : known_markers_) {
      if (known.has_time_layout(time_text, timestamp_ns) && known.is_canonical) return {known.path, known.value};
    }
    return add_marker({kCoreNames}, time_text, timestamp_ns);
  }

 private:
  struct KnownMarker {
    [[gnu::always_inline]] bool has_time_layout(std::string_view text, int64_t timestamp_ns) const {
      if (text.size() != time_size) return false;
      if (text.empty()) return true;
      const auto compare_word = [&](size_t offset) __attribute__((always_inline)) {
        const auto load_word = [&](const char* bytes) { return columnar::load_unaligned<uint64_t>(bytes + offset); };
        return (load_word(text.begin()) ^ load_word(time_text.data())) & load_word(time_mask.data());
      };
      uint64_t differences = compare_word(text.size() - sizeof(uint64_t));
#pragma clang loop vectorize(disable) unroll(disable)
      for (size_t offset = 0; offset + sizeof(uint64_t) < text.size(); offset += sizeof(uint64_t))
        differences |= compare_word(offset);
      if (differences != 0) return false;
      if (!clock_offset) return true;
      // A leap second or a 12-hour clock has the same digits, but another offset.
      const char* const clock = &text[*clock_offset];
      const auto read_pair = [&](size_t offset) { return (clock[offset] * 10) + clock[offset + 1] - ('0' * 11); };
      const uint64_t local_s = (static_cast<uint64_t>(timestamp_ns) / 1'000'000'000) + zone_offset_s;
      return clock[6] < '6' && timestamp_ns >= 0 &&
             static_cast<int>(local_s % 86'400) == (read_pair(0) * 3600) + (read_pair(3) * 60) + read_pair(6);
    }

    [[gnu::always_inline]] bool has_keys(const WrittenKeys& other) const {
      bool is_equal = keys.line_terminator.size() == other.line_terminator.size() &&
                      keys.renamed_keys.size() == other.renamed_keys.size();
      for (size_t role = 0; is_equal && role < kNoRole; ++role)
        is_equal = are_texts_equal(keys.paths[role], other.paths[role]);
      for (size_t index = 0; is_equal && index < other.renamed_keys.size(); ++index) {
        is_equal = are_texts_equal(keys.renamed_keys[index].stored_key, other.renamed_keys[index].stored_key) &&
                   are_texts_equal(keys.renamed_keys[index].written_path, other.renamed_keys[index].written_path);
      }
      return is_equal;
    }

    size_t time_size = 0;  // 0, or at least a word.
    std::optional<uint32_t> clock_offset;
    int32_t zone_offset_s = 0;
    bool is_canonical = false;
    std::array<char, TimeLayout::kMaxTextBytes> time_text{};
    std::array<char, TimeLayout::kMaxTextBytes> time_mask{};  // The bits of time_text that the layout fixes.
    std::string path;
    std::string value;
    EventKeys keys;
  };

  Field add_marker(WrittenKeys keys, std::string_view time_text, int64_t timestamp_ns);

  std::vector<KnownMarker> known_markers_;
  size_t added_count_ = 0;
  KnownMarker last_marker_;  // If it cannot be reused.
};

}  // namespace wintrail
