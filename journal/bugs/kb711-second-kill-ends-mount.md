# KB711: a second kill before the successor had its watchdog ended the mount

**Found by** an independent test, run by a model, whose record had it in 2 of 19 double crashes.

**Cause.** The supervisor took a dead daemon without a watchdog for a killed pair, although the earlier watchdog still held the mount.

**Fix.** A crashed daemon's successor that ends before its watchdog runs has served nothing. The supervisor forks another one with the same generation, and counts an early end.

A first version excluded the fork itself, and the script hit exactly that. Now the watchdog and the supervisor race for one word, and a watchdog that loses exits.

**Remainder.** A kill of a takeover's successor at that stage still ends the mount.

**Test.** `second_kill_before_watchdog_ends_mount.py`.
