// Lines that describe a served request, with the fields that engineers filter and group by in an incident.
#pragma once

#include <string>

#include "bench/batch.h"
#include "bench/random.h"

namespace wintrail::bench {

// The customer whose requests the ledger lists. About one request in 3,000 is this customer's.
inline constexpr std::string_view kTrackedCustomer = "cus_100002";

// Returns the route's index in RequestFacts, or kRouteCount if it has none.
size_t find_route_index(std::string_view route);

class RequestLine {
 public:
  RequestLine(uint64_t schema_seed, Random& random);

  Level get_level() const;
  RequestFacts get_facts(RequestFormat format) const;
  // Unescaped. With kFields, the values are not in the message.
  void append_message(std::string& output, RequestFormat format) const;
  // Appends JSON members or logfmt pairs, each after its separator.
  void append_values(std::string& output, RequestFormat format) const;

 private:
  std::string_view noun_;
  uint8_t route_index_;
  uint16_t status_;
  uint32_t duration_ms_;
  uint32_t customer_;
  uint32_t byte_count_;
  uint64_t request_id_;
};

}  // namespace wintrail::bench
