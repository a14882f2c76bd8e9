// The input is the value of a shard's head, of its first log entry and of its genesis record in the store.
#include "common/checksum.h"
#include "coordination/log_store.h"
#include "support/simulated_store.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  const std::string value(reinterpret_cast<const char*>(data), size);
  SimulatedRuntime runtime;
  SimulatedStore store(runtime);
  const LogStore log(store, ShardId(0));
  store.restore_image({{"head/000000", value}, {"genesis/000000", value}});
  const auto head = runtime.run_task(log.read_head(0s));
  WINTRAIL_CHECK(!head || head->has_value(), "a stored head was read as missing");
  std::ignore = runtime.run_task(log.read_genesis(std::make_shared<const ClusterMap>()));
  store.restore_image({{"head/000000", "1 1 1 1"}, {fmt::format("log/000000/{:020}", 1), value}});
  const auto slice = runtime.run_task(log.read_entries_after(Position(0)));
  WINTRAIL_CHECK(slice && slice->is_damaged, "an entry that the head does not confirm was accepted");
  const std::string matching_head = fmt::format("1 1 1 {}", compute_checksum(value));
  store.restore_image({{"head/000000", matching_head}, {fmt::format("log/000000/{:020}", 1), value}});
  const auto verified = runtime.run_task(log.read_entries_after(Position(0)));
  WINTRAIL_CHECK(!verified || verified->is_damaged || verified->entries.size() == 1, "a stored entry was skipped");
  return 0;
}
