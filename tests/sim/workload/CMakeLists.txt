file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(capfs_sim_workload STATIC ${sources})
capfs_group_sources(capfs_sim_workload)
target_link_libraries(capfs_sim_workload PUBLIC capfs_sim_checker capfs_sim_cluster)

add_executable(capfs_simulate main.cc)
target_link_libraries(capfs_simulate PRIVATE capfs_sim_workload absl::strings CLI11::CLI11)
if(NOT CAPFS_SANITIZERS)
  target_link_libraries(capfs_simulate PRIVATE PkgConfig::JEMALLOC)
endif()

# A seed takes about 15 times as long under the sanitizers.
set(seed_count 300)
if(CAPFS_SANITIZERS)
  set(seed_count 50)
endif()
foreach(first_seed RANGE 1 ${seed_count} 25)
  math(EXPR last_seed "${first_seed} + 24")
  add_test(NAME Simulation.Seeds${first_seed}To${last_seed}
           COMMAND capfs_simulate --seeds ${first_seed}..${last_seed})
  set_tests_properties(Simulation.Seeds${first_seed}To${last_seed} PROPERTIES
                       TIMEOUT 600 LABELS simulation)
endforeach()
foreach(shard_count 2 4)
  add_test(NAME Simulation.${shard_count}Shards
           COMMAND capfs_simulate --shards ${shard_count} --seeds 1..50)
  set_tests_properties(Simulation.${shard_count}Shards PROPERTIES TIMEOUT 900 LABELS simulation)
endforeach()
add_test(NAME Simulation.Reconfiguration COMMAND capfs_simulate --reconfigure --shards 3 --seeds 1..25)
set_tests_properties(Simulation.Reconfiguration PROPERTIES TIMEOUT 900 LABELS simulation)
add_test(NAME Simulation.ColdReads COMMAND capfs_simulate --seeds 200001..200025)
add_test(NAME Simulation.ShardedColdReads COMMAND capfs_simulate --shards 2 --seeds 1200001..1200025)
set_tests_properties(Simulation.ColdReads Simulation.ShardedColdReads PROPERTIES
                     TIMEOUT 900 LABELS simulation)
add_test(NAME Simulation.UnbatchedCreates COMMAND capfs_simulate --shards 2 --seeds 1000001..1000025)
set_tests_properties(Simulation.UnbatchedCreates PROPERTIES TIMEOUT 900 LABELS simulation)
add_test(NAME Simulation.ProtectedFiles COMMAND capfs_simulate --seeds 900001..900025)
add_test(NAME Simulation.ShardedProtectedFiles
         COMMAND capfs_simulate --shards 2 --seeds 1900001..1900025)
add_test(NAME Simulation.LongLackOfSpace COMMAND capfs_simulate --seeds 800001..800025)
add_test(NAME Simulation.Copies COMMAND capfs_simulate --seeds 600001..600025)
add_test(NAME Simulation.ShardedCopies COMMAND capfs_simulate --shards 2 --seeds 1600001..1600025)
add_test(NAME Simulation.Subscriptions COMMAND capfs_simulate --shards 2 --seeds 700001..700025)
set_tests_properties(Simulation.ProtectedFiles Simulation.ShardedProtectedFiles Simulation.Subscriptions
                     Simulation.Copies Simulation.ShardedCopies
                     Simulation.LongLackOfSpace PROPERTIES TIMEOUT 900 LABELS simulation)
add_test(NAME Simulation.Quotas COMMAND capfs_simulate --shards 3 --seeds 400001..400025)
set_tests_properties(Simulation.Quotas PROPERTIES TIMEOUT 900 LABELS simulation)
add_test(NAME Simulation.DeferredRevokes COMMAND capfs_simulate --shards 2 --seeds 300001..300025)
set_tests_properties(Simulation.DeferredRevokes PROPERTIES TIMEOUT 900 LABELS simulation)
add_subdirectory(tests)
