// Checks part files against their logged checksums, and quarantines the damaged ones so that they are fetched again.
#pragma once

#include <functional>
#include <set>

#include "replica/parts/part_set.h"

namespace wintrail {

class PartVerifier {
 public:
  // Awaited before each read, with its size.
  using ReadPacer = std::function<Task<>(uint64_t byte_count)>;

  PartVerifier(NodeContext& context, PartSet& parts) : context_(context), parts_(parts) {}

  // Verifies a held logged part in the background.
  void report_suspect_part(PartId id);
  // The same for a part that a peer could not fetch. A damaged merge result that is not logged yet is discarded.
  void report_suspect_file(const LoggedPart& part);
  // Verifies a held logged part, and quarantines it on a failure.
  Task<> verify_held_part(PartId id, ReadPacer pacer = {});
  // Reads the parts that had a read error again, and releases the intact ones. Fails while such an error may still
  // pass.
  Task<Status> recheck_unreadable_parts();
  Task<Status> verify_file(VisiblePart part, ReadPacer pacer = {});

 private:
  Task<> verify_suspect_part(PartId id);
  Task<> verify_unlogged_part(VisiblePart part);

  NodeContext& context_;
  PartSet& parts_;
  std::set<PartId> suspects_;
  TaskScope tasks_;
};

}  // namespace wintrail
