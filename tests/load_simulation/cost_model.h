// What work costs in the load simulation. The figures are rounded from profiles of 4-core virtual machines with TLS on
// every link. They are constants, because measured times would make a run irreproducible.
#pragma once

#include "common/time.h"

namespace wintrail {

struct CostModel {
  // Returns the CPU time of `byte_count` bytes at one of the rates below.
  static Duration get_byte_cost(double nanoseconds_per_byte, uint64_t byte_count) {
    return Duration(static_cast<int64_t>(nanoseconds_per_byte * static_cast<double>(byte_count)));
  }

  Duration callback_cost = 1us;
  Duration wake_up_cost = 15us;
  Duration message_cost = 25us;  // At the sender, and again at the receiver.
  Duration request_cost = 60us;  // An HTTP request and its response.
  Duration handshake_cost = 2ms;
  Duration work_item_cost = 50us;
  Duration query_slice_cost = 400us;
  double socket_ns_per_byte = 1;  // In each direction.
  double decode_ns_per_byte = 1.5;
  double seal_ns_per_byte = 2;
  double merge_ns_per_byte = 1.5;

  double link_ns_per_byte = 5;  // 200 MB/s in each direction of a machine.
  Duration link_delay = 1ms;
  Duration disk_delay = 3ms;
  Duration store_delay = 4ms;           // In each direction.
  Duration store_request_time = 300us;  // The store's leader handles one request at a time.
  // The simulated lines compress far better than real ones, so a staged part counts as its rows divided by this.
  uint64_t compression_ratio = 7;
};

}  // namespace wintrail
