// `wintrail admin backup`, `list-backups` and `verify-backup`, as docs/backup.md describes them. All throw Failure.
#pragma once

#include <optional>

#include "backup/transfer.h"
#include "cli/api_client.h"
#include "cli/commands.h"

namespace wintrail {

struct BackupCommandOptions {
  std::string location;
  TransferOptions transfer{.bytes_per_second = 200'000'000};
  bool verifies_reused_files = false;
  std::optional<uint32_t> kept_count;
  bool is_confirmed = false;
  std::optional<uint32_t> backup_number;
  bool prints_json = false;
};

ExitCode run_backup(const ConnectionOptions& connection, const BackupCommandOptions& options);
ExitCode run_list_backups(const BackupCommandOptions& options);
ExitCode run_verify_backup(const BackupCommandOptions& options);

// Returns `options` with a report of the progress on standard error.
TransferOptions add_progress_report(TransferOptions options, std::string activity);

}  // namespace wintrail
