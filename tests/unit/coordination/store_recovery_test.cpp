// When restore-log may use the store that it finds, against scripted members on virtual time.
#include "coordination/store_recovery.h"

#include <gtest/gtest.h>

#include <map>

#include "coordination/etcd_protocol.h"
#include "runtime/async.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

class StoreRecoveryTest : public testing::Test, public HttpClient {
 protected:
  struct Member {
    int key_count = 100;
    int marker_revision = 7;
    TimePoint stop_time = kNoDeadline;
  };

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration /*timeout*/) override {
    co_await sleep_for(runtime, base_url == "c" ? 50ms : 1ms);
    const auto member = members.find(base_url);
    if (member == members.end() || runtime.get_time() >= member->second.stop_time)
      co_return make_error(ErrorCode::kUnreachable, "connection refused");
    if (request.path != etcd::kRangePath) co_return HttpResponse{.body = R"({"header":{"revision":"9"}})"};
    co_return HttpResponse{
        .body = request.body.find("count_only") != std::string::npos
                    ? fmt::format(R"({{"count":"{}"}})", member->second.key_count)
                    : fmt::format(R"({{"kvs":[{{"mod_revision":"{}"}}]}})", member->second.marker_revision)};
  }

  Status ensure_store() { return runtime.run_task(ensure_store_exists(runtime, *this, {"a", "b", "c"})); }

  SimulatedRuntime runtime;
  std::map<std::string, Member> members{{"a", {}}, {"b", {}}};
};

TEST_F(StoreRecoveryTest, AcceptsTwoEqualMembers) { EXPECT_TRUE(ensure_store()); }

TEST_F(StoreRecoveryTest, RefusesAQuorumOfMembersWithDifferentData) {
  for (const Member& member : {Member{.key_count = 101}, Member{.marker_revision = 8}}) {
    members["b"] = member;
    const Status status = ensure_store();
    ASSERT_FALSE(status);
    EXPECT_NE(status.get_error().message.find("different data"), std::string::npos);
  }
}

TEST_F(StoreRecoveryTest, WaitsUntilADivergedMemberHasStopped) {
  members["c"] = {.key_count = 101, .stop_time = runtime.get_time() + 10s};
  EXPECT_TRUE(ensure_store());
  EXPECT_GE(runtime.get_time(), members["c"].stop_time);
}

}  // namespace
}  // namespace wintrail
