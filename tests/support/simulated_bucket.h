// An object store in memory that all nodes of a simulation share, with the faults of a remote service.
#pragma once

#include <optional>

#include "common/ids.h"
#include "object_store/object_store.h"
#include "runtime/runtime.h"
#include "support/seeded_random.h"

namespace wintrail {

// The probabilities are those of each request.
struct BucketFaults {
  // It fails without an effect.
  double refusal_probability = 0;
  // A write or a deletion fails, and takes effect up to `max_effect_delay` later.
  double lost_reply_probability = 0;
  Duration max_effect_delay{};
  double damaged_read_probability = 0;
  // It succeeds, and stores other bytes, or none, as a wrong endpoint would.
  double damaged_write_probability = 0;
  // Its credentials are bad, so all of its requests fail.
  std::optional<NodeId> denied_node;
  // The first request of each write fails, and takes effect this much later. Its repetition succeeds.
  std::optional<Duration> first_write_delay;
};

// Unlike the objects of parts, these come and go while the cluster runs.
inline bool is_announcement(std::string_view name) { return name.find("/announcements/") != std::string_view::npos; }

class SimulatedBucket {
 public:
  struct Object {
    std::string bytes;
    TimePoint write_time;
  };
  using DeletionObserver = std::function<void(NodeId node, const std::string& name)>;

  // `clock` times late effects.
  SimulatedBucket(Runtime& clock, uint64_t seed) : clock_(clock), random_(seed) {}

  // The bucket must outlive the result.
  std::unique_ptr<ObjectStore> connect_node(NodeId node);

  std::map<std::string, Object> objects;
  BucketFaults faults;
  // Called when a node sends a deletion.
  DeletionObserver on_deletion;
  // Called when a node has sent the bytes of an object.
  std::function<void(NodeId node, const std::string& name)> on_write;
  uint64_t read_count = 0;
  uint64_t read_byte_count = 0;

 private:
  class Connection;

  // Seeds without faults draw nothing.
  bool draw_fault(double probability) { return probability > 0 && random_.draw_bool(probability); }
  void admit_request(NodeId node);
  void apply_change(NodeId node, std::function<void()> change);
  const std::string& get_bytes(NodeId node, const std::string& name);
  // Applies `mask`, rotated at random, to a random byte.
  void flip_bits(std::string& bytes, uint8_t mask);

  Runtime& clock_;
  SeededRandom random_;
};

}  // namespace wintrail
