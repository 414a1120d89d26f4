# KB622: a returning server loses its position to its spare

Found by an independent test, run by a model. At the second restart of the same two data servers, the unfilled spares kept two copysets and copied them whole.

A spare reports the reconciled epoch of its earlier membership until its next pass ends. `undo_replacements()` took any such report as a finished backfill. It now compares the epoch with the join epoch.

The same function had two more faults, because it ran only at the moment of a return:

- It gave up for good if no member was complete at that moment, as when all servers start one by one, or if a new leader had not yet heard from the spare.
- Afterwards the spare counted as the replaced server, so a restart of the spare took the position back.

Now every plan gives a position back to its replaced server if that is up, and a displaced spare becomes a [former spare](kb541-readers-skip-dropped-spare.md), which has no claim.
Dropping the need for a complete member was the alternative. It was not built, because the spare may then have the only copy that is up.

Cost: in a map of format version 1 that was saved just after such a return, the spare has the claim, and is backfilled once without need.

Tests: `returning_server_loses_position_to_former_member.py`; `SlowBackfillTest`; `MapPlannerTest.ReportFromAnEarlierMembershipDoesNotKeepASpare` and
`ServerThatReturnsBeforeAnyMemberIsCompleteRegainsItsPositionLaterAndKeepsIt`.
