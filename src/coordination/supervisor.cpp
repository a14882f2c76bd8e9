#include "coordination/supervisor.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <csignal>

#include "coordination/empty_member.h"
#include "coordination/etcd_alarms.h"
#include "coordination/etcd_membership.h"
#include "coordination/etcd_store.h"
#include "coordination/leader_monitor.h"
#include "coordination/member_marker.h"
#include "coordination/store_lease.h"
#include "coordination/store_recovery.h"
#include "disk/posix_file_system.h"
#include "http/http_client.h"
#include "net/socket.h"

namespace wintrail {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kMaxRestartDelay = 5s;
constexpr Duration kMarkerInterval = 5s;
constexpr Duration kStoreTimeout = 2s;
// If this member was the leader, the others need up to this long to elect another.
constexpr Duration kElectionTime = 2s;
// An exit after a longer run is not held against the disk.
constexpr Duration kStableRunTime = 1min;
constexpr int kSuspectExitCount = 2;
// Raft never overwrites a committed entry, so a member that has some that a rolled-back quorum lacks cannot follow it.
// Its marker shows that only if it advanced meanwhile. So its disk is suspect after this many checks without a vote.
constexpr int kSuspectStallCount = 3;
// A member that has not seen its new store work by then was the only one to receive the request to form it.
constexpr Duration kFormationTimeout = 15s;
// A member that was added and has not started by then has been given up, and blocks the only learner slot.
constexpr Duration kUnstartedMemberTimeout = 1min;
// Lets a leader hand over its leadership.
constexpr Duration kStopTimeout = 2s;

std::shared_ptr<TlsContext> make_member_tls_context(const SupervisorOptions& options) {
  TlsOptions tls = options.tls;
  // The local member is dialled by its listen address, which its certificate need not name.
  tls.verifies_host_name = false;
  return options.uses_tls() ? make_client_tls_context(tls) : nullptr;
}

// Its coroutines throw Failure. File operations block the event loop, which has nothing else to do meanwhile.
class Supervisor {
 public:
  Supervisor(EventLoop& loop, SupervisorOptions options)
      : loop_(loop),
        options_(std::move(options)),
        local_endpoint_(absl::StrReplaceAll(options_.make_url(options_.listen_address),
                                            {{"//0.0.0.0:", "//127.0.0.1:"}, {"//[::]:", "//[::1]:"}})),
        tls_(make_member_tls_context(options_)),
        http_client_(make_http_client(loop, {.tls = tls_})),
        markers_(loop, *http_client_, {options_.endpoints, std::string(kMarkerKeyPrefix)}),
        marker_{.cluster_id = options_.cluster_id, .name = options_.name} {
    file_system_->create_directories(options_.data_directory);
    directory_lock_ = lock_directory(options_.data_directory);
    check_addresses();
    const std::optional<MemberMarker> marker = load_marker(*file_system_, options_.data_directory);
    if (marker && (marker->cluster_id != options_.cluster_id || marker->name != options_.name)) {
      throw_failure(ErrorCode::kBadRequest, "{} belongs to {} of cluster {:016x}, not to {} of cluster {:016x}",
                    options_.data_directory, marker->name, marker->cluster_id, options_.name, options_.cluster_id);
    }
    if (marker) marker_ = *marker;
    if (!marker) suspicion_ = "its marker is missing or damaged";
  }

  Task<> supervise_member() {
    co_await check_etcd_flags();
    while (true) {
      std::optional<InitialCluster> cluster;
      try {
        cluster = co_await prepare_start();
      } catch (const Failure& failure) {
        report_state(fmt::format("cannot start yet: {}", failure.what()));
      }
      if (cluster) {
        etcd_.emplace(make_etcd_command(options_, *cluster));
        co_await monitor_member(!cluster->formation_token.empty());
      }
      co_await sleep_for(loop_, std::min(kRetryInterval * (1 + (exit_count_ * exit_count_)), kMaxRestartDelay));
    }
  }

  // etcd reads its certificate and key in each handshake, and needs no signal.
  void reload_tls_files() {
    if (!tls_) return;
    const Status status = capture_failure([this] { tls_->reload_files(); });
    if (status) return spdlog::info("reloaded the TLS files");
    spdlog::error("keeping the previous TLS files: {}", status.get_error().message);
  }

  Task<> stop_member() {
    if (!etcd_) co_return;
    etcd_->send_signal(SIGTERM);
    const TimePoint deadline = loop_.get_time() + kStopTimeout;
    while (!etcd_->poll_exit_status() && loop_.get_time() < deadline) co_await sleep_for(loop_, 10ms);
    etcd_.reset();
  }

 private:
  struct StoredMarker {
    std::optional<std::string> value;
    uint64_t sequence = 0;
    bool is_store_identified = false;
  };

  void report_state(std::string state) {
    if (state != last_state_) spdlog::info("{}: {}", options_.name, state);
    last_state_ = std::move(state);
  }

  // etcd also exits if a port is taken, which must not count against the disk.
  void check_addresses() {
    const Listener client_listener(loop_, options_.listen_address);
    const Listener peer_listener(loop_, options_.peer_listen_address);
  }

  // Neither must a mistyped flag. With --version, etcd exits after parsing its command line.
  Task<> check_etcd_flags() {
    ProcessOptions command = make_etcd_command(options_, {});
    command.arguments.emplace_back("--version");
    command.log_file = "/dev/null";
    ChildProcess process(command);
    while (!process.poll_exit_status()) co_await sleep_for(loop_, 5ms);
    if (process.poll_exit_status() == 0) co_return;
    if (options_.uses_tls() && std::exchange(options_.has_experimental_flags, false))
      co_return co_await check_etcd_flags();
    throw_failure(ErrorCode::kBadRequest, "etcd rejects this command line: {}", fmt::join(command.arguments, " "));
  }

  bool has_write_ahead_log() const {
    try {
      return std::ranges::any_of(file_system_->list_directory(get_etcd_directory(options_) + "/member/wal"),
                                 [](const DirectoryEntry& entry) { return entry.name.ends_with(".wal"); });
    } catch (const Failure& failure) {
      if (failure.get_error().code != ErrorCode::kNotFound) throw;
      return false;
    }
  }

  void erase_disk(uint64_t stored_sequence) {
    // The rename makes the erasure atomic: a crash must not leave part of a log that etcd would start on.
    const std::string discarded_directory = options_.data_directory + "/discarded";
    file_system_->create_directories(get_etcd_directory(options_));
    file_system_->remove_path(discarded_directory);
    file_system_->rename_file(get_etcd_directory(options_), discarded_directory);
    marker_.sequence = stored_sequence;
    save_marker(*file_system_, options_.data_directory, marker_);
    file_system_->remove_path(discarded_directory);
    suspicion_.clear();
  }

  Task<StoredMarker> read_stored_marker() {
    const TransactionResult result = *co_await markers_.execute_transaction({.reads = {{"", "\xff"}}}, kStoreTimeout);
    StoredMarker stored;
    for (const auto& [name, value] : result.reads[0]) {
      const MemberMarker marker = decode_marker(value);
      if (marker.cluster_id != options_.cluster_id) {
        throw_failure(ErrorCode::kConflict, "the store at --store-endpoints belongs to cluster {:016x}",
                      marker.cluster_id);
      }
      stored.is_store_identified = true;
      if (name == options_.name) std::tie(stored.value, stored.sequence) = std::pair(value, marker.sequence);
    }
    co_return stored;
  }

  Task<> advance_marker() {
    const StoredMarker stored = co_await read_stored_marker();
    marker_.sequence = stored.sequence + 1;
    save_marker(*file_system_, options_.data_directory, marker_);
    (co_await markers_.execute_transaction(
         {.comparisons = {{options_.name, stored.value}}, .puts = {{options_.name, encode_marker(marker_)}}},
         kStoreTimeout))
        .throw_if_error();
  }

  // Compares the disk with the quorum that `endpoint` is part of, and records any disagreement in suspicion_.
  Task<> verify_disk(std::string endpoint) {
    const StoredMarker stored = co_await read_stored_marker();
    const auto members = co_await etcd::list_members(*http_client_, endpoint);
    if (!is_marker_current(marker_, stored.sequence)) {
      suspicion_ = fmt::format("its marker is at {} and the store's at {}", marker_.sequence, stored.sequence);
    } else if (std::ranges::count(members, options_.get_peer_url(), &etcd::MemberRecord::peer_url) == 0) {
      suspicion_ = fmt::format("the store has no member at {}", options_.get_peer_url());
    }
  }

  Task<InitialCluster> prepare_start() {
    check_addresses();
    const TimePoint start_time = loop_.get_time();
    is_start_unchecked_ = has_kept_disk_ = false;
    if (!has_write_ahead_log()) co_return co_await wait_with_empty_disk();
    if (const auto endpoint = co_await find_quorum_member(loop_, *http_client_, options_.endpoints, kElectionTime)) {
      if (suspicion_.empty()) co_await verify_disk(*endpoint);
      if (!suspicion_.empty()) {
        report_state(fmt::format("discarding the disk, because {}", suspicion_));
        co_return co_await rejoin_as_learner(*endpoint);
      }
      // The disk may be a few seconds old. After this write, both other members hold all that it acknowledged.
      co_await advance_marker();
      report_state("starting: the disk is current");
    } else {
      report_state("starting unchecked: the other members have no quorum");
      // An old disk can roll the store back, which no holder of a StoreLease may see.
      co_await sleep_until(loop_, start_time + kStoreLeaseTime);
      is_start_unchecked_ = true;
    }
    has_kept_disk_ = true;
    co_return InitialCluster{{fmt::format("{}={}", options_.name, options_.get_peer_url())}};
  }

  Task<InitialCluster> wait_with_empty_disk() {
    EmptyMemberServer server(loop_, options_);
    while (true) {
      try {
        if (const auto endpoint = co_await find_quorum_member(loop_, *http_client_, options_.endpoints)) {
          co_return co_await rejoin_as_learner(*endpoint);
        }
        report_state(
            "the disk is empty and the other members have no quorum; waiting for them, or for `wintrail cluster "
            "bootstrap` (a new cluster) or `wintrail admin restore-log` (a lost store)");
      } catch (const Failure& failure) {
        report_state(fmt::format("cannot rejoin yet: {}", failure.what()));
      }
      if (auto cluster = co_await server.wait_for_formation(loop_.get_time() + kRetryInterval)) {
        report_state(fmt::format("forming a new store of {}", fmt::join(cluster->members, ", ")));
        erase_disk(0);
        co_return std::move(*cluster);
      }
    }
  }

  Task<> remove_former_members(std::string endpoint) {
    if (!first_rejoin_time_) first_rejoin_time_ = loop_.get_time();
    const bool removes_unstarted = loop_.get_time() > *first_rejoin_time_ + kUnstartedMemberTimeout;
    for (const etcd::MemberRecord& member : co_await etcd::list_members(*http_client_, endpoint)) {
      const bool is_at_this_address = member.peer_url == options_.get_peer_url();
      if (!is_at_this_address && member.name != options_.name && !(removes_unstarted && member.name.empty())) continue;
      // A replaced machine that comes back must not evict its replacement.
      if (!is_at_this_address && !member.client_url.empty() &&
          co_await etcd::call_member(*http_client_, member.client_url, {etcd::kStatusPath}, kStoreTimeout)) {
        throw_failure(ErrorCode::kConflict, "another member named {} is running at {}", member.name, member.client_url);
      }
      co_await etcd::remove_member(*http_client_, endpoint, member.id);
    }
  }

  Task<InitialCluster> rejoin_as_learner(std::string endpoint) {
    const StoredMarker stored = co_await read_stored_marker();
    if (!stored.is_store_identified) {
      throw_failure(ErrorCode::kConflict, "the store at {} holds no marker of this cluster", endpoint);
    }
    co_await remove_former_members(endpoint);
    erase_disk(stored.sequence);
    InitialCluster cluster;
    for (const auto& member : co_await etcd::add_learner(*http_client_, endpoint, options_.get_peer_url())) {
      const bool is_local = member.peer_url == options_.get_peer_url();
      const std::string name = member.name.empty() ? std::to_string(member.id) : member.name;
      cluster.members.push_back(fmt::format("{}={}", is_local ? options_.name : name, member.peer_url));
    }
    first_rejoin_time_.reset();
    report_state("rejoining as a learner");
    co_return cluster;
  }

  // Throws unless the member votes in a quorum. Sets suspicion_ if its data differs from the other members'.
  Task<> maintain_member(bool compares_members) {
    const auto status = *co_await etcd::call_member(*http_client_, local_endpoint_, {etcd::kStatusPath}, kStoreTimeout);
    if (etcd::get_integer(status, "leader") == 0) throw_failure(ErrorCode::kNoQuorum, "the member has no leader");
    if (etcd::get_flag(status, "isLearner")) {
      const auto endpoint = co_await find_quorum_member(loop_, *http_client_, options_.endpoints);
      if (!endpoint) throw_failure(ErrorCode::kNoQuorum, "no quorum can promote the learner");
      co_await etcd::promote_learner(*http_client_, *endpoint,
                                     etcd::get_integer(etcd::get_object(status, "header"), "member_id"));
    }
    co_await advance_marker();
    if (compares_members && co_await etcd::has_diverged(*http_client_, local_endpoint_, options_.endpoints,
                                                        std::string(kMarkerKeyPrefix) + options_.name)) {
      suspicion_ = "its data differs from the other members'";
    }
  }

  // Returns when the member must stop: with suspicion_ set, or after erasing the disk of a store that never formed.
  Task<> watch_member(bool is_forming) {
    // From here on raft has the member's log checked, so an earlier suspicion is either confirmed again or void.
    suspicion_.clear();
    const TimePoint start_time = loop_.get_time();
    TimePoint next_verification_time = start_time + kMarkerInterval;
    int stall_count = 0;
    for (size_t success_count = 0; suspicion_.empty();) {
      try {
        if (loop_.get_time() > next_verification_time) {
          next_verification_time = loop_.get_time() + kMarkerInterval;
          // The others may have formed a new store, or removed this member.
          const auto endpoint = co_await find_quorum_member(loop_, *http_client_, options_.endpoints);
          if (endpoint && !co_await find_quorum_member(loop_, *http_client_, {local_endpoint_})) {
            if (has_kept_disk_ && success_count == 0 && ++stall_count >= kSuspectStallCount) {
              suspicion_ = "its member does not follow the quorum of the others";
            }
            co_await verify_disk(*endpoint);
            continue;
          }
          stall_count = 0;
        }
        co_await maintain_member(success_count < 3 || success_count % 12 == 0);
        ++success_count;
        report_state("voting");
        if (suspicion_.empty()) co_await sleep_for(loop_, kMarkerInterval);
        next_verification_time = loop_.get_time() + kMarkerInterval;
        continue;
      } catch (const Failure& failure) {
        if (loop_.get_time() > start_time + kStoreTimeout) report_state(fmt::format("not voting: {}", failure.what()));
      }
      if (is_forming && marker_.sequence == 0 && loop_.get_time() > start_time + kFormationTimeout) {
        report_state("the new store did not form");
        etcd_.reset();
        erase_disk(0);
        co_return;
      }
      co_await sleep_for(loop_, kRetryInterval);
    }
  }

  // Returns once etcd has ended.
  Task<> monitor_member(bool is_forming) {
    const TimePoint start_time = loop_.get_time();
    EtcdStore store(loop_, *http_client_, {options_.endpoints});
    StoreLease lease(loop_, store);
    etcd::LeaderMonitor leader_monitor(loop_, *http_client_, local_endpoint_);
    TaskGroup<Ok> watcher(loop_);
    watcher.spawn_task(yield_ok(leader_monitor.monitor_leader()));
    watcher.spawn_task(yield_ok(lease.maintain_heartbeat(HeartbeatWriter::kCoordinator, is_start_unchecked_)));
    watcher.spawn_task(yield_ok(watch_member(is_forming)));
    watcher.spawn_task(yield_ok(etcd::clear_space_alarms(loop_, *http_client_, local_endpoint_)));
    while (!co_await watcher.wait_for_result(loop_.get_time() + kRetryInterval) && etcd_) {
      const std::optional<int> status = etcd_->poll_exit_status();
      if (!status) continue;
      // A kill says nothing about the disk.
      const bool was_killed = WIFSIGNALED(*status) && (WTERMSIG(*status) == SIGKILL || WTERMSIG(*status) == SIGTERM);
      if (loop_.get_time() > start_time + kStableRunTime) exit_count_ = 0;
      if (!was_killed && ++exit_count_ >= kSuspectExitCount) suspicion_ = "etcd keeps exiting on it";
      report_state(WIFSIGNALED(*status) ? fmt::format("etcd ended with signal {}", WTERMSIG(*status))
                                        : fmt::format("etcd exited with status {}", WEXITSTATUS(*status)));
      break;
    }
    etcd_.reset();
  }

  EventLoop& loop_;
  SupervisorOptions options_;
  std::string local_endpoint_;
  std::unique_ptr<FileSystem> file_system_ = make_posix_file_system();
  FileDescriptor directory_lock_;
  std::shared_ptr<TlsContext> tls_;
  std::unique_ptr<HttpClient> http_client_;
  EtcdStore markers_;
  MemberMarker marker_;
  // Why the disk is suspect; empty if it is not.
  std::string suspicion_;
  int64_t exit_count_ = 0;
  bool is_start_unchecked_ = false;
  bool has_kept_disk_ = false;
  std::optional<TimePoint> first_rejoin_time_;
  std::string last_state_;
  std::optional<ChildProcess> etcd_;
};

}  // namespace

void run_supervisor(EventLoop& loop, SupervisorOptions options) {
  Supervisor supervisor(loop, std::move(options));
  loop.set_signal_handler(SIGHUP, [&supervisor] { supervisor.reload_tls_files(); });
  for (const int signal_number : {SIGTERM, SIGINT})
    loop.set_signal_handler(signal_number, [&loop] { loop.stop_loop(); });
  const Status status = capture_failure([&] { loop.run_task(supervisor.supervise_member()); });
  if (!status && status.get_error().code != ErrorCode::kCancelled) status.throw_if_error();
  for (const int signal_number : {SIGTERM, SIGINT}) loop.set_signal_handler(signal_number, [] {});
  loop.run_task(supervisor.stop_member());
}

}  // namespace wintrail
