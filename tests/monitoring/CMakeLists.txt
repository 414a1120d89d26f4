capfs_add_test(monitoring capfs_test_support)
target_compile_definitions(monitoring_test PRIVATE CAPFS_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
