// What the client reads: input files, which may be compressed, and query responses.
#include <absl/cleanup/cleanup.h>
#include <sanitizer/allocator_interface.h>
#include <sys/mman.h>
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>

#include "cli/batch_reader.h"
#include "cli/line_printer.h"
#include "cli/query_response.h"

namespace wintrail {
namespace {

// libFuzzer's own limit cannot vary with the input, so scripts/fuzz raises it for this target.
constexpr uint64_t kMaxAllocationBytes = 256 << 20;
thread_local uint64_t zstd_buffer_bytes = 0;

// The client allocates the window of `zstd --long`, up to 2 GiB, and a few blocks.
uint64_t measure_zstd_buffer(std::string_view bytes) {
  uint64_t window_bytes = 0;
  for (; !bytes.empty(); bytes.remove_prefix(1)) {
    ZSTD_frameHeader header;
    if (ZSTD_getFrameHeader(&header, bytes.data(), bytes.size()) == 0)
      window_bytes = std::max<uint64_t>(window_bytes, header.windowSize);
  }
  return std::min(window_bytes, uint64_t{2} << 30) + (1 << 20);
}

void read_as_input_file(std::string_view bytes) {
  zstd_buffer_bytes = measure_zstd_buffer(bytes);
  const absl::Cleanup restore_limit = [] { zstd_buffer_bytes = 0; };
  const FileDescriptor file(memfd_create("input", 0));
  WINTRAIL_CHECK(write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes), "cannot write the input file");
  BatchReader reader(fmt::format("/dev/fd/{}", file.get()), {.max_bytes = 64});
  int batch_count = 0;
  while (batch_count < 100 && reader.read_batch(1s)) ++batch_count;
}

void check_printed_line(std::string_view json_text) {
  static const LinePrinter printer(OutputFormat::kText, ColorMode::kNever, {"a", "ab"});
  const auto is_control = [](char byte) { return byte >= 0 && byte < ' ' && byte != '\n' && byte != '\t'; };
  WINTRAIL_CHECK(std::ranges::none_of(printer.format_line(json_text), is_control), "printed a control character");
}

void check_allocation(const volatile void* /*address*/, size_t byte_count) {
  WINTRAIL_CHECK(byte_count < std::max(kMaxAllocationBytes, zstd_buffer_bytes), "an allocation exceeds the limit");
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  WINTRAIL_CHECK(__sanitizer_install_malloc_and_free_hooks(wintrail::check_allocation, [](const volatile void*) {}) > 0,
                 "cannot install the allocation hook");
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  std::ignore = wintrail::capture_failure([&] { wintrail::read_as_input_file(text); });
  std::ignore = wintrail::capture_failure([&] { wintrail::parse_line_page(text); });
  std::ignore = wintrail::capture_failure([&] { wintrail::check_printed_line(text); });
  return 0;
}
