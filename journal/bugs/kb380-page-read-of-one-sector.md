# KB380: a page read of one sector caches zeros

**Effect.** On Debian's Linux 7.3.11, a mapping showed 3,584 zeros below the end of file after another mount had extended a file of 100 bytes. `splice` returned such zeros too.

**Found by** `scripts/test-kernels.sh`: `TruncationDuringStoresNeverZeroesSplicedPage` failed with its first wrong byte at offset 512, which the test's own sizes do not explain.

**Cause.** A `fuseblk` mount has blocks of 512 bytes by default. Since FUSE reads through iomap, the kernel requests only the blocks below its `i_size`, and zeroes the rest of the page itself.
The daemon then raised the size and answered the 512 bytes in full, and so took the whole page for valid. The development machine's kernel showed `blksize=4096` without the option, which hid the bug.

**Fix.** The mount sets `blksize` to the page size, as a mount without a block device has. No other option was tried.

**Test.** `page_read_of_one_sector_caches_zeros.py`, which can fail only on such a kernel. A first version passed there too: it loaded one byte and called `fstat` before it counted the zeros.
