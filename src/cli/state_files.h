// The files that `insert` leaves for its user: batches that it could not store, and long resume keys.
#pragma once

#include <filesystem>
#include <string_view>

namespace wintrail {

// `wintrail` in XDG_STATE_HOME, or in ~/.local/state.
std::filesystem::path get_default_save_directory();

// Creates the directory too. Only the user may read the file, which is durable on return. Throws Failure(kInternal).
void save_file(const std::filesystem::path& path, std::string_view content);

}  // namespace wintrail
