// Limits the polls of tails that a node runs at a time. One tenant may use every slot, but yields to any tenant that
// has fewer. For the event loop thread.
#pragma once

#include <list>
#include <map>

#include "query/requests.h"
#include "query/shard/shard_server.h"

namespace wintrail {

class TailSlots {
 public:
  explicit TailSlots(QueryContext& context) : context_(context) {}

  // Yields kOverloaded if `poll` gets no slot, or loses it.
  Task<Result<TailResult>> run_poll(std::string tenant, Task<Result<TailResult>> poll);

 private:
  // Its first result is the poll's.
  using Poll = TaskGroup<Result<TailResult>>;

  // Ends a poll of the tenant that has the most, unless that would leave it fewer than `tenant`.
  bool free_slot(const std::string& tenant);
  void remove_poll(const std::string& tenant, Poll* poll);
  Task<Result<TailResult>> refuse_poll();

  QueryContext& context_;
  std::map<std::string, std::list<Poll*>> polls_;  // No list is empty.
};

}  // namespace wintrail
