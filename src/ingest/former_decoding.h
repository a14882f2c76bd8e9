// Recognises the retry of a batch that an earlier release decoded into other rows, or stored under another key.
#pragma once

#include "flow_control/node_environment.h"
#include "ingest/batch_decoder.h"

namespace wintrail {

// For two decodings of one body with the same content_hash. True if `former` may be completed once a shard has a piece
// of it: either no piece of `other` has such a key, or each is one piece with the whole body.
bool is_safe_to_complete(const ShardRouter& router, const DecodedBatch& former, const DecodedBatch& other);

// For the event loop thread. Yields the first of batch.former_decodings of which a shard has stored a piece, or else
// `batch` without them. `router` is the one that they were decoded with.
Task<Result<DecodedBatch>> select_decoding(NodeEnvironment environment, ShardRouter router, DecodedBatch batch);

}  // namespace wintrail
