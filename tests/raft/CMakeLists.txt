capfs_add_test(raft capfs_raft capfs_sim_world)
