// What EtcdStore's transactions do, against a real etcd.
#include "coordination/etcd_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json/value.hpp>
#include <filesystem>
#include <fstream>
#include <protozero/pbf_writer.hpp>

#include "coordination/etcd_command.h"
#include "coordination/etcd_protocol.h"
#include "coordination/etcd_wal.h"
#include "coordination/store_recovery.h"
#include "disk/posix_file_system.h"
#include "http/http_client.h"
#include "net/socket.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

constexpr Duration kTimeout = 30s;

std::string describe_result(const TransactionResult& result) {
  std::string text = result.is_applied ? "applied" : "not applied";
  for (const std::vector<KeyValue>& read : result.reads) {
    text += " |";
    for (const auto& [key, value] : read) text += fmt::format(" {}={}", key, value);
  }
  return text;
}

class RealEtcd : public testing::Test {
 protected:
  void SetUp() override {
    {
      const Listener client_listener(loop, "127.0.0.1:0");
      const Listener peer_listener(loop, "127.0.0.1:0");
      options.listen_address = fmt::format("127.0.0.1:{}", client_listener.get_port());
      options.peer_listen_address = options.advertised_peer_address =
          fmt::format("127.0.0.1:{}", peer_listener.get_port());
    }
    endpoint = options.advertised_url = options.make_url(options.listen_address);
    start_member();
  }

  void start_member() {
    etcd.emplace(make_etcd_command(options, {{"member=" + options.get_peer_url()}, "test"}));
    ASSERT_TRUE(loop.run_task(ensure_store_exists(loop, *http_client, {endpoint})));
    store.emplace(loop, *http_client, EtcdStoreOptions{{endpoint}});
  }

  void TearDown() override {
    etcd.reset();
    std::filesystem::remove_all(directory);
  }

  Task<std::pair<size_t, TransactionResult>> execute_indexed(size_t index, Transaction transaction) {
    co_return std::pair(index, *co_await store->execute_transaction(std::move(transaction), kTimeout));
  }

  std::vector<TransactionResult> execute_concurrently(const std::vector<Transaction>& transactions) {
    TaskGroup<std::pair<size_t, TransactionResult>> group(loop);
    for (size_t index = 0; index < transactions.size(); ++index)
      group.spawn_task(execute_indexed(index, transactions[index]));
    std::vector<TransactionResult> results(transactions.size());
    while (auto result = loop.run_task(group.wait_for_result())) results[result->first] = std::move(result->second);
    return results;
  }

  uint64_t get_raft_index() {
    return etcd::get_integer(*loop.run_task(etcd::call_member(*http_client, endpoint, {etcd::kStatusPath}, kTimeout)),
                             "raftIndex");
  }

  EventLoop loop;
  std::string directory = fmt::format("{}/wintrail-etcd-{:x}", testing::TempDir(), loop.draw_random());
  SupervisorOptions options{.name = "member", .data_directory = directory};
  std::string endpoint;
  std::optional<ChildProcess> etcd;
  std::unique_ptr<HttpClient> http_client = make_http_client(loop);
  std::optional<EtcdStore> store;
};

// Each of a round's transactions has its own keys, so their order does not matter.
TEST_F(RealEtcd, AgreesWithTheSimulatedStore) {
  SimulatedRuntime clock;
  SimulatedStore model(clock);
  const auto draw_below = [&](uint64_t limit) { return clock.draw_random() % limit; };
  const std::vector<std::string> values{"", "a", std::string("\0\xff\"", 3)};
  for (int round = 0; round < 60; ++round) {
    std::vector<Transaction> transactions(1 + draw_below(8));
    for (size_t owner = 0; owner < transactions.size(); ++owner) {
      const auto make_key = [&](uint64_t index) { return fmt::format("{}/\xfe{}", owner, index); };
      Transaction& transaction = transactions[owner];
      const uint64_t index = draw_below(4);
      const auto current = model.get_image().find(make_key(index));
      std::optional<std::string> expected_value;
      if (current != model.get_image().end()) expected_value = current->second;
      const bool should_hold = draw_below(3) > 0;
      transaction.comparisons.push_back({make_key(index), should_hold ? expected_value : values[draw_below(3)]});
      if (draw_below(3) > 0) {
        const bool is_second_value = transaction.comparisons[0].expected_value == values[1];
        transaction.puts = {{make_key(index), values[is_second_value ? 2 : 1]},
                            {make_key(4 + draw_below(4)), values[draw_below(3)]}};
        if (index < 3 && draw_below(3) == 0) transaction.deletions.push_back({make_key(index + 1), make_key(4)});
      }
      transaction.reads = {{make_key(draw_below(8))}, {make_key(0), make_key(9), static_cast<uint32_t>(draw_below(4))}};
    }
    const uint64_t resend_count = store->get_statistics().resend_count;
    const std::vector<TransactionResult> results = execute_concurrently(transactions);
    for (size_t index = 0; index < transactions.size(); ++index) {
      const TransactionResult expected = *clock.run_task(model.execute_transaction(transactions[index], kTimeout));
      // On a stalled machine, the answer may be that of a second copy.
      if (store->get_statistics().resend_count != resend_count && !transactions[index].puts.empty()) continue;
      ASSERT_EQ(describe_result(results[index]), describe_result(expected)) << "round " << round;
    }
  }
}

TEST_F(RealEtcd, SharesRequestsWithinTheOperationAndSizeLimits) {
  std::vector<Transaction> transactions(300);
  for (size_t index = 0; index < transactions.size(); ++index) {
    for (size_t key = 0; key < (index % 100 == 0 ? 120 : 1); ++key) {
      transactions[index].puts.push_back(
          {fmt::format("{:03}/{}", index, key), std::string(index % 50 == 1 ? 700'000 : 1, 'v')});
    }
  }
  const uint64_t raft_index = get_raft_index();
  for (const TransactionResult& result : execute_concurrently(transactions)) EXPECT_TRUE(result.is_applied);
  EXPECT_LE(get_raft_index() - raft_index, 12U + store->get_statistics().resend_count);
  EXPECT_EQ(execute_concurrently({{.reads = {{"0", "9"}}}})[0].reads[0].size(), 297U + 360U);
}

// In one request etcd would evaluate both comparisons first, and apply both.
TEST_F(RealEtcd, SerializesTransactionsThatDependOnEachOther) {
  execute_concurrently(
      {{.comparisons = {{"x"}, {"y"}}, .puts = {{"x", "1"}}}, {.comparisons = {{"x"}, {"y"}}, .puts = {{"y", "1"}}}});
  EXPECT_THAT(execute_concurrently({{.reads = {{"a", "z"}}}})[0].reads[0], testing::SizeIs(1));
}

TEST_F(RealEtcd, KeepsReadsOffTheRaftLog) {
  // A client trusts no read before it has seen a write applied.
  execute_concurrently({{.puts = {{"a", "1"}}}});
  const uint64_t raft_index = get_raft_index();
  const auto results = execute_concurrently(std::vector<Transaction>(200, {.comparisons = {{"x"}}, .reads = {{"y"}}}));
  EXPECT_EQ(describe_result(results.back()), "not applied |");
  EXPECT_EQ(get_raft_index(), raft_index);
  EXPECT_LT(store->get_statistics().request_count, 20U);
}

TEST_F(RealEtcd, RefusesSharedRequestsUnderTheSpaceAlarm) {
  execute_concurrently({{.puts = {{"a", "1"}}}, {.puts = {{"b", "1"}}}});
  const etcd::Call activation{"/v3/maintenance/alarm", R"({"action":"ACTIVATE","memberID":"1","alarm":"NOSPACE"})"};
  ASSERT_TRUE(loop.run_task(etcd::call_member(*http_client, endpoint, activation, kTimeout)));
  TaskGroup<Result<TransactionResult>> writes(loop);
  for (const char* key : {"c", "d", "e"})
    writes.spawn_task(store->execute_transaction({.puts = {{key, "1"}}, .max_delay = 50ms}, kTimeout));
  while (const auto result = loop.run_task(writes.wait_for_result())) {
    ASSERT_FALSE(*result);
    EXPECT_EQ(result->get_error().code, ErrorCode::kDiskFull);
  }
  EXPECT_EQ(describe_result(execute_concurrently({{.reads = {{"", "\xff"}}}})[0]), "not applied | a=1 b=1");
}

TEST_F(RealEtcd, CommitProbeEntersTheRaftLogAndDeletesNothing) {
  EtcdStore unprefixed_store(loop, *http_client, {{endpoint}, ""});
  ASSERT_TRUE(loop.run_task(unprefixed_store.execute_transaction({.puts = {{"\1", "1"}, {"x", "1"}}}, kTimeout)));
  const uint64_t raft_index = get_raft_index();
  const auto response = *loop.run_task(etcd::call_member(*http_client, endpoint, etcd::make_commit_probe(), kTimeout));
  EXPECT_EQ(etcd::get_integer(response, "deleted"), 0U);
  EXPECT_GT(get_raft_index(), raft_index);
}

TEST_F(RealEtcd, SeparatesKeyPrefixes) {
  execute_concurrently({{.puts = {{"x", "1"}}}});
  EtcdStore other_store(loop, *http_client, {{endpoint}, "/other/"});
  EXPECT_EQ(describe_result(*loop.run_task(other_store.execute_transaction({.reads = {{"", "\xff"}}}, kTimeout))),
            "not applied |");
}

class RaftTerm : public RealEtcd {
 protected:
  static constexpr uint64_t kMinTerm = uint64_t{1} << 51;

  void SetUp() override {
    RealEtcd::SetUp();
    ASSERT_TRUE(loop.run_task(store->execute_transaction({.puts = {{"key", "stored value"}}}, kTimeout)));
    etcd.reset();
  }

  std::string get_segment_path() const { return get_wal_directory(options) + "/0000000000000000-0000000000000000.wal"; }
  std::string read_segment() const { return read_whole_file(*make_posix_file_system(), get_segment_path()); }
  void overwrite_segment(size_t offset, const std::string& bytes) const {
    std::fstream(get_segment_path()).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  void expect_start_after_term(uint64_t term) {
    start_member();
    EXPECT_EQ(describe_result(execute_concurrently({{.reads = {{"key"}}}}).front()), "not applied | key=stored value");
    EXPECT_GT(store->get_statistics().raft_term, term);
  }
};

// The terms have different lengths, so that the records have different padding.
TEST_F(RaftTerm, MemberStartsWithTheRaisedTermAndItsData) {
  for (uint64_t term = 4; term <= kMinTerm; term <<= 7) etcd::raise_raft_term(get_wal_directory(options), term, 100);
  etcd::raise_raft_term(get_wal_directory(options), 0, 100);
  expect_start_after_term(kMinTerm + 200);
}

TEST_F(RaftTerm, ReplacesATornRecord) {
  overwrite_segment(etcd::parse_wal_segment(read_segment()).end_offset,
                    std::string("\0\x10\0\0\0\0\0\0", 8) + std::string(1000, 'x'));
  etcd::raise_raft_term(get_wal_directory(options), kMinTerm, 100);
  expect_start_after_term(kMinTerm + 100);
}

TEST_F(RaftTerm, LeavesADamagedLogUnchanged) {
  overwrite_segment(read_segment().find("stored value"), "S");
  const std::string bytes = read_segment();
  EXPECT_THROW(etcd::raise_raft_term(get_wal_directory(options), kMinTerm, 100), Failure);
  EXPECT_TRUE(read_segment() == bytes);
}

// Each frame could be valid in a later release of etcd.
TEST_F(RaftTerm, LeavesALogWithAnUnknownLayoutUnchanged) {
  const etcd::WalSegment segment = etcd::parse_wal_segment(read_segment());
  // The running checksum covers only a record's data, so it continues over a record without any.
  const auto make_frame = [&](uint64_t type, std::optional<uint32_t> extra_field, uint64_t flags = 0) {
    std::string record;
    protozero::pbf_writer writer(record);
    writer.add_uint64(1, type);
    writer.add_uint32(2, segment.checksum);
    if (extra_field) writer.add_uint64(*extra_field, 1);
    const uint64_t padding_bytes = -record.size() % 8;
    const uint64_t header = record.size() | ((padding_bytes == 0 ? 0 : 0x80 | padding_bytes) | flags) << 56;
    return std::string(reinterpret_cast<const char*>(&header), 8) + record + std::string(padding_bytes, '\0');
  };
  const auto is_changed = [&](std::string frame) {
    frame.resize(128);
    overwrite_segment(segment.end_offset, frame);
    const std::string bytes = read_segment();
    (void)capture_failure([&] { etcd::raise_raft_term(get_wal_directory(options), kMinTerm, 100); });
    return read_segment() != bytes;
  };
  EXPECT_FALSE(is_changed(make_frame(6, std::nullopt))) << "record type 6";
  EXPECT_FALSE(is_changed(make_frame(2, 4))) << "record field 4";
  EXPECT_FALSE(is_changed(make_frame(2, std::nullopt, 0x40))) << "header flag 0x40";
  EXPECT_FALSE(is_changed(std::string("\x01\x10\0\0\0\0\0\0", 8) + "x")) << "unaligned frame that seems torn";
  EXPECT_TRUE(is_changed(make_frame(2, std::nullopt)));
}

TEST_F(RaftTerm, ContinuesTheChecksumOfALaterSegment) {
  start_member();
  for (int count = 0; count < 65; ++count) {
    // The comparison fails, so that only the log grows.
    execute_concurrently({{.comparisons = {{"key", std::string(1'000'000, 'x')}}, .deletions = {{"key"}}}});
  }
  etcd.reset();
  ASSERT_EQ(etcd::parse_wal_segment(read_segment()).end_offset, read_segment().size());
  etcd::raise_raft_term(get_wal_directory(options), kMinTerm, 100);
  expect_start_after_term(kMinTerm + 100);
}

}  // namespace
}  // namespace wintrail
