#include <algorithm>
#include <deque>
#include <queue>
#include <tuple>

#include "common/result.h"
#include "part/key_window.h"
#include "part/merge_source.h"
#include "part/part.h"

namespace wintrail {
namespace columnar {
namespace {

constexpr PartWriter::Options kMergeOptions{Compression::kZstd, 4096};

constexpr int64_t kKeyWindowNs = kKeyWindowTime.count();

class Merger {
 public:
  Merger(std::span<const std::unique_ptr<ReadableFile>> files, WritableFile& output,
         const std::atomic<bool>& is_cancelled)
      : files_(files), writer_(&output, kMergeOptions), is_cancelled_(is_cancelled) {
    for (const auto& file : files) {
      const uint32_t source_block_count = sources_.emplace_back(*file, block_count_).get_footer().block_count;
      check_format(source_block_count <= UINT32_MAX - block_count_, "the sources have too many blocks");
      block_count_ += source_block_count;
      writer_.add_source_histogram(*file, sources_.back().get_footer());
    }
  }

  PartSummary merge() {
    for (MergeSource& source : sources_) {
      if (!source.is_exhausted()) waiting_sources_.push(&source);
    }
    while (!waiting_sources_.empty()) merge_next_service();
    writer_.end_granule();
    for (const MergeSource& source : sources_) {
      check_cancellation();
      source.copy_ids(writer_.get_id_index());
    }
    const int64_t last_insert_time_ns = sources_.back().get_footer().last_insert_time_ns;
    copy_batch_keys(last_insert_time_ns);
    return writer_.finish(block_count_, last_insert_time_ns);
  }

 private:
  struct HasLaterService {
    bool operator()(const MergeSource* left, const MergeSource* right) const {
      return left->get_service() > right->get_service();
    }
  };

  static bool has_later_row(const MergeSource* left, const MergeSource* right) {
    return std::tuple(left->get_timestamp(), left->get_block_index_offset()) >
           std::tuple(right->get_timestamp(), right->get_block_index_offset());
  }

  void check_cancellation() const {
    if (is_cancelled_.load(std::memory_order_relaxed)) throw_failure(ErrorCode::kCancelled, "the merge was cancelled");
  }

  void merge_next_service() {
    service_.clear();
    service_.append(waiting_sources_.top()->get_service());
    writer_.begin_service(service_.get_view());
    for (; !waiting_sources_.empty() && waiting_sources_.top()->get_service() == service_.get_view();
         waiting_sources_.pop()) {
      active_sources_.push_back(waiting_sources_.top());
    }
    // Sources overlap mostly with their neighbours, so one that has moved sinks only a short way from the back.
    std::ranges::sort(active_sources_, has_later_row);
    while (!active_sources_.empty()) {
      check_cancellation();
      MergeSource* source = active_sources_.back();
      if (source->move_rows(compute_last_due_timestamp(), writer_)) {
        for (auto slot = active_sources_.end() - 1; slot != active_sources_.begin() && has_later_row(*slot, slot[-1]);
             --slot) {
          std::iter_swap(slot, slot - 1);
        }
        continue;
      }
      active_sources_.pop_back();
      if (!source->is_exhausted()) waiting_sources_.push(source);
    }
  }

  // How far the earliest source may go before another is due. Equal timestamps go in block order.
  int64_t compute_last_due_timestamp() const {
    if (active_sources_.size() == 1) return INT64_MAX;
    const MergeSource& next = *active_sources_.end()[-2];
    const bool precedes_next = active_sources_.back()->get_block_index_offset() < next.get_block_index_offset();
    return precedes_next ? next.get_timestamp() : next.get_timestamp() - 1;
  }

  void copy_batch_keys(int64_t last_insert_time_ns) {
    BatchKeyWriter& keys = writer_.begin_batch_keys();
    const uint64_t min_block_index = block_count_ - std::min<uint64_t>(block_count_, kKeyWindowBlocks + 1);
    const int64_t min_insert_time_ns = std::max(last_insert_time_ns, INT64_MIN + kKeyWindowNs) - kKeyWindowNs;
    for (size_t index = 0; index < sources_.size(); ++index) {
      const uint64_t offset = sources_[index].get_block_index_offset();
      visit_batch_keys(*files_[index], sources_[index].get_footer(), std::max(min_block_index, offset) - offset,
                       min_insert_time_ns, [&](BlockKeys block) {
                         check_cancellation();
                         block.block_index += offset;
                         keys.add_block(block);
                       });
    }
  }

  std::span<const std::unique_ptr<ReadableFile>> files_;
  PartWriter writer_;
  const std::atomic<bool>& is_cancelled_;
  std::deque<MergeSource> sources_;
  uint32_t block_count_ = 0;
  // Sources whose next row has a later service than service_.
  std::priority_queue<MergeSource*, std::vector<MergeSource*>, HasLaterService> waiting_sources_;
  // Sources whose next row has service_, with the earliest last.
  std::vector<MergeSource*> active_sources_;
  ByteBuffer service_;
};

}  // namespace
}  // namespace columnar

PartSummary merge_parts(std::span<const std::unique_ptr<ReadableFile>> sources, WritableFile& output,
                        const std::atomic<bool>& is_cancelled) {
  WINTRAIL_CHECK(!sources.empty(), "a merge needs at least one source");
  return columnar::Merger(sources, output, is_cancelled).merge();
}

}  // namespace wintrail
