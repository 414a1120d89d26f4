# KB112: a replacement ignored free space

Found by an independent test of the data servers, run by a model. A nearly full server became the spare and filled up. The copyset
stayed degraded, and a drain did not end.

**Cause.** The choice of a spare tested only `is_full`, and was never revised.

**Fix.** Within the best failure domain, a server with room for the copyset and its other backfills comes first. A spare that is
full before its backfill ends is replaced by one with room.

**Cost.** What the full spare has copied is copied again.

**Tests.** `replacement_ignores_free_space.py`, `MapPlannerTest.SpareHasRoomAndIsReplacedOnceItIsFull`.
