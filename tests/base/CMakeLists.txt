capfs_add_test(base capfs_base capfs_sim_world)
