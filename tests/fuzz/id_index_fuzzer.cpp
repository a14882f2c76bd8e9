// Writes id indexes of each format version, copies them into one, and checks that no entry is lost. It then reads the
// copy with edits, which reach the decoders because fuzzing builds skip checksums.
#include <fuzzer/FuzzedDataProvider.h>

#include <numeric>

#include "part/file/cached_id_index.h"
#include "part/file/id_index.h"
#include "support/string_file.h"

namespace wintrail::columnar {
namespace {

struct Entry {
  uint32_t hash;
  uint32_t granule;
};

struct IndexFile {
  SharedBytes bytes;
  Footer footer;
  std::unique_ptr<PartInput> input = make_part_input(bytes);
};

uint32_t consume_format_version(FuzzedDataProvider& input) {
  return input.ConsumeIntegralInRange(kPartFormatVersion, kMaxPartFormatVersion);
}

IndexFile write_index(uint32_t format_version, Effort effort, const std::function<void(IdIndexWriter&)>& add_entries) {
  SectionWriter output(nullptr, 0);
  IdIndexWriter writer(output, effort, format_version);
  add_entries(writer);
  Footer footer;
  footer.format_version = format_version;
  footer.id_segments = writer.finish();
  for (IdSegment& segment : footer.id_segments) {
    WINTRAIL_CHECK(segment.granules.size() <= get_id_segment_limits(format_version).granule_count,
                   "read_footer refuses {} granules in format version {}", segment.granules.size(), format_version);
    std::partial_sum(segment.page_bounds.begin(), segment.page_bounds.end(), segment.page_bounds.begin());
  }
  // make_part_input reads the salt from the trailer.
  write_footer(output, {});
  return {share_bytes(std::move(output.get_buffer())), std::move(footer)};
}

// Extends `granule_map` by the new granules, and appends some of their entries to `samples`.
IndexFile write_source_index(FuzzedDataProvider& input, std::vector<uint32_t>& granule_map,
                             std::vector<Entry>& samples) {
  const uint32_t format_version = consume_format_version(input);
  return write_index(format_version, input.PickValueInArray({Effort::kLow, Effort::kHigh}), [&](IdIndexWriter& writer) {
    for (int run_count = input.ConsumeIntegralInRange(1, 4); run_count > 0; --run_count) {
      const bool is_long_run = input.ConsumeIntegral<uint8_t>() == 1;
      const auto granule_count = input.ConsumeIntegralInRange<uint32_t>(1, is_long_run ? 6000 : 16);
      std::vector<uint32_t> hashes(input.ConsumeIntegralInRange<size_t>(1, is_long_run ? 2 : 200));
      const auto first_hash = input.ConsumeIntegral<uint32_t>();
      const auto hash_step = input.ConsumeIntegral<uint32_t>();
      const auto granule_step = input.ConsumeIntegral<uint32_t>();
      const bool is_copyable = input.ConsumeBool();
      for (uint32_t index = 0; index < granule_count; ++index) {
        for (uint32_t hash = first_hash + (index * granule_step); uint32_t& element : hashes)
          element = (hash += hash_step) >> (32 - kIdHashBits);
        const uint32_t granule = granule_map.size();
        writer.add_granule(granule, hashes, is_copyable);
        granule_map.push_back(is_copyable ? granule : kDroppedGranule);
        if (index == 0 || index + 1 == granule_count) samples.push_back({hashes[index % hashes.size()], granule});
      }
    }
  });
}

// Returns whether each way to read the index finds `entry`.
bool has_entry(const IndexFile& file, const CachedIdIndex& cached_index, Entry entry) {
  IdSegmentReader reader(*file.input, file.footer.format_version);
  bool is_found = false;
  for (const IdSegment& segment : file.footer.id_segments) {
    const bool has_hash = reader.try_load_page(segment, entry.hash, 0) && reader.has_hash(segment, entry.hash);
    const bool has_granule = !reader.find_hash(segment, entry.hash, {entry.granule, entry.granule + 1}).empty();
    is_found = is_found || (has_hash && has_granule);
  }
  return cached_index.has_hash(entry.hash) && is_found;
}

size_t count_found_entries(const IndexFile& file, std::span<const Entry> entries) {
  const CachedIdIndex cached_index = CachedIdIndex::read_index(*file.input, file.footer, /*waits=*/true).value();
  return std::ranges::count_if(entries, [&](Entry entry) { return has_entry(file, cached_index, entry); });
}

void check_entries(const IndexFile& file, std::span<const Entry> entries) {
  const size_t found_count = count_found_entries(file, entries);
  WINTRAIL_CHECK(found_count == entries.size(), "format version {} finds {} of {} entries", file.footer.format_version,
                 found_count, entries.size());
}

IndexFile copy_indexes(uint32_t format_version, std::span<const IndexFile> files,
                       std::span<const uint32_t> granule_map) {
  std::vector<IdSource> sources;
  sources.reserve(files.size());
  for (const IndexFile& file : files) sources.push_back({*file.input, file.footer, granule_map});
  return write_index(format_version, Effort::kHigh,
                     [&](IdIndexWriter& writer) { writer.copy_entries(sources, [] {}); });
}

void check_error(const Status& status) {
  WINTRAIL_CHECK(status || status.get_error().code == ErrorCode::kCorrupt, "unexpected failure: {}",
                 status.get_error().message);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  std::vector<IndexFile> sources;
  std::vector<uint32_t> granule_map;
  std::vector<Entry> samples;
  for (int source_count = input.ConsumeIntegralInRange(1, 3); source_count > 0; --source_count) {
    const size_t first_sample = samples.size();
    sources.push_back(write_source_index(input, granule_map, samples));
    check_entries(sources.back(), std::span(samples).subspan(first_sample));
  }
  std::erase_if(samples, [&](Entry entry) { return granule_map[entry.granule] == kDroppedGranule; });
  const IndexFile copy = copy_indexes(consume_format_version(input), sources, granule_map);
  check_entries(copy, samples);
  if (copy.footer.id_segments.empty()) return 0;

  std::string bytes(copy.bytes.get_view());
  const IdSegment& last_segment = copy.footer.id_segments.back();
  for (int edit = 0; edit < 6 && input.remaining_bytes() > 0; ++edit) {
    const auto offset =
        input.ConsumeIntegralInRange<size_t>(0, last_segment.offset + last_segment.page_bounds.back() - 1);
    bytes[offset] = input.ConsumeIntegral<char>();
  }
  const IndexFile damaged{SharedBytes(std::move(bytes)), copy.footer};
  check_error(capture_failure([&] { count_found_entries(damaged, samples); }));
  check_error(capture_failure([&] { copy_indexes(kMaxPartFormatVersion, {&damaged, 1}, granule_map); }));
  return 0;
}

}  // namespace wintrail::columnar
