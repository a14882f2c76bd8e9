#include "net/tls_key_exchange.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <vector>

namespace wintrail {
namespace {

// The ids of RFC 8446, section 4.2.7.
constexpr uint16_t kP256 = 23;
constexpr uint16_t kP384 = 24;
constexpr uint16_t kP521 = 25;
constexpr uint16_t kX25519 = 29;

struct Group {
  uint16_t id;
  std::string name;
};

bool is_expensive(uint16_t id) { return id == kP384 || id == kP521; }

// Only in a ClientHello callback. The extension is a length and then the ids, each of 16 bits.
std::vector<uint16_t> list_offered_groups(SSL* session) {
  const uint8_t* bytes = nullptr;
  size_t size = 0;
  std::vector<uint16_t> ids;
  if (SSL_client_hello_get0_ext(session, TLSEXT_TYPE_supported_groups, &bytes, &size) != 1) return ids;
  for (size_t offset = 2; offset + 1 < size; offset += 2) ids.push_back((bytes[offset] << 8) | bytes[offset + 1]);
  return ids;
}

// OpenSSL has no getter for the configured groups, so they are read from the hello of a default client.
std::vector<Group> list_system_groups() {
  std::vector<Group> groups;
  const auto record_groups = [](SSL* session, int* /*alert*/, void* output) {
    for (const uint16_t id : list_offered_groups(session)) {
      const char* name = SSL_group_to_name(session, TLSEXT_nid_unknown | id);
      if (name != nullptr) static_cast<std::vector<Group>*>(output)->push_back({id, name});
    }
    return SSL_CLIENT_HELLO_ERROR;
  };
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context) return groups;
  SSL_CTX_set_client_hello_cb(context.get(), record_groups, &groups);
  const std::shared_ptr<SSL> client(SSL_new(context.get()), SSL_free);
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  BIO* client_end = nullptr;
  BIO* server_end = nullptr;
  if (client && server && BIO_new_bio_pair(&client_end, 0, &server_end, 0) == 1) {
    SSL_set_bio(client.get(), client_end, client_end);
    SSL_set_bio(server.get(), server_end, server_end);
    SSL_connect(client.get());
    SSL_accept(server.get());
  }
  ERR_clear_error();
  return groups;
}

const std::vector<Group>& get_system_groups() {
  static const std::vector<Group> groups = list_system_groups();
  return groups;
}

std::string join_names(const std::vector<Group>& groups) {
  std::string names;
  for (const Group& group : groups) names.append(names.empty() ? "" : ":").append(group.name);
  return names;
}

// A client that prefers an expensive group pays one more round trip, to send a key share of a cheap one.
int select_server_groups(SSL* session, int* /*alert*/, void* /*argument*/) {
  const std::vector<uint16_t> offered = list_offered_groups(session);
  if (offered.empty() || !is_expensive(offered.front())) return SSL_CLIENT_HELLO_SUCCESS;
  std::vector<Group> groups = get_system_groups();
  std::erase_if(groups, [&](const Group& group) {
    return (group.id != kX25519 && group.id != kP256) || std::ranges::count(offered, group.id) == 0;
  });
  if (!groups.empty()) SSL_set1_groups_list(session, join_names(groups).c_str());
  return SSL_CLIENT_HELLO_SUCCESS;
}

}  // namespace

void prefer_cheap_key_exchange(SSL_CTX* context, TlsRole role) {
  std::vector<Group> groups = get_system_groups();
  if (role == TlsRole::kServer) {
    // In TLS 1.2 the list would also restrict the curves of client certificates.
    if (SSL_CTX_get_verify_mode(context) == SSL_VERIFY_NONE)
      SSL_CTX_set_client_hello_cb(context, select_server_groups, nullptr);
  } else if (!groups.empty() && is_expensive(groups.front().id)) {
    for (const uint16_t id : {kP256, kX25519}) {
      const auto group = std::ranges::find(groups, id, &Group::id);
      if (group != groups.end()) std::rotate(groups.begin(), group, group + 1);
    }
    SSL_CTX_set1_groups_list(context, join_names(groups).c_str());
  }
}

}  // namespace wintrail
