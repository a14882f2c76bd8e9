// Recognises the retry of a batch that an earlier release decoded into other rows. For the event loop thread.
#pragma once

#include "flow_control/node_environment.h"
#include "ingest/batch_decoder.h"

namespace wintrail {

// Yields the first of batch.former_decodings of which a shard has stored a piece, or else `batch` without them.
// `router` is the one that they were decoded with.
Task<Result<DecodedBatch>> select_decoding(NodeEnvironment environment, ShardRouter router, DecodedBatch batch);

}  // namespace wintrail
