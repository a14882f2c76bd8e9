// Where backups and tiered parts are kept. Thread-safe and blocking. Every method throws Failure: kNotFound for a
// missing object, and kUnreachable for any failure that another attempt may cure.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// Returns the next bytes of an object, at least one. It is not called after the last byte.
using ChunkSource = std::function<std::string()>;
using ChunkSink = std::function<void(std::string_view)>;
// From the name of an object to its byte count.
using ObjectSizes = std::map<std::string, uint64_t>;

// An object's name is "<directory>/<file>".
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // The same from any working directory.
  virtual std::string get_location() const = 0;
  // A listing may take many requests, so the store itself retries each of them for `retry_timeout`.
  virtual ObjectSizes list_objects(const std::string& directory, Duration retry_timeout) = 0;
  // The same without the objects of an archive storage class, which a read may refuse.
  virtual ObjectSizes list_unarchived_objects(const std::string& directory, Duration retry_timeout) {
    return list_objects(directory, retry_timeout);
  }
  virtual uint64_t get_object_size(const std::string& name, Duration retry_timeout) = 0;
  // Atomic and durable. Nothing changes if `source` throws. The store retries each of its requests for `retry_timeout`,
  // and then throws kTimeout.
  virtual void write_object(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                            Duration retry_timeout) = 0;
  // Like write_object, but it returns false and changes nothing if the object exists, even from an attempt whose
  // response was lost. A store without conditional writes throws kUnsupported, or overwrites the object.
  virtual bool create_object(const std::string& name, std::string_view bytes, Duration retry_timeout) = 0;
  // Passes the bytes from `offset` on, which must be 0 or below the size. It may end early without a failure, because
  // an HTTP response without a length that is cut looks complete.
  virtual void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) = 0;
  // Returns exactly `byte_count` bytes, which must be above 0, with one request. A server that sends nothing for
  // `stall_timeout` fails it.
  virtual std::string read_range(const std::string& name, uint64_t offset, uint64_t byte_count,
                                 Duration stall_timeout) = 0;
  // Does nothing if the object is missing.
  virtual void remove_object(const std::string& name) = 0;
  // Removes the bytes that interrupted writes of `name` have left. The object itself stays.
  virtual void abort_writes(const std::string& /*name*/) {}
  // Counts the requests of writes that have failed. Each may still take effect, even after its repetition has
  // succeeded.
  virtual uint64_t get_failed_write_count() const { return 0; }
  // Bounds the speed of each later write. Call it before the store is shared.
  virtual void limit_write_rate(uint64_t /*bytes_per_second*/) {}
  // Makes running and later requests fail with kCancelled within a few seconds, where the store can.
  virtual void cancel_requests() {}
};

std::unique_ptr<ObjectStore> make_directory_store(const std::string& path);
// Returns the DNS suffix of the AWS partition that has `region`.
std::string_view get_aws_domain(std::string_view region);
// Takes the endpoint, region and credentials from the AWS_ environment variables.
std::unique_ptr<ObjectStore> make_s3_store(const std::string& bucket, const std::string& prefix);
// `location` is a directory, file:///DIRECTORY or s3://BUCKET[/PREFIX].
std::unique_ptr<ObjectStore> open_object_store(const std::string& location);

}  // namespace wintrail
