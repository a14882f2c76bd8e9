set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  ${CCACHE})
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_compile_definitions(SPDLOG_COMPILED_LIB SPDLOG_SHARED_LIB SPDLOG_FMT_EXTERNAL FMT_SHARED
                        WINTRAIL_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=lld-19 -Wl,--as-needed)

if(WINTRAIL_SANITIZERS)
  add_compile_options(-fsanitize=${WINTRAIL_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${WINTRAIL_SANITIZERS})
  set(WINTRAIL_ALLOCATOR "")
else()
  set(WINTRAIL_ALLOCATOR jemalloc)
endif()
if(WINTRAIL_FUZZ)
  add_compile_definitions(FUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
