capfs_add_test(tools capfs_test_support)
target_sources(tools_test PRIVATE ../fuse/mount_fixture.cc)
