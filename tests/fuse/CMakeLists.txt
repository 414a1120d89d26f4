capfs_add_test(fuse capfs_test_support)
add_test(NAME RestartInventoryTest
         COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/restart_inventory_test.py)
set_tests_properties(RestartInventoryTest PROPERTIES LABELS nodes)
