add_executable(wintrail main.cpp)
target_link_libraries(wintrail wintrail_cli ${WINTRAIL_ALLOCATOR})
# jemalloc finds malloc_conf through the dynamic symbol table.
target_link_options(wintrail PRIVATE LINKER:--export-dynamic-symbol=malloc_conf)
