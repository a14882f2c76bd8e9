#include "unit/part/random_rows.h"

#include <array>

#include "support/structured_messages.h"

namespace wintrail::part_model {
namespace {

std::string draw_string(SeededRandom& random, std::string_view alphabet, size_t length) {
  std::string text(length, ' ');
  for (char& byte : text) byte = random.draw_element(alphabet);
  return text;
}

std::string draw_piece(SeededRandom& random) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  switch (random.draw_index(12)) {
    case 0:
    case 1:
      return draw_string(random, "0123456789", random.draw_integer(1, 9));
    case 2:
      return draw_string(random, "0019", random.draw_integer(1, 40));
    case 3:
      return draw_string(random, kHexDigits, random.draw_element<size_t>({2, 4, 7, 8, 9, 16, 32, 63, 64, 65, 130}));
    case 4: {
      std::string uuid =
          draw_string(random, random.draw_bool(0.2) ? "0123456789" : kHexDigits, random.draw_integer(35, 37));
      for (const size_t position : {8, 13, 18, 23}) uuid[position] = '-';
      return uuid;
    }
    case 5:
      return draw_string(random, random.draw_bool(0.5) ? "abcxyzABZ_019" : "0123456789ABCDEF",
                         random.draw_integer(1, random.draw_bool(0.1) ? 150 : 12));
    case 6:
      return random.draw_element<std::string>({"é", "日本語", "🙂", std::string(1, '\0'), "\n\t", "\"\\"});
    case 7:
      return random.draw_bool(0.05) ? draw_string(random, "\xfd\xfe\xff", 1) : "deadbeef";
    default:
      return random.draw_element<std::string>({"timeout", "error", "failed", "cafe", "v", "0x", "a", "ms", "GET"});
  }
}

std::vector<std::string> draw_texts(SeededRandom& random, size_t count, size_t max_piece_count) {
  std::vector<std::string> texts(count);
  for (std::string& text : texts) text = draw_text(random, max_piece_count);
  return texts;
}

// Parents are equal in size, prefixes of each other, and shorter and longer than a vector. Leaves recur among them.
std::string make_path(size_t key) {
  constexpr std::array<size_t, 10> kParentSizes = {3, 0, 3, 4, 27, 28, 62, 63, 64, 200};
  if (key == 1) return "";
  std::string path(kParentSizes[key % kParentSizes.size()], 'p');
  if (!path.empty()) path.back() = static_cast<char>('a' + (key % 3));
  path.append(key % 7 % 3, kPathSeparator);
  return key % 11 == 2 ? path : path + std::string(key % 13 == 5 ? 24 + (key % 7) : 0, 'k') + std::to_string(key / 4);
}

// Decimals, and a few words of every size around the limits of short texts.
std::string draw_short_value(SeededRandom& random, size_t key) {
  if (key % 4 == 0) return fmt::format("{}.{}", static_cast<int>(random.draw_index(900)) - 99, random.draw_index(100));
  return std::string(random.draw_index(key % 4 == 1 ? 35 : 8), random.draw_element(std::string_view("v\0\x80", 3)));
}

}  // namespace

std::string draw_text(SeededRandom& random, size_t max_piece_count) {
  std::string text;
  for (size_t count = random.draw_integer(0, max_piece_count); count > 0; --count) {
    text += draw_piece(random);
    if (count > 1 && random.draw_bool(0.7)) text += random.draw_element(std::string_view("   .-=/:"));
  }
  return text;
}

RowGenerator::RowGenerator(SeededRandom& random)
    : random_(random),
      services_(draw_texts(random, random.draw_element<size_t>({1, 2, 10, 3000}), 3)),
      levels_(draw_texts(random, random.draw_element<size_t>({1, 4, 4, 600}), 2)),
      phrases_(draw_texts(random, random.draw_element<size_t>({1, 5, 300}), 3)),
      key_count_(random.draw_element<size_t>({1, 5, 5000})),
      max_field_count_(random.draw_element<size_t>({0, 2, 2, 30})),
      has_short_values_(random.draw_bool(0.4)),
      time_unit_ns_(random.draw_element<int64_t>({1, 1000, 1'000'000, 1'000'000'000})),
      jitter_(random.draw_element<uint64_t>({1, 1, 50, 20'000})),
      skew_probability_(random.draw_element({0.0, 0.0, 0.001, 0.3})),
      structure_probability_(random.draw_element({0.0, 0.0, 0.1, 0.95})),
      first_layout_(random.draw_bits()) {
  if (random.draw_bool(0.2)) {
    for (std::string& service : services_) service.insert(0, 200, 's');
  }
}

std::string RowGenerator::draw_message() {
  if (random_.draw_bool(structure_probability_)) {
    const uint64_t layout = first_layout_ + random_.draw_index(3);
    return layout % 3 == 0 ? draw_logfmt_message(layout, random_) : draw_json_message(layout, random_);
  }
  if (random_.draw_bool(0.01)) {
    std::string trace = draw_text(random_, 4);
    for (size_t count = random_.draw_index(random_.draw_bool(0.005) ? 12'000 : 80); count > 0; --count) {
      trace += "\n" + (random_.draw_bool(0.9) ? random_.draw_element(phrases_) : draw_text(random_, 5));
    }
    return trace;
  }
  if (random_.draw_bool(0.1)) return draw_text(random_, random_.draw_bool(0.01) ? 900 : 12);
  return fmt::format("{} offset={} took {:03} {}", random_.draw_element(phrases_), clock_, random_.draw_index(2000),
                     random_.draw_bool(0.2) ? draw_piece(random_) : "");
}

int64_t RowGenerator::draw_timestamp() {
  if (random_.draw_bool(skew_probability_)) {
    if (random_.draw_bool(0.8)) return static_cast<int64_t>(random_.draw_index(40)) * 5'000'000'000;
    return random_.draw_element<int64_t>({INT64_MIN, INT64_MAX, -1, static_cast<int64_t>(random_.draw_bits())});
  }
  clock_ += static_cast<int64_t>(random_.draw_index(3));
  return (clock_ + static_cast<int64_t>(random_.draw_index(jitter_))) * time_unit_ns_;
}

Rows RowGenerator::draw_block(size_t row_count) {
  Rows rows(row_count);
  for (OwnedRow& row : rows) {
    row.timestamp_ns = draw_timestamp();
    row.service = random_.draw_bool(0.6) ? services_.front() : random_.draw_element(services_);
    row.level = random_.draw_element(levels_);
    row.message = draw_message();
    row.fields.resize(random_.draw_integer(0, max_field_count_));
    for (OwnedField& field : row.fields) {
      const size_t key = random_.draw_index(key_count_);
      field.path = make_path(key);
      field.type = random_.draw_bool(0.1) ? FieldType::kJson : FieldType::kString;
      field.value = has_short_values_ && random_.draw_bool(0.99) ? draw_short_value(random_, key)
                    : key % 3 == 0                               ? fmt::format("{:x}", random_.draw_bits())
                    : key % 3 == 1                               ? random_.draw_element(phrases_)
                                                                 : draw_text(random_, 2);
    }
  }
  return rows;
}

}  // namespace wintrail::part_model
