# `ClusterCheckTest.PassesWithoutFaultsOrErrors` was inconclusive in CI

**Symptom.** On 8 cores, beside nine other clusters, its 8 s had 2,919 operations instead of up to 24,000, and the verdict was `inconclusive`. The retained output ended before the reason.

**Cause,** by exclusion. The counts that were retained rule out every reason except a worker that did nothing and a coverage count of 0. The rarest count is `earlier_descriptor_read`:

| Operations | Runs | That count |
|--:|--:|---|
| 6,800 to 7,700 | 4 | 22 to 71 |
| 2,500 to 4,300 | 26 | 9 to 42 |

None of these runs reached 0, so the cause is not confirmed.

**Fix.** The six tests that need a verdict run on four cores of their own, with unchanged workloads. A longer duration would have weakened their limit on outages. The failure's first line now names the reasons.
All other clusters run one for each core instead of five for four, because the run is bound by CPU time anyway.
