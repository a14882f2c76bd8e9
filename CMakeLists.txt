cmake_minimum_required(VERSION 3.25)
project(wintrail VERSION 0.5.0 LANGUAGES CXX)

# Sanitizers report memory errors, undefined behaviour and data races. They are off because they make the programs
# several times slower. Use the presets asan and tsan before each release. See journal/sanitizers-and-fuzzers.md.
set(WINTRAIL_SANITIZERS "" CACHE STRING "Value of -fsanitize; empty for none")
# Fuzzers find inputs that break a parser. This is off because such a build skips the checksums of parts, so it must
# never be deployed. Use the preset fuzz after a change to a parser. See journal/sanitizers-and-fuzzers.md.
option(WINTRAIL_FUZZ "Build the libFuzzer targets instead of the other tests" OFF)
# `generate` records the execution counts that `use` reads. It is off because the counters slow every branch, and only
# `make profile` needs it. See journal/profile-guided-optimization.md.
set(WINTRAIL_PROFILE use CACHE STRING "Profile-guided optimization: use, generate or none")
option(BUILD_TESTING "Build the tests" ON)

include(cmake/toolchain.cmake)
include(cmake/targets.cmake)

# A module may depend only on the modules before it.
wintrail_add_module(common fmt spdlog simdjson xxhash absl_hash absl_city absl_low_level_hash absl_raw_hash_set absl_strings
                    absl_time absl_time_zone absl_throw_delegate absl_raw_logging_internal pthread)
set_source_files_properties(src/common/uninitialized_string.cpp PROPERTIES COMPILE_OPTIONS -std=c++23)
wintrail_add_module(runtime wintrail_common)
wintrail_add_module(disk wintrail_common)
wintrail_add_module(net wintrail_runtime ssl crypto)
# Only for x86-64. It is linked statically, which takes just the one cipher from it.
find_library(IPSEC_MB_LIBRARY libIPSec_MB.a)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(wintrail_net PUBLIC ${IPSEC_MB_LIBRARY})
  set_source_files_properties(src/net/gcm_provider.cpp PROPERTIES COMPILE_DEFINITIONS WINTRAIL_HAS_IPSEC_MB)
endif()
# The shared library does not export the hooks that query/pipeline/regex_limits.cpp sets.
find_library(RE2_LIBRARY libre2.a REQUIRED)
wintrail_add_module(http wintrail_net ${RE2_LIBRARY} boost_url boost_json)
wintrail_add_module(object_store wintrail_disk curl crypto ${RE2_LIBRARY} boost_url)
wintrail_add_module(part wintrail_disk zstd lz4 hwy ${RE2_LIBRARY})
wintrail_add_module(rpc wintrail_net wintrail_part)
wintrail_add_module(tier wintrail_part wintrail_object_store)
wintrail_add_module(shard_state wintrail_tier)
wintrail_add_module(coordination wintrail_shard_state wintrail_http wintrail_rpc)
wintrail_add_module(flow_control wintrail_coordination)
wintrail_add_module(replica wintrail_flow_control)
wintrail_add_module(recovery wintrail_replica)
wintrail_add_module(ingest wintrail_flow_control deflate z snappy)
wintrail_add_module(query wintrail_replica hwy_contrib boost_json)
wintrail_add_module(deletion wintrail_query)
wintrail_add_module(rules wintrail_query snappy yaml)
wintrail_add_module(backup wintrail_replica)
wintrail_add_module(server wintrail_recovery wintrail_ingest wintrail_deletion wintrail_rules prometheus-cpp-core)
wintrail_add_module(cli wintrail_backup wintrail_server)

wintrail_add_optional_subdirectories(src/main ui tools/bench tools/microbench tools/scale packaging)
if(BUILD_TESTING)
  enable_testing()
  add_subdirectory(tests)
endif()
