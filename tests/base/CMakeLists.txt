capfs_add_test(base capfs_base)
