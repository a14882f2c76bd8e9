#include "ingest/client_credits.h"

#include <algorithm>
#include <array>

namespace wintrail {
namespace {

// A huge request overdraws its accounts for seconds, and must not hold up small ones.
constexpr std::array<uint64_t, 3> kMaxClassBytes = {256 << 10, 4 << 20, UINT64_MAX};
constexpr uint64_t kFreeBytes = 512 << 10;
// So that a few greedy flows cannot spend their class's account.
constexpr uint64_t kFreeRequestsPerClass = 4;
// Earned credit follows a jump of the load only within seconds if transfers take nearly kTargetDelay, as they do on new
// connections. An advance has this much for each free request, and decays like earned credit. A lasting overload gets
// only one, because it exhausts the account more often than this.
constexpr double kAdvanceBytes = 4 << 20;
constexpr Duration kAdvanceInterval = 10s;
constexpr size_t kMinRetainedAccountCount = 1024;

}  // namespace

ClientCredits::ClientCredits(Runtime& runtime, Duration part_interval) : runtime_(runtime) {
  for (size_t index = 0; index < kMaxClassBytes.size(); ++index) {
    size_classes_.push_back({{}, CommitWindow(runtime, part_interval), FairQueue(runtime, [this, index] {
                               return has_class_credit(size_classes_[index]);
                             })});
  }
}

bool ClientCredits::has_class_credit(SizeClass& size_class) {
  return size_class.window.has_capacity(size_class.account.held_bytes) &&
         size_class.account.has_credit(runtime_.get_time(), kFreeRequestsPerClass);
}

bool ClientCredits::Account::has_credit(TimePoint now, uint64_t free_request_count) const {
  const uint64_t free_bytes = free_request_count * kFreeBytes;
  return request_count < free_request_count || held_bytes < free_bytes ||
         static_cast<double>(held_bytes - free_bytes) < taken_bytes.get_value(now) / 2;
}

void ClientCredits::Account::grant_advance(TimePoint now, uint64_t free_request_count) {
  if (has_credit(now, free_request_count) || now < std::exchange(exhaustion_time, now) + kAdvanceInterval) return;
  taken_bytes.add_term(now, 2 * kAdvanceBytes * static_cast<double>(free_request_count));
}

size_t ClientCredits::select_size_class(uint64_t byte_count) {
  return std::ranges::lower_bound(kMaxClassBytes, byte_count) - kMaxClassBytes.begin();
}

bool ClientCredits::has_flow_credit(Flow flow) const {
  // The mix stands for many services, so only its size classes limit it.
  if (flow.service_hash == kMixedServices) return true;
  const auto account = flow_accounts_.find(flow.get_hash());
  return account == flow_accounts_.end() || account->second.has_credit(runtime_.get_time(), 1);
}

bool ClientCredits::has_credit(Flow flow, uint64_t byte_count) {
  return has_flow_credit(flow) && has_class_credit(size_classes_[select_size_class(byte_count)]);
}

ClientCredits::Credit ClientCredits::try_acquire_credit(Flow flow, uint64_t byte_count) {
  if (!has_credit(flow, byte_count)) return {};
  if (flow_accounts_.size() > max_account_count_) erase_idle_accounts();
  Account& flow_account = flow_accounts_[flow.get_hash()];
  Account& class_account = size_classes_[select_size_class(byte_count)].account;
  for (Account* account : {&flow_account, &class_account}) {
    account->held_bytes += byte_count;
    ++account->request_count;
  }
  class_account.grant_advance(runtime_.get_time(), kFreeRequestsPerClass);
  // Every new connection starts in such a flow. A single service gets no advance, because it may be a storm.
  if (flow.service_hash <= kMaxUnknownServiceHash) flow_account.grant_advance(runtime_.get_time(), 1);
  return {this, Releaser{flow, byte_count}};
}

void ClientCredits::Releaser::operator()(ClientCredits* credits) const {
  SizeClass& size_class = credits->size_classes_[select_size_class(byte_count)];
  for (Account* account : {&credits->flow_accounts_.at(flow.get_hash()), &size_class.account}) {
    account->held_bytes -= byte_count;
    --account->request_count;
  }
  size_class.queue.serve_waiters();
}

Task<ClientCredits::Credit> ClientCredits::wait_for_credit(Flow flow, uint64_t byte_count, TimePoint deadline,
                                                           std::function<bool()> has_buffer) {
  Credit credit;
  co_await size_classes_[select_size_class(byte_count)].queue.wait_for_turn(
      flow, byte_count, QueuePosition::kBehindFront, deadline, [&] {
        if (has_buffer()) credit = try_acquire_credit(flow, byte_count);
        return credit != nullptr;
      });
  co_return credit;
}

CommitWindow::Reservation ClientCredits::redeem_credit(Credit credit) {
  const auto [flow, byte_count] = credit.get_deleter();
  const TimePoint now = runtime_.get_time();
  for (Account* account :
       {&flow_accounts_.at(flow.get_hash()), &size_classes_[select_size_class(byte_count)].account}) {
    account->taken_bytes.add_term(now, static_cast<double>(byte_count));
  }
  return size_classes_[select_size_class(byte_count)].window.reserve_bytes(byte_count);
}

void ClientCredits::serve_waiters() {
  for (SizeClass& size_class : size_classes_) size_class.queue.serve_waiters();
}

bool ClientCredits::is_saturated() {
  return std::ranges::any_of(size_classes_, [this](SizeClass& size_class) {
    return !size_class.queue.empty() && !has_class_credit(size_class);
  });
}

uint64_t ClientCredits::get_held_bytes() const {
  uint64_t byte_count = 0;
  for (const SizeClass& size_class : size_classes_) byte_count += size_class.account.held_bytes;
  return byte_count;
}

void ClientCredits::erase_idle_accounts() {
  absl::erase_if(flow_accounts_, [now = runtime_.get_time()](const auto& entry) {
    return entry.second.request_count == 0 && entry.second.taken_bytes.get_value(now) < kFreeBytes;
  });
  max_account_count_ = std::max(2 * flow_accounts_.size(), kMinRetainedAccountCount);
}

}  // namespace wintrail
