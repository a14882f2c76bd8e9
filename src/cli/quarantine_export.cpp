// `wintrail admin export-quarantine`.
#include <map>

#include "cli/client_actions.h"
#include "disk/posix_file_system.h"
#include "part/service_key.h"
#include "query/shard/line_renderer.h"
#include "recovery/block_quarantine.h"
#include "server/access_control.h"

namespace wintrail {

ExitCode run_export_quarantine(const std::vector<std::string>& paths, const std::string& tenant) {
  const std::unique_ptr<FileSystem> file_system = make_posix_file_system();
  const LineRenderer renderer(LineFormat::kNative, /*defers_escapes=*/false);
  std::map<std::string, uint64_t> omitted_line_counts;
  const auto get_tenant_name = [](const Row& row) {
    const std::string_view name = get_key_tenant(row.service);
    return name.empty() ? kDefaultTenantName : name;
  };
  const std::string_view tenant_name = tenant.empty() ? kDefaultTenantName : tenant;
  LogLine line;
  bool has_failed = false;
  for (const std::string& path : paths) {
    std::string output;
    const auto append_row = [&](const Row& row) {
      if (const std::string_view row_tenant = get_tenant_name(row); row_tenant != tenant_name) {
        ++omitted_line_counts[std::string(row_tenant)];
        return;
      }
      line.load_row(row);
      renderer.append_text(output, line, {.timestamp_ns = row.timestamp_ns});
      output += '\n';
    };
    const Status status = capture_failure([&] { visit_file_lines(*file_system, path, append_row); });
    write_output(output);
    if (!status) fmt::print(stderr, "wintrail: {} was not exported completely: {}\n", path, status.get_error().message);
    has_failed |= !status;
  }
  for (const auto& [name, count] : omitted_line_counts) {
    fmt::print(stderr, "wintrail: {} more lines need --tenant '{}'\n", count, name);
  }
  return has_failed ? ExitCode::kUsage : ExitCode::kSuccess;
}

}  // namespace wintrail
