# KB150: a slow creating `open` restores the size 0

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** Another mount moved and filled the new file, and a synced store to its local mapping was lost.

**Cause:** A lookup of the new name can create the kernel's inode first. The creator then assigns the size of its reply.

**Fix:** Each CREATE and MKNOD is recorded. Once the node has had a second entry reply, its size changes only after the creator has sent a request, slept, or released the directory's lock.

**Cost:** None for a file that its creator uses first. Otherwise a size change waits for that caller, and fails after a timeout.

**Tests:** `create_restores_old_size.py`. MKNOD and an existing file have no test.

**Wrong guess:** the first fix covered only an existing file, and took a new one's race for unreachable.
