file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
add_library(wintrail_bench STATIC ${sources})
target_include_directories(wintrail_bench PUBLIC ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(wintrail_bench PUBLIC wintrail_http wintrail_part simdjson)

add_executable(wintrail-bench main.cpp)
target_link_libraries(wintrail-bench wintrail_bench wintrail_cli ${WINTRAIL_ALLOCATOR})
