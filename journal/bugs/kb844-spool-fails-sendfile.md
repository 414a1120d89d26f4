# KB844: `sendfile` fails for a spooled file after `O_DIRECT` is cleared

**Narrowed.** **Found by** an independent test, run by a model. `sendfile` and `copy_file_range` gave `EIO`. Before [KB608's fix](kb608-spool-loses-attributes.md) they gave `EINVAL`, after which programs fall back to `read`.

**Cause.** That descriptor has `FOPEN_DIRECT_IO`, so a splice reads pages. The daemon refuses them, because no passthrough write would invalidate them.

**Fix.** The refusal is `EINVAL` again. Serving the pages was rejected: a later splice would return old bytes.

**Tests.** `spool_prevents_sendfile_fallback.py`. `spool_fails_sendfile_after_direct_open.py` requires the copy, and is an expected failure.
