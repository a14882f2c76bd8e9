#include "part/file/index_page.h"

#include <absl/hash/hash.h>

#include <boost/pfr/core.hpp>

#include "part/granule/limits.h"
#include "part/structure/message_table.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kFullPageBytes = 12 << 10;
constexpr unsigned kIdBoundsShift = 8;
static_assert(boost::pfr::tuple_size_v<RowTraits> <= kIdBoundsShift && kIdBoundsShift + IdBounds::kEncodedBits <= 32);

int64_t read_later_timestamp(ByteReader& input, int64_t earlier_ns, uint64_t unit_ns) {
  const auto later_ns = static_cast<int64_t>(static_cast<uint64_t>(earlier_ns) + (input.read_varint() * unit_ns));
  check_format(later_ns >= earlier_ns, "a time range is inverted");
  return later_ns;
}

// Seeded for each process, so that no choice of names makes the table slow.
uint64_t hash_service(std::string_view service) {
  return absl::HashOf(absl::string_view(service.data(), service.size()));
}
uint16_t get_hash_tag(uint64_t hash) { return hash >> 48; }

}  // namespace

uint32_t encode_traits(RowTraits traits) {
  uint32_t bits = 0;
  boost::pfr::for_each_field(traits, [&](bool trait, size_t index) { bits |= static_cast<uint32_t>(trait) << index; });
  return bits;
}

RowTraits decode_traits(uint32_t bits) {
  RowTraits traits;
  boost::pfr::for_each_field(traits, [&](bool& trait, size_t index) { trait = ((bits >> index) & 1) != 0; });
  return traits;
}

uint32_t encode_id_bounds(const IdBounds& bounds) { return bounds.encode_bits() << kIdBoundsShift; }
IdBounds decode_id_bounds(uint32_t bits) { return IdBounds::decode_bits(bits >> kIdBoundsShift); }

Buffer<uint32_t> list_run_sizes(const Granule& granule) {
  Buffer<uint32_t> run_sizes(granule.runs.size());
  std::ranges::transform(granule.runs, run_sizes.begin(), &ServiceRun::row_count);
  return run_sizes;
}

IndexPage::IndexPage(const PartInput& file, const Footer& footer, size_t page_index)
    : format_version_(footer.format_version) {
  const IndexPageEntry& entry = footer.index_pages[page_index];
  const auto segment = std::ranges::upper_bound(footer.segments, page_index, {}, &SegmentEntry::end_page);
  ByteBuffer section;
  ByteReader compressed = read_section(file, entry.range, section);
  read_compressed(compressed, bytes_);
  check_format(entry.granule_count <= bytes_.size(), "an index page lacks granules");
  ByteReader input(bytes_.get_view());
  section_sizes_.read_capacity(input);
  levels_.read_capacity(input);
  runs_.read_capacity(input);
  level_counts_.read_capacity(input);
  granules_.resize(entry.granule_count);
  locations_.resize(entry.granule_count);
  for (size_t index = 0; index < granules_.size(); ++index) {
    granules_[index].index = entry.first_granule + index;
    granules_[index].segment_index = segment - footer.segments.begin();
    locations_[index].page_locations = locations_;
    read_granule(input, granules_[index], locations_[index]);
  }
}

void IndexPage::read_granule(ByteReader& input, Granule& granule, GranuleLocation& location) {
  location.offset = input.read_varint();
  const std::span<uint32_t> section_sizes = section_sizes_.read_range(input);
  for (uint32_t& size : section_sizes) size = input.read_bounded_varint(UINT32_MAX);
  location.section_sizes = section_sizes;
  location.base_block_index = input.read_bounded_varint(UINT32_MAX);
  location.weight = input.read_bounded_varint(UINT32_MAX);
  location.time_unit_ns = input.read_bounded_varint(UINT32_MAX);
  location.is_copyable = input.read_bounded_varint(1) != 0;
  location.message_table_section = section_sizes.size();
  granule.traits = kVersionOneTraits;
  if (format_version_ > 1) {
    const uint32_t trait_bits = input.read_bounded_varint(UINT32_MAX);
    granule.traits = decode_traits(trait_bits);
    location.id_bounds = decode_id_bounds(trait_bits);
    location.has_field_table = input.read_bounded_varint(1) != 0;
    const uint32_t message_section_count =
        input.read_bounded_varint(location.has_field_table ? section_sizes.size() : 0);
    location.message_table_section -= message_section_count;
    check_format((!location.has_field_table || location.message_table_section > kFieldKeySection) &&
                     (message_section_count == 0 || message_section_count > kMessageKeySection),
                 "a column table lacks sections");
  }
  granule.location = &location;
  granule.min_timestamp_ns = granule.max_timestamp_ns = input.read_fixed<int64_t>();
  const std::span<std::string_view> levels = levels_.read_range(input);
  for (std::string_view& level : levels) level = input.read_text();
  granule.levels = levels;
  const std::span<ServiceRun> runs = runs_.read_range(input);
  for (ServiceRun& run : runs) read_run(input, granule, run);
  granule.runs = runs;
  check_format(section_sizes.size() >= kRecordSection && location.time_unit_ns > 0 &&
                   levels.size() <= kMaxGranuleLevels && !runs.empty() && (runs.size() == 1 || !location.is_copyable),
               "a granule's description is malformed");
}

void IndexPage::read_run(ByteReader& input, Granule& granule, ServiceRun& run) {
  run.service = input.read_text();
  run.min_timestamp_ns = read_later_timestamp(input, granule.min_timestamp_ns, granule.location->time_unit_ns);
  run.max_timestamp_ns = read_later_timestamp(input, run.min_timestamp_ns, granule.location->time_unit_ns);
  granule.max_timestamp_ns = std::max(granule.max_timestamp_ns, run.max_timestamp_ns);
  if (const uint32_t stored = format_version_ > 1 ? input.read_bounded_varint(UINT32_MAX) : 0; stored > 0)
    run.message_byte_count = stored - 1;
  run.first_row = granule.row_count;
  const std::span<LevelCount> level_counts = level_counts_.read_range(input);
  for (LevelCount& count : level_counts) {
    count.level_index = input.read_bounded_varint(UINT32_MAX);
    check_format(count.level_index < granule.levels.size(), "a run refers to no level");
    count.row_count = input.read_bounded_varint(kMaxGranuleRows - granule.row_count);
    granule.row_count += count.row_count;
  }
  run.level_counts = level_counts;
  run.row_count = granule.row_count - run.first_row;
  check_format(run.row_count > 0, "a run is empty");
}

size_t IndexPage::count_service_slots() const { return std::bit_ceil((runs_.elements.size() * 3 / 2) + 1); }

void IndexPage::build_service_table() const {
  service_slots_.assign(count_service_slots(), {});
  ServiceSlot* last_slot = nullptr;
  for (uint32_t index = 0; index < granules_.size(); ++index) {
    const std::span<const ServiceRun> runs = granules_[index].runs;
    const bool continues_service = index > 0 && runs[0].service == granules_[index - 1].runs.back().service;
    if (continues_service) ++last_slot->granule_count;
    for (size_t run = continues_service ? 1 : 0; run < runs.size(); ++run) {
      const uint64_t hash = hash_service(runs[run].service);
      size_t slot = hash & (service_slots_.size() - 1);
      while (service_slots_[slot].granule_count > 0) slot = (slot + 1) & (service_slots_.size() - 1);
      *(last_slot = &service_slots_[slot]) = {index, 1, static_cast<uint16_t>(run), get_hash_tag(hash)};
    }
  }
}

IndexPage::ServiceRows IndexPage::find_service(std::string_view service) const {
  std::call_once(service_table_flag_, [this] { build_service_table(); });
  const uint64_t hash = hash_service(service);
  const size_t mask = service_slots_.size() - 1;
  for (size_t index = hash & mask; service_slots_[index].granule_count > 0; index = (index + 1) & mask) {
    const ServiceSlot& slot = service_slots_[index];
    if (slot.hash_tag == get_hash_tag(hash) &&
        granules_[slot.first_granule].runs[slot.first_run_index].service == service) {
      return {get_granules().subspan(slot.first_granule, slot.granule_count), slot.first_run_index};
    }
  }
  return {};
}

size_t IndexPage::estimate_memory_bytes() const {
  return sizeof *this + (count_service_slots() * sizeof(ServiceSlot)) + bytes_.size() +
         (granules_.size() * (sizeof(Granule) + sizeof(GranuleLocation))) + section_sizes_.get_byte_count() +
         levels_.get_byte_count() + runs_.get_byte_count() + level_counts_.get_byte_count();
}

uint32_t IndexWriter::add_granule(const Granule& granule, const GranuleLocation& location) {
  const auto write_element_count = [&](size_t kind, size_t count) {
    write_varint(records_, count);
    element_counts_[kind] += count;
  };
  write_varint(records_, location.offset);
  write_element_count(0, location.section_sizes.size());
  for (const uint32_t size : location.section_sizes) write_varint(records_, size);
  write_varint(records_, location.base_block_index);
  write_varint(records_, location.weight);
  write_varint(records_, location.time_unit_ns);
  write_varint(records_, static_cast<uint64_t>(location.is_copyable));
  write_varint(records_, encode_traits(granule.traits) | encode_id_bounds(location.id_bounds));
  write_varint(records_, static_cast<uint64_t>(location.has_field_table));
  write_varint(records_, location.section_sizes.size() - location.message_table_section);
  write_fixed(records_, granule.min_timestamp_ns);
  write_element_count(1, granule.levels.size());
  for (const std::string_view level : granule.levels) write_text(records_, level);
  write_element_count(2, granule.runs.size());
  for (const ServiceRun& run : granule.runs) {
    write_text(records_, run.service);
    write_varint(records_, subtract_timestamps(run.min_timestamp_ns, granule.min_timestamp_ns) / location.time_unit_ns);
    write_varint(records_, subtract_timestamps(run.max_timestamp_ns, run.min_timestamp_ns) / location.time_unit_ns);
    write_varint(records_, run.message_byte_count ? *run.message_byte_count + 1 : 0);
    write_element_count(3, run.level_counts.size());
    for (const LevelCount& count : run.level_counts) {
      write_varint(records_, count.level_index);
      write_varint(records_, count.row_count);
    }
  }

  if (page_.granule_count++ == 0) {
    page_.first_service_prefix = granule.runs.front().service.substr(0, IndexPageEntry::kServicePrefixBytes);
    page_.min_timestamp_ns = page_.max_timestamp_ns = granule.min_timestamp_ns;
  }
  page_.last_service_prefix = granule.runs.back().service.substr(0, IndexPageEntry::kServicePrefixBytes);
  page_.min_timestamp_ns = std::min(page_.min_timestamp_ns, granule.min_timestamp_ns);
  page_.max_timestamp_ns = std::max(page_.max_timestamp_ns, granule.max_timestamp_ns);
  if (records_.size() >= kFullPageBytes) write_page();
  return get_granule_count() - 1;
}

uint32_t IndexWriter::write_page() {
  if (page_.granule_count == 0) return pages_.size();
  ByteBuffer bytes;
  for (const size_t count : std::exchange(element_counts_, {})) write_varint(bytes, count);
  bytes.append(records_);
  records_.clear();
  write_compressed(output_.get_buffer(), bytes.get_view(), effort_);
  page_.range = output_.end_section();
  pages_.push_back(std::exchange(page_, {.first_granule = get_granule_count()}));
  return pages_.size();
}

std::vector<IndexPageEntry> IndexWriter::finish() {
  write_page();
  return std::move(pages_);
}

}  // namespace wintrail::columnar
