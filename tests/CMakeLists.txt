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

# One executable for each directory of tests/unit, named after the module that it tests.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  add_executable(${module}_tests ${sources})
  target_link_libraries(${module}_tests wintrail_${module} wintrail_test_support gmock gtest_main gtest rapidcheck)
  target_compile_options(${module}_tests PRIVATE -O1)
  add_test(NAME ${module}_tests COMMAND ${module}_tests)
  set_tests_properties(${module}_tests PROPERTIES ENVIRONMENT RC_PARAMS=seed=1)
endforeach()

wintrail_add_optional_subdirectories(load_simulation simulation)
