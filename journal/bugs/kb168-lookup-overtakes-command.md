# KB168: An unlogged lookup overtook a committed create

**Found by:** the simulator, at seed 21 with `--shards 3 --reconfigure`, after other fixes had shifted its timing.

**How it showed:** "stale name": a lookup reported a name as absent 57 ms after its create was committed. The leader's disk was slow, and the create
had not returned when the lookup began, so no client could see a wrong order.

**Cause:** The job that serves lookups waits for the store, and then took every queued lookup, also those that had arrived after a later command was
queued behind that job.

**Fix:** The job serves only the lookups that were queued when it was submitted.

**Rejected:** Relaxing the checker to the leader's time of applying would have made it less strict.

**Cost:** While the store is busy, a lookup can wait for one more turn.

**Test:** `Simulation.Reconfiguration`, whose seeds change their timing with every change of the protocol.
