capfs_add_test(load capfs_bench capfs_sim_cluster)

add_executable(farm_simulation benchmark/farm_simulation.cc simulated_farm.cc)
target_include_directories(farm_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(farm_simulation PRIVATE capfs_bench capfs_sim_cluster)
if(NOT CAPFS_SANITIZERS)
  target_link_libraries(farm_simulation PRIVATE PkgConfig::JEMALLOC)
endif()
