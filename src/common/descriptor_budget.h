// Divides the open file limit among client connections, cached part files and everything else.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace wintrail {

class DescriptorBudget {
 public:
  explicit DescriptorBudget(size_t max_connection_count) {
    rlimit open_files{};
    getrlimit(RLIMIT_NOFILE, &open_files);
    file_limit_ = open_files.rlim_cur;
    connection_limit_ = std::min(max_connection_count, file_limit_ / 4 * 3);
  }

  size_t get_connection_limit() const { return connection_limit_; }
  // Further connections, for hosts that have few.
  size_t get_reserve_count() const { return connection_limit_ / 8; }
  // Further connections, which are being refused.
  size_t get_refusal_count() const { return (connection_limit_ / 16) + 16; }

  // Leaves as many for logs, peers, merges and new parts.
  size_t get_cached_file_limit() const {
    const size_t client_count = connection_limit_ + get_reserve_count() + get_refusal_count();
    return std::min(get_open_part_limit(), (file_limit_ - std::min(file_limit_, client_count)) / 2);
  }
  // Further files stay open on half of the descriptors that the connections are not using, up to the second limit.
  size_t get_spare_count(size_t connection_count) const {
    return std::min(get_open_part_limit() - get_cached_file_limit(),
                    (connection_limit_ - std::min(connection_limit_, connection_count)) / 2);
  }
  size_t get_open_part_limit() const { return file_limit_ / 4; }
  // Connections to the peer port that have not identified themselves yet.
  size_t get_peer_handshake_limit() const { return std::max<size_t>(get_cached_file_limit() / 4, 8); }

 private:
  size_t file_limit_ = 0;
  size_t connection_limit_ = 0;
};

}  // namespace wintrail
