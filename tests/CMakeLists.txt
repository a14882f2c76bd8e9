include_directories(${CMAKE_CURRENT_SOURCE_DIR})

# The simulated runtime, disk, network and store, which every kind of C++ test may use.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(wintrail_test_support STATIC ${support_sources})
target_link_libraries(wintrail_test_support PUBLIC wintrail_coordination)

if(WINTRAIL_FUZZ)
  file(GLOB fuzz_sources CONFIGURE_DEPENDS fuzz/*.cpp)
  foreach(source ${fuzz_sources})
    get_filename_component(name ${source} NAME_WE)
    add_executable(${name} ${source})
    target_link_libraries(${name} wintrail_bench wintrail_cli wintrail_test_support -fsanitize=fuzzer)
  endforeach()
  return()
endif()

# Adds `shard_count` CTest entries that divide the tests of the GoogleTest program `target`, so that none runs for long.
function(wintrail_add_sharded_tests target shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    set(name ${target}_${index})
    add_test(NAME ${name} COMMAND ${target} --gtest_output=xml:${PROJECT_BINARY_DIR}/reports/ctest/${name}.xml)
    set_tests_properties(${name} PROPERTIES ENVIRONMENT
                         "RC_PARAMS=seed=1;GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
  add_dependencies(quick-tests ${target})
endfunction()

# The programs of `make test-quick`.
add_custom_target(quick-tests)

# One executable for each directory of tests/unit, named after the module that it tests.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  add_executable(${module}_tests ${sources})
  target_link_libraries(${module}_tests wintrail_${module} wintrail_test_support gmock gtest_main gtest rapidcheck)
  target_compile_options(${module}_tests PRIVATE -O1)
  list(LENGTH sources source_count)
  math(EXPR shard_count "1 + ${source_count} / 8")
  wintrail_add_sharded_tests(${module}_tests ${shard_count})
endforeach()
# The tests of the json stage read the rows that ingest makes.
target_link_libraries(query_tests wintrail_ingest)

wintrail_add_optional_subdirectories(load_simulation simulation)
