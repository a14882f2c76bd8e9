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

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-march=x86-64-v2)
endif()

# See journal/profile-guided-optimization.md. A function that has changed since `make profile` only loses its guidance.
if(WINTRAIL_PROFILE STREQUAL use)
  # Without -pgso=false, the paths that the training rarely took would be optimized for size.
  add_compile_options(-fprofile-use=${PROJECT_SOURCE_DIR}/cmake/wintrail.profdata -Wno-backend-plugin -fno-plt
                      "SHELL:-mllvm -pgso=false" "SHELL:-mllvm -static-func-full-module-prefix=false")
elseif(WINTRAIL_PROFILE STREQUAL generate)
  add_compile_options(-fprofile-generate -fprofile-update=atomic "SHELL:-mllvm -static-func-full-module-prefix=false")
  add_link_options(-fprofile-generate)
endif()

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
