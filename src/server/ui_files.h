// The files of ui/, which ui/embed_files.cmake compiles into the binary.
#pragma once

#include <span>
#include <string_view>

namespace wintrail {

struct UiFile {
  std::string_view path;        // Relative to ui/.
  std::string_view entity_tag;  // A quoted digest of `content`.
  std::string_view content;
};

std::span<const UiFile> get_ui_files();

}  // namespace wintrail
