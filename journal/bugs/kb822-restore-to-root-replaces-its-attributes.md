# KB822: `backup restore --to /` replaces the attributes of a root that is in use

**Found by** an independent test, run by a model. `--path /home --to /` gave the root that directory's owner, mode 0700 and policy.

**Cause.** Only the names of the restored entries had to be absent.

**Fix.** A directory other than `/` is restored as `/` only if the root is empty. A restore of the whole backup still sets the root's attributes, as the manual now says, because a rebuilt cluster needs its policy and quota even if a job has created a file there.

**Test.** `restore_to_root_replaces_its_attributes.py`.
