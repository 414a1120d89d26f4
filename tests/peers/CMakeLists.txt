capfs_add_test(peers capfs_sim_cluster)

add_executable(peer_benchmark benchmark/peer_benchmark.cc peer_scenario.cc)
target_link_libraries(peer_benchmark PRIVATE capfs_sim_cluster CLI11::CLI11)
