# KB223 to KB279: numbers from a lost branch

Tests of a development branch recorded these numbers. The branch, its scripts and its descriptions were lost. A search of the history, the journal and all surviving notes found only this:

| Numbers | Known | State |
|---|---|---|
| KB256, KB262, KB272, KB277, KB278, KB279 | Trigger and effect | Reproduced again. Each has its own file |
| KB267, KB269 | A restarted truncation ran twice, or emptied a second file after a rename | Regressions of [a fix that was never merged](kb262-failed-truncation-erases-stores.md) |
| KB252, KB253 | Only the area: locks | An audit of that path found and fixed [KB300](kb300-unlock-hits-reused-owner.md) and [KB301](kb301-grant-after-eviction.md), which may be the same bugs |
| KB226 (lost data); KB232, KB249 (old bytes); KB266, KB268 (evicted writers); KB223, KB233, KB237, KB245 (wrong answers); KB240, KB260, KB271 (hangs) | Only the class | No trigger or area, so nothing to reproduce. It is also unknown whether they were in main or only in that branch |
| All others | Nothing | |

The known issues no longer list these numbers. That is no evidence that the bugs are absent: one that is found again gets a new number.
