# KB158: a starved appender gets a wrong position

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** A job that got no CPU time for 5 s during an append had the position of the kernel's old size.

**Cause:** The inspection of the call timed out, and that looked like AIO, which has no position.

**Fix:** It waits for 60 s, and then refuses the write with `EBUSY`. Each inspection has its own thread, so it delays no disk work.

**Cost:** Other writers of that file on the mount wait meanwhile.

**Tests:** `starved_appender_gets_wrong_position.py`.
