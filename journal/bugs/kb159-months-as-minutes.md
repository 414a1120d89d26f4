# KB159: `expire --older-than 6M` meant six minutes

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `M` is a month in systemd's notation, beside whose timer the value is set. The command removed fresh files and exited with 0.

**Cause:** Units are compared in any letter case.

**Fix:** Every duration refuses the unit `M`, and names the alternatives.

**Cost:** A duration that was written as `5M` must become `5m`.

**Test:** `expire_reads_months_as_minutes.py`.
