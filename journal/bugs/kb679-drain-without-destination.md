# KB679: a drain without a destination names no cause

Found by an independent test, run by a model. One of three servers was to be replaced by a smaller one. The drain was accepted and never ended, and `progress` named no obstacle.

The check of a drain added up the free space of all other servers, also of those that are members already. A destination that no copyset fits on never becomes full, so it was no obstacle either.

The data status now counts, for each server, the copysets for which each server in the best failure domain is up and lacks the room. `drain` of one running data server is refused if it has such a copyset,
and `progress` names them for every draining server.

A drain of several servers, or of copysets that fit one by one but not together, is still accepted, and `progress` then names the cause. Planning all moves in advance was not built: writes change the sizes meanwhile.

Tests: `drain_without_destination_names_no_cause.py`, `PlacementTest.StatusCountsTheCopysetsForWhichNoDestinationHasRoom`, and `TopologyChangeTest.RefusalsNameTheCause`.
