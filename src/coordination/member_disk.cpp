#include "coordination/member_disk.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/encoding.h"
#include "coordination/etcd_command.h"
#include "coordination/etcd_membership.h"
#include "disk/posix_file_system.h"

namespace wintrail {
namespace {

constexpr const char* kMarkerFileName = "marker";

struct ChecksummedMarker {
  std::string bytes;
  uint64_t checksum = 0;
};

Task<Result<TransactionResult>> execute_on_markers(HttpClient& http_client, std::string endpoint,
                                                   Transaction transaction) {
  return etcd::execute_on_member(http_client, std::move(endpoint), std::string(kMarkerKeyPrefix),
                                 std::move(transaction), etcd::kMembershipTimeout);
}

}  // namespace

std::string encode_marker(const MemberMarker& marker) {
  const std::string bytes = encode_value(marker);
  return encode_value(ChecksummedMarker{bytes, compute_checksum(bytes)});
}

MemberMarker decode_marker(std::string_view bytes) {
  const auto checksummed = decode_value<ChecksummedMarker>(bytes);
  if (compute_checksum(checksummed.bytes) != checksummed.checksum) {
    throw_failure(ErrorCode::kCorrupt, "the coordinator marker does not match its checksum");
  }
  return decode_value<MemberMarker>(checksummed.bytes);
}

MemberDisk::MemberDisk(HttpClient& http_client, const SupervisorOptions& options)
    : http_client_(http_client),
      options_(options),
      file_system_(make_posix_file_system()),
      marker_{.cluster_id = options.cluster_id, .name = options.name} {
  file_system_->create_directories(options_.data_directory);
  directory_lock_ = lock_directory(options_.data_directory);
  const auto marker = capture_failure([this] {
    return decode_marker(read_whole_file(*file_system_, options_.data_directory + "/" + kMarkerFileName));
  });
  if (!marker) {
    suspicion_ = "its marker is missing or damaged";
    return;
  }
  if (marker->cluster_id != options_.cluster_id || marker->name != options_.name) {
    throw_failure(ErrorCode::kBadRequest, "{} belongs to {} of cluster {:016x}, not to {} of cluster {:016x}",
                  options_.data_directory, marker->name, marker->cluster_id, options_.name, options_.cluster_id);
  }
  marker_ = *marker;
}

bool MemberDisk::has_write_ahead_log() const {
  try {
    return std::ranges::any_of(file_system_->list_directory(get_wal_directory(options_)),
                               [](const DirectoryEntry& entry) { return entry.name.ends_with(".wal"); });
  } catch (const Failure& failure) {
    if (failure.get_error().code != ErrorCode::kNotFound) throw;
    return false;
  }
}

bool MemberDisk::is_replaced(const StoredMarker& stored) const {
  if (options_.generation != stored.generation) return options_.generation < stored.generation;
  // Earlier releases and edited files raise no generation. A replacement has an empty disk, or the member's own.
  return has_write_ahead_log() && has_advanced_marker() && marker_.sequence < stored.sequence;
}

void MemberDisk::erase_disk(uint64_t stored_sequence) {
  // The rename makes the erasure atomic: a crash must not leave part of a log that etcd would start on.
  const std::string discarded_directory = options_.data_directory + "/discarded";
  file_system_->create_directories(get_etcd_directory(options_));
  file_system_->remove_path(discarded_directory);
  file_system_->rename_file(get_etcd_directory(options_), discarded_directory);
  marker_.sequence = stored_sequence;
  written_marker_.reset();
  save_marker();
  file_system_->remove_path(discarded_directory);
  suspicion_.clear();
}

Task<StoredMarker> MemberDisk::read_stored_marker(std::string endpoint) {
  const TransactionResult result = *co_await execute_on_markers(http_client_, endpoint, {.reads = {{"", "\xff"}}});
  StoredMarker stored;
  for (const auto& [name, value] : result.reads[0]) {
    const MemberMarker marker = decode_marker(value);
    if (marker.cluster_id != options_.cluster_id) {
      throw_failure(ErrorCode::kConflict, "the store at --store-endpoints belongs to cluster {:016x}",
                    marker.cluster_id);
    }
    stored.is_store_identified = true;
    if (name == options_.name) stored = {value, marker.sequence, true, marker.generation};
  }
  co_return stored;
}

Task<bool> MemberDisk::advance_marker(std::string endpoint) {
  std::optional<StoredMarker> stored = std::exchange(written_marker_, std::nullopt);
  if (!stored) stored = co_await read_stored_marker(endpoint);
  marker_.sequence = stored->sequence + 1;
  marker_.generation = options_.generation;
  save_marker();
  const std::string value = encode_marker(marker_);
  const Result<TransactionResult> result = co_await execute_on_markers(
      http_client_, endpoint, {.comparisons = {{options_.name, stored->value}}, .puts = {{options_.name, value}}});
  if (!result && result.get_error().code == ErrorCode::kDiskFull) co_return false;
  if (!result->is_applied) throw_failure(ErrorCode::kConflict, "the store's marker is not at {}", stored->sequence);
  written_marker_ = {value, marker_.sequence, true, marker_.generation};
  co_return true;
}

Task<> MemberDisk::verify_disk(std::string endpoint) {
  written_marker_.reset();
  const StoredMarker stored = co_await read_stored_marker(endpoint);
  const auto members = co_await etcd::list_members(http_client_, endpoint);
  if (marker_.sequence != stored.sequence && marker_.sequence != stored.sequence + 1) {
    suspicion_ = fmt::format("its marker is at {} and the store's at {}", marker_.sequence, stored.sequence);
  } else if (std::ranges::count(members, options_.get_peer_url(), &etcd::MemberRecord::peer_url) == 0) {
    suspicion_ = fmt::format("the store has no member at {}", options_.get_peer_url());
  }
}

void MemberDisk::save_marker() {
  replace_file(*file_system_, options_.data_directory, kMarkerFileName, encode_marker(marker_));
}

}  // namespace wintrail
