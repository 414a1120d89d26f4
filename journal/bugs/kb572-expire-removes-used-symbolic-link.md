# KB572: `expire --unused-for` removed symbolic links that were in use

**Found by** three independent tests, run by models. `library.so`, which a job opened every second, was removed, and its target stayed.

**Cause.** Only `open` and `read` of a regular file counted as a use, but `expire` selected every non-directory.

**Fix.** `READLINK` is a use; the kernel does not cache a link's target on this file system. FIFOs, sockets and devices had the same fault, and their uses reach no daemon. When reads count, they go only with a whole tree, and only if no client has them cached.

The other option was to keep every link whose target exists. It would keep unused links for ever, and a target may be outside the file system.

**Cost.** `ls -l` reads a link, so it counts as a use of the link.

**Tests.** `expire_removes_used_symbolic_link.py`, and the FIFO in `expire_counts_unreported_uses.py`.
