#include "tier/remote_part_file.h"

#include "common/encoding.h"
#include "tier/remote_read_scope.h"
#include "tier/stub_format.h"

namespace wintrail {

using namespace columnar;

namespace {

using IndexRange = ExtentCache::IndexRange;

// A request reads ahead by at most this much, and not at all while the node's requests await kMaxAwaitedBytes.
constexpr uint64_t kMaxReadAheadBytes = uint64_t{2} << 20;
constexpr uint64_t kMaxAwaitedBytes = uint64_t{128} << 20;
constexpr size_t kMaxReadAheadCount = 64;

uint64_t get_end(FileRange range) { return range.offset + range.byte_count; }

// An array that fills a section of the stub. Reading an element does not verify the section.
template <class T>
class StoredArray {
 public:
  StoredArray(const PartInput& file, FileRange range) : file_(file), range_(range) {
    check_range(file, range);
    check_format(range.byte_count >= sizeof(uint64_t), "a table of the stub lacks its checksum");
  }

  size_t size() const { return (range_.byte_count - sizeof(uint64_t)) / sizeof(T); }
  std::vector<T> read_elements(size_t first, size_t end) const {
    check_format(first <= end && end <= size(), "an index passes the end of a table of the stub");
    std::vector<T> elements(end - first);
    file_.read_bytes(range_.offset + (first * sizeof(T)),
                     {reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(T)});
    return elements;
  }
  T read_element(size_t index) const { return read_elements(index, index + 1).front(); }
  void verify_checksum() const {
    ByteBuffer buffer;
    read_section(file_, range_, buffer);
  }

 private:
  const PartInput& file_;
  FileRange range_;
};

// Returns the first index below `count` for which `is_before` is false, or `count`.
template <class Predicate>
size_t find_partition_index(size_t count, Predicate is_before) {
  size_t first = 0;
  while (first < count) {
    const size_t middle = first + ((count - first) / 2);
    if (is_before(middle)) {
      first = middle + 1;
    } else {
      count = middle;
    }
  }
  return first;
}

StubHeader read_stub_header(const PartInput& stub) {
  StubTrailer trailer;
  check_format(stub.get_size() >= sizeof trailer, "the stub is too short");
  const uint64_t end = stub.get_size() - sizeof trailer;
  stub.read_bytes(end, {reinterpret_cast<char*>(&trailer), sizeof trailer});
  check_format(trailer.magic == kStubMagic, "the stub does not end in the magic number");
  ByteBuffer buffer;
  const ByteReader input = read_section(stub, {end - trailer.header_byte_count, trailer.header_byte_count}, buffer);
  auto header = decode_value<StubHeader>(SharedBytes(nullptr, input.get_remaining_bytes()));
  if (header.format_version != kStubFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "the stub has format version {}, but this program reads version {}",
                  header.format_version, kStubFormatVersion);
  }
  return header;
}

class RemotePartFile final : public ReadableFile {
 public:
  RemotePartFile(PartId id, uint64_t salt, RemoteObject object, std::shared_ptr<ObjectClient> client,
                 PartInput::FileOpener open_stub)
      : id_(id), object_(std::move(object)), client_(std::move(client)), stub_(salt, std::move(open_stub)) {
    check_format(header_.part_byte_count == object_.source_byte_count, "the stub is that of another part");
    uint64_t stub_offset = 0;
    for (uint64_t end = 0; const FileRange range : header_.local_ranges) {
      check_range(stub_, {stub_offset, range.byte_count});
      check_format(range.offset >= end && range.offset <= get_size(), "the local ranges are not in order");
      end = get_end(range);
      stub_offsets_.push_back(std::exchange(stub_offset, stub_offset + range.byte_count));
    }
  }

  uint64_t get_size() const override { return header_.part_byte_count; }

  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    check_format(offset <= get_size() && buffer.size() <= get_size() - offset, "a read passes the end of the part");
    while (!buffer.empty()) {
      const auto& ranges = header_.local_ranges;
      const auto local = std::ranges::upper_bound(ranges, offset, {}, get_end);
      size_t count = 0;
      if (local != ranges.end() && local->offset <= offset) {
        count = std::min<uint64_t>(buffer.size(), get_end(*local) - offset);
        stub_.read_bytes(stub_offsets_[local - ranges.begin()] + offset - local->offset, buffer.first(count));
      } else {
        count = read_remote_bytes(offset, buffer);
      }
      offset += count;
      buffer = buffer.subspan(count);
    }
  }

 private:
  // These two fill a prefix of `buffer`, and return its size, which is above 0.
  size_t read_remote_bytes(uint64_t offset, std::span<char> buffer) const {
    const auto count = capture_failure([&] {
      const std::optional<FileRange> copy = locate_in_id_table(offset);
      if (!copy) return read_extent(offset, buffer);
      const auto copied_count = capture_failure(
          [&] { return read_extent(copy->offset, buffer.first(std::min<uint64_t>(buffer.size(), copy->byte_count))); });
      // An operator may have replaced a lost object by the part's file from a backup.
      return copied_count || copied_count.get_error().code != ErrorCode::kObjectLost ? *copied_count
                                                                                     : read_extent(offset, buffer);
    });
    // The expected bytes may be the wrong ones.
    if (!count && count.get_error().code == ErrorCode::kObjectLost) extents_.verify_checksum();
    return *count;
  }

  size_t read_extent(uint64_t offset, std::span<char> buffer) const {
    RemoteReadScope* const scope = RemoteReadScope::find_current();
    RemoteReadScope::LastExtent unscoped;
    RemoteReadScope::LastExtent& last = scope != nullptr ? scope->last_extent : unscoped;
    if (last.object != id_ || offset < last.offset || offset - last.offset >= last.bytes.size()) {
      const size_t index = find_partition_index(
          extents_.size(), [&](size_t other) { return extents_.read_element(other).end <= offset; });
      std::optional<SharedBytes> bytes = client_->get_cache().find_extent(id_, index);
      if (!bytes) bytes = load_extent(index, offset + buffer.size());
      const uint64_t end = extents_.read_element(index).end;
      check_format(end > offset && end - offset <= bytes->size(), "an extent does not contain its offset");
      last = {id_, end - bytes->size(), std::move(*bytes)};
    }
    return last.bytes.get_view().copy(buffer.data(), buffer.size(), offset - last.offset);
  }

  // The caller needs the object's bytes up to `end_offset`.
  SharedBytes load_extent(size_t index, uint64_t end_offset) const {
    RemoteReadScope* const scope = RemoteReadScope::find_current();
    if (scope == nullptr) throw_failure(ErrorCode::kNeedsRemoteRead, "part {:016x} is in object storage", id_);
    check_format(index < extents_.size(), "no extent contains an offset");
    IndexRange window{index - std::min(index, kMaxReadAheadCount),
                      std::min(index + kMaxReadAheadCount, extents_.size())};
    // The first element gives only the start of the window.
    std::vector<Extent> table = extents_.read_elements(std::max<size_t>(window.first, 1) - 1, window.end);
    if (window.first == 0) table.insert(table.begin(), Extent{});
    const auto get_start = [&table, first = window.first](size_t other) { return table[other - first].end; };
    const auto get_checksum = [&table, first = window.first](size_t other) {
      return table[other + 1 - first].checksum;
    };
    check_format(std::ranges::is_sorted(table, {}, &Extent::end) && table.back().end <= object_.byte_count &&
                     get_start(index + 1) > get_start(index) &&
                     get_start(index + 1) - get_start(index) <= kMaxIdBucketBytes,
                 "the extent table is malformed");
    // Lookups in the id table are scattered, and an object from a backup ends before it.
    const bool reads_ahead = get_start(index) < get_size() && client_->get_awaited_byte_count() < kMaxAwaitedBytes;
    const uint64_t max_bytes = reads_ahead ? kMaxReadAheadBytes : 0;
    while (window.first < index && get_start(index + 1) - get_start(window.first) > max_bytes) ++window.first;
    while (window.end > index + 1 &&
           (get_start(window.end) - get_start(index) > max_bytes || get_start(window.end) > get_size())) {
      --window.end;
    }
    IndexRange needed{index, index + 1};
    while (needed.end < window.end && get_start(needed.end) < end_offset) ++needed.end;
    const auto fetch_extents = [&](IndexRange range) {
      const uint64_t start = get_start(range.first);
      std::vector<SharedBytes> extents;
      client_->read_range(object_.address, start, get_start(range.end) - start, [&](std::string_view bytes) {
        extents.clear();
        for (size_t other = range.first; other < range.end; ++other) {
          const std::string_view extent =
              bytes.substr(get_start(other) - start, get_start(other + 1) - get_start(other));
          if (compute_checksum(extent) != get_checksum(other)) return false;
          // A slice would keep the whole response in memory for as long as any extent stays cached.
          extents.emplace_back(std::string(extent));
        }
        return true;
      });
      return extents;
    };
    return scope->wait_for_storage(
        [&] { return client_->get_cache().load_extent(id_, needed, window, fetch_extents); });
  }

  // Returns where the id table has the byte at `offset` of the part, with the bytes that follow it in both.
  std::optional<FileRange> locate_in_id_table(uint64_t offset) const {
    const std::vector<FileRange>& segments = header_.id_segments;
    const auto segment = std::ranges::find_if(
        segments, [&](FileRange range) { return offset >= range.offset && offset - range.offset < range.byte_count; });
    if (segment == segments.end()) return std::nullopt;
    const size_t column = segment - segments.begin();
    const size_t width = segments.size();
    offset -= segment->offset;
    check_format(id_bounds_.size() >= 2 * width, "the id table has no bucket");
    const size_t bucket = find_partition_index((id_bounds_.size() / width) - 1, [&](size_t other) {
      return id_bounds_.read_element(((other + 1) * width) + column) <= offset;
    });
    const std::vector<uint32_t> rows = id_bounds_.read_elements(bucket * width, (bucket + 2) * width);
    check_format(rows[column] <= offset && offset < rows[width + column], "no bucket contains an id page");
    // Earlier in the table are the previous buckets of all segments, and this bucket of the previous segments.
    uint64_t table_offset = offset;
    for (size_t index = 0; index < width; ++index) {
      if (index != column) table_offset += rows[index < column ? width + index : index];
    }
    return FileRange{get_size() + table_offset, rows[width + column] - offset};
  }

  PartId id_;
  RemoteObject object_;
  std::shared_ptr<ObjectClient> client_;
  PartInput stub_;
  StubHeader header_ = read_stub_header(stub_);
  StoredArray<Extent> extents_{stub_, header_.extent_table};
  StoredArray<uint32_t> id_bounds_{stub_, header_.id_bounds};
  // Of each local range.
  std::vector<uint64_t> stub_offsets_;
};

}  // namespace

std::unique_ptr<PartInput> make_remote_input(PartId id, uint64_t salt, const RemoteObject& object,
                                             std::shared_ptr<ObjectClient> client, PartInput::FileOpener open_stub) {
  return std::make_unique<PartInput>(
      salt,
      [=, client = std::move(client), open_stub = std::move(open_stub)] {
        return std::make_unique<RemotePartFile>(id, salt, object, client, open_stub);
      },
      object.local_time_ns);
}

}  // namespace wintrail
