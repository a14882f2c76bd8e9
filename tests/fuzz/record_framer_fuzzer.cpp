// Every division of an input into chunks gives the same records.
#include "ingest/binary_format.h"
#include "support/framing_check.h"
#include "support/seeded_random.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  std::ignore = find_binary_format(input);
  SeededRandom random(size);
  for (const InputFormat format : {InputFormat::kAuto, InputFormat::kText, InputFormat::kJson}) {
    const FramedInput whole = frame_chunks(input, format, [&] { return size; });
    const FramedInput divided = frame_chunks(input, format, [&] { return random.draw_index(8 + (size / 32)); });
    WINTRAIL_CHECK(whole == divided, "the records depend on the chunks");
  }
  return 0;
}
