# KB588: user 0 without capabilities changes any directory's policy

**Found by** an independent test, run by a model.

**Symptom.** A job that ran as user 0 with all capabilities dropped got `EPERM` from `chmod` of another user's directory, but its `policy set --no-trash` succeeded.

**Cause.** The daemon exempted user 0 from the shard's check of the owner. That suits the repetition of a kernel check, but for an `ioctl` it is the only one.

**Fix.** The request always names its caller, with the owners for which it has `CAP_FOWNER`. Only a hidden user 0 is assumed to have it.
The same exemption was in subscriptions, in removals from sticky directories, and in an `O_CREAT` that finds another mount's new file. These now use the capabilities too. No other option was tried.

**Cost.** One inspection of `/proc` for each directory of a `policy set`.

**Test.** `policy_ignores_capabilities_of_user_zero.py`.
