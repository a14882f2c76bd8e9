// Decides which work runs on a node's cores. It has no threads and no clock, so a simulation runs the same policy. See
// journal/cpu-scheduler.md.
//
// 1. Running work shares a busy core by the fixed weight of its priority. The event loop has the weight of kInsert. The
//    nodes of a machine divide the other weights, so that their queries together weigh as much as one node's.
// 2. An item starts when work of its own and higher priorities leaves a core free, so it never waits for a lower one.
//    Every class may run one item regardless, so none starves.
// 3. The classes of a priority share its cores equally, and the flows of a class share its CPU time equally.
// 4. The items of a flow start in the order of their ranks.
// 5. A merge that exceeds the limit of its class overflows: it starts at the priority kIdle if any core is free.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "runtime/runtime.h"

namespace wintrail {

enum class WorkPriority : uint8_t { kInsert, kQuery, kBackground, kIdle };
inline constexpr size_t kWorkPriorityCount = 4;

// At most 15 characters, so that it can name a thread.
const char* get_work_class_name(WorkClass work_class);
WorkPriority get_priority(WorkClass work_class);
// The kernel applies the weights: each is the one that Linux gives to the nice value.
int get_nice_increment(WorkPriority priority, size_t machine_node_count = 1);
int get_cpu_weight(WorkPriority priority, size_t machine_node_count = 1);

struct WorkItem {
  Callback work;
  Callback on_done;
  bool is_deferrable = false;  // See Runtime::set_query_results_deferred.
};

struct StartedWork {
  WorkTag tag;
  WorkItem item;
  // That of its class, or kIdle.
  WorkPriority priority = WorkPriority::kInsert;
};

class WorkScheduler {
 public:
  explicit WorkScheduler(size_t core_count) : core_count_(core_count) {}

  WorkId add_item(WorkTag tag, WorkItem item);
  // Returns std::nullopt if the item has started.
  std::optional<WorkItem> remove_item(WorkId id);
  // Call this after add_item and finish_item, until it returns std::nullopt.
  std::optional<StartedWork> start_next_item();
  // `is_overflow`: the item was started at the priority kIdle.
  void finish_item(const WorkTag& tag, Duration cpu_time, bool is_overflow = false);

  WorkStatistics get_statistics() const;

 private:
  // The items of one class, in start-time fair queueing.
  class FairQueue {
   public:
    void add_item(const WorkTag& tag, WorkId id);
    void remove_item(const WorkTag& tag, WorkId id);
    WorkId start_next_item();
    void finish_item(uint64_t flow_id, Duration cpu_time);
    const WorkClassStatistics& get_statistics() const { return statistics_; }

   private:
    struct Flow {
      Duration virtual_time{};
      absl::btree_set<std::pair<uint64_t, WorkId>> items_by_rank;
      size_t running_count = 0;
    };

    // Applies `change` to a flow, and keeps backlogged_flows_ and flows_ consistent with it.
    template <class Change>
    void update_flow(uint64_t flow_id, Change change);

    // The CPU time that a flow would have received if it had always had work.
    Duration virtual_time_{};
    // Those with queued or running items.
    absl::flat_hash_map<uint64_t, Flow> flows_;
    // Those with queued items, by virtual time.
    absl::btree_set<std::pair<Duration, uint64_t>> backlogged_flows_;
    WorkClassStatistics statistics_;
  };

  // Returns std::nullopt if no item of the class may start.
  std::optional<WorkPriority> select_start_priority(WorkClass work_class) const;
  // The cores that work of `priority` and higher ones occupies.
  size_t count_busy_cores(WorkPriority priority) const;
  FairQueue& get_queue(WorkClass work_class) { return queues_[static_cast<size_t>(work_class)]; }

  size_t core_count_;
  WorkId last_id_ = 0;
  absl::flat_hash_map<WorkId, StartedWork> queued_items_;
  std::array<FairQueue, kWorkClassCount> queues_;
  // For each class, the running items that have the priority kIdle.
  std::array<size_t, kWorkClassCount> overflow_counts_{};
};

}  // namespace wintrail
