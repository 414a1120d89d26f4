capfs_add_test(packaging capfs_test_support)
target_compile_definitions(packaging_test PRIVATE CAPFS_BUILD_DIRECTORY="${CMAKE_BINARY_DIR}")
