# KB208: a rebalancing never ended while files were replaced

**Found by** the whole-cluster simulation: seed 106 with `--shards 3 --reconfigure`, after the workload had got temporary files.

**Symptom.** Ten copysets moved 621 times in 60 s, and the change never finished. `--wait` would not return, and an added server would get no new copysets.

**Cause.** Short-lived files made up most of the stored bytes, so the sizes changed faster than a move took. Some server was always above the mean.

**Fix.** In one rebalancing, a leader moves a copyset for its size at most twice per member. Drains and moves that separate failure domains have no limit.

**Cost.** Such a cluster may end less even. The counts are not replicated, so each leader has its own.

**Test.** `MapPlannerTest.EachRebalancingEndsAlthoughTheSizesKeepChanging`. With the fix alone added, the seed passes.
