# A verdict needs each kind of coverage within a fixed duration, so it depends on the CPU time.
set(private_core_filter ClusterCheckTest.Passes*)
capfs_add_test(check capfs_test_support)
