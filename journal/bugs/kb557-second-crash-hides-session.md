# KB557: a second crash hides the first daemon's session

Found by an independent test, run by a model. A successor was killed just after it had recorded its new session. `syncfs` and a rename then succeeded, and the published file gave `EIO` once the first lease had ended.

The record had one session for each shard, and the new one replaced a predecessor that was still open.

Recording the new session only after the close would have left that session unknown instead, with the pins that it had inherited. So the record, now of version 2, lists every session until a shard has confirmed its close, up to 16 for each shard.
A successor inherits from each of them, takes locks only from the newest, and then closes all.

`second_crash_hides_first_session.py` shows it. The cost is one more write of the record for each shard at a start.
