#pragma once

#include "bench/load_context.h"

namespace wintrail::bench {

// Reads part counts and sizes from GET /api/v1/status. Yields std::nullopt if there is no usable answer.
Task<std::optional<StorageSample>> take_storage_sample(GatewayPool& gateways);

}  // namespace wintrail::bench
