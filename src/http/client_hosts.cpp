#include "http/client_hosts.h"

#include <numeric>
#include <utility>

namespace wintrail {
namespace {

constexpr size_t kFreeConnectionCount = 64;
constexpr Duration kFloodTime = 2s;

}  // namespace

ClientHosts::Connection::Connection(ClientHosts& hosts, std::string address)
    : hosts_(hosts), entry_(&*hosts.hosts_.try_emplace(std::move(address)).first) {
  add_to_counts(1);
}

ClientHosts::Connection::Connection(Connection&& other) noexcept
    : hosts_(other.hosts_), entry_(std::exchange(other.entry_, nullptr)), kind_(other.kind_), is_new_(other.is_new_) {}

ClientHosts::Connection::~Connection() {
  if (entry_ == nullptr) return;
  add_to_counts(-1);
  if (get_host_connection_count() == 0) hosts_.hosts_.erase(hosts_.hosts_.find(entry_->first));
}

void ClientHosts::Connection::add_to_counts(int difference) {
  entry_->second.connection_counts[static_cast<size_t>(kind_)] += difference;
  if (is_new_) entry_->second.new_connection_count += difference;
  hosts_.connection_count_ += difference;
  if (kind_ == RequestKind::kInsert) hosts_.insert_connection_count_ += difference;
}

void ClientHosts::Connection::record_request(RequestKind kind) {
  add_to_counts(-1);
  kind_ = kind;
  is_new_ = false;
  add_to_counts(1);
}

void ClientHosts::Connection::record_refusal(TimePoint now) {
  if (is_low_priority()) entry_->second.refusal_time = now;
}

bool ClientHosts::Connection::is_low_priority() const {
  // A shipper whose health probe is late gives up its connections, and would need new ones.
  if (!is_new_ && kind_ != RequestKind::kQuery) return false;
  const Host& host = entry_->second;
  const size_t insert_count = kind_ == RequestKind::kQuery ? 0 : host.count_connections(RequestKind::kInsert);
  return host.count_connections(RequestKind::kQuery) > kFreeConnectionCount + insert_count;
}

bool ClientHosts::Connection::is_host_flooding(TimePoint now) const {
  return now - kFloodTime < entry_->second.refusal_time || entry_->second.new_connection_count > kFreeConnectionCount;
}

size_t ClientHosts::Connection::get_host_connection_count() const {
  return std::reduce(entry_->second.connection_counts.begin(), entry_->second.connection_counts.end());
}

}  // namespace wintrail
