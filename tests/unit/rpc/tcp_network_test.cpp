#include "rpc/tcp_network.h"

#include <gmock/gmock.h>

#include <latch>
#include <list>
#include <thread>

#include "rpc/frame_connection.h"
#include "rpc/payload_compression.h"
#include "rpc/peer_frame.h"
#include "support/loopback_support.h"
#include "support/thread_sleeps.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr MessageType kEcho = MessageType::kInsertPieces;
constexpr MessageType kWait = MessageType::kSyncLog;
constexpr NodeId kClient(0);
constexpr NodeId kServer(1);

enum class Transport : uint8_t { kPlain, kTls, kTlsOnWorkers };

class TcpNetworkTest : public testing::TestWithParam<Transport> {
 protected:
  TcpNetworkTest() {
    options.resolve_address = [this](NodeId node) { return addresses.at(node); };
    if (GetParam() != Transport::kPlain) options.tls = create_certificate(directory, "peer");
  }

  // A restarted node keeps its port.
  std::unique_ptr<TcpNetwork> start_node(NodeId node, EventLoop& node_loop) {
    options.node = node;
    options.listen_address = addresses.try_emplace(node, "127.0.0.1:0").first->second;
    auto network = make_tcp_network(node_loop, options);
    addresses[node] = fmt::format("127.0.0.1:{}", network->get_port());
    network->set_handler(kEcho, [this](NodeId sender, SharedBytes request) { return echo_request(sender, request); });
    network->set_handler(kWait, [this](NodeId /*sender*/, SharedBytes request) { return wait_for_release(request); });
    return network;
  }
  void start_nodes() {
    client = start_node(kClient, loop);
    server = start_node(kServer, loop);
  }

  Task<Result<ByteSegments>> echo_request(NodeId sender, SharedBytes request) {
    last_sender = sender;
    if (request.get_view() == "throw") throw_failure(ErrorCode::kReplicaBehind, "thrown");
    if (request.get_view() == "unknown") co_return Error{ErrorCode::kNoQuorum, "returned", true};
    co_return ByteSegments{request};
  }
  Task<Result<ByteSegments>> wait_for_release(SharedBytes request) {
    ++waiting_count;
    const absl::Cleanup leave = [this] { --waiting_count; };
    co_await released.wait_for_notification(kNoDeadline);
    co_return ByteSegments{request};
  }

  Task<Result<SharedBytes>> start_call(MessageType type, std::string request = "", CallOptions call = {kTestTimeout}) {
    return client->send_request(target, type, SharedBytes(std::move(request)), call);
  }
  Result<SharedBytes> call_echo(std::string request = "") {
    return loop.run_task(start_call(kEcho, std::move(request)));
  }
  void wait_for_waiting_count(int expected) {
    ASSERT_TRUE(run_until(loop, [&] { return waiting_count == expected; }));
  }
  static void expect_error(const Result<SharedBytes>& result, ErrorCode code, bool is_outcome_unknown) {
    ASSERT_FALSE(result);
    EXPECT_EQ(get_error_name(result.get_error().code), get_error_name(code)) << result.get_error().message;
    EXPECT_EQ(result.get_error().is_outcome_unknown, is_outcome_unknown);
  }

  EventLoop loop{{.thread_count = 4, .is_always_busy = GetParam() == Transport::kTlsOnWorkers}};
  EventLoop other_loop;  // A node on this loop is frozen unless a thread runs it.
  TemporaryDirectory directory;
  TcpNetworkOptions options{.cluster = ClusterId(7)};
  std::map<NodeId, std::string> addresses;
  NodeId target = kServer;
  std::optional<NodeId> last_sender;
  int waiting_count = 0;
  Signal released{loop};
  std::unique_ptr<TcpNetwork> client;
  std::unique_ptr<TcpNetwork> server;
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, TcpNetworkTest,
                         testing::Values(Transport::kPlain, Transport::kTls, Transport::kTlsOnWorkers));

class RunningLoop {
 public:
  explicit RunningLoop(EventLoop& loop) : loop_(loop), thread_([&loop] { loop.run_loop(); }) {}
  ~RunningLoop() { loop_.stop_loop(); }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

TEST_P(TcpNetworkTest, CompressesRowsOnlyBetweenSites) {
  std::string server_site = "b";
  options.find_site = [&](NodeId node) { return node == kServer ? server_site : "a"; };
  start_nodes();
  // Returns the bytes of the request and of the reply, as a share of their plain size.
  const auto measure_ratio = [&](const std::string& payload) {
    const auto count_sent_bytes = [&] {
      return client->get_statistics().sent_bytes_by_site["b"] + server->get_statistics().sent_bytes_by_site["a"];
    };
    const uint64_t start_count = count_sent_bytes();
    EXPECT_TRUE(call_echo(payload)->get_view() == payload);
    return static_cast<double>(count_sent_bytes() - start_count) / static_cast<double>(2 * payload.size());
  };
  for (const size_t size : {3000, 30'000, 3'000'000}) {
    EXPECT_THAT(measure_ratio(std::string(size, 'a')), testing::AllOf(testing::Gt(0), testing::Lt(0.1)));
    EXPECT_GT(measure_ratio(make_random_bytes(size, 1)), 0.5);
  }
  server_site = "a";
  EXPECT_GT(measure_ratio(std::string(3000, 'a')), 1);
}

TEST(PayloadCompression, YieldsToInsertsThatWaitForACore) {
  EventLoop loop({.thread_count = 1, .is_always_busy = true});
  const PeerContext context{
      loop, {.node = kClient, .find_site = [](NodeId node) { return std::string(node == kServer ? "b" : "a"); }}};
  const auto should_compress = [&] { return context.should_compress(kServer, MessageType::kInsertPieces, 30'000); };
  std::latch may_finish(1);
  loop.submit_work(WorkClass::kDecode, [&] { may_finish.wait(); }, [] {});
  EXPECT_TRUE(should_compress());
  loop.submit_work(WorkClass::kDecode, [] {}, [&] { loop.stop_loop(); });
  EXPECT_FALSE(should_compress());
  may_finish.count_down();
  loop.run_loop();
  EXPECT_TRUE(should_compress());
}

TEST(PayloadCompression, RefusesADamagedPayloadAndOneThatExceedsTheLimit) {
  for (const PayloadCodec codec : {PayloadCodec::kLz4, PayloadCodec::kZstd, PayloadCodec::kRows}) {
    const SharedBytes compressed =
        compress_payload({SharedBytes(std::string(600, 'a')), SharedBytes(std::string(400, 'b'))}, codec);
    const auto decompress = [&](size_t prefix_size, size_t max_bytes) {
      return capture_failure([&] {
        return decompress_payload(compressed.make_slice(compressed.get_view().substr(0, prefix_size)), max_bytes);
      });
    };
    EXPECT_EQ(decompress(compressed.size(), 1000)->get_view(), std::string(600, 'a') + std::string(400, 'b'));
    EXPECT_EQ(decompress(compressed.size(), 999).get_error().code, ErrorCode::kTooLarge);
    for (size_t size = 0; size < compressed.size(); ++size)
      EXPECT_EQ(decompress(size, 1000).get_error().code, ErrorCode::kCorrupt);
  }
}

TEST_P(TcpNetworkTest, SendsMoreSegmentsThanOneWriteTakes) {
  start_nodes();
  ByteSegments segments;
  for (size_t index = 0; index < 1000; ++index) {
    segments.emplace_back(make_random_bytes(index % 3 * index * 10, index));
  }
  for (const NodeId node : {kServer, kClient}) {
    const auto reply = loop.run_task(client->send_segments(node, kEcho, segments, {kTestTimeout}));
    ASSERT_TRUE(reply->get_view() == join_segments(segments).get_view());
  }
}

TEST_P(TcpNetworkTest, AlignsTheLargestSegmentWithinTls) {
  start_nodes();
  const SharedBytes part(make_random_bytes(300'000));
  for (const size_t offset : {0, 1, 321, 70'000}) {
    server->set_handler(kEcho, [&](NodeId sender, SharedBytes request) {
      EXPECT_TRUE(!options.tls || reinterpret_cast<uintptr_t>(request.data() + offset) % 4096 == 0) << offset;
      return echo_request(sender, request);
    });
    const ByteSegments segments{SharedBytes(std::string(offset, 'a')), part, SharedBytes("end")};
    const auto reply = loop.run_task(client->send_segments(kServer, kEcho, segments, {kTestTimeout}));
    ASSERT_TRUE(reply->get_view() == join_segments(segments).get_view());
  }
}

TEST_P(TcpNetworkTest, EchoesLargePayloadsAtEachProtocolVersion) {
  for (uint32_t version = kOldestPeerProtocolVersion; version <= kPeerProtocolVersion; ++version) {
    options.get_required_version = [version] { return version; };
    client.reset();
    server.reset();
    start_nodes();
    for (const size_t size : {0, 100, 70'000, 3'000'000}) {
      const std::string payload = make_random_bytes(size);
      ASSERT_TRUE(call_echo(payload)->get_view() == payload) << size << " bytes at version " << version;
    }
  }
}

// For ThreadSanitizer: a tick must not touch the parser while a worker reads a payload into it.
TEST_P(TcpNetworkTest, TicksWhileLargePayloadsArrive) {
  options.unresponsive_timeout = kTestTimeout;
  client = start_node(kClient, loop);
  options.unresponsive_timeout = 1ms;
  server = start_node(kServer, loop);
  const std::string payload = make_random_bytes(8'000'000);
  for (int index = 0; index < 8; ++index) ASSERT_TRUE(call_echo(payload)->get_view() == payload);
}

TEST_P(TcpNetworkTest, MultiplexesCallsOfEverySize) {
  start_nodes();
  RunningTask first(loop, start_call(kWait, "first"));
  std::list<std::pair<std::string, RunningTask<Result<SharedBytes>>>> calls;
  for (size_t index = 0; index < 600; ++index) {
    const std::string request = make_random_bytes(index == 300 ? 40'000'000 : index * index % 70'001, index);
    const CallOptions call{kTestTimeout, /*is_bulk=*/index % 7 == 0};
    calls.emplace_back(std::piecewise_construct, std::tuple(request),
                       std::forward_as_tuple(loop, start_call(kEcho, request, call)));
  }
  for (auto& [request, call] : calls) ASSERT_TRUE(call.wait_for_value()->get_view() == request);
  EXPECT_EQ(last_sender, kClient);
  EXPECT_EQ(client->get_statistics().connection_count, 2);  // One for each traffic class.
  EXPECT_FALSE(first.is_done());
  released.notify_all();
  EXPECT_EQ(first.wait_for_value()->get_view(), "first");
}

TEST_P(TcpNetworkTest, LocalAndRemoteCallsReturnHandlerErrors) {
  start_nodes();
  for (const NodeId node : {kClient, kServer}) {
    target = node;
    EXPECT_EQ(call_echo("text")->get_view(), "text");
    expect_error(call_echo("throw"), ErrorCode::kReplicaBehind, false);
    expect_error(call_echo("unknown"), ErrorCode::kNoQuorum, true);
    expect_error(loop.run_task(start_call(MessageType::kNodeStatus)), ErrorCode::kUnsupported, false);
    expect_error(loop.run_task(start_call(kWait, "", {.timeout = 5ms})), ErrorCode::kTimeout, true);
    EXPECT_EQ(client->get_statistics().connection_count, node == kServer);
  }
}

TEST_P(TcpNetworkTest, CancellationReachesOnlyHandlersThatAskForIt) {
  start_nodes();
  for (const NodeId node : {kClient, kServer}) {
    target = node;
    {
      const RunningTask kept(loop, start_call(kWait));
      const RunningTask cancelled(loop, start_call(kWait, "", {.timeout = kTestTimeout, .cancels_handler = true}));
      wait_for_waiting_count(2);
    }
    EXPECT_TRUE(call_echo());
    wait_for_waiting_count(1);
    released.notify_all();
    wait_for_waiting_count(0);
  }
}

TEST_P(TcpNetworkTest, SendsHeartbeatsOnlyAfterTheReplyDelay) {
  start_nodes();
  EXPECT_TRUE(call_echo());
  const uint64_t received_bytes = client->get_statistics().received_bytes;
  const TimePoint start_time = loop.get_time();
  RunningTask call(loop, start_call(kWait, "", {.timeout = kTestTimeout, .reply_delay = kMaxReplyDelay}));
  ASSERT_TRUE(run_until(loop, [&] { return client->get_statistics().received_bytes > received_bytes; }));
  EXPECT_GE(loop.get_time() - start_time, kMaxReplyDelay);
  loop.run_task(sleep_for(loop, 2 * options.unresponsive_timeout));
  released.notify_all();
  EXPECT_TRUE(call.wait_for_value());
}

TEST_P(TcpNetworkTest, NoTickWakesTheLoopAfterAQuickCallOrWithinTheReplyDelay) {
  start_nodes();
  EXPECT_TRUE(call_echo());
  RunningTask call(loop, start_call(kWait, "", {.timeout = kTestTimeout, .reply_delay = kMaxReplyDelay}));
  wait_for_waiting_count(1);
  const TimePoint end_time = loop.get_time() + (kMaxReplyDelay * 3 / 4);
  // With ticks there would be seven. The bound leaves room for those of a test that has started late.
  EXPECT_LE(count_thread_sleeps([&] { loop.run_task(sleep_until(loop, end_time)); }), 4);
  released.notify_all();
  EXPECT_TRUE(call.wait_for_value());
}

TEST_P(TcpNetworkTest, AStallBeforeTheRequestIsWrittenIsNotSilence) {
  start_nodes();
  EXPECT_TRUE(call_echo());
  for (const Duration stall_time : {260ms, 360ms}) {
    RunningTask call(loop, start_call(kWait));
    std::this_thread::sleep_for(stall_time);
    wait_for_waiting_count(1);
    loop.run_task(sleep_for(loop, options.unresponsive_timeout));
    released.notify_all();
    EXPECT_TRUE(call.wait_for_value());
  }
}

TEST_P(TcpNetworkTest, DetectsAFrozenNodeAfterTheReplyDelay) {
  client = start_node(kClient, loop);
  server = start_node(kServer, other_loop);
  {
    const RunningLoop running(other_loop);
    EXPECT_TRUE(call_echo());
  }
  const TimePoint start_time = loop.get_time();
  expect_error(loop.run_task(start_call(kEcho, "", {.timeout = 1h, .reply_delay = 1h})), ErrorCode::kTimeout, true);
  EXPECT_GE(loop.get_time() - start_time, kMaxReplyDelay);
  EXPECT_FALSE(client->is_responsive(kServer));
}

TEST_P(TcpNetworkTest, ASlowHandlerOrAStalledCallerIsNotAFailure) {
  start_nodes();
  RunningTask call(loop, start_call(kWait));
  RunningTask bulk_call(loop, start_call(kWait, "", {.timeout = kTestTimeout, .is_bulk = true}));
  wait_for_waiting_count(2);
  std::this_thread::sleep_for(2 * options.unresponsive_timeout);
  loop.run_task(sleep_for(loop, 2 * options.unresponsive_timeout));
  released.notify_all();
  EXPECT_TRUE(call.wait_for_value());
  EXPECT_TRUE(bulk_call.wait_for_value());
}

TEST_P(TcpNetworkTest, DetectsAFrozenNodeAndItsRecovery) {
  client = start_node(kClient, loop);
  server = start_node(kServer, other_loop);
  {
    const RunningLoop running(other_loop);
    EXPECT_TRUE(call_echo());
  }
  RunningTask written(loop, start_call(kEcho, "small", {1h}));
  RunningTask truncated(loop, start_call(kEcho, make_random_bytes(100'000'000), {1h}));
  expect_error(written.wait_for_value(), ErrorCode::kTimeout, true);
  expect_error(truncated.wait_for_value(), ErrorCode::kUnreachable, false);
  EXPECT_FALSE(client->is_responsive(kServer));
  RunningTask refused(loop, start_call(kEcho));
  EXPECT_TRUE(refused.is_done());
  expect_error(refused.wait_for_value(), ErrorCode::kUnreachable, false);

  const RunningLoop running(other_loop);
  EXPECT_TRUE(run_until(loop, [&] { return client->is_responsive(kServer); }));
  EXPECT_TRUE(call_echo());
}

TEST_P(TcpNetworkTest, RecoversFromAFreezeDuringOrAfterTheHandshake) {
  client = start_node(kClient, loop);
  server = start_node(kServer, other_loop);
  const uint64_t expected_connection_count = GetParam() != Transport::kPlain ? 1 : 0;
  for (const bool is_established : {false, true}) {
    expect_error(call_echo(), is_established ? ErrorCode::kTimeout : ErrorCode::kUnreachable, is_established);
    EXPECT_FALSE(client->is_responsive(kServer));
    const uint64_t sent_bytes = client->get_statistics().sent_bytes;
    EXPECT_GE(client->get_statistics().connection_count, expected_connection_count);
    const RunningLoop running(other_loop);
    EXPECT_TRUE(run_until(loop, [&] { return client->is_responsive(kServer); }));
    // A call that was reported as undelivered is not sent after the handshake.
    loop.run_task(sleep_for(loop, 20ms));
    EXPECT_EQ(client->get_statistics().sent_bytes, sent_bytes);
    EXPECT_TRUE(call_echo());
  }
}

TEST_P(TcpNetworkTest, ConnectsAheadOfCallsWithoutBlamingAbsentNodes) {
  server = start_node(kServer, loop);
  addresses[NodeId(2)] = addresses.at(kServer);
  const auto last_node = start_node(NodeId(3), loop);
  options.list_expected_peers = [] { return std::vector{kClient, kServer, NodeId(2), NodeId(3)}; };
  client = start_node(kClient, loop);
  EXPECT_TRUE(run_until(loop, [&] { return last_node->get_statistics().connection_count == 1; }));
  EXPECT_TRUE(client->is_responsive(NodeId(2)));
  EXPECT_TRUE(call_echo());
  EXPECT_TRUE(run_until(loop, [&] { return server->get_statistics().connection_count == 1; }));
}

TEST_P(TcpNetworkTest, ARestartedNodeIsUsableAsSoonAsItCalls) {
  start_nodes();
  RunningTask call(loop, start_call(kWait));
  wait_for_waiting_count(1);
  server.reset();
  expect_error(call.wait_for_value(), ErrorCode::kTimeout, true);
  expect_error(call_echo(), ErrorCode::kUnreachable, false);
  EXPECT_FALSE(client->is_responsive(kServer));
  loop.run_task(sleep_for(loop, 700ms));

  server = start_node(kServer, loop);
  EXPECT_TRUE(loop.run_task(server->send_request(kClient, kEcho, {}, {kTestTimeout})));
  EXPECT_TRUE(call_echo());
}

TEST_P(TcpNetworkTest, RefusesAnotherClusterOrTheWrongNode) {
  start_nodes();
  target = NodeId(2);
  addresses[target] = addresses[kServer];
  EXPECT_THAT(call_echo().get_error().message, HasSubstr("belongs to node 1, not node 2"));
  target = NodeId(3);
  options.cluster = ClusterId(8);
  const auto foreign = start_node(target, loop);
  expect_error(call_echo(), ErrorCode::kUnreachable, false);
  EXPECT_THAT(call_echo().get_error().message, HasSubstr("cluster other than"));
  EXPECT_FALSE(last_sender);
}

TEST_P(TcpNetworkTest, RefusesAClientWithoutATrustedCertificate) {
  const TlsOptions trusted = create_certificate(directory, "trusted");
  if (options.tls) options.tls->ca_file = trusted.ca_file;
  client = start_node(kClient, loop);
  options.tls = trusted;
  server = start_node(kServer, loop);
  expect_error(call_echo(), ErrorCode::kUnreachable, false);
  EXPECT_FALSE(last_sender);
}

TEST_P(TcpNetworkTest, BoundsMessagesAndTheSendQueue) {
  options.max_message_bytes = options.max_queued_bytes = 10'000;
  start_nodes();
  expect_error(call_echo(std::string(10'001, 'x')), ErrorCode::kTooLarge, false);
  RunningTask queued(loop, start_call(kEcho, std::string(10'000, 'x')));
  expect_error(call_echo(), ErrorCode::kOverloaded, false);
  EXPECT_TRUE(queued.wait_for_value());
  EXPECT_TRUE(call_echo());
}

TEST_P(TcpNetworkTest, ClosesIdleConnectionsAndReopensThem) {
  options.idle_timeout = 50ms;
  start_nodes();
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(call_echo());
    EXPECT_TRUE(run_until(loop, [&] {
      return client->get_statistics().connection_count + server->get_statistics().connection_count == 0;
    }));
    EXPECT_TRUE(client->is_responsive(kServer));
  }
}

std::string encode_frame(const Frame& frame) {
  const EncodedFrameHeader header = encode_frame_header(frame);
  return std::string(header.data(), header.size()).append(frame.payload.get_view());
}

TEST_P(TcpNetworkTest, ChecksTheHandshakeAndSendsHeartbeatsDuringAnUpload) {
  options.tls.reset();
  start_nodes();
  const auto encode_hello = [&](uint32_t version) {
    return encode_frame(
        {FrameKind::kHello, 0,
         SharedBytes(encode_value(PeerHello{version, options.cluster, kClient, kServer, false, version}))});
  };
  const std::string request = encode_frame({FrameKind::kRequest, 1, SharedBytes("payload"), kEcho});
  RawClient without_hello(loop, server->get_port());
  without_hello.send_bytes(request);
  EXPECT_EQ(without_hello.read_until_closed(), "");
  RawClient newer(loop, server->get_port());
  newer.send_bytes(encode_hello(kPeerProtocolVersion + 1));
  EXPECT_THAT(newer.read_until_closed(), HasSubstr("protocol version"));
  RawClient uploading(loop, server->get_port());
  uploading.send_bytes(encode_hello(kPeerProtocolVersion) + request.substr(0, request.size() - 1));
  const std::string heartbeat = encode_frame({FrameKind::kHeartbeat});
  EXPECT_THAT(uploading.read_until(heartbeat), HasSubstr(heartbeat));
  EXPECT_FALSE(last_sender);
}

class OlderPeerTest : public TcpNetworkTest {
 protected:
  OlderPeerTest() {
    options.get_required_version = [this] { return format_version; };
    start_nodes();
  }

  // Sends the hello of a release with `max_version`, and an echo request with the payload "first".
  std::unique_ptr<RawClient> connect_caller(uint32_t max_version) {
    const PeerHello hello{max_version, options.cluster, kClient, kServer, false, max_version};
    auto caller = std::make_unique<RawClient>(loop, server->get_port());
    caller->send_bytes(encode_frame({FrameKind::kHello, 0, SharedBytes(encode_value(hello))}) +
                       encode_frame({FrameKind::kRequest, 1, SharedBytes("first"), kEcho}));
    return caller;
  }

  // Calls a node that sends `output` and nothing else.
  Result<SharedBytes> call_callee(const std::string& output) {
    const Listener listener(loop, "127.0.0.1:0");
    addresses[kServer] = fmt::format("127.0.0.1:{}", listener.get_port());
    std::list<Stream> streams;
    TaskScope accepting;
    accepting.spawn_task(listener.accept_connections([&](Socket socket) {
      const std::string_view bytes = output;
      return streams.emplace_back(std::move(socket)).write_available({&bytes, 1}) == bytes.size();
    }));
    return call_echo();
  }

  uint32_t format_version = kOldestPeerProtocolVersion;
};

INSTANTIATE_TEST_SUITE_P(Plain, OlderPeerTest, testing::Values(Transport::kPlain));

TEST_P(OlderPeerTest, ServesThePreviousReleaseOnlyUntilTheRaise) {
  const auto caller = connect_caller(kOldestPeerProtocolVersion);
  ASSERT_THAT(caller->read_until("first"), HasSubstr("first"));
  ASSERT_TRUE(call_echo());

  format_version = kPeerProtocolVersion;
  last_sender.reset();
  caller->send_bytes(encode_frame({FrameKind::kRequest, 2, SharedBytes("after"), kEcho}));
  EXPECT_THAT(caller->read_until_closed(), testing::Not(HasSubstr("after")));
  EXPECT_FALSE(last_sender);
  // This connection also began before the raise, but its caller speaks the new version.
  EXPECT_TRUE(call_echo());
}

TEST_P(OlderPeerTest, RunsNoRequestOfAnOlderRelease) {
  for (const uint32_t version : {1, 2})
    EXPECT_THAT(connect_caller(version)->read_until_closed(), HasSubstr(kUpgradeInstruction));
  EXPECT_FALSE(last_sender);
}

TEST_P(OlderPeerTest, SendsNoRequestToAnOlderRelease) {
  const Error refusal{ErrorCode::kUnsupported, "the node speaks peer protocol version 2, not 4"};
  const Result<SharedBytes> reply =
      call_callee(encode_frame({FrameKind::kError, 0, SharedBytes(encode_value(refusal))}));
  expect_error(reply, ErrorCode::kUnreachable, /*is_outcome_unknown=*/false);
  EXPECT_THAT(reply.get_error().message, HasSubstr(kUpgradeInstruction));
}

TEST_P(OlderPeerTest, CallsThePreviousRelease) {
  const std::string reply = encode_frame({FrameKind::kReply, 1, SharedBytes("reply")});
  const std::string welcome = encode_frame({FrameKind::kWelcome, 0, SharedBytes(encode_value(PeerWelcome{}))});
  EXPECT_EQ(call_callee(welcome + reply)->get_view(), "reply");
}

TEST_P(TcpNetworkTest, KeepsPayloadChecksumsWithoutTls) {
  options.tls.reset();
  start_nodes();
  const PeerHello hello{.version = kOldestPeerProtocolVersion,
                        .cluster = options.cluster,
                        .sender = kClient,
                        .target = kServer,
                        .max_version = kPeerProtocolVersion,
                        .omits_checksums = true};
  std::string request = encode_frame({FrameKind::kRequest, 1, SharedBytes("payload"), kEcho});
  request.back() ^= 1;
  RawClient caller(loop, server->get_port());
  caller.send_bytes(encode_frame({FrameKind::kHello, 0, SharedBytes(encode_value(hello))}) + request);
  EXPECT_EQ(caller.read_until_closed(),
            encode_frame(
                {FrameKind::kWelcome, 0, SharedBytes(encode_value(PeerWelcome{.max_version = kPeerProtocolVersion}))}));
  EXPECT_FALSE(last_sender);
}

TEST(FrameParserTest, DetectsEveryFlippedBit) {
  const std::string encoded = encode_frame({FrameKind::kRequest, 9, SharedBytes("payload"), kEcho});
  for (size_t bit = 0; bit < 8 * encoded.size(); ++bit) {
    std::string corrupt = encoded;
    corrupt[bit / 8] ^= 1 << (bit % 8);
    std::string_view input = corrupt;
    EXPECT_THROW(FrameParser().parse_frame(input), Failure) << bit;
  }
}

}  // namespace
}  // namespace wintrail
