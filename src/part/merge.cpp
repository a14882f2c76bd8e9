#include <algorithm>
#include <deque>

#include "common/encoding.h"
#include "common/result.h"
#include "part/codec/radix_sort.h"
#include "part/key_window.h"
#include "part/merge_source.h"
#include "part/part.h"
#include "part/time_segments.h"

namespace wintrail {
namespace columnar {
namespace {

PartWriter::Options make_writer_options(const MergeOptions& options) {
  return {.effort = Effort::kHigh, .min_granule_rows = 4096, .format_version = options.format_version};
}

constexpr int64_t kKeyWindowNs = kKeyWindowTime.count();

struct DueRow {
  uint32_t get_source_index() const { return position >> 32; }
  uint32_t get_row() const { return position; }

  int64_t timestamp_ns;
  uint64_t position;  // One word, so that it is selected without a branch.
};

// The rows of one service that are due, in output order.
class DueRows {
 public:
  void clear() {
    entries_.resize(0);
    move_budget_ = kMovesPerRow;
  }

  // Sources must be added in block order. Each overlaps mostly with the previous one, so its rows are merged in from
  // the back. If that moves too many rows, the rest are only appended, and sort_entries orders them.
  void add_rows(uint32_t source_index, uint32_t first_row, std::span<const int64_t> timestamps) {
    size_t count = timestamps.size();
    const DueRow* const old_end = entries_.extend(count);
    const auto make_entry = [&](size_t index) {
      return DueRow{timestamps[index], (uint64_t{source_index} << 32) + first_row + index};
    };
    DueRow* const begin = entries_.begin();
    DueRow* old = begin + (old_end - begin);
    if (move_budget_ >= 0) {
      while (count > 0 && old != begin) {
        // Written without a branch, because the interleaving is random.
        const int64_t timestamp_ns = timestamps[count - 1];
        const auto takes_old = static_cast<size_t>(old[-1].timestamp_ns > timestamp_ns);
        const uint64_t position = make_entry(count - 1).position;
        old[count - 1] = {std::max(old[-1].timestamp_ns, timestamp_ns),
                          position ^ ((position ^ old[-1].position) & (0 - takes_old))};
        old -= takes_old;
        count -= 1 - takes_old;
      }
      move_budget_ += (kMovesPerRow * std::ssize(timestamps)) - (old_end - old);
    }
    for (size_t index = 0; index < count; ++index) old[index] = make_entry(index);
  }

  std::span<DueRow> sort_entries() {
    if (move_budget_ >= 0) return entries_;
    const auto [first, last] = std::ranges::minmax(entries_, {}, &DueRow::timestamp_ns);
    const auto get_offset = [&](const DueRow& entry) {
      return subtract_timestamps(entry.timestamp_ns, first.timestamp_ns);
    };
    radix_sort(entries_, std::bit_width(get_offset(last)), get_offset);
    return entries_;
  }

 private:
  static constexpr ptrdiff_t kMovesPerRow = 8;

  Buffer<DueRow> entries_;
  ptrdiff_t move_budget_ = 0;
};

std::vector<SourcePart> open_sources(std::span<const std::unique_ptr<PartInput>> files, const MergeOptions& options) {
  std::vector<SourcePart> parts;
  uint32_t block_count = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    SourcePart& part = parts.emplace_back(*files[index], read_footer(*files[index]), block_count);
    check_format(part.footer.block_count <= UINT32_MAX - block_count, "the sources have too many blocks");
    block_count += part.footer.block_count;
    if (!options.omitted_rows.empty()) part.omitted_rows = options.omitted_rows[index].get();
    part.granule_map.assign(part.footer.granule_count, kDroppedGranule);
  }
  return parts;
}

// A sum depends on the blocks alone, however earlier merges grouped them. Omitted rows make it another part's.
uint64_t derive_salt(std::span<const SourcePart> parts) {
  uint64_t salt = 0;
  for (const SourcePart& part : parts) {
    salt += part.file.get_salt();
    if (part.omitted_rows != nullptr) salt += compute_checksum(encode_value(*part.omitted_rows));
  }
  return salt;
}

class Merger {
 public:
  Merger(std::span<const std::unique_ptr<PartInput>> files, WritableFile& output, const std::atomic<bool>& is_cancelled,
         const MergeOptions& options)
      : parts_(open_sources(files, options)),
        block_count_(parts_.back().block_index_offset + parts_.back().footer.block_count),
        writer_(&output, derive_salt(parts_), make_writer_options(options)),
        is_cancelled_(is_cancelled) {
    if (options.format_version == kPartFormatVersion) return;
    std::vector<RollupBuilder::Source> sources;
    sources.reserve(parts_.size());
    for (const SourcePart& part : parts_) sources.push_back({part.file, part.footer, part.omitted_rows != nullptr});
    writer_.add_rollups(sources, options.min_rollup_source_row_count, [this] { check_cancellation(); });
  }

  PartSummary merge() {
    std::vector<SourceSegment> segments;
    for (uint32_t source = 0; source < parts_.size(); ++source) {
      writer_.add_source_histogram(parts_[source].file, parts_[source].footer);
      for (uint32_t index = 0; const SegmentEntry& entry : parts_[source].footer.segments)
        segments.push_back({source, index++, entry});
    }
    for (const MergedSegment& segment : plan_merged_segments(segments, kMaxSegmentCount)) merge_segment(segment);
    std::vector<IdSource> id_sources;
    id_sources.reserve(parts_.size());
    for (const SourcePart& part : parts_) id_sources.push_back({part.file, part.footer, part.granule_map});
    writer_.get_id_index().copy_entries(id_sources, [this] { check_cancellation(); });
    const int64_t key_window_end_ns = parts_.back().footer.key_window_end_ns;
    copy_batch_keys(key_window_end_ns);
    return writer_.finish(block_count_, key_window_end_ns, collect_tie_gaps());
  }

 private:
  void check_cancellation() const {
    if (is_cancelled_.load(std::memory_order_relaxed)) throw_failure(ErrorCode::kCancelled, "the merge was cancelled");
  }

  void merge_segment(MergedSegment segment) {
    std::ranges::sort(segment.sources, {},
                      [](const SourceSegment& source) { return std::pair(source.source_index, source.segment_index); });
    std::deque<MergeSource> sources;
    for (const SourceSegment& source : segment.sources)
      open_sources_.push_back(&sources.emplace_back(parts_[source.source_index], source.segment_index));

    while (select_active_sources()) merge_service();
    writer_.end_segment(segment.is_outlying, segment.sources);
  }

  // Most sources have each service, so a scan takes fewer comparisons than a heap. Returns false if none has rows left.
  bool select_active_sources() {
    std::erase_if(open_sources_, std::mem_fn(&MergeSource::is_exhausted));
    if (open_sources_.empty()) return false;
    __uint128_t min_prefix = open_sources_[0]->get_service_prefix();
    for (const MergeSource* source : open_sources_) min_prefix = std::min(min_prefix, source->get_service_prefix());
    active_sources_.resize(open_sources_.size());
    size_t count = 0;
    for (MergeSource* source : open_sources_) {
      active_sources_[count] = source;
      count += static_cast<size_t>(source->get_service_prefix() == min_prefix);
    }
    active_sources_.resize(count);
    std::string_view service = active_sources_[0]->get_service();
    const auto has_other_service = [&](const MergeSource* source) {
      return !are_padded_texts_equal(source->get_service(), service);
    };
    if (std::ranges::any_of(active_sources_, has_other_service)) {
      service = std::ranges::min(active_sources_, is_padded_text_less, &MergeSource::get_service)->get_service();
      std::erase_if(active_sources_, has_other_service);
    }
    return true;
  }

  void merge_service() {
    service_.clear();
    service_.append(active_sources_[0]->get_service());
    writer_.begin_service(service_.get_view(), false);
    while (!active_sources_.empty()) {
      check_cancellation();
      if (!copy_first_granule()) repack_due_rows();
      std::erase_if(active_sources_, [&](MergeSource* source) { return !source->advance_cursor(writer_); });
    }
  }

  MergeSource& find_earliest_source() const {
    return **std::ranges::min_element(active_sources_, {}, &MergeSource::get_next_key);
  }

  // Copies the granule with the earliest row, if it is copyable and no row of another source sorts inside it.
  bool copy_first_granule() {
    MergeSource& earliest = find_earliest_source();
    if (!earliest.is_at_copyable_granule() || std::ranges::any_of(active_sources_, [&](const MergeSource* source) {
          return source != &earliest && source->get_next_key() < earliest.get_last_key();
        })) {
      return false;
    }
    earliest.copy_granule(writer_);
    return true;
  }

  // Moves rows up to the first granule boundary of any source, or up to a granule that may be copyable.
  void repack_due_rows() {
    const MergeSource& earliest = find_earliest_source();
    RowKey end_key{INT64_MAX, UINT64_MAX};
    for (const MergeSource* source : active_sources_) {
      if (source != &earliest && source->is_at_copyable_granule()) {
        end_key = std::min(end_key, source->get_next_key());
      } else if (source->is_in_last_run()) {
        end_key = std::min(end_key, {source->get_last_key().timestamp_ns, source->get_last_key().rank + 1});
      }
    }
    due_rows_.clear();
    for (uint32_t index = 0; index < active_sources_.size(); ++index) {
      MergeSource& source = *active_sources_[index];
      if (source.get_next_key() >= end_key) continue;
      const uint32_t first_row = source.get_row();
      due_rows_.add_rows(index, first_row, source.take_rows(end_key));
    }
    std::span<DueRow> entries = due_rows_.sort_entries();
    if (std::ranges::any_of(active_sources_, &MergeSource::has_omitted_rows)) {
      entries = {entries.begin(), std::ranges::remove_if(entries, [&](const DueRow& entry) {
                                    return active_sources_[entry.get_source_index()]->omit_row(entry.get_row(),
                                                                                               writer_.get_histogram());
                                  }).begin()};
    }
    run_kernel<&Merger::copy_rows>(this, entries);
  }

  WINTRAIL_KERNEL void copy_rows(std::span<const DueRow> entries) {
    MergeSource* const* sources = active_sources_.data();
    for (const DueRow& entry : entries) {
      GranuleEncoder& encoder = writer_.begin_row();
      if (encoder.get_row_count() == 0) [[unlikely]] {
        check_cancellation();
        encoder.limit_epoch();
      }
      sources[entry.get_source_index()]->copy_row(entry.get_row(), entry.timestamp_ns, writer_.get_granule_count(),
                                                  encoder);
    }
  }

  void copy_batch_keys(int64_t key_window_end_ns) {
    BatchKeyWriter& keys = writer_.begin_batch_keys();
    const uint64_t min_block_index = block_count_ - std::min<uint64_t>(block_count_, kKeyWindowBlocks + 1);
    const int64_t min_insert_time_ns = std::max(key_window_end_ns, INT64_MIN + kKeyWindowNs) - kKeyWindowNs;
    for (const SourcePart& part : parts_) {
      const uint64_t offset = part.block_index_offset;
      visit_batch_keys(part.file, part.footer, std::max(min_block_index, offset) - offset, min_insert_time_ns,
                       [&](BlockKeys block) {
                         check_cancellation();
                         block.block_index += offset;
                         keys.add_block(block);
                       });
    }
  }

  TieGaps collect_tie_gaps() const {
    TieGaps gaps;
    for (const SourcePart& part : parts_) {
      if (!add_source_tie_gaps(gaps, part.file, part.footer, part.block_index_offset, part.omitted_rows,
                               [this] { check_cancellation(); })) {
        return {};
      }
    }
    return gaps;
  }

  std::vector<SourcePart> parts_;
  uint32_t block_count_;
  PartWriter writer_;
  const std::atomic<bool>& is_cancelled_;
  // Those of the current segment, in block order.
  std::vector<MergeSource*> open_sources_;
  // Sources whose next row has service_, in block order.
  std::vector<MergeSource*> active_sources_;
  ByteBuffer service_;
  DueRows due_rows_;
};

}  // namespace
}  // namespace columnar

PartSummary merge_parts(std::span<const std::unique_ptr<PartInput>> sources, WritableFile& output,
                        const std::atomic<bool>& is_cancelled, const MergeOptions& options) {
  WINTRAIL_CHECK(!sources.empty(), "a merge needs at least one source");
  WINTRAIL_CHECK(options.omitted_rows.empty() || options.omitted_rows.size() == sources.size(),
                 "omitted_rows has {} lists for {} sources", options.omitted_rows.size(), sources.size());
  return columnar::Merger(sources, output, is_cancelled, options).merge();
}

}  // namespace wintrail
