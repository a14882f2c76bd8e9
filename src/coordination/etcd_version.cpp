#include "coordination/etcd_version.h"

#include <re2/re2.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

#include "common/file_descriptor.h"
#include "coordination/child_process.h"
#include "coordination/etcd_protocol.h"
#include "disk/posix_file_system.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr const char* kFileName = "etcd_version";
constexpr Duration kStatusTimeout = 1s;

std::optional<int> parse_minor_version(std::string_view text) {
  int minor_version = 0;
  return RE2::PartialMatch(text, R"(\b3\.(\d{1,3})\b)", &minor_version) ? std::optional(minor_version) : std::nullopt;
}

Task<std::optional<int>> read_program_version(Runtime& runtime, std::string program) {
  // In memory, because the disk may be full.
  const FileDescriptor output(memfd_create("etcd-version", MFD_CLOEXEC));
  ChildProcess process({.arguments = {std::move(program), "--version"},
                        .environment = list_environment(),
                        .log_file = fmt::format("/proc/self/fd/{}", output.get())});
  while (!process.poll_exit_status()) co_await sleep_for(runtime, 5ms);
  std::array<char, 1024> text{};
  co_return pread(output.get(), text.data(), text.size() - 1, 0) > 0 ? parse_minor_version(text.data()) : std::nullopt;
}

void check_distance(int own_version, std::optional<int> other_version, std::string_view other_name) {
  if (!other_version || std::abs(own_version - *other_version) <= 1) return;
  throw_failure(
      ErrorCode::kBadRequest,
      "--etcd-program is etcd 3.{}, but {} etcd 3.{}; change every coordinator by one minor version at a time",
      own_version, other_name, *other_version);
}

}  // namespace

Task<> check_etcd_version(Runtime& runtime, HttpClient& http_client, const SupervisorOptions& options, bool has_data) {
  const std::optional<int> version = co_await read_program_version(runtime, options.etcd_program);
  const auto file_system = make_posix_file_system();
  const auto text =
      capture_failure([&] { return read_whole_file(*file_system, options.data_directory + "/" + kFileName); });
  const std::optional<int> disk_version = text && has_data ? parse_minor_version(*text) : std::nullopt;
  if (!version || version == disk_version) co_return;
  check_distance(*version, disk_version, "this data directory is from");
  TaskGroup<Result<boost::json::object>> calls(runtime);
  for (const std::string& endpoint : options.endpoints) {
    calls.spawn_task(etcd::call_member(http_client, endpoint, {etcd::kStatusPath}, kStatusTimeout));
  }
  while (const auto status = co_await calls.wait_for_result()) {
    if (*status)
      check_distance(*version, parse_minor_version(etcd::get_text(**status, "version")), "another member runs");
  }
  // Without the file, the next start asks the other members again.
  std::ignore = capture_failure(
      [&] { replace_file(*file_system, options.data_directory, kFileName, fmt::format("3.{}\n", *version)); });
}

}  // namespace wintrail
