# KB131: a contended `open(O_CREAT)` gives `ESTALE` to a member of a supplementary group

**Found by:** An independent test with ordinary programs, run by a model.

**Symptom:** About 1% of the opens failed while several mounts created and removed one group-writable file.

**Cause:** The kernel repeats a raced create only once, so the daemon checks the permissions for the second race. It knew only the caller's primary group.

**Fix:** It reads the supplementary groups from `/proc`.

**Cost:** One read of `/proc` in that second race.

**Tests:** `group_member_create_gets_estale.py`.

**Remains:** a caller that the daemon cannot see.
