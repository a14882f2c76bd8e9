add_library(wintrail_simulation STATIC checked_cluster.cpp convergence.cpp data_loss_faults.cpp deletion_checker.cpp
            disk_inventory.cpp fault_injector.cpp forked_histories.cpp late_retry_client.cpp log_model.cpp
            lost_growth.cpp machine_outage.cpp object_checker.cpp promise_checker.cpp quota_client.cpp
            recovery_client.cpp restored_cluster.cpp routed_client.cpp row_search_client.cpp seeded_run.cpp
            simulated_cluster.cpp tenant_checker.cpp test_pieces.cpp cloned_cluster.cpp repeated_loss.cpp)
target_link_libraries(wintrail_simulation PUBLIC wintrail_backup wintrail_ingest wintrail_recovery wintrail_test_support)

add_executable(wintrail-simulator simulator_main.cpp)
target_link_libraries(wintrail-simulator wintrail_simulation ${WINTRAIL_ALLOCATOR})
add_dependencies(quick-tests wintrail-simulator)
foreach(first_seed RANGE 1 2000 250)
  add_test(NAME simulator_seeds_${first_seed} COMMAND wintrail-simulator --seed ${first_seed} --seeds 250 --jobs 1)
endforeach()
add_test(NAME simulator_replay COMMAND wintrail-simulator --seed 1000 --seeds 20 --jobs 2 --check-replay)

# See journal/bugs/bug-last-failing-seeds.md.
add_test(NAME simulator_returning-retention COMMAND wintrail-simulator --seed 57955)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(simulation_tests scenario.cpp ${test_sources})
target_link_libraries(simulation_tests wintrail_simulation wintrail_server gmock gtest_main gtest ${WINTRAIL_ALLOCATOR})
target_compile_options(simulation_tests PRIVATE -O1)
wintrail_add_sharded_tests(simulation_tests 8)
