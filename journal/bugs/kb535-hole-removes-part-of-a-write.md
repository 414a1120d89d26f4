# KB535: a hole removed a part of a concurrent write

**Found by** simulator seed 2002701 of the release check. The code was unchanged since holes were added.

**Cause.** A hole is cut off at the file's size before its commit is sent, and removes the writes that complete before the reply. A write that extended the file meanwhile lost its bytes below the old size, and kept the others.
Linux holds the inode's lock during `fallocate` and during an extending `write`, so by its source only a client without FUSE can do that.

**Fix.** A write that extends the file waits for a running hole. Erasing the whole requested range instead would have shrunk the file, whose size follows from its buffered writes.

**Test.** `SparseFileTest.HoleRemovesAllOrNoneOfAConcurrentWriteThatExtendsTheFile` fails without it.
