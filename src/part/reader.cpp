#include "part/reader.h"

#include <algorithm>
#include <numeric>

#include "common/result.h"
#include "part/file/id_index.h"
#include "part/file/time_histogram.h"
#include "part/granule/digit_filter.h"
#include "part/granule/granule_decoder.h"
#include "part/granule/limits.h"
#include "part/granule/message_search.h"
#include "part/part_cache.h"
#include "part/service_key.h"

namespace wintrail {

using namespace columnar;

namespace {

bool overlaps_time_range(const auto& item, const GranuleFilter& filter) {
  return item.min_timestamp_ns <= filter.max_timestamp_ns && item.max_timestamp_ns >= filter.min_timestamp_ns;
}

std::span<const IndexPageEntry> select_service_pages(std::span<const IndexPageEntry> pages,
                                                     const GranuleFilter& filter) {
  if (!filter.service) return pages;
  const std::string_view prefix = filter.service->substr(0, IndexPageEntry::kServicePrefixBytes);
  const auto first = std::ranges::partition_point(pages, [&](auto& page) { return page.last_service_prefix < prefix; });
  return {first,
          std::partition_point(first, pages.end(), [&](auto& page) { return page.first_service_prefix <= prefix; })};
}

std::span<const Granule> select_service_granules(std::span<const Granule> granules, const GranuleFilter& filter) {
  if (!filter.service) return granules;
  const auto first = std::ranges::partition_point(
      granules, [&](const Granule& granule) { return granule.runs.back().service < *filter.service; });
  // Most services are in one granule, so the end is searched for from the start.
  return {first, std::find_if(first, granules.end(),
                              [&](const Granule& granule) { return granule.runs[0].service > *filter.service; })};
}

// Returns the runs for a GranuleMatch; none if the granule does not pass `filter`.
std::span<const ServiceRun> select_runs(const Granule& granule, const GranuleFilter& filter) {
  if (!overlaps_time_range(granule, filter)) return {};
  if (!filter.service) return granule.runs;
  const auto run = std::ranges::lower_bound(granule.runs, *filter.service, {}, &ServiceRun::service);
  if (run == granule.runs.end() || run->service != *filter.service || !overlaps_time_range(*run, filter)) return {};
  return {run, 1};
}

}  // namespace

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
    const std::scoped_lock lock(footer_mutex);
    if (!footer) footer = load_value(PartCache::State::kFooterSlot, [this] { return read_footer(file); });
    return *footer;
  }

  std::shared_ptr<const IndexPage> load_index_page(const IndexPageEntry& entry) const {
    const PartCache::State::Key key{id, &entry - footer->index_pages.data()};
    if (auto cached = cache.find_value(key)) return std::static_pointer_cast<const IndexPage>(std::move(cached));
    auto page = std::make_shared<const IndexPage>(file, entry);
    cache.insert_value(key, page, page->estimate_memory_bytes());
    return page;
  }

  PartCache::State& cache;
  PartId id;
  std::unique_ptr<PartInput> input;
  const PartInput& file;
  std::mutex footer_mutex;
  std::shared_ptr<const Footer> footer;
};

PartReader::PartReader(PartCache& cache, PartId id, std::unique_ptr<PartInput> input)
    : state_(std::make_unique<State>(*cache.state_, id, std::move(input))) {}

PartReader::~PartReader() = default;

std::vector<GranuleMatch> PartReader::find_granules(const GranuleFilter& filter) const {
  const Footer& footer = state_->load_footer();
  const std::span<const IndexPageEntry> entries = select_service_pages(footer.index_pages, filter);
  std::vector<uint32_t> token_granules;
  if (!filter.id_tokens.empty() && !entries.empty()) {
    token_granules = find_token_granules(state_->file, footer.id_segments, filter.id_tokens);
  }
  const auto may_have_tokens = [&](uint32_t first_granule, uint32_t granule_count) {
    const auto next = std::ranges::lower_bound(token_granules, first_granule);
    return filter.id_tokens.empty() || (next != token_granules.end() && *next - first_granule < granule_count);
  };
  std::vector<GranuleMatch> matches;
  for (const IndexPageEntry& entry : entries) {
    if (!overlaps_time_range(entry, filter) || !may_have_tokens(entry.first_granule, entry.granule_count)) continue;
    const std::shared_ptr<const IndexPage> page = state_->load_index_page(entry);
    for (const Granule& granule : select_service_granules(page->get_granules(), filter)) {
      if (!may_have_tokens(granule.index, 1)) continue;
      if (const auto runs = select_runs(granule, filter); !runs.empty()) matches.push_back({{page, &granule}, runs});
    }
  }
  return matches;
}

std::shared_ptr<const TimeHistogram> PartReader::load_time_histogram(std::string_view tenant) const {
  const Footer& footer = state_->load_footer();
  const FileRange range = footer.time_histogram;
  if (range.byte_count == 0 || !tenant.empty()) return nullptr;
  if (!footer.index_pages.empty() && footer.index_pages.back().last_service_prefix.starts_with(kTenantSeparator))
    return nullptr;
  return state_->load_value(PartCache::State::kTimeHistogramSlot,
                            [&] { return read_time_histogram(state_->file, range); });
}

struct GranuleReader::State {
  std::shared_ptr<const Granule> granule;
  GranuleDecoder decoder;
  ByteBuffer message;
  ByteBuffer folded_message;
  Buffer<Field> fields;
  Buffer<uint32_t> rows;
  // One for each call of read_field_column on this granule.
  std::vector<FieldDecoder::ColumnStorage> column_storage;
  absl::flat_hash_map<uint32_t, FieldColumn> columns;
};

GranuleReader::GranuleReader() : state_(std::make_unique<State>()) {}
GranuleReader::~GranuleReader() = default;

void GranuleReader::open_granule(const PartReader& part, std::shared_ptr<const Granule> granule) {
  // A reader that is reused must not keep the buffers of an exceptionally large row.
  if (state_->granule != nullptr && state_->granule->location->weight > 4 * kFullGranuleWeight) *state_ = {};
  state_->granule = std::move(granule);
  state_->decoder.open_granule(part.state_->file, *state_->granule);
  state_->column_storage.clear();
  state_->columns.clear();
}

const Granule& GranuleReader::get_granule() const { return *state_->granule; }
GranuleDecoder& GranuleReader::get_decoder() { return state_->decoder; }

std::span<const int64_t> GranuleReader::read_timestamps() { return state_->decoder.read_timestamps(); }
std::span<const uint8_t> GranuleReader::read_level_indexes() { return state_->decoder.read_level_indexes(); }
std::span<const uint32_t> GranuleReader::read_block_indexes() { return state_->decoder.read_block_indexes(); }

std::span<const uint32_t> GranuleReader::find_message_rows(std::string_view substring, uint32_t first_row,
                                                           uint32_t end_row, bool ignores_ascii_case) {
  WINTRAIL_CHECK(first_row <= end_row && end_row <= state_->granule->row_count, "rows {} to {} are out of range",
                 first_row, end_row);
  Buffer<uint32_t>& rows = state_->rows;
  rows.resize(end_row - first_row);
  if (substring.empty()) {
    std::iota(rows.begin(), rows.end(), first_row);
    return rows;
  }
  const Buffer<TemplateMatch> matches = match_templates(
      state_->decoder.read_templates().templates, substring, ignores_ascii_case, [&](std::string_view text) {
        return find_substring(state_->decoder.read_hex_text().get_view(), text, 0) != std::string_view::npos;
      });
  const LineDecoder& lines = state_->decoder.read_templates().lines;
  const Buffer<TemplateMatch> line_matches = match_lines(lines.get_dictionary(), substring, ignores_ascii_case);
  const auto has_candidate = [](const Buffer<TemplateMatch>& entries) {
    return std::ranges::count(entries, TemplateMatch::kNever) != std::ssize(entries);
  };
  const bool has_candidate_line = has_candidate(line_matches);
  if (!has_candidate(matches) && !has_candidate_line) return {};
  const uint32_t* template_indexes = state_->decoder.read_template_indexes().template_indexes.data();
  uint32_t* next = rows.data();
#pragma unroll 4
  for (uint32_t row = first_row; row < end_row; ++row) {
    *next = row;
    next += static_cast<size_t>(has_candidate_line || matches[template_indexes[row]] != TemplateMatch::kNever);
  }
  std::optional<DigitFilter> digits;
  rows.set_end(std::remove_if(rows.begin(), next, [&](uint32_t row) {
    TemplateMatch match = matches[template_indexes[row]];
    if (has_candidate_line) {
      for (const uint32_t line : lines.get_row_lines(row)) match = std::max(match, line_matches[line]);
    }
    if (match != TemplateMatch::kDependsOnVariables) return match == TemplateMatch::kNever;
    if (!digits) {
      const std::string_view hex_run = find_hex_run(substring, ignores_ascii_case);
      digits.emplace(state_->decoder.read_messages(), substring, hex_run, next - rows.data());
    }
    if (!digits->may_match_row(row)) return true;
    const std::string_view message = read_message(row);
    if (ignores_ascii_case) fold_ascii_case(message, state_->folded_message);
    return find_substring(ignores_ascii_case ? state_->folded_message.get_view() : message, substring, 0) ==
           std::string_view::npos;
  }));
  return rows;
}

std::string_view GranuleReader::read_message(uint32_t row) {
  WINTRAIL_CHECK(row < state_->granule->row_count, "row {} is out of range", row);
  state_->decoder.read_messages().render_row(row, state_->message);
  return state_->message.get_view();
}

std::span<const FieldKey> GranuleReader::read_field_keys() { return state_->decoder.read_field_keys().list_keys(); }

FieldColumn GranuleReader::read_field_column(uint32_t key_index) {
  WINTRAIL_CHECK(key_index < read_field_keys().size(), "key {} is out of range", key_index);
  if (const auto found = state_->columns.find(key_index); found != state_->columns.end()) return found->second;
  const FieldDecoder& fields = state_->decoder.read_field_values(key_index);
  return state_->columns[key_index] = fields.get_column(key_index, state_->column_storage.emplace_back());
}

Row GranuleReader::read_row(uint32_t row) {
  const Granule& granule = *state_->granule;
  const std::string_view message = read_message(row);
  state_->decoder.read_all_fields().list_row_fields(row, state_->fields);
  const ServiceRun& run = std::ranges::upper_bound(granule.runs, row, {}, &ServiceRun::first_row)[-1];
  return {read_timestamps()[row], run.service, granule.levels[read_level_indexes()[row]], message, state_->fields};
}

}  // namespace wintrail
