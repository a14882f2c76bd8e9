# Embeds the web UI in the server. The files are served as they are written, so the build needs no npm.
file(GLOB_RECURSE ui_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.html *.css *.js *.svg)
add_custom_command(
  OUTPUT ui_files.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${ui_files}" -DOUTPUT=${CMAKE_CURRENT_BINARY_DIR}/ui_files.cpp -P embed_files.cmake
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS embed_files.cmake ${ui_files}
  VERBATIM)
add_library(wintrail_ui STATIC ${CMAKE_CURRENT_BINARY_DIR}/ui_files.cpp)
target_include_directories(wintrail_ui PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(wintrail_server PUBLIC wintrail_ui)
