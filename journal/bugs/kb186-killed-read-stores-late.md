# KB186: a killed read stores into its mapping after the process has exited

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md) and its successors, run by a model.

**Symptom:** The read's bytes replaced a later write.

**Cause:** A fatal signal ended the READ while the daemon's store waited for a page.

**Fix:** The daemon first faults the pages in with a load, which a signal may overtake. During the store, no signal ends the READ.

**Cost:** If the pages are removed between the two, a killed caller waits for them.

**Tests:** `killed_read_overwrites_later_write.py`.
