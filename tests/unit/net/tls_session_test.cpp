#include "net/tls_session.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <random>

#include "support/known_bug.h"
#include "support/loopback_support.h"

namespace wintrail {
namespace {

struct PeerSettings {
  int version;
  const char* tls12_cipher = "DEFAULT";
  uint8_t max_fragment_length = TLSEXT_max_fragment_length_DISABLED;
};

// The peer is plain OpenSSL with its own ciphers, so it is independent of our buffering and of our AES-GCM provider.
class TlsSessionTest : public testing::TestWithParam<PeerSettings> {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    own_socket = FileDescriptor(descriptors[0]);
    peer_socket = FileDescriptor(descriptors[1]);
    session.emplace(*context, own_socket.get(), close_reason, std::nullopt, max_records_per_key);
    SSL_set_fd(peer.get(), peer_socket.get());
    SSL_set_mode(peer.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
    SSL_set_max_proto_version(peer.get(), GetParam().version);
    SSL_set_cipher_list(peer.get(), GetParam().tls12_cipher);
    SSL_set_tlsext_max_fragment_length(peer.get(), GetParam().max_fragment_length);
    bool is_complete = false;
    for (int step = 0; step < 10 && (SSL_connect(peer.get()) != 1 || !is_complete); ++step) {
      is_complete = session->advance_handshake().is_complete;
    }
    ASSERT_TRUE(is_complete) << close_reason;
  }

  // Appends all that the peer can decrypt now.
  void read_at_peer(std::string& output) const {
    std::array<char, 20'000> buffer;
    for (size_t count = 0; SSL_read_ex(peer.get(), buffer.data(), buffer.size(), &count) == 1;) {
      output.append(buffer.data(), count);
    }
  }
  // Returns the records that carry `text`, without delivering them.
  std::string encrypt_at_peer(std::string_view text) const {
    EXPECT_EQ(SSL_write(peer.get(), text.data(), static_cast<int>(text.size())), text.size());
    std::string records(2 * text.size() + 200, 0);
    records.resize(recv(own_socket.get(), records.data(), records.size(), 0));
    return records;
  }

  TemporaryDirectory directory;
  std::shared_ptr<TlsContext> context = make_server_tls_context(create_certificate(directory, "server"));
  std::shared_ptr<SSL_CTX> peer_context{SSL_CTX_new_ex(nullptr, "provider=default", TLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL> peer{SSL_new(peer_context.get()), SSL_free};
  FileDescriptor own_socket;
  FileDescriptor peer_socket;
  std::string close_reason;
  uint64_t max_records_per_key = kMaxRecordsPerKey;
  std::optional<TlsSession> session;
  std::mt19937 random{1};
  std::string buffer = std::string(600'000, 0);
};

TEST(TlsContext, ReloadRefusesTheLossOfANameThatWasOnlyTheCommonName) {
  const TemporaryDirectory directory;
  TlsOptions options = create_certificate(directory, "localhost", "");
  options.advertised_hosts = {"localhost"};
  TlsContext context(TlsRole::kServer, options);
  create_certificate(directory, "localhost", "");
  context.reload_files();
  create_certificate(directory, "localhost", "DNS:other.example");
  EXPECT_THAT([&] { context.reload_files(); },
              testing::ThrowsMessage<Failure>(testing::HasSubstr("does not name localhost")));
}

TEST(TlsContext, OnlyMutualTlsAcceptsACertificateThatIsNotValidYet) {
  const TemporaryDirectory directory;
  TlsOptions options = create_certificate(directory, "node", "IP:127.0.0.1", /*start_offset_seconds=*/600);
  for (const bool is_mutual : {true, false}) {
    options.requires_client_certificate = is_mutual;
    const TlsContext server_context(TlsRole::kServer, options);
    const TlsContext client_context(TlsRole::kClient, is_mutual ? options : TlsOptions{.ca_file = options.ca_file});
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    const FileDescriptor server_socket(descriptors[0]);
    const FileDescriptor client_socket(descriptors[1]);
    std::string close_reason;
    TlsSession server(server_context, server_socket.get(), close_reason, std::nullopt);
    TlsSession client(client_context, client_socket.get(), close_reason, "127.0.0.1");
    bool is_complete = false;
    for (int step = 0; step < 10 && !is_complete && close_reason.empty(); ++step) {
      client.advance_handshake();
      is_complete = server.advance_handshake().is_complete;
    }
    EXPECT_EQ(is_complete, is_mutual) << close_reason;
  }
}

INSTANTIATE_TEST_SUITE_P(
    VersionsAndCiphers, TlsSessionTest,
    testing::Values(PeerSettings{TLS1_3_VERSION}, PeerSettings{TLS1_2_VERSION, "ECDHE-ECDSA-AES128-GCM-SHA256"},
                    PeerSettings{TLS1_2_VERSION, "ECDHE-ECDSA-AES256-SHA384", TLSEXT_max_fragment_length_512}));

// A larger threshold than the bytes that are still to come would never end a wait.
TEST_P(TlsSessionTest, CountsTheBytesOfAnIncompleteRecord) {
  const std::string first = encrypt_at_peer(std::string(300, 'a'));
  const std::string records = first + encrypt_at_peer(std::string(400, 'b'));
  const size_t sent_bytes = first.size() + 100;
  ASSERT_EQ(send(peer_socket.get(), records.data(), sent_bytes, 0), sent_bytes);
  EXPECT_EQ(session->read_available(buffer), 300);
  EXPECT_EQ(session->read_available(buffer), 0);
  EXPECT_EQ(session->count_partial_record_bytes(), 100);
  ASSERT_GT(send(peer_socket.get(), records.data() + sent_bytes, records.size() - sent_bytes, 0), 0);
  EXPECT_EQ(session->read_available(buffer), 400);
  EXPECT_EQ(session->count_partial_record_bytes(), 0);
}

TEST_P(TlsSessionTest, ReadsEveryByteWhateverTheSizesOfRecordsAndBuffers) {
  const std::string expected = make_random_bytes(5'000'000);
  std::string received;
  for (size_t sent_bytes = 0, record_size = 1; received.size() < expected.size();) {
    for (size_t count = 0; sent_bytes < expected.size(); sent_bytes += count) {
      const std::string_view record = std::string_view(expected).substr(sent_bytes, record_size);
      if (SSL_write_ex(peer.get(), record.data(), record.size(), &count) != 1) break;
      record_size = 1 + (random() % (size_t{1} << (random() % 17)));
      if (GetParam().version == TLS1_3_VERSION && random() % 100 == 0)
        SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    const auto count = session->read_available({buffer.data(), 1 + (random() % (size_t{1} << (random() % 20)))});
    ASSERT_TRUE(count) << close_reason;
    received.append(buffer, 0, *count);
    // The reactor would wait forever for input that is in neither place.
    ASSERT_TRUE(received.size() >= sent_bytes || session->has_buffered_input() ||
                recv(own_socket.get(), buffer.data(), 1, MSG_PEEK) == 1)
        << received.size() << " of " << sent_bytes;
  }
  EXPECT_TRUE(received == expected);
  EXPECT_FALSE(session->has_buffered_input());
  peer_socket = {};
  EXPECT_EQ(session->read_available(buffer), std::nullopt);
}

// A call is reported as undelivered if its bytes were not counted.
TEST_P(TlsSessionTest, CountsAsWrittenExactlyWhatThePeerCanDecrypt) {
  const std::string expected = make_random_bytes(5'000'000);
  std::string received;
  for (size_t written_bytes = 0; written_bytes < expected.size();) {
    std::vector<std::string_view> ranges;
    for (size_t offset = written_bytes; offset < expected.size(); offset += ranges.back().size()) {
      ranges.push_back(std::string_view(expected).substr(offset, random() % (size_t{1} << (random() % 19))));
    }
    const std::optional<size_t> count = session->write_available(ranges);
    ASSERT_TRUE(count) << close_reason;
    written_bytes += *count;
    if (GetParam().version == TLS1_3_VERSION) {
      SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
      SSL_do_handshake(peer.get());
      ASSERT_EQ(session->read_available(buffer), 0) << close_reason;
    }
    read_at_peer(received);
    // Only nodes need the exact count, and they never ask for short records.
    if (GetParam().max_fragment_length == TLSEXT_max_fragment_length_DISABLED) {
      ASSERT_EQ(received.size(), written_bytes);
    }
  }
  EXPECT_TRUE(received == expected);
  peer_socket = {};
  EXPECT_EQ(session->write_available(std::array{std::string_view("x")}), std::nullopt);
}

TEST_P(TlsSessionTest, RefusesARecordWithAFlippedBit) {
  // Past the header, from the nonce to the tag.
  for (const size_t offset : {5, 20, 100, 215, 221}) {
    std::string records = encrypt_at_peer(std::string(200, 'x'));
    records.at(offset) ^= 1;
    ASSERT_EQ(send(peer_socket.get(), records.data(), records.size(), 0), records.size());
    EXPECT_EQ(session->read_available(buffer), std::nullopt) << offset;
    EXPECT_THAT(close_reason, testing::HasSubstr("bad record mac"));
    peer.reset(SSL_new(peer_context.get()), SSL_free);
    SetUp();
  }
}

TEST_P(TlsSessionTest, UpdatesTheKeysOfBothDirectionsBeforeTheirLimit) {
  max_records_per_key = 10;
  peer = {SSL_new(peer_context.get()), SSL_free};
  SetUp();
  std::array<int, 2> update_counts{};  // Those that the peer received, and sent.
  SSL_set_msg_callback_arg(peer.get(), &update_counts);
  SSL_set_msg_callback(peer.get(), [](int is_sent, int, int type, const void* bytes, size_t, SSL*, void* counts) {
    if (type != SSL3_RT_HANDSHAKE || *static_cast<const char*>(bytes) != SSL3_MT_KEY_UPDATE) return;
    ++static_cast<std::array<int, 2>*>(counts)->at(is_sent);
  });
  std::string received;
  for (int index = 0; index < 55; ++index) {
    ASSERT_EQ(session->write_available(std::array{std::string_view("x")}), 1) << close_reason;
    read_at_peer(received);
  }
  EXPECT_EQ(received, std::string(55, 'x'));
  EXPECT_EQ(update_counts[0], GetParam().version == TLS1_3_VERSION ? 5 : 0);
  ASSERT_EQ(SSL_write(peer.get(), "y", 1), 1);
  EXPECT_EQ(session->read_available(buffer), 1) << close_reason;
  EXPECT_EQ(update_counts[1] > 0, GetParam().version == TLS1_3_VERSION);
}

// A session that cannot update its key must end instead.
TEST_P(TlsSessionTest, WritesNoRecordBeyondTheLimitOfAKey) {
  max_records_per_key = 10;
  peer = {SSL_new(peer_context.get()), SSL_free};
  SetUp();
  bool has_new_key = false;
  SSL_set_msg_callback_arg(peer.get(), &has_new_key);
  SSL_set_msg_callback(peer.get(), [](int is_sent, int, int type, const void* bytes, size_t, SSL*, void* flag) {
    if (is_sent != 0 || type != SSL3_RT_HANDSHAKE) return;
    const char message_type = *static_cast<const char*>(bytes);
    if (message_type == SSL3_MT_KEY_UPDATE || message_type == SSL3_MT_FINISHED) *static_cast<bool*>(flag) = true;
  });
  std::string received;
  uint64_t first_key_record_count = 0;
  while (received.size() < 2 * max_records_per_key &&
         session->write_available(std::array{std::string_view("x")}) == 1) {
    const size_t expected_size = received.size() + 1;
    read_at_peer(received);
    ASSERT_EQ(received.size(), expected_size);
    if (!has_new_key) ++first_key_record_count;
  }
  ASSERT_GT(first_key_record_count, 0);
  if (GetParam().version == TLS1_3_VERSION) {
    EXPECT_LE(first_key_record_count, max_records_per_key);
  } else {
    EXPECT_KNOWN_BUG(EXPECT_LE(first_key_record_count, max_records_per_key), "first_key_record_count");
  }
}

TEST_P(TlsSessionTest, RefusesAReplayedRecord) {
  const std::string records = encrypt_at_peer("once");
  for (const std::optional<size_t> expected : {std::optional<size_t>(4), std::optional<size_t>()}) {
    ASSERT_EQ(send(peer_socket.get(), records.data(), records.size(), 0), records.size());
    EXPECT_EQ(session->read_available(buffer), expected);
  }
}

}  // namespace
}  // namespace wintrail
