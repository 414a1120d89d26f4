# KB130: a bind mount of a file on a busy subtree mount gives `ESTALE`

**Found by** an independent test, run by a model.

**Symptom.** Under a subtree certificate, a bind mount and an `O_PATH` descriptor of an unchanged file failed once the mount had used more files than `--max-cached-inodes`.

**Cause.** The client had released the file's pin and forgotten its name, and the shard needed one of them to authorize it.

**Fix.** The link record of [KB36](kb036-subtree-worker-keeps-moved-file.md) needs neither. This was a side effect, which the script's unexpected pass showed.

**Remains.** A file from before format version 7 has no record until its first rename or link. A bind mount of a *replaced* file still fails (`bind_mount_of_replaced_file_gets_estale.py`).

**Test.** `subtree_bind_mount_gets_estale.py`.
