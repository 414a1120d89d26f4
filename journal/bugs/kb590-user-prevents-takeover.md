# KB590: any local user can prevent takeovers

Found by an independent test, run by a model. A loop of `connect` kept the backlog of the daemon's abstract socket full, because the listener slept for 10 ms after each refused user, and the successor connected without blocking.

The listener no longer sleeps after a refusal, and the successor waits up to 30 s for room in the backlog.

The search for the same mistake found a second way: the address has only the device number and the process ID, so a user could bind it before the next daemon. Two of three takeovers then failed.
A socket in the cache directory would need a writable disk, so a daemon whose address is taken binds one with a random key, which it records in `watchdog.lock` (mode 0600). The successor tries that address first.

`connections_of_user_prevent_takeover.py` shows both.
