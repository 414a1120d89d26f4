capfs_add_test(rpc capfs_rpc capfs_sim_world)

add_executable(rpc_benchmark benchmark/rpc_benchmark.cc)
target_include_directories(rpc_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpc_benchmark PRIVATE capfs_rpc)
