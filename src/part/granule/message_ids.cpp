#include "part/granule/message_ids.h"

#include "part/codec/integer_codec.h"
#include "part/granule/id_hash.h"
#include "part/granule/number_directory.h"

namespace wintrail::columnar {
namespace {

// Finding the words of a template costs about as much as rendering two messages.
constexpr uint32_t kMinAnalysedUseCount = 3;

// A word of a template whose only placeholder is a number, such as "user_#". It is an id from `min_number` on.
struct NumberWord {
  std::string_view prefix;
  std::string_view suffix;
  uint32_t number_index;
  uint32_t min_number;
};

[[gnu::always_inline]] inline uint64_t match_word_parts(const char* text) {
  const TextWindow window(text);
  return window.match_word_bytes() | window.match_range(kHexPlaceholder, kNumberPlaceholder);
}

// Returns false if a word has another mix of placeholders than one number, or one hex value alone.
WINTRAIL_KERNEL bool find_number_words(MessageTemplate message_template, Buffer<NumberWord>& words) {
  const std::string_view text = message_template.get_text();
  PlaceholderCounts counts;
  for (size_t offset = 0; offset < text.size();) {
    const uint64_t valid_bytes = make_low_mask(text.size() - offset);
    const uint64_t placeholders =
        TextWindow(&text[offset]).match_range(kHexPlaceholder, kNumberPlaceholder) & valid_bytes;
    const uint64_t separators = ~(match_word_parts(&text[offset]) & valid_bytes);
    if (separators == 0) return false;
    // The last word may continue in the next window, which then starts with it.
    const size_t end = std::bit_width(separators);
    for (uint64_t bits = placeholders & make_low_mask(end); bits != 0; bits &= bits - 1) {
      const size_t position = std::countr_zero(bits);
      const size_t word_start = std::bit_width(separators & make_low_mask(position));
      const size_t word_end = position + std::countr_zero(separators >> position);
      if ((bits & (bits - 1) & make_low_mask(word_end)) != 0) return false;
      const size_t literal_size = word_end - word_start - 1;
      if (static_cast<uint8_t>(text[offset + position]) == kHexPlaceholder) {
        if (literal_size > 0) return false;
        ++counts.hex_count;
        continue;
      }
      const size_t min_digit_count = kMinIdTokenLength - std::min(literal_size, kMinIdTokenLength - 1);
      words.push_back({text.substr(offset + word_start, position - word_start),
                       text.substr(offset + position + 1, word_end - position - 1), counts.number_count++,
                       kMinNumbers[min_digit_count - 1]});
    }
    offset += end;
  }
  return counts.number_count == message_template.get_number_count() &&
         counts.hex_count == message_template.get_hex_count();
}

[[gnu::always_inline]] inline uint32_t find_max_size(const StringList& strings) {
  uint32_t max_size = 0;
  for (size_t index = 0; index < strings.size(); ++index)
    max_size = std::max(max_size, strings.offsets[index + 1] - strings.offsets[index]);
  return max_size;
}

// `text` is padded, and follows a hyphen in a template or line. True if it may start with the last four groups of a
// UUID, of which the middle ones are not hex values, and the last is not a whole run of literal text.
[[gnu::always_inline]] inline bool may_start_unindexed_uuid(std::string_view text) {
  constexpr size_t kMiddleGroupCount = 3;
  constexpr size_t kLastGroupSize = 12;
  const TextWindow window(text.begin());
  uint64_t hex_values = window.match_byte(kHexPlaceholder);
  uint64_t numbers = window.match_byte(kNumberPlaceholder);
  const uint64_t group_bytes = (window.match_hex_digits() | hex_values | numbers) & make_low_mask(text.size());
  size_t offset = 0;
  for (size_t group = 0; group < kMiddleGroupCount; ++group) {
    const size_t size = std::countr_one(group_bytes >> offset);
    if (size == 0 || size > kMinUuidGroupLength || offset + size == text.size() || text[offset + size] != '-')
      return false;
    offset += size + 1;
  }
  const size_t size = std::countr_one(group_bytes >> offset);
  hex_values = (hex_values >> offset) & make_low_mask(size);
  numbers = (numbers >> offset) & make_low_mask(size);
  return hex_values != 0 || size > kLastGroupSize ||
         (numbers != 0 && size + ((kMaxNumberDigits - 1) * std::popcount(numbers)) >= kLastGroupSize);
}

// `text` must be padded.
[[gnu::always_inline]] inline void scan_literal_hex(std::string_view text, IdBounds& bounds, Buffer<uint32_t>& hashes) {
  // What starts in a stride is recognised from the rest of its window.
  constexpr size_t kStride = TextWindow::kSize - 16;
  const auto precede_group = [](uint64_t hyphens) {
    return (hyphens | (hyphens >> 1) | (hyphens >> 2) | (hyphens >> 3)) >> 2;
  };
  for (size_t offset = 0, run_end = 0; offset < text.size(); offset += kStride) {
    const TextWindow window(&text[offset]);
    const uint64_t valid_bytes = make_low_mask(text.size() - offset);
    const uint64_t hex_digits = window.match_hex_digits() & valid_bytes;
    const uint64_t hyphens = window.match_byte('-') & valid_bytes;
    const uint64_t group_starts = hyphens & ((hex_digits | window.match_byte(kNumberPlaceholder)) >> 1);
    uint64_t uuids = group_starts & precede_group(group_starts & precede_group(group_starts & precede_group(hyphens)));
    for (uuids &= make_low_mask(kStride); uuids != 0; uuids &= uuids - 1)
      bounds.may_have_unindexed_uuid |= may_start_unindexed_uuid(text.substr(offset + std::countr_zero(uuids) + 1));
    uint64_t runs = find_runs_of_eight(hex_digits) & ~(hex_digits << 1) & make_low_mask(kStride);
    for (; runs != 0; runs &= runs - 1) {
      const size_t start = offset + std::countr_zero(runs);
      if (start < run_end) continue;
      const uint32_t size = count_leading_matches<&TextWindow::match_hex_digits>(text.substr(start));
      run_end = start + size;
      hashes.push_back(hash_id_token(text.substr(start, size)));
      bounds.max_hex_size = std::max(bounds.max_hex_size, size);
      bounds.may_have_literal_hex_run = true;
    }
    const uint64_t digits = window.match_digits() & valid_bytes;
    // Shorter runs are common, and no search asks for them.
    uint64_t digit_runs = digits & (digits >> 1);
    digit_runs &= digit_runs >> 2;
    static_assert(kMinSearchedDigitCount == 5);
    for (uint32_t count = kMinSearchedDigitCount; (digit_runs &= digit_runs >> 1) != 0; ++count)
      bounds.max_literal_digit_count =
          std::max(bounds.max_literal_digit_count, std::min(count, IdBounds::kUnknownDigitCount));
  }
}

WINTRAIL_KERNEL IdBounds scan_hex_runs(const SplitMessages& messages, const StringList& lines,
                                       Buffer<uint32_t>& hashes) {
  IdBounds bounds = kBoundsWithoutIds;
  bounds.max_literal_digit_count = kMinSearchedDigitCount - 1;
  bounds.max_hex_size = find_max_size(messages.hex_values);
  for (size_t index = 0; index < messages.templates.size(); ++index)
    scan_literal_hex(MessageTemplate(messages.templates[index]).get_text(), bounds, hashes);
  // Line feeds separate the entries.
  scan_literal_hex(lines.bytes.get_view(), bounds, hashes);
  return bounds;
}

// Renders only the words that are ids, unless a template has other words than NumberWord describes.
class IdCollector {
 public:
  IdCollector(const SplitMessages& messages, Buffer<uint32_t>& hashes, IdBounds& bounds)
      : messages_(messages), hashes_(hashes), bounds_(bounds) {}

  void plan_templates() {
    const Buffer<uint32_t> use_counts = count_index_uses(messages_.template_indexes, messages_.templates.size());
    for (size_t index = 0; index < use_counts.size(); ++index) {
      const MessageTemplate message_template(messages_.templates[index]);
      Plan plan{static_cast<uint32_t>(words_.size()), 0, static_cast<uint8_t>(message_template.get_number_count()),
                static_cast<uint8_t>(message_template.get_hex_count()), needs_id_scan(message_template)};
      if (plan.is_rendered && use_counts[index] >= kMinAnalysedUseCount &&
          run_kernel<find_number_words>(message_template, words_)) {
        plan.word_count = plan.number_count;
        plan.is_rendered = false;
        // A placeholder cuts its word, so this may add the hash of a part of one.
        collect_id_hashes(message_template.get_text(), hashes_, &bounds_);
      }
      words_.resize(plan.first_word + plan.word_count);
      plans_.push_back(plan);
    }
  }

  WINTRAIL_KERNEL void collect_hashes() {
    Buffer<uint32_t> id_numbers;
    Buffer<uint32_t> id_words;
    ByteBuffer message;
    const uint32_t* numbers = messages_.numbers.data();
    size_t hex_index = 0;
    for (const uint32_t index : messages_.template_indexes) {
      const Plan plan = plans_[index];
      if (plan.is_rendered) {
        render_message(MessageTemplate(messages_.templates[index]), numbers, messages_.hex_values, hex_index, message);
        collect_id_hashes(message.get_view(), hashes_, &bounds_);
      }
      for (const NumberWord& word : words_.get_span(plan.first_word, plan.word_count)) {
        if (numbers[word.number_index] < word.min_number) continue;
        id_numbers.push_back(numbers[word.number_index]);
        id_words.push_back(&word - words_.data());
      }
      numbers += plan.number_count;
      hex_index += plan.hex_count;
    }
    const Buffer<uint64_t> digits(id_numbers.size());
    format_numbers(id_numbers, digits.data());
    StringList ids;
    for (const uint64_t* text = digits.data(); const uint32_t word_index : id_words) {
      const NumberWord& word = words_[word_index];
      char* const start = ids.bytes.reserve_tail(word.prefix.size() + kMaxNumberDigits + word.suffix.size());
      ids.bytes.set_end(
          append_short_text(append_number_text(append_short_text(start, word.prefix), *text++), word.suffix));
      ids.offsets.push_back(ids.bytes.size());
    }
    collect_word_hashes(ids, hashes_);
    for (size_t index = 0; index < ids.size(); ++index) add_token_size(ids[index], bounds_);
  }

 private:
  struct Plan {
    uint32_t first_word;
    uint8_t word_count;
    uint8_t number_count;
    uint8_t hex_count;
    bool is_rendered;
  };

  const SplitMessages& messages_;
  Buffer<uint32_t>& hashes_;
  IdBounds& bounds_;
  Buffer<NumberWord> words_;
  // For each template.
  Buffer<Plan> plans_;
};

}  // namespace

void collect_variable_ids(const SplitMessages& messages, Buffer<uint32_t>& hashes, IdBounds& bounds) {
  IdCollector collector(messages, hashes, bounds);
  collector.plan_templates();
  run_kernel<&IdCollector::collect_hashes>(&collector);
}

IdBounds collect_hex_runs(const SplitMessages& messages, const StringList& lines, Buffer<uint32_t>& hashes) {
  return run_kernel<scan_hex_runs>(messages, lines, hashes);
}

}  // namespace wintrail::columnar
