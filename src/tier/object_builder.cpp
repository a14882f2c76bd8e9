#include "tier/object_builder.h"

#include <numeric>

#include "common/encoding.h"
#include "part/file/index_page.h"
#include "part/rollup/rollup_format.h"
#include "part/service_alias.h"
#include "tier/stub_format.h"

namespace wintrail {

using namespace columnar;

namespace {

// A request costs as much time as far more bytes than this, so smaller granules share an extent.
constexpr uint64_t kMinExtentBytes = uint64_t{32} << 10;
// A segment with few pages would make every bucket large. It then takes a request of its own instead.
constexpr uint64_t kMaxMeanBucketBytes = uint64_t{128} << 10;
// Each bucket has entries in the stub.
constexpr uint64_t kMaxUsualBucketCount = 8192;
// Without a table, a lookup fetches up to kMaxExtentBytes, and fewer lookups share an extent of a larger segment.
constexpr size_t kMaxUntabledPageCount = 4096;

void check_cancellation(const std::atomic<bool>& is_cancelled) {
  if (is_cancelled) throw_failure(ErrorCode::kCancelled, "the upload was cancelled");
}

// The ranges that the stub omits.
struct RemoteRanges {
  std::vector<FileRange> ranges;
  int64_t local_time_ns = INT64_MAX;
};

FileRange join_sections(uint64_t offset, std::span<const uint32_t> sizes) {
  return {offset, std::reduce(sizes.begin(), sizes.end(), uint64_t{0})};
}

RemoteRanges list_remote_granules(const PartInput& part, const Footer& footer, const StubOptions& options) {
  RemoteRanges remote{.local_time_ns = options.future_time_ns};
  std::vector<FileRange> future_ranges;
  uint64_t future_byte_count = 0;
  for (size_t index = 0; index < footer.index_pages.size(); ++index) {
    const IndexPage page(part, footer, index);
    for (const Granule& granule : page.get_granules()) {
      // Alias rows come last. A query of any time range may read them.
      if (is_alias_key(granule.runs.back().service)) continue;
      const FileRange range = join_sections(granule.location->offset, granule.location->section_sizes);
      const bool is_future = granule.max_timestamp_ns >= options.future_time_ns;
      (is_future ? future_ranges : remote.ranges).push_back(range);
      if (is_future) future_byte_count += range.byte_count;
    }
  }
  if (future_byte_count > options.max_future_bytes) {
    std::ranges::copy(future_ranges, std::back_inserter(remote.ranges));
    remote.local_time_ns = INT64_MAX;
  }
  return remote;
}

FileRange get_segment_range(const IdSegment& segment) { return {segment.offset, segment.page_bounds.back()}; }

// In ascending order.
RemoteRanges list_remote_ranges(const PartInput& part, const Footer& footer, const StubOptions& options) {
  RemoteRanges remote = list_remote_granules(part, footer, options);
  std::ranges::transform(footer.id_segments, std::back_inserter(remote.ranges), get_segment_range);
  if (!options.keeps_batch_keys)
    std::ranges::transform(footer.key_pages, std::back_inserter(remote.ranges), &KeyPageEntry::range);
  if (footer.row_origins.byte_count > 0) remote.ranges.push_back(footer.row_origins);
  for (const RollupEntry& rollup : read_rollup_directory(part, footer.rollup_directory).rollups)
    remote.ranges.push_back(join_sections(rollup.offset, rollup.section_sizes));
  std::ranges::sort(remote.ranges, {}, &FileRange::offset);
  return remote;
}

std::vector<FileRange> list_gaps(const PartInput& part, std::span<const FileRange> ranges) {
  std::vector<FileRange> gaps;
  uint64_t offset = 0;
  for (const FileRange range : ranges) {
    check_range(part, range);
    check_format(range.offset >= offset, "two sections overlap");
    if (range.offset > offset) gaps.push_back({offset, range.offset - offset});
    offset = range.offset + range.byte_count;
  }
  gaps.push_back({offset, part.get_size() - offset});
  return gaps;
}

// The results tile the file. Only a range above kMaxExtentBytes is divided.
std::vector<FileRange> divide_into_extents(uint64_t file_size, std::span<const FileRange> ranges) {
  std::vector<FileRange> extents;
  uint64_t start = 0;
  const auto end_extent = [&](uint64_t end, uint64_t min_byte_count) {
    if (end - start < min_byte_count) return;
    for (; start < end; start += extents.back().byte_count)
      extents.push_back({start, std::min(end - start, kMaxExtentBytes)});
  };
  for (const FileRange range : ranges) {
    end_extent(range.offset, range.byte_count > kMaxExtentBytes - kMinExtentBytes ? 1 : kMinExtentBytes);
    end_extent(range.offset + range.byte_count, kMinExtentBytes);
  }
  end_extent(file_size, 1);
  return extents;
}

// Returns nothing if a table would save no request, or would have too large a bucket.
std::vector<uint32_t> compute_id_bounds(std::span<const IdSegment> segments) {
  if (segments.empty() || (segments.size() == 1 && segments[0].page_bounds.size() <= kMaxUntabledPageCount)) return {};
  uint64_t byte_count = 0;
  uint64_t bucket_count = kMaxUsualBucketCount;
  for (const IdSegment& segment : segments) {
    byte_count += segment.page_bounds.back();
    bucket_count = std::min<uint64_t>(bucket_count, segment.page_bounds.size());
  }
  bucket_count = std::max(bucket_count, std::bit_ceil(byte_count / kMaxMeanBucketBytes));
  std::vector<uint32_t> bounds;
  for (uint64_t bucket = 0, previous_sum = 0; bucket <= bucket_count; ++bucket) {
    uint64_t sum = 0;
    for (const IdSegment& segment : segments) {
      const uint64_t page = ((bucket * segment.page_bounds.size()) + bucket_count - 1) / bucket_count;
      sum += bounds.emplace_back(page == 0 ? 0 : segment.page_bounds[page - 1]);
    }
    if (sum - std::exchange(previous_sum, sum) > kMaxIdBucketBytes) return {};
  }
  return bounds;
}

template <class T>
std::string_view get_bytes(std::span<const T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

class ObjectPlanner {
 public:
  ObjectPlanner(const PartInput& part, const std::atomic<bool>& is_cancelled)
      : part_(part), is_cancelled_(is_cancelled), stub_(nullptr, part.get_salt()) {}

  ObjectPlan plan_object(const PartSummary& summary, const StubOptions& options) {
    const Footer footer = read_footer(part_);
    const RemoteRanges remote = list_remote_ranges(part_, footer, options);
    header_ = {.part_byte_count = part_.get_size(), .local_ranges = list_gaps(part_, remote.ranges)};
    add_part(divide_into_extents(part_.get_size(), remote.ranges));
    check_format(part_.get_size() == summary.byte_count && checksum_.get_value() == summary.checksum,
                 "the part does not have its logged checksum");
    const std::vector<uint32_t> id_bounds = compute_id_bounds(footer.id_segments);
    if (!id_bounds.empty()) add_id_table(footer.id_segments, id_bounds);
    const SharedBytes stub = finish_stub(id_bounds);
    checksum_.append(stub.get_view());
    return {{.byte_count = extents_.back().end + stub.size(),
             .checksum = checksum_.get_value(),
             .source_byte_count = summary.byte_count,
             .source_checksum = summary.checksum,
             .local_time_ns = remote.local_time_ns},
            stub,
            std::move(ranges_)};
  }

 private:
  // The stub takes its bytes from the reads that the part's checksum covers.
  void add_part(std::span<const FileRange> extents) {
    auto local = header_.local_ranges.begin();
    for (const FileRange extent : extents) {
      const SharedBytes bytes = read_range(extent);
      add_extent(bytes.get_view());
      const uint64_t end = extent.offset + extent.byte_count;
      for (; local != header_.local_ranges.end() && local->offset < end; ++local) {
        const uint64_t start = std::max(local->offset, extent.offset);
        const uint64_t local_end = local->offset + local->byte_count;
        stub_.append_verbatim(bytes.get_view().substr(start - extent.offset, local_end - start));
        if (local_end > end) break;
      }
    }
  }

  void add_id_table(std::span<const IdSegment> segments, std::span<const uint32_t> bounds) {
    std::ranges::transform(segments, std::back_inserter(header_.id_segments), get_segment_range);
    for (size_t row = 0; row + segments.size() < bounds.size(); row += segments.size()) {
      std::string bucket;
      for (size_t index = 0; index < segments.size(); ++index) {
        const IdSegment& segment = segments[index];
        const uint32_t start = bounds[row + index];
        const uint32_t end = bounds[row + segments.size() + index];
        const SharedBytes pages = read_range({segment.offset + start, end - start});
        // The part's checksum does not cover this second read.
        auto page_end = std::ranges::upper_bound(segment.page_bounds, start);
        for (uint32_t offset = start; offset < end; offset = *page_end++)
          verify_section(part_, segment.offset + offset, pages.get_view().substr(offset - start, *page_end - offset));
        bucket += pages.get_view();
      }
      add_extent(bucket);
    }
  }

  SharedBytes finish_stub(std::span<const uint32_t> id_bounds) {
    const auto write_section = [this](std::string_view bytes) {
      stub_.get_buffer().append(bytes);
      return stub_.end_section();
    };
    header_.extent_table = write_section(get_bytes<Extent>(extents_));
    header_.id_bounds = write_section(get_bytes(id_bounds));
    const StubTrailer trailer{static_cast<uint32_t>(write_section(encode_value(header_)).byte_count)};
    stub_.append_verbatim(get_bytes<StubTrailer>({&trailer, 1}));
    return share_bytes(std::move(stub_.get_buffer()));
  }

  SharedBytes read_range(FileRange range) {
    check_cancellation(is_cancelled_);
    ranges_.push_back(range);
    return part_.read_range(range.offset, range.byte_count);
  }

  void add_extent(std::string_view bytes) {
    extents_.push_back({(extents_.empty() ? 0 : extents_.back().end) + bytes.size(), compute_checksum(bytes)});
    checksum_.append(bytes);
  }

  const PartInput& part_;
  const std::atomic<bool>& is_cancelled_;
  SectionWriter stub_;
  StubHeader header_;
  std::vector<Extent> extents_;
  std::vector<FileRange> ranges_;
  StreamingChecksum checksum_;
};

}  // namespace

ObjectPlan plan_object(const PartInput& part, const PartSummary& summary, const StubOptions& options,
                       const std::atomic<bool>& is_cancelled) {
  return ObjectPlanner(part, is_cancelled).plan_object(summary, options);
}

ChunkSource make_object_source(const PartInput& part, const ObjectPlan& plan, const std::atomic<bool>& is_cancelled) {
  return [&, range = plan.ranges.begin(), checksum = std::make_shared<StreamingChecksum>()]() mutable {
    check_cancellation(is_cancelled);
    std::string chunk;
    for (; range != plan.ranges.end() && chunk.size() < kMaxExtentBytes; ++range)
      chunk += part.read_range(range->offset, range->byte_count).get_view();
    if (range == plan.ranges.end()) chunk += plan.stub.get_view();
    checksum->append(chunk);
    check_format(range != plan.ranges.end() || checksum->get_value() == plan.object.checksum,
                 "two reads of the part gave different bytes");
    return chunk;
  };
}

}  // namespace wintrail
