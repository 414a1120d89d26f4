# KB767: an S3 target with over 1,000 packs fails with libcurl 8.14 to 8.18

**Found by** a review of the code against libcurl's source, by a model.

**Cause.** Those versions, among them Debian 13's, sign `%2B` in a query as `%20`, and the continuation tokens of AWS can have a `+`.

**Fix.** A listing continues with `start-after` and its greatest key. The keys that capfs creates have no `+`.
Signing in capfs would also allow a `+` in the prefix, which now fails at the first request with those versions, but it would duplicate the library.

The same review found that `AWS_CA_BUNDLE` added to the system's authorities instead of replacing them, and that a password in the endpoint was printed. Both are fixed, without a test.
The proxy variables stay in effect, because users can rely on them, and are now documented.

**Tests.** `second_page_of_s3_listing_fails.py`, whose mock refuses `%2B` in a query. No affected libcurl was run. `S3BackupTest` lists 1,101 objects of a real SeaweedFS, and now runs in CI.
