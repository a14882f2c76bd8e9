#include "query/shard/open_granule.h"

#include "part/rollup/line_words.h"
#include "part/service_alias.h"
#include "part/template_reader.h"
#include "query/shard/cached_columns.h"

namespace wintrail {
namespace {

// Rough costs, which only decide where slices end.
constexpr uint64_t kGranuleReadCostNs = 5000;
constexpr uint64_t kColumnRowCostNs = 4;
constexpr uint64_t kDecodeRowCostNs = 30;
constexpr uint64_t kLineCostNs = 150;

// The next step decodes the granule again, which takes about a tenth of this.
constexpr Duration kMaxRowReadTime = 4ms;
constexpr int64_t kClockReadPeriodNs = 8000;

struct ThreadReader : GranuleReader {
  CachedColumns cached_columns;
};

// Their buffers are worth keeping from one slice to the next.
struct ThreadReaders {
  std::unique_ptr<ThreadReader> current = std::make_unique<ThreadReader>();
  std::unique_ptr<ThreadReader> kept = std::make_unique<ThreadReader>();
  GranuleReader service_labels;
};

ThreadReaders& get_thread_readers() {
  thread_local ThreadReaders readers;
  return readers;
}

// Format version 1 wrote no alias rows, and selected a row only by its service, whatever its fields.
bool is_alias(const PartReader& part, std::string_view service_key, const ColumnKey& key, std::string_view value) {
  const std::string_view service = get_key_service(service_key);
  if (value.empty() || value == service) return false;
  if (is_stream_label(key.path) || value.size() > kMaxServiceBytes) return true;
  const std::string alias_key = make_alias_key(get_key_tenant(service_key), value, service);
  return !part.find_granules({.service = alias_key, .max_timestamp_ns = kAliasTimestampNs}).empty();
}

bool has_alias_value(const PartReader& part, GranuleReader& reader, const Granule& granule, const ColumnKey& key) {
  const std::optional<Column> column = reader.read_column(key);
  if (!column) return true;
  const bool is_by_row = column->entry_kind == EntryKind::kRow;
  const auto entries = is_by_row ? std::span<const uint32_t>() : reader.read_row_entries(column->entry_kind);
  for (const ServiceRun& run : granule.runs) {
    uint32_t previous_code = kAbsentCode;
    for (uint32_t row = run.first_row; row < run.first_row + run.row_count; ++row) {
      const uint32_t code = column->codes[is_by_row ? row : entries[row]];
      if (code != std::exchange(previous_code, code) && is_alias(part, run.service, key, column->values[code]))
        return true;
    }
  }
  return false;
}

// Alias rows alone cannot tell: a long label has none. The result stays with the granule's cached index page.
bool has_service_alias(const PartReader& part, const std::shared_ptr<const Granule>& granule) {
  const std::atomic_ref state(granule->alias_state);
  if (state == Granule::AliasState::kUnknown) {
    GranuleReader& reader = get_thread_readers().service_labels;
    reader.open_granule(part, granule);
    bool has_alias = false;
    for (const std::string_view name : {kServiceLabel, kServiceAliasLabel}) {
      for (const ColumnKey& key : reader.find_columns(ColumnSource::kFields, compute_name_code(name)))
        has_alias = has_alias || has_alias_value(part, reader, *granule, key);
    }
    if (is_large_granule(*granule)) reader.free_buffers();
    state = has_alias ? Granule::AliasState::kPresent : Granule::AliasState::kAbsent;
  }
  return state == Granule::AliasState::kPresent;
}

}  // namespace

bool ScannedPart::is_label_in_index(const LabelReference& label, const GranuleMatch* match) const {
  if (label.source == LabelSource::kField || !label.parsers.empty()) return false;
  if (label.is_routing_label) return true;
  const RowTraits traits = get_traits(match);
  if (!is_built_in_visible(label.name, traits.has_stream_label, label.dialect)) return false;
  if (label.source == LabelSource::kService) {
    return !(label.name == kServiceLabel ? traits.has_service_key : traits.has_service_name_key) ||
           (match != nullptr && !has_service_alias(*reader, match->granule));
  }
  if (label.name == kDetectedLevelLabel) return !traits.has_detected_level_key;
  return label.dialect == logql::Dialect::kNative || !traits.has_level_key;
}

bool ScannedPart::is_filter_in_index(const ColumnFilter& filter, const GranuleMatch* match) const {
  if (filter.operands.empty()) return is_label_in_index(filter.label, match);
  return std::ranges::all_of(filter.operands,
                             [&](const ColumnFilter& operand) { return is_filter_in_index(operand, match); });
}

std::unique_ptr<OpenGranule::ArenaBlock>& OpenGranule::get_spare_block() {
  thread_local std::unique_ptr<ArenaBlock> block;
  return block;
}

OpenGranule::OpenGranule(Slice& slice)
    : slice_(slice),
      first_block_(get_spare_block() ? std::move(get_spare_block()) : std::make_unique_for_overwrite<ArenaBlock>()) {}

OpenGranule::~OpenGranule() { get_spare_block() = std::move(first_block_); }

void OpenGranule::open(const ScannedPart& part, const GranuleMatch& match, RowRange rows) {
  reader_ = nullptr;
  charge_.reset();
  part_ = &part;
  match_ = &match;
  rows_ = rows;
  selected_rows_ = nullptr;
  timestamps_ = {};
  block_indexes_ = {};
  number_key_.reset();
  first_row_time_.reset();
  arena_.release();
  guard_.begin_step();
  slice_.current_part = part.logged.id;
}

void OpenGranule::attach_columns(ColumnProvider& columns) {
  reader_ = get_thread_readers().current.get();
  reader_->open_columns(columns, match_->granule);
}

void OpenGranule::keep_decoded_columns() {
  if (charge_ && charge_->is_large()) return;
  if (ThreadReaders& readers = get_thread_readers(); reader_ == readers.current.get()) {
    std::swap(readers.current, readers.kept);
    slice_.kept_part = part_->reader;
    slice_.kept_granule = match_->granule.get();
  }
  reader_ = nullptr;
}

GranuleReader& OpenGranule::get_reader() {
  if (reader_ != nullptr) return *reader_;
  slice_.add_cost(kGranuleReadCostNs);
  slice_.scanned_row_count += get_index().row_count;
  const ThreadReaders& readers = get_thread_readers();
  if (slice_.kept_part == part_->reader && slice_.kept_granule == match_->granule.get())
    return *(reader_ = readers.kept.get());
  charge_.emplace(slice_.context, get_index(), *readers.current);
  if (charge_->is_large()) slice_.context.check_cancellation();
  readers.current->open_granule(*part_->reader, match_->granule);
  if (is_unmerged(part_->logged) && !charge_->is_large())
    readers.current->cached_columns.attach_reader(*readers.current, get_index(), part_->reader->decoded);
  return *(reader_ = readers.current.get());
}

std::span<const int64_t> OpenGranule::read_timestamps() {
  if (timestamps_.empty()) {
    timestamps_ = get_reader().read_timestamps();
    slice_.add_cost(kColumnRowCostNs * timestamps_.size());
  }
  return timestamps_;
}

BlockNumber OpenGranule::read_block(uint32_t row) {
  const BlockRange blocks = part_->logged.blocks;
  if (blocks.first == blocks.last) return blocks.first;
  if (block_indexes_.empty()) {
    block_indexes_ = get_reader().read_block_indexes();
    slice_.add_cost(kColumnRowCostNs * block_indexes_.size());
  }
  return blocks.first + block_indexes_[row];
}

std::optional<NumberColumn> OpenGranule::read_number_column(const ColumnKey& key) {
  if (const std::pair id(key.source, key.index); number_key_ != id) {
    number_column_ = get_reader().read_number_column(key);
    number_key_ = id;
  }
  return number_column_;
}

bool OpenGranule::may_lines_contain(const RequiredLiteral& substring) {
  if (!is_unmerged(part_->logged) || !columnar::can_fragments_match(substring.text)) return true;
  DecodedCache& cache = part_->reader->decoded;
  const DecodedCache::Key key{DecodedCache::Kind::kLineWords, get_index().index, 0, 0};
  const auto* words = cache.find_value<columnar::LineWords>(key);
  if (words == nullptr) {
    if (!cache.has_room()) return true;
    const std::string_view lines = TemplateReader(get_reader()).read_line_dictionary().bytes.get_view();
    slice_.add_cost(lines.size());
    auto built = std::make_shared<columnar::LineWords>(lines);
    words = cache.insert_value(key, built, built->estimate_memory_bytes());
  }
  return words->may_contain(substring.text, substring.ignores_case);
}

bool OpenGranule::has_row_with_id_after_escape() {
  const std::atomic_ref state(get_index().escaped_id_state);
  if (state == Granule::AliasState::kUnknown) {
    GranuleReader& reader = get_reader();
    RowList rows;
    std::ranges::copy(reader.find_message_rows("\\u", 0, get_index().row_count), std::back_inserter(rows));
    std::ranges::copy(reader.find_field_rows("\\u"), std::back_inserter(rows));
    slice_.add_cost((kDecodeRowCostNs * get_index().row_count) + (kLineCostNs * rows.size()));
    const bool is_present = std::ranges::any_of(rows, [&](uint32_t index) {
      slice_.context.check_cancellation();
      const Row row = reader.read_row(index);
      return has_id_after_escape(row.message) || std::ranges::any_of(row.fields, has_id_after_escape, &Field::value);
    });
    state = is_present ? Granule::AliasState::kPresent : Granule::AliasState::kAbsent;
  }
  return state == Granule::AliasState::kPresent;
}

void OpenGranule::begin_row_read() {
  slice_.context.check_cancellation();
  guard_.begin_step();
  if (first_row_time_) return;
  slice_.add_cost(kDecodeRowCostNs * get_index().row_count);
  first_row_time_ = slice_.runtime.get_time();
  remaining_ns_at_first_row_ = remaining_ns_at_clock_read_ = slice_.remaining_ns;
}

bool OpenGranule::is_step_over() {
  if (!first_row_time_ || remaining_ns_at_clock_read_ - slice_.remaining_ns < kClockReadPeriodNs) return false;
  remaining_ns_at_clock_read_ = slice_.remaining_ns;
  // A wait for object storage is no reason to decode the granule again.
  return Duration(remaining_ns_at_first_row_ - slice_.remaining_ns) >= kMaxRowReadTime ||
         (!slice_.has_waited() && slice_.runtime.get_time() - *first_row_time_ >= kMaxRowReadTime);
}

std::string_view OpenGranule::read_message(uint32_t row) {
  begin_row_read();
  const std::string_view message = get_reader().read_message(row);
  slice_.add_cost(kLineCostNs + message.size());
  WorkGuard::add_input_bytes(message.size());
  return message;
}

Row OpenGranule::read_row(uint32_t row) {
  begin_row_read();
  const Row result = get_reader().read_row(row);
  slice_.add_cost(kLineCostNs + result.message.size() + (kDecodeRowCostNs * result.fields.size()));
  return result;
}

}  // namespace wintrail
