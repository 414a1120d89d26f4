# Read-ahead: a large window from the start of a file, a small one after a seek

## Problem

A reader of a whole image needs tens of megabytes in flight. A reader that mounts the image and reads 6% of its files may fetch at most 15%. Both arrive as reads on
one handle, and each file inside the image looks like the beginning of a sequential read.

The first rule had one stream per handle and a window of four times the bytes read. Whatever is in the window when a stream ends is wasted.

## Measurement

1.4 GB of programs and libraries (11,155 files) as an erofs and an ext4 image, loop-mounted on a new client. `cat` read a random 6% of the files, in random order and
in path order. The cells are the fetched share of the image, from `capfs_client_fetched_bytes_total`.

| Image | Bytes of the files | First rule, random; path order | Present rule |
|---|---|---|---|
| erofs | 5.5% | 17.5%; 17.4% | 9.6%; 9.9% |
| ext4 | 4.8% | 14.9%; 15.9% | 7.9%; 8.2% |

The changes below were measured only together.

## Choice

- A stream from offset 0 gets eight times the bytes read, so it has the full window after 4 MiB. Any other stream gets a quarter, which bounds the waste. The cost is
  that a long read from the middle of a file has the full window only after 128 MiB.
- A handle has eight streams, because the programs on a mounted image interleave their reads.
- A window opens only when it covers one read. See [mounted images](mounted-images.md).
- Only new bytes count. A program that polls one block used to open the full window.

An image of files far below 64 KiB cannot meet 15%, because a block is the unit of a fetch.

## Wrong guesses

- **The window was not the only waste.** A test of sparse reads at unaligned offsets still fetched more than twice their size. A read whose first block was cached or in
  flight missed as a whole, and fetched all of its blocks again. Reads are now split where the state of their blocks changes.
- **One segment is not one request.** After 8,192 random 4 KiB writes to a 1 GiB file, a sequential read ran at 551 MB/s, about half the usual rate, because read-ahead
  fetched the extents of a segment one after the other. It now makes one request for each chunk, all at once. The read then ran at 673 MB/s, in a run where a file
  without overwrites gave 710.
