# SeedsReachTheRareEvents takes minutes, so these tests start first.
set(additional_test_properties COST 1)
capfs_add_test(simulation capfs_sim_workload)
