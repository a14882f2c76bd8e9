#include "query/shard/cached_columns.h"

#include <fmt/format.h>

#include <functional>

#include "part/granule/field_record.h"

namespace wintrail {
namespace {

using columnar::Buffer;
using columnar::ByteBuffer;
using Kind = DecodedCache::Kind;

// A larger column would be hardly smaller than its records.
constexpr size_t kMaxBytesPerRow = 48;
constexpr size_t kFreeBytes = 1024;

// Each copy has a constructor from a view, get_view, and the count_bytes of a view.
template <class Element>
struct ArrayCopy {
  explicit ArrayCopy(std::span<const Element> view) { elements.append(view); }
  static size_t count_bytes(std::span<const Element> view) { return view.size_bytes(); }
  std::span<const Element> get_view() const { return elements; }

  Buffer<Element> elements;
};

template <class Element, class GetText>
size_t count_text_bytes(std::span<const Element> elements, GetText get_text) {
  size_t byte_count = 0;
  for (const Element& element : elements) byte_count += std::invoke(get_text, element).size();
  return byte_count;
}

// Makes the texts of `elements` refer to copies in `bytes`.
template <class Element, class GetText>
void copy_texts(const Buffer<Element>& elements, GetText get_text, ByteBuffer& bytes) {
  char* next = bytes.extend(count_text_bytes<Element>(elements, get_text));
  for (Element& element : elements) {
    std::string_view& text = std::invoke(get_text, element);
    text = {next, text.copy(next, text.size())};
    next += text.size();
  }
}

struct KeysCopy : ArrayCopy<ColumnKey> {
  explicit KeysCopy(std::span<const ColumnKey> view) : ArrayCopy(view) {
    copy_texts(elements, &ColumnKey::path, paths);
  }
  static size_t count_bytes(std::span<const ColumnKey> view) {
    return view.size_bytes() + count_text_bytes(view, &ColumnKey::path);
  }

  ByteBuffer paths;
};

struct ColumnCopy {
  explicit ColumnCopy(const std::optional<Column>& view) {
    if (!view) return;
    codes.append(view->codes);
    values.append(view->values);
    copy_texts(values, std::identity(), texts);
    column = {view->entry_kind, codes, values};
  }
  static size_t count_bytes(const std::optional<Column>& view) {
    if (!view) return 0;
    return view->codes.size_bytes() + view->values.size_bytes() + count_text_bytes(view->values, std::identity());
  }
  std::optional<Column> get_view() const { return column; }

  std::optional<Column> column;
  Buffer<uint32_t> codes;
  Buffer<std::string_view> values;
  ByteBuffer texts;
};

struct NumbersCopy {
  explicit NumbersCopy(const std::optional<NumberColumn>& view) {
    if (!view) return;
    numbers.append(view->numbers);
    column = {view->entry_kind, numbers};
  }
  static size_t count_bytes(const std::optional<NumberColumn>& view) { return view ? view->numbers.size_bytes() : 0; }
  std::optional<NumberColumn> get_view() const { return column; }

  std::optional<NumberColumn> column;
  Buffer<double> numbers;
};

}  // namespace

void CachedColumns::attach_reader(GranuleReader& reader, const Granule& granule, DecodedCache& cache) {
  stored_ = &reader.exchange_columns(*this);
  granule_ = &granule;
  cache_ = &cache;
  timestamps_ = {};
  level_indexes_ = {};
  row_records_ = row_templates_ = {};
}

template <class Copy, class Read>
auto CachedColumns::load_copy(Kind kind, uint8_t source, uint64_t argument, Read read) {
  const DecodedCache::Key key{kind, granule_->index, source, argument};
  if (const Copy* copy = cache_->find_value<Copy>(key)) return copy->get_view();
  const auto view = read();
  if (!cache_->has_room()) return view;
  if (const size_t byte_count = Copy::count_bytes(view);
      byte_count <= kFreeBytes + (kMaxBytesPerRow * granule_->row_count)) {
    cache_->insert_value(key, std::make_shared<Copy>(view), byte_count);
  }
  return view;
}

std::span<const int64_t> CachedColumns::read_timestamps() {
  if (!timestamps_.empty()) return timestamps_;
  return timestamps_ =
             load_copy<ArrayCopy<int64_t>>(Kind::kTimestamps, 0, 0, [&] { return stored_->read_timestamps(); });
}

std::span<const uint8_t> CachedColumns::read_level_indexes() {
  if (!level_indexes_.empty()) return level_indexes_;
  return level_indexes_ =
             load_copy<ArrayCopy<uint8_t>>(Kind::kLevelIndexes, 0, 0, [&] { return stored_->read_level_indexes(); });
}

std::span<const ColumnKey> CachedColumns::find_columns(ColumnSource source, NameCode name) {
  return load_copy<KeysCopy>(Kind::kColumnKeys, fmt::underlying(source), fmt::underlying(name),
                             [&] { return stored_->find_columns(source, name); });
}

std::optional<Column> CachedColumns::read_column(const ColumnKey& key) {
  return load_copy<ColumnCopy>(Kind::kColumn, fmt::underlying(key.source), key.index,
                               [&] { return stored_->read_column(key); });
}

std::optional<MatchColumn> CachedColumns::match_column(const ColumnKey& key, std::string_view value) {
  // The id index leads the search for an id to a granule that few others will read.
  if (value.size() >= columnar::kMinHexFieldLength || !cache_->has_room()) return stored_->match_column(key, value);
  const std::optional<Column> column = read_column(key);
  return column ? std::optional(matcher_.match_value(*column, value)) : std::nullopt;
}

std::optional<NumberColumn> CachedColumns::read_number_column(const ColumnKey& key) {
  return load_copy<NumbersCopy>(Kind::kNumberColumn, fmt::underlying(key.source), key.index,
                                [&] { return stored_->read_number_column(key); });
}

std::span<const uint32_t> CachedColumns::read_row_entries(EntryKind kind) {
  std::span<const uint32_t>& entries = kind == EntryKind::kRecord ? row_records_ : row_templates_;
  if (!entries.empty()) return entries;
  return entries = load_copy<ArrayCopy<uint32_t>>(Kind::kRowEntries, fmt::underlying(kind), 0,
                                                  [&] { return stored_->read_row_entries(kind); });
}

std::span<const uint32_t> CachedColumns::read_entry_row_counts(EntryKind kind) {
  return load_copy<ArrayCopy<uint32_t>>(Kind::kEntryRowCounts, fmt::underlying(kind), 0,
                                        [&] { return stored_->read_entry_row_counts(kind); });
}

std::span<const uint8_t> CachedColumns::read_record_traits() {
  return load_copy<ArrayCopy<uint8_t>>(Kind::kRecordTraits, 0, 0, [&] { return stored_->read_record_traits(); });
}

std::span<const MessageFormat> CachedColumns::read_message_formats() {
  return load_copy<ArrayCopy<MessageFormat>>(Kind::kMessageFormats, 0, 0,
                                             [&] { return stored_->read_message_formats(); });
}

}  // namespace wintrail
