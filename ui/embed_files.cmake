# Writes OUTPUT, which defines get_ui_files() of src/server/ui_files.h with the contents of FILES.
set(entries "")
foreach(path ${FILES})
  file(READ ${path} content HEX)
  file(SHA1 ${path} digest)
  string(REGEX REPLACE "(..)" "\\\\x\\1" content "${content}")
  string(APPEND entries "      {\"${path}\", \"\\\"${digest}\\\"\", \"${content}\"},\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"server/ui_files.h\"

std::span<const wintrail::UiFile> wintrail::get_ui_files() {
  static constexpr UiFile kFiles[] = {
${entries}  };
  return kFiles;
}
")
