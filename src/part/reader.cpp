#include "part/reader.h"

#include <algorithm>
#include <numeric>

#include "common/result.h"
#include "part/file/cached_id_index.h"
#include "part/file/id_index.h"
#include "part/file/tie_gap_section.h"
#include "part/file/time_histogram.h"
#include "part/granule/column_reader.h"
#include "part/granule/field_search.h"
#include "part/granule/granule_decoder.h"
#include "part/granule/limits.h"
#include "part/granule/row_field_reader.h"
#include "part/granule/row_search.h"
#include "part/part_cache.h"
#include "part/rollup/rollup_format.h"
#include "part/service_alias.h"
#include "part/service_key.h"

namespace wintrail {

using namespace columnar;

namespace {

bool overlaps_time_range(const auto& item, const GranuleFilter& filter) {
  return item.min_timestamp_ns <= filter.max_timestamp_ns && item.max_timestamp_ns >= filter.min_timestamp_ns;
}

// The service keys that pass a filter.
class ServiceRange {
 public:
  explicit ServiceRange(const GranuleFilter& filter)
      : service_(filter.service),
        is_default_tenant_(filter.tenant && filter.tenant->empty()),
        tenant_prefix_(service_ ? "" : make_tenant_prefix(filter.tenant.value_or(""))) {}

  // Returns the `items` that may have such a key. They are in service order, and get_bounds returns the first and the
  // last key of one, cut to `max_size` bytes.
  template <class Item, class GetBounds>
  std::span<const Item> select_items(std::span<const Item> items, GetBounds get_bounds,
                                     size_t max_size = SIZE_MAX) const {
    const std::string_view lowest = service_.value_or(tenant_prefix_).substr(0, max_size);
    const auto is_above = [&](std::string_view key) {
      if (service_) return key > lowest;
      return is_default_tenant_ ? key.starts_with(kTenantSeparator) : key.substr(0, lowest.size()) > lowest;
    };
    const auto first = lowest.empty() ? items.begin() : std::ranges::partition_point(items, [&](const Item& item) {
      return get_bounds(item).second < lowest;
    });
    const auto starts_in_range = [&](const Item& item) { return !is_above(get_bounds(item).first); };
    // Most services are in one item, so their end is searched for from the start.
    return {first, service_ ? std::find_if_not(first, items.end(), starts_in_range)
                            : std::partition_point(first, items.end(), starts_in_range)};
  }

 private:
  std::optional<std::string_view> service_;
  bool is_default_tenant_;
  std::string tenant_prefix_;
};

using ServiceBounds = std::pair<std::string_view, std::string_view>;

ServiceBounds get_page_bounds(const IndexPageEntry& page) {
  return {page.first_service_prefix, page.last_service_prefix};
}
ServiceBounds get_granule_bounds(const Granule& granule) {
  return {granule.runs[0].service, granule.runs.back().service};
}
ServiceBounds get_run_bounds(const ServiceRun& run) { return {run.service, run.service}; }

bool may_have_shared_granule(const IndexPageEntry& page) {
  const std::string_view tenant = get_key_tenant(page.last_service_prefix);
  const bool is_tenant_cut = tenant.size() + 1 >= IndexPageEntry::kServicePrefixBytes;
  return is_tenant_cut || tenant != get_key_tenant(page.first_service_prefix);
}

}  // namespace

bool is_shared_granule(const Granule& granule) {
  // Alias rows come last, and have no values.
  const auto end =
      std::ranges::partition_point(granule.runs, [](const ServiceRun& run) { return !is_alias_key(run.service); });
  return end != granule.runs.begin() && get_key_tenant(granule.runs[0].service) != get_key_tenant(end[-1].service);
}

uint64_t estimate_decoded_bytes(const Granule& granule) {
  // The weight leaves out the stored bytes and the decoders' intermediate arrays.
  return uint64_t{granule.location->weight} * 3 / 2;
}

struct PartReader::State {
  State(PartCache::State& shared_cache, PartId part_id, std::unique_ptr<PartInput> part_input)
      : cache(shared_cache), id(part_id), input(std::move(part_input)), file(*input) {}

  template <class Read, class Value = std::invoke_result_t<Read>>
  std::shared_ptr<const Value> load_value(uint32_t slot, Read read_value) const {
    if (auto cached = cache.find_value({id, slot})) return std::static_pointer_cast<const Value>(std::move(cached));
    auto value = std::make_shared<const Value>(read_value());
    cache.insert_value({id, slot}, value, estimate_memory_bytes(*value));
    return value;
  }

  const Footer& load_footer() {
    if (has_footer) return *footer;
    const std::scoped_lock lock(footer_mutex);
    if (has_footer) return *footer;
    footer = load_value(PartCache::State::kFooterSlot, [this] { return read_footer(file); });
    are_ids_decisive = footer->format_version > 1 && std::ranges::none_of(footer->index_pages, may_have_shared_granule);
    id_copy_cost = CachedIdIndex::estimate_lookup_cost(*footer);
    has_footer = true;
    return *footer;
  }

  // Follows load_footer.
  IdPresence probe_id_tokens(std::span<const std::string> tokens, bool waits) {
    // A reader closes after a few idle seconds, so this many probes predict that most id pages will be needed.
    constexpr uint64_t kMinReadaheadProbeCount = 24;
    // A request to the disk costs much more CPU time than each of its further pages.
    constexpr uint64_t kReadaheadBytes = 64 << 10;
    const uint64_t earlier_count = probe_count++;
    // The index is copied once the probes since the last copy have paid for one.
    if (id_copy_cost && earlier_count >= *id_copy_cost) {
      std::optional<CachedIdIndex> index = CachedIdIndex::read_index(file, *footer, waits);
      if (!index) return IdPresence::kPending;
      probe_count = 0;
      const auto cached = load_value(PartCache::State::kIdIndexSlot, [&] { return std::move(*index); });
      return cached->may_have_id_tokens(tokens) ? IdPresence::kPossible : IdPresence::kAbsent;
    }
    return probe_id_index(file, *footer, tokens, waits, earlier_count >= kMinReadaheadProbeCount ? kReadaheadBytes : 0);
  }

  std::shared_ptr<const IndexPage> load_index_page(const IndexPageEntry& entry, auto on_miss) const {
    const PartCache::State::Key key{id, &entry - footer->index_pages.data()};
    if (auto cached = cache.find_value(key)) return std::static_pointer_cast<const IndexPage>(std::move(cached));
    on_miss();
    auto page = std::make_shared<const IndexPage>(file, *footer, key.second);
    cache.insert_value(key, page, page->estimate_memory_bytes());
    return page;
  }

  // Appends the matches in consecutive index pages.
  void find_granules(std::span<const IndexPageEntry> entries, const GranuleFilter& filter, const ServiceRange& services,
                     std::vector<GranuleMatch>& matches) const {
    if (entries.empty()) return;
    const GranuleRange range{entries[0].first_granule, entries.back().first_granule + entries.back().granule_count};
    const bool uses_index = !file.has_stub_granules(filter.min_timestamp_ns);
    const auto indexed = uses_index ? find_indexed_granules(file, *footer, filter, range) : std::nullopt;
    std::optional<std::vector<uint32_t>> with_substring;
    if (uses_index && filter.id_substring != nullptr) {
      const std::string_view token = filter.id_substring->token;
      with_substring = find_indexed_granules(file, *footer, {.id_tokens = {&token, 1}}, range);
    }
    const auto passes_index = [&](uint32_t first_granule, uint32_t granule_count, const IdBounds& bounds) {
      const auto is_listed = [&](const std::optional<std::vector<uint32_t>>& granules) {
        if (!granules) return true;
        const auto next = std::ranges::lower_bound(*granules, first_granule);
        return next != granules->end() && *next - first_granule < granule_count;
      };
      return is_listed(indexed) && (is_listed(with_substring) || !filter.id_substring->is_indexed(bounds));
    };
    const IdBounds part_bounds = decode_id_bounds(footer->trait_bits);
    const auto is_needed = [&](const IndexPageEntry& entry) {
      return overlaps_time_range(entry, filter) &&
             (passes_index(entry.first_granule, entry.granule_count, part_bounds) ||
              (filter.tenant && may_have_shared_granule(entry)));
    };
    size_t run_count = 0;
    bool has_prefetched = false;
    for (const IndexPageEntry& entry : entries) {
      if (run_count > filter.max_run_count) return;
      if (!is_needed(entry)) continue;
      const bool may_be_shared = filter.tenant && may_have_shared_granule(entry);
      // Pages lie between the granules, so each takes a request to the disk.
      const std::shared_ptr<const IndexPage> page = load_index_page(entry, [&] {
        if (std::exchange(has_prefetched, true)) return;
        for (const IndexPageEntry& next : std::span(&entry + 1, entries.data() + entries.size())) {
          if (is_needed(next)) file.prefetch_bytes(next.range.offset, next.range.byte_count);
        }
      });
      const IndexPage::ServiceRows service_rows =
          filter.service ? page->find_service(*filter.service) : IndexPage::ServiceRows();
      for (const Granule& granule :
           filter.service ? service_rows.granules : services.select_items(page->get_granules(), get_granule_bounds)) {
        if (!passes_index(granule.index, 1, granule.location->id_bounds) &&
            !(may_be_shared && is_shared_granule(granule)))
          continue;
        if (!overlaps_time_range(granule, filter)) continue;
        const std::span<const ServiceRun> runs =
            filter.service ? service_rows.get_run(granule) : services.select_items(granule.runs, get_run_bounds);
        if (filter.service && !overlaps_time_range(runs[0], filter)) continue;
        if (!runs.empty()) matches.push_back({{page, &granule}, runs});
        run_count += runs.size();
      }
    }
  }

  PartCache::State& cache;
  PartId id;
  std::unique_ptr<PartInput> input;
  const PartInput& file;
  std::mutex footer_mutex;
  // Once it is set, the footer and what load_footer derives from it are read without the mutex.
  std::atomic<bool> has_footer = false;
  std::shared_ptr<const Footer> footer;
  // The id index has every token, and no granule passes without it.
  bool are_ids_decisive = false;
  std::optional<uint32_t> id_copy_cost;
  std::atomic<uint64_t> probe_count = 0;
};

PartReader::PartReader(PartCache& cache, PartId id, std::unique_ptr<PartInput> input)
    : state_(std::make_unique<State>(*cache.state_, id, std::move(input))) {}

PartReader::~PartReader() = default;

std::vector<GranuleMatch> PartReader::find_granules(const GranuleFilter& filter) const {
  const Footer& footer = state_->load_footer();
  const ServiceRange services(filter);
  std::vector<GranuleMatch> matches;
  uint32_t first_page = 0;
  for (uint32_t index = 0; index < footer.segments.size(); first_page = footer.segments[index++].end_page) {
    const SegmentEntry& segment = footer.segments[index];
    if (filter.segment_index.value_or(index) != index || !overlaps_time_range(segment.rows, filter)) continue;
    const auto pages = std::span(footer.index_pages).subspan(first_page, segment.end_page - first_page);
    state_->find_granules(services.select_items(pages, get_page_bounds, IndexPageEntry::kServicePrefixBytes), filter,
                          services, matches);
  }
  return matches;
}

IdPresence PartReader::probe_id_tokens(std::span<const std::string> tokens, ProbeWait wait) const {
  if (wait == ProbeWait::kNothing && prefetch_footer()) return IdPresence::kPending;
  state_->load_footer();
  if (!state_->are_ids_decisive || tokens.empty()) return IdPresence::kPossible;
  return state_->probe_id_tokens(tokens, wait == ProbeWait::kIdPages);
}

IdPresence PartReader::probe_id_substring(const IdSubstring& substring, ProbeWait wait) const {
  if (wait == ProbeWait::kNothing && prefetch_footer()) return IdPresence::kPending;
  if (!substring.is_indexed(decode_id_bounds(state_->load_footer().trait_bits))) return IdPresence::kPossible;
  return probe_id_tokens({&substring.token, 1}, std::max(wait, ProbeWait::kFooter));
}

bool PartReader::prefetch_footer() const {
  constexpr uint64_t kUsualFooterBytes = 8 << 10;
  // The footer has the size of each id page.
  constexpr uint64_t kFileBytesPerFooterByte = 4096;
  if (state_->has_footer) return false;
  if (state_->cache.find_value({state_->id, PartCache::State::kFooterSlot})) return false;
  const uint64_t size = state_->file.get_size();
  const uint64_t byte_count = std::min(size, kUsualFooterBytes + (size / kFileBytesPerFooterByte));
  state_->file.prefetch_bytes(size - byte_count, byte_count);
  return true;
}

void PartReader::prefetch_index() const {
  constexpr uint64_t kMaxOutlierBytes = 256 << 10;
  const Footer& footer = state_->load_footer();
  for (uint32_t first_page = 0; const SegmentEntry& segment : footer.segments) {
    const auto pages = std::span(footer.index_pages).subspan(first_page, segment.end_page - first_page);
    for (const IndexPageEntry& page : pages) state_->file.prefetch_bytes(page.range.offset, page.range.byte_count);
    // Late rows span much time, so a window usually cuts their granules. Those follow the previous segment's last page.
    if (segment.is_outlying && first_page > 0 && !pages.empty()) {
      const uint64_t offset = footer.index_pages[first_page - 1].range.offset;
      if (const uint64_t byte_count = pages.back().range.offset - offset; byte_count - 1 < kMaxOutlierBytes)
        state_->file.prefetch_bytes(offset, byte_count);
    }
    first_page = segment.end_page;
  }
}

RowTraits PartReader::load_traits() const { return decode_traits(state_->load_footer().trait_bits); }

std::shared_ptr<const TimeHistogram> PartReader::load_time_histogram(std::string_view tenant) const {
  const FileRange range = state_->load_footer().time_histogram;
  if (range.byte_count == 0) return nullptr;
  const auto histograms = state_->load_value(PartCache::State::kTimeHistogramSlot,
                                             [&] { return read_tenant_histograms(state_->file, range); });
  const auto found = histograms->find(tenant);
  if (found == histograms->end()) return std::make_shared<const TimeHistogram>();
  return {histograms, &found->second};
}

std::shared_ptr<const TieGaps> PartReader::load_tie_gaps() const {
  const Footer& footer = state_->load_footer();
  return state_->load_value(PartCache::State::kTieGapsSlot, [&] { return read_tie_gaps(state_->file, footer); });
}

std::shared_ptr<const RollupDirectory> PartReader::load_rollup_directory() const {
  const FileRange range = state_->load_footer().rollup_directory;
  return state_->load_value(PartCache::State::kRollupDirectorySlot,
                            [&] { return read_rollup_directory(state_->file, range); });
}

const PartInput& PartReader::get_file() const { return state_->file; }

struct GranuleReader::State {
  std::shared_ptr<const Granule> granule;
  // Noted at the opening, because a ColumnProvider owns its granule's location, and the reader outlives it.
  bool has_large_buffers = false;
  GranuleDecoder decoder;
  ByteBuffer message;
  RowSearch search;
  ColumnReader column_reader;
  ColumnProvider* columns = nullptr;
  RowFieldReader field_reader;
  Buffer<uint32_t> rows;
};

GranuleReader::GranuleReader() : state_(std::make_unique<State>()) {}
GranuleReader::~GranuleReader() = default;

void GranuleReader::free_buffers() { state_ = std::make_unique<State>(); }

void GranuleReader::open_granule(const PartReader& part, std::shared_ptr<const Granule> granule) {
  open_file_granule(part.state_->file, std::move(granule));
}

// Each step of decoding starts by reading a section, which opens the file.
void GranuleReader::open_columns(ColumnProvider& columns, std::shared_ptr<const Granule> granule) {
  static const PartInput kAbsentFile(0, []() -> std::unique_ptr<ReadableFile> { throw RowsUnavailable(); });
  open_file_granule(kAbsentFile, std::move(granule));
  state_->columns = &columns;
}

ColumnProvider& GranuleReader::exchange_columns(ColumnProvider& columns) {
  return *std::exchange(state_->columns, &columns);
}

void GranuleReader::open_file_granule(const PartInput& file, std::shared_ptr<const Granule> granule) {
  // A reader that is reused must not keep the buffers of an exceptionally large row.
  if (state_->has_large_buffers) *state_ = {};
  state_->has_large_buffers = granule->location->weight > 4 * kFullGranuleWeight;
  state_->granule = std::move(granule);
  state_->decoder.open_granule(file, *state_->granule);
  state_->column_reader.open_granule(state_->decoder);
  state_->columns = &state_->column_reader;
  state_->field_reader.open_granule(state_->decoder.get_fields());
}

const Granule& GranuleReader::get_granule() const { return *state_->granule; }
GranuleDecoder& GranuleReader::get_decoder() { return state_->decoder; }

std::span<const int64_t> GranuleReader::read_timestamps() { return state_->columns->read_timestamps(); }
std::span<const uint8_t> GranuleReader::read_level_indexes() { return state_->columns->read_level_indexes(); }
std::span<const uint32_t> GranuleReader::read_block_indexes() { return state_->decoder.read_block_indexes(); }

std::span<const uint32_t> GranuleReader::find_message_rows(std::string_view substring, uint32_t first_row,
                                                           uint32_t end_row, bool ignores_ascii_case,
                                                           bool is_absent_from_lines) {
  WINTRAIL_CHECK(first_row <= end_row && end_row <= state_->granule->row_count, "rows {} to {} are out of range",
                 first_row, end_row);
  return state_->search.find_message_rows(state_->decoder, substring, first_row, end_row, ignores_ascii_case,
                                          is_absent_from_lines);
}

std::span<const uint32_t> GranuleReader::find_empty_message_rows() {
  return state_->search.find_empty_message_rows(state_->decoder);
}

std::span<const uint32_t> GranuleReader::find_field_rows(std::string_view substring, bool ignores_ascii_case) {
  columnar::find_field_rows(state_->decoder.get_fields(), substring, ignores_ascii_case, state_->rows);
  return state_->rows;
}

void GranuleReader::prepare_all_messages() { state_->decoder.read_messages(); }

std::string_view GranuleReader::read_message(uint32_t row) {
  WINTRAIL_CHECK(row < state_->granule->row_count, "row {} is out of range", row);
  state_->decoder.render_message(row, state_->message);
  return state_->message.get_view();
}

std::span<const FieldKey> GranuleReader::read_field_keys() { return state_->decoder.get_fields().read_keys(); }

std::span<const uint32_t> GranuleReader::read_record_keys(uint32_t record) {
  return state_->decoder.get_fields().read_record_keys(record);
}

std::span<const uint8_t> GranuleReader::read_record_traits() { return state_->columns->read_record_traits(); }

std::span<const ColumnKey> GranuleReader::find_columns(ColumnSource source, NameCode name) {
  return state_->columns->find_columns(source, name);
}

std::optional<Column> GranuleReader::read_column(const ColumnKey& key) { return state_->columns->read_column(key); }

std::optional<MatchColumn> GranuleReader::match_column(const ColumnKey& key, std::string_view value) {
  return state_->columns->match_column(key, value);
}

std::optional<NumberColumn> GranuleReader::read_number_column(const ColumnKey& key) {
  return state_->columns->read_number_column(key);
}

std::optional<NumberRange> GranuleReader::read_number_range(const ColumnKey& key) {
  return state_->columns->read_number_range(key);
}

std::span<const uint32_t> GranuleReader::read_row_entries(EntryKind kind) {
  WINTRAIL_CHECK(kind != EntryKind::kRow, "kind must be kRecord or kTemplate");
  return state_->columns->read_row_entries(kind);
}

std::span<const uint32_t> GranuleReader::read_entry_row_counts(EntryKind kind) {
  WINTRAIL_CHECK(kind != EntryKind::kRow, "kind must be kRecord or kTemplate");
  return state_->columns->read_entry_row_counts(kind);
}

std::span<const MessageFormat> GranuleReader::read_message_formats() { return state_->columns->read_message_formats(); }

bool GranuleReader::has_message_object(std::string_view path) { return state_->columns->has_message_object(path); }

Row GranuleReader::read_row(uint32_t row) {
  const Granule& granule = *state_->granule;
  const std::string_view message = read_message(row);
  const std::span<const Field> fields = state_->field_reader.read_fields(row);
  const ServiceRun& run = std::ranges::upper_bound(granule.runs, row, {}, &ServiceRun::first_row)[-1];
  return {read_timestamps()[row], run.service, granule.levels[read_level_indexes()[row]], message, fields};
}

}  // namespace wintrail
