#include "coordination/supervisor.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "coordination/etcd_membership.h"
#include "coordination/etcd_store.h"
#include "coordination/etcd_version.h"
#include "coordination/etcd_wal.h"
#include "coordination/leader_monitor.h"
#include "coordination/member_certificates.h"
#include "coordination/member_watcher.h"
#include "coordination/store_lease.h"
#include "coordination/store_recovery.h"
#include "coordination/waiting_member.h"
#include "http/http_client.h"
#include "net/socket.h"

namespace wintrail {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kMaxRestartDelay = 5s;
constexpr Duration kStoreTimeout = 2s;
// If this member was the leader, the others need up to this long to elect another.
constexpr Duration kElectionTime = 2s;
// An exit after a longer run is not held against the disk.
constexpr Duration kStableRunTime = 1min;
constexpr int kSuspectExitCount = 2;
// A member that was added and has not started by then has been given up, and blocks the only learner slot.
constexpr Duration kUnstartedMemberTimeout = 1min;
constexpr Duration kSettingsProbeTimeout = 10s;
// One log segment of 64 MB, and a small database. etcd also preallocates the next segment, but runs if that fails.
constexpr uintmax_t kProbeSpaceBytes = 65'000'000;
// More than a marker.
constexpr size_t kProbeValueBytes = 1024;
// Lets a leader hand over its leadership.
constexpr Duration kStopTimeout = 2s;
// Fewer than the microseconds of kStoreLeaseTime, so that a later start has the higher term.
constexpr uint64_t kRandomTermCount = uint64_t{1} << 21;

// Its coroutines throw Failure.
class Supervisor {
 public:
  Supervisor(EventLoop& loop, SupervisorOptions options)
      : loop_(loop),
        options_(std::move(options)),
        certificates_(options_),
        http_client_(make_http_client(loop, {.tls = certificates_.get_client_context()})),
        disk_(*http_client_, options_),
        reporter_(options_.name),
        child_changed_(loop) {
    options_.tls = certificates_.get_etcd_files();
    check_addresses();
  }

  Task<> supervise_member() {
    co_await check_etcd_flags();
    while (true) {
      const TimePoint stop_time = loop_.get_time();
      std::optional<InitialCluster> cluster;
      try {
        cluster = co_await prepare_start();
      } catch (const Failure& failure) {
        reporter_.report_state("cannot start yet: {}", failure.what());
      }
      if (cluster) {
        if (origin_ != MemberOrigin::kNewStore) co_await wait_after_unverified_election(stop_time + kStoreLeaseTime);
        etcd::reserve_spare_segment(get_wal_directory(options_), /*is_starting=*/true);
        etcd_.emplace(make_etcd_command(options_, *cluster));
        co_await monitor_member();
      }
      co_await sleep_for(loop_, std::min(kRetryInterval * (1 + (exit_count_ * exit_count_)), kMaxRestartDelay));
    }
  }

  void reload_tls_files() {
    if (!options_.uses_tls()) return;
    const Status status = capture_failure([this] { certificates_.reload_files(); });
    if (status) return spdlog::info("reloaded the TLS files");
    spdlog::error("keeping the previous TLS files: {}", status.get_error().message);
  }

  void notice_child_change() { child_changed_.notify_all(); }

  Task<> stop_member() {
    if (!etcd_) co_return;
    etcd_->send_signal(SIGTERM);
    const TimePoint deadline = loop_.get_time() + kStopTimeout;
    while (!etcd_->poll_exit_status() && loop_.get_time() < deadline) co_await sleep_for(loop_, 10ms);
    etcd_.reset();
    etcd::reserve_spare_segment(get_wal_directory(options_), /*is_starting=*/false);
  }

 private:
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

  Task<InitialCluster> prepare_start() {
    check_addresses();
    certificates_.write_etcd_files();
    co_await check_etcd_version(loop_, *http_client_, options_, disk_.has_write_ahead_log());
    is_start_unchecked_ = false;
    if (!disk_.has_write_ahead_log()) co_return co_await wait_with_empty_disk();
    // An old disk can roll the store back, which no holder of a StoreLease may see.
    const TimePoint unchecked_start_time = loop_.get_time() + kStoreLeaseTime;
    // A suspect member may have been part of the only quorum, so that it can never rejoin.
    if (std::exchange(has_store_stalled_, false) || !disk_.get_suspicion().empty()) {
      if (auto cluster = co_await wait_with_failed_disk(unchecked_start_time)) co_return std::move(*cluster);
    }
    if (const auto endpoint =
            co_await find_quorum_member(loop_, *http_client_, options_.endpoints,
                                        std::min(kElectionTime, unchecked_start_time - loop_.get_time()))) {
      if (disk_.get_suspicion().empty()) co_await disk_.verify_disk(*endpoint);
      if (!disk_.get_suspicion().empty()) {
        // A setting can also make a running member fail every write.
        if (!options_.etcd_flags.empty() && !co_await can_run_without_disk()) {
          throw_failure(ErrorCode::kBadRequest,
                        "keeping the disk: etcd does not work on an empty one; check --etcd-flag");
        }
        reporter_.report_state("discarding the disk, because {}", disk_.get_suspicion());
        co_return co_await rejoin_as_learner(*endpoint);
      }
      // The disk may be a few seconds old. After this write, both other members hold all that it acknowledged. A full
      // store refuses it, but has committed the probe of find_quorum_member, and the restart may raise its quota.
      co_await disk_.advance_marker(*endpoint);
      reporter_.report_state("starting: the disk is current");
    } else {
      reporter_.report_state("starting unchecked: the other members have no quorum");
      skip_used_terms();
      co_await sleep_until(loop_, unchecked_start_time);
      is_start_unchecked_ = true;
    }
    origin_ = MemberOrigin::kKeptDisk;
    co_return InitialCluster{{fmt::format("{}={}", options_.name, options_.get_peer_url())}};
  }

  // This member may have been the leader, and the only one to store a committed entry; see store_lease.h.
  Task<> wait_after_unverified_election(TimePoint lease_expiry_time) {
    if (loop_.get_time() >= lease_expiry_time) co_return;
    EtcdStore store(loop_, *http_client_, {options_.endpoints});
    StoreLease lease(loop_, store);
    if (!co_await lease.confirm_raft_term()) co_await sleep_until(loop_, lease_expiry_time);
  }

  // The disk may be old, and another member may hold a history that continued from it. The clock puts the term beyond
  // that history's, and the random part keeps the two apart even if a clock is wrong.
  void skip_used_terms() {
    const Status status = capture_failure([this] {
      etcd::raise_raft_term(get_wal_directory(options_), loop_.get_unix_time_ns() / 1000,
                            etcd::kMinTermIncrement + (loop_.draw_random() % kRandomTermCount));
    });
    // etcd exits on a damaged log, which makes the disk suspect. An unknown layout must not prevent every cold start.
    if (!status) spdlog::warn("cannot raise the raft term: {}", status.get_error().message);
  }

  Task<InitialCluster> wait_with_empty_disk() {
    WaitingMemberServer server(loop_, options_, /*has_data=*/false);
    while (true) {
      try {
        if (const auto endpoint = co_await find_quorum_member(loop_, *http_client_, options_.endpoints)) {
          co_return co_await rejoin_as_learner(*endpoint);
        }
        reporter_.report_state(
            "the disk is empty and the other members have no quorum; waiting for them, or for `wintrail cluster "
            "bootstrap` (a new cluster) or `wintrail admin restore-log` (a lost store)");
      } catch (const Failure& failure) {
        reporter_.report_state("cannot rejoin yet: {}", failure.what());
      }
      if (auto cluster = co_await accept_formation(server)) co_return std::move(*cluster);
    }
  }

  // Lets restore-log replace the store, until `deadline` or until the others have a quorum.
  Task<std::optional<InitialCluster>> wait_with_failed_disk(TimePoint deadline) {
    WaitingMemberServer server(loop_, options_, /*has_data=*/true);
    while (loop_.get_time() < std::max(deadline, server.get_reservation_end_time()) &&
           !co_await find_quorum_member(loop_, *http_client_, options_.endpoints)) {
      if (auto cluster = co_await accept_formation(server)) co_return cluster;
    }
    co_return std::nullopt;
  }

  Task<std::optional<InitialCluster>> accept_formation(WaitingMemberServer& server) {
    const auto cluster = co_await server.wait_for_formation(loop_.get_time() + kRetryInterval);
    if (!cluster) co_return std::nullopt;
    reporter_.report_state("forming a new store of {}", fmt::join(cluster->members, ", "));
    disk_.erase_disk(0);
    origin_ = MemberOrigin::kNewStore;
    exit_count_ = 0;
    co_return cluster;
  }

  Task<> remove_former_members(std::string endpoint, bool is_replaced) {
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
      if (!is_at_this_address && member.name == options_.name && is_replaced) {
        throw_failure(
            ErrorCode::kConflict,
            "the member at {} has replaced this one; to undo that, run `wintrail cluster replace-coordinator`",
            member.peer_url);
      }
      co_await etcd::remove_member(*http_client_, endpoint, member.id);
    }
  }

  Task<InitialCluster> rejoin_as_learner(std::string endpoint) {
    const StoredMarker stored = co_await disk_.read_stored_marker(endpoint);
    if (!stored.is_store_identified) {
      throw_failure(ErrorCode::kConflict, "the store at {} holds no marker of this cluster", endpoint);
    }
    co_await remove_former_members(endpoint, disk_.is_replaced(stored));
    disk_.erase_disk(stored.sequence);
    InitialCluster cluster;
    for (const auto& member : co_await etcd::add_learner(*http_client_, endpoint, options_.get_peer_url())) {
      const bool is_local = member.peer_url == options_.get_peer_url();
      const std::string name = member.name.empty() ? std::to_string(member.id) : member.name;
      cluster.members.push_back(fmt::format("{}={}", is_local ? options_.name : name, member.peer_url));
    }
    first_rejoin_time_.reset();
    origin_ = MemberOrigin::kLearner;
    reporter_.report_state("rejoining as a learner");
    co_return cluster;
  }

  // Returns once etcd has ended.
  Task<> monitor_member() {
    const TimePoint start_time = loop_.get_time();
    EtcdStore store(loop_, *http_client_, {options_.endpoints});
    StoreLease lease(loop_, store);
    const auto monitor_client = make_http_client(loop_, {.tls = certificates_.get_client_context()});
    etcd::LeaderMonitor leader_monitor(loop_, *monitor_client, options_.make_local_url(options_.listen_address),
                                       options_.make_local_url(options_.peer_listen_address),
                                       [&store] { return store.get_statistics(); });
    MemberWatcher watcher(loop_, *http_client_, options_, disk_, reporter_, lease, origin_);
    TaskScope tasks;
    tasks.spawn_task(unblock_segment_after_start());
    tasks.spawn_task(leader_monitor.monitor_leader());
    tasks.spawn_task(lease.maintain_heartbeat(is_start_unchecked_));
    TaskGroup<StopReason> watch(loop_);
    watch.spawn_task(watcher.watch_member());
    watch.spawn_task(wait_for_exit());
    const StopReason reason = *co_await watch.wait_for_result();
    const std::optional<int> status = etcd_->poll_exit_status();
    etcd_.reset();
    if (loop_.get_time() > start_time + kStableRunTime) exit_count_ = 0;
    if (status) co_await record_exit(*status);
    if (reason == StopReason::kStalledStore) {
      has_store_stalled_ = true;
      reporter_.report_state(
          "pausing: all members run but have no quorum; `wintrail admin restore-log` replaces the store");
    } else if (reason == StopReason::kFailedFormation) {
      reporter_.report_state("the new store did not form");
      disk_.erase_disk(0);
    }
  }

  Task<> unblock_segment_after_start() {
    const std::string url = options_.make_local_url(options_.listen_address);
    while (!co_await etcd::call_member(*http_client_, url, {etcd::kStatusPath}, kStoreTimeout))
      co_await sleep_for(loop_, kRetryInterval);
    etcd::unblock_spare_segment(get_wal_directory(options_));
  }

  Task<StopReason> wait_for_exit() {
    co_await child_changed_.wait_until(kNoDeadline, [this] { return !etcd_ || etcd_->poll_exit_status(); });
    co_return StopReason::kExit;
  }

  // Runs etcd on an empty directory. It creates `member` there only after it has validated its settings and opened its
  // listeners. It then finds no cluster to join, and exits without having served a request.
  Task<bool> are_settings_accepted() {
    SupervisorOptions probe_options = options_;
    probe_options.data_directory += "/settings-probe";
    std::error_code error;
    std::filesystem::remove_all(probe_options.data_directory, error);
    const absl::Cleanup remove_probe = [&] { std::filesystem::remove_all(probe_options.data_directory, error); };
    ProcessOptions command =
        make_etcd_command(probe_options, {{fmt::format("{}={}", options_.name, options_.get_peer_url())}});
    command.log_file = "/dev/null";
    ChildProcess process(command);
    const TimePoint deadline = loop_.get_time() + kSettingsProbeTimeout;
    while (!process.poll_exit_status() && loop_.get_time() < deadline) co_await sleep_for(loop_, 5ms);
    co_return std::filesystem::exists(get_etcd_directory(probe_options) + "/member", error);
  }

  // Either directory may lack the space for etcd's log. If both do, the full disk explains the exits.
  Task<bool> can_run_without_disk() {
    std::error_code error;
    bool has_space = false;
    for (const std::filesystem::path& parent :
         {std::filesystem::path(options_.data_directory), std::filesystem::temp_directory_path(error)}) {
      if (std::filesystem::space(parent, error).available < kProbeSpaceBytes || error) continue;
      has_space = true;
      if (co_await run_probe_store(parent)) co_return true;
    }
    co_return !has_space && std::filesystem::space(options_.data_directory, error).available < kProbeSpaceBytes;
  }

  // etcd checks some settings only later, so this runs a store of one member until it commits a write. It has ports of
  // its own, so that no node reaches it.
  Task<bool> run_probe_store(std::filesystem::path parent) {
    SupervisorOptions probe_options = options_;
    std::error_code error;
    probe_options.data_directory = parent / fmt::format("wintrail-probe-{:016x}", loop_.draw_random());
    if (!std::filesystem::create_directory(probe_options.data_directory, error)) co_return false;
    const absl::Cleanup remove_probe = [&] { std::filesystem::remove_all(probe_options.data_directory, error); };
    {
      const Listener client_listener(loop_, "127.0.0.1:0");
      const Listener peer_listener(loop_, "127.0.0.1:0");
      probe_options.listen_address = fmt::format("127.0.0.1:{}", client_listener.get_port());
      probe_options.peer_listen_address = fmt::format("127.0.0.1:{}", peer_listener.get_port());
    }
    probe_options.advertised_url = options_.make_url(probe_options.listen_address);
    probe_options.advertised_peer_address = probe_options.peer_listen_address;
    // The last value of a flag counts.
    probe_options.etcd_flags.insert(
        probe_options.etcd_flags.end(),
        {"--listen-client-urls=" + probe_options.advertised_url, "--listen-peer-urls=" + probe_options.get_peer_url()});
    ProcessOptions command = make_etcd_command(
        probe_options, {{fmt::format("{}={}", options_.name, probe_options.get_peer_url())}, "probe"});
    command.log_file = "/dev/null";
    ChildProcess process(command);
    TaskScope tasks;
    tasks.spawn_task(release_spare_segment(get_etcd_directory(probe_options)));
    const TimePoint deadline = loop_.get_time() + kSettingsProbeTimeout;
    while (!process.poll_exit_status() && loop_.get_time() < deadline) {
      const Transaction write{.puts = {{options_.name, std::string(kProbeValueBytes, 'x')}}};
      if (co_await etcd::execute_on_member(*http_client_, probe_options.advertised_url, std::string(kMarkerKeyPrefix),
                                           write, kStoreTimeout))
        co_return true;
      co_await sleep_for(loop_, 50ms);
    }
    co_return false;
  }

  // On ext4, a preallocation that fails keeps all the space that was free.
  Task<> release_spare_segment(std::string etcd_directory) {
    for (std::error_code error;; co_await sleep_for(loop_, 1ms))
      std::filesystem::resize_file(etcd_directory + "/member/wal/0.tmp", 0, error);
  }

  Task<> record_exit(int status) {
    if (WIFSIGNALED(status)) {
      reporter_.report_state("etcd ended with signal {}", WTERMSIG(status));
      // A kill says nothing about the disk.
      if (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM) co_return;
    } else {
      reporter_.report_state("etcd exited with status {}", WEXITSTATUS(status));
    }
    if (++exit_count_ < kSuspectExitCount) co_return;
    if (co_await are_settings_accepted() && co_await can_run_without_disk()) {
      disk_.set_suspicion("etcd keeps exiting on it");
    } else {
      reporter_.report_state("keeping the disk: etcd also exits on an empty one; check its error and --etcd-flag");
    }
  }

  EventLoop& loop_;
  SupervisorOptions options_;
  MemberCertificates certificates_;
  std::unique_ptr<HttpClient> http_client_;
  MemberDisk disk_;
  StateReporter reporter_;
  Signal child_changed_;
  int64_t exit_count_ = 0;
  MemberOrigin origin_ = MemberOrigin::kKeptDisk;
  bool is_start_unchecked_ = false;
  // The last run ended with StopReason::kStalledStore.
  bool has_store_stalled_ = false;
  std::optional<TimePoint> first_rejoin_time_;
  std::optional<ChildProcess> etcd_;
};

}  // namespace

std::string SupervisorOptions::make_local_url(std::string_view bound_address) const {
  return absl::StrReplaceAll(make_url(bound_address), {{"//0.0.0.0:", "//127.0.0.1:"}, {"//[::]:", "//[::1]:"}});
}

void StateReporter::log_change(std::string state) {
  if (state != last_state_) spdlog::info("{}: {}", name_, state);
  last_state_ = std::move(state);
}

void run_supervisor(EventLoop& loop, SupervisorOptions options) {
  // Its timers renew the lease and judge the leader. Best effort, as for etcd.
  setpriority(PRIO_PROCESS, 0, kCoordinatorNiceValue);
  Supervisor supervisor(loop, std::move(options));
  loop.set_signal_handler(SIGHUP, [&supervisor] { supervisor.reload_tls_files(); });
  loop.set_signal_handler(SIGCHLD, [&supervisor] { supervisor.notice_child_change(); });
  for (const int signal_number : {SIGTERM, SIGINT})
    loop.set_signal_handler(signal_number, [&loop] { loop.stop_loop(); });
  const Status status = capture_failure([&] { loop.run_task(supervisor.supervise_member()); });
  if (!status && status.get_error().code != ErrorCode::kCancelled) status.throw_if_error();
  for (const int signal_number : {SIGTERM, SIGINT}) loop.set_signal_handler(signal_number, [] {});
  loop.run_task(supervisor.stop_member());
}

}  // namespace wintrail
