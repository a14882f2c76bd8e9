// Lets concurrent repetitions of a shard request run one after the other, so that each continues from the cached result
// of the one before instead of repeating its work. For the event loop thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "query/messages.h"
#include "query/options.h"
#include "runtime/async.h"

namespace wintrail {

// Identifies the requests that share cached results. Returns nothing if the request's result is not cached.
std::optional<BatchKey> make_repetition_key(const ShardQueryRequest& request, const QueryOptions& options);

// Progress describes a running request.
template <class Progress>
class RepetitionQueue {
  struct Group {
    explicit Group(Runtime& runtime) : turn(runtime, 1) {}

    Semaphore turn;
    const Progress* running = nullptr;
  };

 public:
  // One request. Must outlive its coroutine, and not the queue.
  class Entry {
   public:
    Entry(RepetitionQueue& queue, const Progress& progress) : queue_(queue), progress_(progress) {}
    Entry(const Entry&) = delete;
    ~Entry() {
      if (permit_) group_->running = nullptr;
      permit_.reset();
      if (group_.use_count() == 2) queue_.groups_.erase(key_);
    }

    // Returns once the earlier entries with `key` have been destroyed.
    Task<> wait_for_turn(BatchKey key) {
      std::shared_ptr<Group>& group = queue_.groups_[key_ = key];
      if (!group) group = std::make_shared<Group>(queue_.runtime_);
      group_ = group;
      permit_ = co_await group_->turn.acquire_permit();
      group_->running = &progress_;
    }

    // That of the request that this one waits for, or else its own.
    const Progress& get_progress() const { return group_ && group_->running != nullptr ? *group_->running : progress_; }

   private:
    RepetitionQueue& queue_;
    const Progress& progress_;
    BatchKey key_;
    std::shared_ptr<Group> group_;
    Semaphore::Permit permit_;
  };

  explicit RepetitionQueue(Runtime& runtime) : runtime_(runtime) {}

 private:
  Runtime& runtime_;
  absl::flat_hash_map<BatchKey, std::shared_ptr<Group>> groups_;
};

}  // namespace wintrail
