file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(wintrail-load-simulator ${sources})
target_link_libraries(wintrail-load-simulator wintrail_ingest wintrail_query wintrail_test_support ${WINTRAIL_ALLOCATOR})

foreach(scenario steady burst new-agents storm slow-store slow-network bad-machines)
  add_test(NAME load_simulation_${scenario} COMMAND wintrail-load-simulator ${scenario} --scale 8)
endforeach()
add_test(NAME load_simulation_burst-and-storm COMMAND wintrail-load-simulator burst-and-storm --scale 8 --gateways 30)
# A fifth of the cluster, whose cores can answer at most 6,800 of these queries a second, is sent 70,000.
add_test(NAME load_simulation_query-flood
         COMMAND wintrail-load-simulator query-flood --machines 6 --nodes 36 --shards 12 --gateways 3 --agents 800
                 --queries 700 --scale 16)
