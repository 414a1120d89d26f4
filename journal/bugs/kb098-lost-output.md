# KB98: Commands exited with 0 when their output was lost

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `capfs config > new && mv new cluster.toml` on a full disk left an empty `cluster.toml`.

**Cause:** Nothing checked the flush of the standard output.

**Fix:** `run_command_line` flushes and checks the stream after every successful command, and reports the exception that `fmt::print` throws for a
failed write.

**Cost:** None.

**Test:** `config_exits_with_0_on_full_disk.py`.
