# KB66: An empty PATH expired the whole file system

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `capfs expire "$UNSET"`, and the shipped unit without `DIRECTORY`, removed every old file and exited with 0.

**Cause:** `normalize_path` uses the empty string for the root, and text arguments were not checked.

**Fix:** Every text argument refuses an empty value with exit status 2. That also covers `usage ""`, `mount --subdirectory ""`, and `certificate issue
--subtree ""`, which issued an unrestricted certificate.

**Cost:** A script that passed an empty value to get the default must omit the option.

**Test:** `expire_with_empty_path_removes_everything.py`, `empty_subtree_issues_unrestricted_certificate.py`.
