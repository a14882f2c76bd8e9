// What the client reads: input files, which may be compressed, and query responses.
#include <sys/mman.h>
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>

#include "cli/batch_reader.h"
#include "cli/line_printer.h"
#include "cli/query_response.h"

namespace wintrail {
namespace {

// The client allocates the window of `zstd --long`, up to 2 GiB, which exceeds the fuzzer's allocation limit.
bool has_long_zstd_window(std::string_view bytes) {
  for (; !bytes.empty(); bytes.remove_prefix(1)) {
    ZSTD_frameHeader header;
    if (ZSTD_getFrameHeader(&header, bytes.data(), bytes.size()) == 0 &&
        header.windowSize > (1ULL << ZSTD_WINDOWLOG_LIMIT_DEFAULT)) {
      return true;
    }
  }
  return false;
}

void read_as_input_file(std::string_view bytes) {
  if (has_long_zstd_window(bytes)) return;
  const FileDescriptor file(memfd_create("input", 0));
  WINTRAIL_CHECK(write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes), "cannot write the input file");
  BatchReader reader(fmt::format("/dev/fd/{}", file.get()), 64);
  int batch_count = 0;
  while (batch_count < 100 && reader.read_batch(1s)) ++batch_count;
}

void check_printed_line(std::string_view json_text) {
  static const LinePrinter printer(OutputFormat::kText, ColorMode::kNever, {"a", "ab"});
  const auto is_control = [](char byte) { return byte >= 0 && byte < ' ' && byte != '\n' && byte != '\t'; };
  WINTRAIL_CHECK(std::ranges::none_of(printer.format_line(json_text), is_control), "printed a control character");
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  std::ignore = wintrail::capture_failure([&] { wintrail::read_as_input_file(text); });
  std::ignore = wintrail::capture_failure([&] { wintrail::parse_line_page(text); });
  std::ignore = wintrail::capture_failure([&] { wintrail::check_printed_line(text); });
  return 0;
}
