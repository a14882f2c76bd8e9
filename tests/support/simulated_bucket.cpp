#include "support/simulated_bucket.h"

#include "common/result.h"

namespace wintrail {

class SimulatedBucket::Connection final : public ObjectStore {
 public:
  Connection(SimulatedBucket& bucket, NodeId node) : bucket_(bucket), node_(node) {}

  std::string get_location() const override { return "simulated"; }

  ObjectSizes list_objects(const std::string& directory, Duration /*retry_timeout*/) override {
    bucket_.admit_request(node_);
    ObjectSizes sizes;
    for (const auto& [name, object] : bucket_.objects) {
      if (name.starts_with(directory + "/")) sizes[name] = object.bytes.size();
    }
    return sizes;
  }

  uint64_t get_object_size(const std::string& name, Duration /*retry_timeout*/) override {
    return bucket_.get_bytes(node_, name).size();
  }

  void write_object(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                    Duration /*retry_timeout*/) override {
    std::string bytes;
    while (bytes.size() < byte_count) bytes += source();
    WINTRAIL_CHECK(bytes.size() == byte_count, "{} has {} bytes; expected {}", name, bytes.size(), byte_count);
    if (bucket_.on_write) bucket_.on_write(node_, name);
    if (bucket_.draw_fault(bucket_.faults.damaged_write_probability)) {
      if (bucket_.draw_fault(0.5)) return;
      // Two adjacent bits, so that a read that flips one cannot return the intended bytes.
      bucket_.flip_bits(bytes, 0b11);
    }
    const auto store_object = [&bucket = bucket_, name, bytes] {
      bucket.objects[name] = {bytes, bucket.clock_.get_time()};
    };
    if (const std::optional<Duration> delay = bucket_.faults.first_write_delay) {
      ++failed_write_count_;
      bucket_.clock_.schedule_timer(bucket_.clock_.get_time() + *delay, store_object);
    }
    bucket_.apply_change(node_, store_object);
  }

  uint64_t get_failed_write_count() const override { return failed_write_count_; }

  bool create_object(const std::string& /*name*/, std::string_view /*bytes*/, Duration /*retry_timeout*/) override {
    throw_failure(ErrorCode::kUnsupported, "the bucket has no conditional writes");
  }

  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    sink(read_range(name, offset, get_object_size(name, 0s) - offset, 0s));
  }

  std::string read_range(const std::string& name, uint64_t offset, uint64_t byte_count,
                         Duration /*stall_timeout*/) override {
    ++bucket_.read_count;
    const std::string& stored = bucket_.get_bytes(node_, name);
    if (offset > stored.size() || byte_count > stored.size() - offset)
      throw_failure(ErrorCode::kCorrupt, "{} ends before {} bytes at offset {}", name, byte_count, offset);
    std::string bytes = stored.substr(offset, byte_count);
    bucket_.read_byte_count += byte_count;
    if (bucket_.draw_fault(bucket_.faults.damaged_read_probability)) bucket_.flip_bits(bytes, 0b1);
    return bytes;
  }

  void remove_object(const std::string& name) override {
    if (bucket_.on_deletion) bucket_.on_deletion(node_, name);
    bucket_.apply_change(node_, [&bucket = bucket_, name] { bucket.objects.erase(name); });
  }

 private:
  SimulatedBucket& bucket_;
  NodeId node_;
  uint64_t failed_write_count_ = 0;
};

std::unique_ptr<ObjectStore> SimulatedBucket::connect_node(NodeId node) {
  return std::make_unique<Connection>(*this, node);
}

void SimulatedBucket::admit_request(NodeId node) {
  if (node == faults.denied_node) throw_failure(ErrorCode::kBadRequest, "the bucket denies access to node {}", node);
  if (draw_fault(faults.refusal_probability)) throw_failure(ErrorCode::kUnreachable, "the bucket refused the request");
}

void SimulatedBucket::apply_change(NodeId node, std::function<void()> change) {
  admit_request(node);
  if (!draw_fault(faults.lost_reply_probability)) return change();
  clock_.schedule_timer(clock_.get_time() + random_.draw_duration(0s, faults.max_effect_delay), std::move(change));
  throw_failure(ErrorCode::kTimeout, "the bucket did not reply");
}

const std::string& SimulatedBucket::get_bytes(NodeId node, const std::string& name) {
  admit_request(node);
  if (!objects.contains(name)) throw_failure(ErrorCode::kNotFound, "{} is missing", name);
  return objects.at(name).bytes;
}

void SimulatedBucket::flip_bits(std::string& bytes, uint8_t mask) {
  char& byte = bytes[random_.draw_index(bytes.size())];
  byte = static_cast<char>(byte ^ std::rotl(mask, static_cast<int>(random_.draw_index(8))));
}

}  // namespace wintrail
