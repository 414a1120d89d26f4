add_library(capfs_test_support STATIC dev_cluster.cc mount_fixture.cc run_program.cc)
target_include_directories(capfs_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(capfs_test_support PUBLIC capfs_bench capfs_check GTest::gmock)
target_compile_definitions(capfs_test_support PRIVATE
  CAPFS_PROGRAM_PATH="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/capfs"
  CAPFS_CLEANUP_SCRIPT_PATH="${CMAKE_CURRENT_SOURCE_DIR}/clean_up_dev_cluster.sh")
add_dependencies(capfs_test_support capfs)
