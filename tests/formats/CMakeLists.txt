capfs_add_test(formats capfs_test_support)
target_compile_definitions(formats_test PRIVATE CAPFS_FORMATS_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
