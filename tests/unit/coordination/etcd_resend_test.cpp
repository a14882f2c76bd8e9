// When EtcdStore sends its requests, against scripted members on virtual time.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "coordination/etcd_protocol.h"
#include "coordination/etcd_store.h"
#include "coordination/log_store.h"
#include "coordination/store_lease.h"
#include "support/known_bug.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

// Endpoints are "0", "1" and "2". As in etcd, a write that reaches a member while its leader is frozen is never
// answered, and a read fails when the leader changes.
class ScriptedMembers : public HttpClient {
 public:
  explicit ScriptedMembers(Runtime& runtime) : runtime_(runtime), elected_(runtime) {}

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    const size_t member = std::stoul(base_url);
    const bool is_write = request.path == etcd::kTransactionPath;
    write_counts[member] += is_write;
    live_request_count += is_frozen[member] ? 0 : 1;
    if (is_refusing[member]) co_return make_error(ErrorCode::kUnreachable, "connection refused");
    if (!is_frozen[member] && is_frozen[leader] && request.path == etcd::kRangePath &&
        co_await elected_.wait_for_notification(runtime_.get_time() + timeout)) {
      co_return HttpResponse{.status = 503, .body = R"({"code":14,"message":"etcdserver: leader changed"})"};
    }
    if (is_frozen[member] || (is_frozen[leader] && request.path != etcd::kStatusPath)) {
      co_await sleep_for(runtime_, timeout);
      co_return make_error(ErrorCode::kTimeout, "no response");
    }
    co_await sleep_for(runtime_, is_write ? write_latency : 1ms);
    if (is_write && write_error) co_return *write_error;
    co_return HttpResponse{
        .body = fmt::format(
            R"({{"header":{{"member_id":"{}","raft_term":"{}"}},"leader":"{}","raftTerm":"{}","succeeded":true}})",
            member + 1, term_, leader + 1, term_)};
  }

  void elect_leader(size_t member) {
    leader = member;
    ++term_;
    elected_.notify_all();
  }
  int count_writes() const { return write_counts[0] + write_counts[1] + write_counts[2]; }

  size_t leader = 1;
  Duration write_latency = 2ms;
  std::optional<HttpResponse> write_error;
  std::array<bool, 3> is_frozen{};
  std::array<bool, 3> is_refusing{};
  std::array<int, 3> write_counts{};
  int live_request_count = 0;

 private:
  Runtime& runtime_;
  uint64_t term_ = 2;
  Signal elected_;
};

class EtcdResend : public testing::Test {
 protected:
  void SetUp() override {
    measure_write();
    runtime.run_for(6s);
    members.write_counts = {};
  }

  Result<TransactionResult> execute_write() {
    return runtime.run_task(store.execute_transaction({.puts = {{"k", "v"}}}, 5s));
  }

  Duration measure_write() {
    const TimePoint start_time = runtime.get_time();
    EXPECT_TRUE(execute_write()->is_applied);
    return runtime.get_time() - start_time;
  }

  SimulatedRuntime runtime;
  ScriptedMembers members{runtime};
  EtcdStore store{runtime, members, {{"0", "1", "2"}}};
};

TEST_F(EtcdResend, PrefersTheLeader) {
  measure_write();
  EXPECT_THAT(members.write_counts, testing::ElementsAre(0, 1, 0));
}

// Every transaction reads the head of shard 0.
class MembersWithHeads : public ScriptedMembers {
 public:
  using ScriptedMembers::ScriptedMembers;

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    auto response = co_await ScriptedMembers::send_request(base_url, request, timeout);
    if (!response || request.path != etcd::kTransactionPath) co_return response;
    response->body.pop_back();
    response->body +=
        fmt::format(R"(,"responses":[{{"response_range":{{"kvs":[{{"key":"{}","value":"{}"}}]}}}}]}})",
                    absl::Base64Escape("/wintrail/head/000000"), absl::Base64Escape(heads[std::stoul(base_url)]));
    co_return response;
  }

  std::array<std::string, 3> heads{"1 1 7 8", "1 1 7 8", "1 1 7 8"};
};

TEST(DamagedLeader, HeadIsReadFromAnIntactMember) {
  SimulatedRuntime runtime;
  MembersWithHeads members(runtime);
  EtcdStore store(runtime, members, {{"0", "1", "2"}});
  const LogStore log(store, ShardId(0));
  const auto read_head_repeatedly = [&] {
    bool is_read = false;
    for (int second = 0; second < 30; ++second) {
      is_read = static_cast<bool>(runtime.run_task(log.read_head(0s)));
      runtime.run_for(1s);
    }
    return is_read;
  };
  ASSERT_TRUE(read_head_repeatedly());
  members.heads[members.leader][0] ^= 2;
  const bool is_read = read_head_repeatedly();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_read), "is_read");
}

TEST_F(EtcdResend, CompletesAsSoonAsAnElectionEnds) {
  for (const Duration election_time : {520ms, 750ms, 990ms, 1900ms}) {
    const size_t old_leader = members.leader;
    members.is_frozen[old_leader] = true;
    runtime.schedule_timer(runtime.get_time() + election_time, [&] { members.elect_leader((old_leader + 2) % 3); });
    members.write_counts = {};
    EXPECT_LE(measure_write(), election_time + 10ms);
    EXPECT_EQ(members.count_writes(), 2);
    members.is_frozen[old_leader] = false;
    runtime.run_for(15s);
    measure_write();
  }
}

TEST_F(EtcdResend, LeavesALeaderThatHasHandedOver) {
  members.elect_leader(0);
  measure_write();
  measure_write();
  EXPECT_EQ(members.write_counts[1], 1);
}

TEST_F(EtcdResend, SendsOneProbeToEachLiveMemberDuringAnElection) {
  members.is_frozen[members.leader] = true;
  members.live_request_count = 0;
  TaskGroup<Result<TransactionResult>> calls(runtime);
  for (int index = 0; index < 10; ++index) {
    calls.spawn_task(store.execute_transaction({.puts = {{"k", "v"}}}, 5s));
    calls.spawn_task(store.execute_transaction({.reads = {{"k"}}}, 5s));
    runtime.run_for(250ms);
  }
  EXPECT_EQ(members.live_request_count, 2);
}

TEST_F(EtcdResend, ContactsEveryMemberOnceAMinute) {
  members.live_request_count = 0;
  runtime.run_for(1min);
  EXPECT_EQ(members.live_request_count, 3);
}

TEST_F(EtcdResend, RemembersTheMemberThatWorks) {
  members.is_refusing[1] = true;
  for (int count = 0; count < 10; ++count) EXPECT_LE(measure_write(), 5ms);
  EXPECT_THAT(members.write_counts, testing::ElementsAre(0, 1, 10));
}

TEST_F(EtcdResend, StopsResendingToAStoreThatIsOnlySlow) {
  members.write_latency = 600ms;
  for (int count = 0; count < 50; ++count) EXPECT_LE(measure_write(), 601ms);
  EXPECT_LE(members.count_writes(), 60);
}

TEST_F(EtcdResend, BacksOffAndThenReportsAnUnknownOutcome) {
  members.is_refusing = {true, true, true};
  const Result<TransactionResult> result = execute_write();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kNoQuorum);
  EXPECT_TRUE(result.get_error().is_outcome_unknown);
  EXPECT_THAT(result.get_error().message, testing::HasSubstr("connection refused"));
  runtime.run_for(1min);
  EXPECT_LE(members.count_writes(), 21);
}

TEST_F(EtcdResend, DoesNotRepeatARequestThatCannotSucceed) {
  members.write_error = {.status = 429, .body = R"({"code":8,"message":"etcdserver: mvcc: database space exceeded"})"};
  EXPECT_THAT(execute_write().get_error().message, testing::HasSubstr("database space exceeded"));
  EXPECT_EQ(members.count_writes(), 1);
}

// After roll_back_quorum, member "0" answers reads with the value "lost" and its old term, and applies no write.
class DivergingMembers : public HttpClient {
 public:
  explicit DivergingMembers(Runtime& runtime) : runtime_(runtime) {}

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    const bool is_diverged = (base_url == "0" && term_ != kFirstTerm) || (base_url == "1" && is_second_member_diverged);
    const bool is_write = request.path == etcd::make_commit_probe().path;
    write_count += is_write;
    if (is_diverged ? is_write : is_quorum_silent) {
      co_await sleep_for(runtime_, timeout);
      co_return make_error(ErrorCode::kTimeout, "no response");
    }
    co_await sleep_for(runtime_, 1ms);
    co_return HttpResponse{
        .body = fmt::format(R"({{"header":{{"member_id":"1","raft_term":"{}"}},)"
                            R"("responses":[{{"response_range":{{"kvs":[{{"key":"aw==","value":"{}"}}]}}}}]}})",
                            is_diverged ? kFirstTerm : term_, absl::Base64Escape(is_diverged ? "lost" : "kept"))};
  }

  void roll_back_quorum() { term_ += etcd::kMinTermIncrement; }
  void elect_leader() { ++term_; }

  bool is_second_member_diverged = false;
  bool is_quorum_silent = false;
  int write_count = 0;

 private:
  static constexpr uint64_t kFirstTerm = 2;
  Runtime& runtime_;
  uint64_t term_ = kFirstTerm;
};

class DivergedMember : public testing::Test {
 protected:
  std::string read_value() {
    const auto result = runtime.run_task(store.execute_transaction({.reads = {{"k"}}}, 3s));
    return result ? result->reads.at(0).at(0).value : "error";
  }

  SimulatedRuntime runtime;
  DivergingMembers members{runtime};
  EtcdStore store{runtime, members, {{"0", "1", "2"}, ""}};
};

TEST_F(DivergedMember, DoesNotAnswerANewClient) {
  members.roll_back_quorum();
  EXPECT_EQ(read_value(), "kept");
}

TEST_F(DivergedMember, DoesNotAnswerAClientThatPreferredItBeforeTheRollback) {
  ASSERT_EQ(read_value(), "kept");
  runtime.run_for(kStoreLeaseTime);
  members.roll_back_quorum();
  EXPECT_EQ(read_value(), "kept");
}

TEST_F(DivergedMember, DoesNotAnswerWhenTheOthersAreSilent) {
  members.roll_back_quorum();
  (void)read_value();
  members.is_quorum_silent = true;
  EXPECT_EQ(read_value(), "error");
}

TEST_F(DivergedMember, IsNeverVerified) {
  const auto verify_members = [this] {
    (void)read_value();
    (void)store.verify_members();
    runtime.run_for(kStoreLeaseTime);
    return store.verify_members();
  };
  EXPECT_TRUE(verify_members());
  members.roll_back_quorum();
  EXPECT_FALSE(verify_members());
}

TEST_F(DivergedMember, ElectionIsVerifiedOnlyByTwoMembersThatAppliedAWriteInBothTerms) {
  const auto verify_members_since = [this](uint64_t term) {
    for (int count = 0; count < 2; ++count) {
      (void)store.verify_members_since(term);
      runtime.run_for(kStoreLeaseTime);
    }
    return store.verify_members_since(term);
  };
  members.roll_back_quorum();
  ASSERT_EQ(read_value(), "kept");
  const uint64_t term = store.get_raft_term();
  EXPECT_TRUE(verify_members_since(term));
  members.elect_leader();
  ASSERT_EQ(read_value(), "kept");
  EXPECT_TRUE(verify_members_since(term));
  EXPECT_FALSE(verify_members_since(term - 1));
  members.elect_leader();
  members.is_second_member_diverged = true;
  runtime.run_for(kStoreLeaseTime);
  ASSERT_EQ(read_value(), "kept");
  EXPECT_FALSE(verify_members_since(term));
}

TEST_F(DivergedMember, RegularPollsOfAHealthyStoreCostOneWrite) {
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(read_value(), "kept");
    runtime.run_for(1s);
  }
  EXPECT_EQ(members.write_count, 1);
}

}  // namespace
}  // namespace wintrail
