// The part of the fold that concerns objects. An object is pending, a target part's, a lost part's or obsolete, in this
// order. One that leaves the state in any other way is never deleted.
#pragma once

#include "shard_state/shard_state.h"

namespace wintrail {

// Describes the stub that replaces `source`, whose checksum and size are those of `stub_bytes`.
LoggedPart describe_stub_part(const LoggedPart& source, PartId id, RemoteObject object, std::string_view stub_bytes);
// The inverse. A masked part keeps its id, by which its mask file refers to it.
LoggedPart describe_source_part(const LoggedPart& stub);

// True if the upload's source is a local, unmasked target part.
bool is_valid_upload(const ShardState& state, const PendingUpload& upload);
// True if `stub` is the result of the pending upload.
bool is_valid_stub(const ShardState& state, const LoggedPart& stub);

// Call these before and after the rest of apply_entry.
void release_removed_objects(ShardState& state, const EncodedEntry& encoded);
void update_pending_upload(ShardState& state, const EncodedEntry& encoded);

void apply_announcement(TierState& tier, const EncodedEntry& encoded);

}  // namespace wintrail
