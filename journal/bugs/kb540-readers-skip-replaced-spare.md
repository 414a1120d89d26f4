# KB540: readers skip a replaced spare

In simulator seed 2002908 at 97ef87cc, a read failed at once with `no member of copyset_id=3 returned chunk=0.4.29`, and a second later the chunk was found again.
A log of each planned map showed the cause:

| Map version | Members of copyset 3 | Event |
|---|---|---|
| 32 | data-2 (a spare for data-3), data-1, data-4 (down) | data-1 and data-2 acknowledge the chunk |
| 36 | data-0 (a spare for data-3), data-1, data-4 (down) | data-2 has been down for one second, and is replaced at once, because one member is active |
| 40 | The same, all up | The copy on data-1 is damaged. Readers ask data-0, data-1, data-4 and data-3, but not data-2 |

A member names one replaced server, and the successor of an unfilled spare keeps the name of the spare's predecessor. So the map lost a server with acknowledged chunks.
That needed a full spare or the whole replacement delay until dc4f999b added the replacement at once. Degraded writes, the other suspect, were correct. No data was lost.

| Option | Result |
|---|---|
| Name the spare instead of its predecessor | Moves the fault to the older chunks. Not built |
| A list of replaced servers in each member | Exact, but changes the map's format and the reconciliation. Not built |
| Readers ask every server during a replacement | A read of a collected chunk would wait for unrelated servers. Not built |
| Before the delay, replace an unfilled spare only by its predecessor | Chosen. The other inactive member is replaced instead. If both are unfilled spares, the copyset can have one active member until the delay has passed |

A spare that is full, or down for the whole delay, is still dropped from the map. That is KB541, which needs the list.
`HealingTest.ReadWaitsForASpareThatWentDownBeforeItWasComplete` fails without the fix.
