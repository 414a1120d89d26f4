capfs_add_test(acceptance capfs_test_support)
target_sources(acceptance_test PRIVATE ../fuse/mount_fixture.cc)
