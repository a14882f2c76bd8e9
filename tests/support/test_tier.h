// Tiers parts in memory, without a replica or a log.
#pragma once

#include "support/simulated_bucket.h"
#include "support/simulated_runtime.h"
#include "support/string_file.h"
#include "tier/object_builder.h"
#include "tier/remote_part_file.h"

namespace wintrail {

struct TestTier {
  explicit TestTier(uint64_t cache_bytes = 1 << 20)
      : client(std::make_shared<ObjectClient>(
            ObjectClientOptions{[this](const std::string&) { return bucket.connect_node(NodeId()); }, cache_bytes, 0s},
            [this] { return clock.get_time(); })) {
    client->write_marker({"simulated", "cluster"});
  }

  ObjectPlan upload_part(PartId id, const PartInput& part, const PartSummary& summary,
                         const StubOptions& options = {}) const {
    const std::atomic<bool> is_cancelled = false;
    ObjectPlan plan = plan_object(part, summary, options, is_cancelled);
    plan.object.address = {"simulated", format_object_name("cluster/0", id)};
    client->write_object(plan.object.address, plan.object.byte_count, make_object_source(part, plan, is_cancelled));
    return plan;
  }

  std::unique_ptr<PartInput> make_input(PartId id, uint64_t salt, const ObjectPlan& plan) const {
    return make_remote_input(id, salt, plan.object, client,
                             [stub = plan.stub] { return std::make_unique<StringReadableFile>(stub); });
  }

  SimulatedRuntime clock{1};
  SimulatedBucket bucket{clock, 1};
  std::shared_ptr<ObjectClient> client;
};

}  // namespace wintrail
