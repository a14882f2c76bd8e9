// Reads tiered parts through hostile stubs. The input is a list of edits to a valid stub; fuzzing builds skip the
// checksums of sections, so the edits reach its tables.
#include <fuzzer/FuzzedDataProvider.h>

#include "support/part_model.h"
#include "support/test_tier.h"
#include "tier/remote_read_scope.h"

namespace wintrail::part_model {
namespace {

// One granule is copyable, which gives the id index two segments and the object an id table.
BuiltPart make_sample() {
  Rows rows;
  for (int64_t index = 0; index < 9000; ++index) {
    rows.push_back({index, index < 8192 ? "large" : fmt::format("small-{}", index % 2), "info",
                    fmt::format("request {:x}", (index + 1) * uint64_t{0x9e3779b97f4a7c15})});
  }
  for (int64_t index = 0; index < 5000; ++index) rows.push_back({index, fmt::format("other-{}", index % 9), "info"});
  return merge_in_memory(std::vector{build_block(rows)});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const BuiltPart part = make_sample();
  static const TestTier tier(/*cache_bytes=*/0);
  static const ObjectPlan valid_plan = tier.upload_part(PartId(1), *make_part_input(part.bytes), part.summary);
  FuzzedDataProvider input(data, size);
  const auto offset = input.ConsumeIntegralInRange<size_t>(0, part.bytes.size());
  const auto byte_count = input.ConsumeIntegralInRange<size_t>(0, part.bytes.size() - offset);
  std::string stub(valid_plan.stub.get_view());
  for (int edit = 0; edit < 6 && input.remaining_bytes() > 0; ++edit) {
    const auto edit_offset = input.ConsumeIntegralInRange<size_t>(0, stub.size() - 1);
    const std::string text = input.ConsumeBytesAsString(input.ConsumeIntegralInRange<size_t>(1, 8));
    stub.replace(edit_offset, text.size(), text);
  }
  const RemoteReadScope scope;
  const auto bytes = capture_failure([&] {
    return tier.make_input(PartId(1), part.summary.salt, {valid_plan.object, SharedBytes(stub)})
        ->read_range(offset, byte_count);
  });
  WINTRAIL_CHECK(bytes || bytes.get_error().code == ErrorCode::kCorrupt ||
                     bytes.get_error().code == ErrorCode::kUnsupported ||
                     bytes.get_error().code == ErrorCode::kObjectLost,
                 "unexpected failure: {}", bytes.get_error().message);
  WINTRAIL_CHECK(
      stub != valid_plan.stub.get_view() || bytes->get_view() == part.bytes.get_view().substr(offset, byte_count),
      "{} bytes at offset {} differ from the part's", byte_count, offset);
  return 0;
}

}  // namespace wintrail::part_model
