// A simulated cluster with clients whose every call is judged by the PromiseChecker.
#pragma once

#include "coordination/log_store.h"
#include "recovery/restore_log.h"
#include "simulation/deletion_checker.h"
#include "simulation/object_checker.h"
#include "simulation/promise_checker.h"
#include "simulation/tenant_checker.h"

namespace wintrail {

using SnapshotResult = Result<std::shared_ptr<const Snapshot>>;
using InsertReplies = Result<std::vector<InsertPieceReply>>;
using EventCounts = std::map<std::string, uint64_t>;

class CheckedCluster : public SimulatedCluster {
 public:
  using EntryObserver = std::function<void(NodeId proposer, ShardId shard, const LogEntry& entry)>;

  explicit CheckedCluster(const ClusterOptions& options, bool prints_trace = false);

  PromiseChecker& get_checker() { return checker_; }
  const DeletionChecker& get_deletion_checker() const { return deletion_checker_; }
  ObjectChecker& get_object_checker() { return object_checker_; }
  TenantChecker& get_tenant_checker() { return tenant_checker_; }
  // Called after each new entry.
  void set_entry_observer(EntryObserver observer) { entry_observer_ = std::move(observer); }
  // These replace the interceptors of the network and the store, which this class uses itself.
  void intercept_messages(SimulatedNetwork::Interceptor interceptor) { message_interceptor_ = std::move(interceptor); }
  void intercept_transactions(SimulatedStore::Interceptor interceptor) { store_interceptor_ = std::move(interceptor); }
  // Without the checks, which cost time in proportion to the files at each event, only traces and digests remain.
  void disable_checks() { is_checking_ = false; }

  // Runs events, with the checks after each, until `is_done` holds. Returns false at `timeout` or on a violation.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);
  // Runs `task` to its end. After a violation, or a minute, it fails instead.
  template <class T>
  Result<T> run_call(Task<Result<T>> task) {
    std::optional<Result<T>> result;
    TaskScope scope;
    scope.spawn_task(store_result(std::move(task), result));
    run_until([&] { return result.has_value(); }, 60s);
    return result ? std::move(*result) : Error{ErrorCode::kInternal, "the call did not end", true};
  }

  TestPiece make_piece(ShardId shard = {}) { return {PieceId(++piece_count_), shard}; }
  // One attempt through the PieceSender of `gateway`.
  Task<InsertReplies> insert_batch(NodeId gateway, std::vector<TestPiece> pieces);
  // One attempt at `writer` alone.
  Task<InsertReplies> insert_at_writer(NodeId writer, TestPiece piece);
  // One attempt at the replica on `node`. Yields the number of rows.
  Task<Result<uint64_t>> delete_pieces(NodeId node, ShardId shard, std::set<PieceId> pieces);
  // Pins the snapshot for `read_time`, then verifies its files as a query would.
  Task<SnapshotResult> read_shard(NodeId node, ShardId shard, ReadRequirement requirement = {},
                                  Duration read_time = 0s);
  // Reads every shard through shared probes, and yields how many had a snapshot.
  Task<Result<size_t>> read_all_shards(NodeId node);
  // Checks what each replica reports as its visible parts.
  void check_visible_parts();
  Task<Status> update_map(NodeId node, std::function<void(ClusterMap&)> change);
  // Fails if any shard does.
  // For the lineage of that node's map.
  Task<Status> resume_collection(NodeId node);
  Task<Status> restore_logs(NodeId node, RestoreConsent consent = {});

  // Cuts the node's power and replaces its disk. An empty image wipes it.
  void replace_disk(NodeId node, const DiskImage& image = {});
  void record_repair();

  // The newest map that a running node holds.
  ClusterMap get_newest_map() const;
  // That of the last StartEpoch entry that has one.
  const Lineage& get_last_restored_lineage() const { return last_restored_lineage_; }
  // True if the store holds evidence for the incarnation that `node` last saw.
  bool has_store_evidence(NodeId node, ShardId shard);
  std::optional<StoreHead> get_store_head(ShardId shard);
  Result<ReplicaStatus> get_replica_status(NodeId node, ShardId shard = {},
                                           StatusDetail detail = StatusDetail::kSummary) const;

  template <class... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (prints_trace_) print_trace_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void print_trace_line(std::string_view text) const;
  void count_event(const std::string& name) { ++event_counts_[name]; }
  const EventCounts& get_event_counts() const { return event_counts_; }
  // Covers the time of every event and the bytes of every entry.
  uint64_t get_digest() const { return digest_; }

 private:
  template <class T>
  static Task<> store_result(Task<T> task, std::optional<T>& result) {
    result = co_await task;
  }

  Task<InsertReplies> check_insert(NodeId node, std::vector<TestPiece> pieces,
                                   std::function<Task<InsertReplies>(NodeProcess&)> send_pieces);
  Task<SnapshotResult> read_in_process(NodeProcess& process, ShardId shard, ReadExpectation expectation,
                                       Duration read_time);
  Task<Result<size_t>> read_all_in_process(NodeProcess& process, std::vector<ReadExpectation> expectations);
  void verify_pinned_files(NodeProcess& process, const Snapshot& snapshot);
  void observe_writes(NodeId node, const Transaction& transaction);
  void observe_map(const ClusterMap& map);
  void check_give_up_delay(const EpochStart& start);
  void add_to_digest(uint64_t value) { digest_ = (digest_ ^ value) * 0x9e3779b97f4a7c15 + (digest_ >> 32); }

  PromiseChecker checker_;
  DeletionChecker deletion_checker_{*this, checker_};
  ObjectChecker object_checker_{*this, checker_};
  TenantChecker tenant_checker_{*this, checker_};
  bool prints_trace_;
  bool is_checking_ = true;
  TimePoint start_time_ = get_time();
  EntryObserver entry_observer_;
  SimulatedNetwork::Interceptor message_interceptor_;
  SimulatedStore::Interceptor store_interceptor_;
  // When the store's map first had each give-up.
  std::map<GiveUpId, TimePoint> give_up_times_;
  Lineage last_restored_lineage_;
  uint64_t piece_count_ = 0;
  uint64_t digest_ = 0;
  EventCounts event_counts_;
};

}  // namespace wintrail
