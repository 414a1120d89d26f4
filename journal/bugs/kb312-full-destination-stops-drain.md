# KB312: A drain stopped if a destination filled up during a move

**Found by:** an independent test of the data servers, run by a model.

**How it showed:** Another program filled a destination's disk. Three copysets were still moving after 60 s, while three servers were half empty.

**Cause:** A move was cancelled only for a destination that was down or draining. KB112 was the same mistake for spares.

**Fix:** An unfinished move to a full destination is cancelled once all other members are complete. The drain then selects another destination.

**Cost:** The bytes that were already moved are copied again, also if the disk was full only briefly.

**Remains:** If another member is down or incomplete, the move waits as before, because the destination may have copies that this member lacks.

**Tests:** `full_destination_stops_drain.py`, `MapPlannerTest.MoveToAFullDestinationIsCancelledOnceTheOtherMembersAreComplete`.
