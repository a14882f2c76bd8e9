file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(wintrail-load-simulator ${sources})
target_link_libraries(wintrail-load-simulator wintrail_ingest wintrail_query wintrail_recovery wintrail_test_support ${WINTRAIL_ALLOCATOR})

foreach(scenario steady burst new-agents storm slow-store slow-network bad-machines)
  add_test(NAME load_simulation_${scenario} COMMAND wintrail-load-simulator ${scenario} --shrink 3)
endforeach()
# A third of the cluster reaches a fifth more goodput, which would hide a miss.
add_test(NAME load_simulation_new-agents-full-size COMMAND wintrail-load-simulator new-agents)
add_test(NAME load_simulation_slow-gateway COMMAND wintrail-load-simulator slow-gateway --shrink 2 --dedicated-gateways)
add_test(NAME load_simulation_slow-gateway-link
         COMMAND wintrail-load-simulator slow-gateway-link --shrink 2 --dedicated-gateways)
foreach(scenario late-cold-start late-gateway-loss)
  add_test(NAME load_simulation_${scenario}
           COMMAND wintrail-load-simulator ${scenario} --shrink 5 --dedicated-gateways --gateways 10 --agents 100)
endforeach()
add_test(NAME load_simulation_slow-writers
         COMMAND wintrail-load-simulator slow-writers --shrink 5 --queries 5 --dedicated-gateways)
# With groups of one shard, a third of the storm still exceeds the link of its writer.
add_test(NAME load_simulation_burst-and-storm
         COMMAND wintrail-load-simulator burst-and-storm --shrink 3 --gateways 30 --shards-per-group 1)
# A fifth of the cluster, whose cores can answer at most 6,800 of these queries a second, is sent 70,000.
add_test(NAME load_simulation_query-flood
         COMMAND wintrail-load-simulator query-flood --shrink 5 --queries 3500 --shards-per-group 6)
add_test(NAME load_simulation_stalled-links COMMAND wintrail-load-simulator stalled-links --shrink 3 --gateways 30)
add_test(NAME load_simulation_small-gateways COMMAND wintrail-load-simulator small-gateways --shrink 5 --dedicated-gateways)
add_test(NAME load_simulation_other-host-query-flood
         COMMAND wintrail-load-simulator other-host-query-flood --shrink 5 --shards-per-group 6)

# The bugs of docs/known-issues.md. Each test passes only if that phase misses its limit.
add_test(NAME load_simulation_known_bug_saturated-processors
         COMMAND wintrail-load-simulator slow-gateways --shrink 5 --dedicated-gateways)
set_tests_properties(load_simulation_known_bug_saturated-processors
                     PROPERTIES PASS_REGULAR_EXPRESSION "stolen CPU[^\n]*FAILED")
add_test(NAME load_simulation_known_bug_saturated-links
         COMMAND wintrail-load-simulator burst-and-storm --shrink 5 --gateways 5)
set_tests_properties(load_simulation_known_bug_saturated-links PROPERTIES PASS_REGULAR_EXPRESSION "overload[^\n]*FAILED")
add_test(NAME load_simulation_known_bug_small-gateways
         COMMAND wintrail-load-simulator small-gateways --shrink 5 --dedicated-gateways --reconnect)
set_tests_properties(load_simulation_known_bug_small-gateways PROPERTIES PASS_REGULAR_EXPRESSION "continued[^\n]*FAILED")
