# Fewer serial steps for small files

## Problem

A trace of 4 KB, closed and renamed, at a round trip of 2 ms. Each logged request takes two round trips, or 5.3 ms with the processing.

| Step | Ends at, ms |
|---|--:|
| Commit | 5.7 |
| Rename; the release follows 2 ms later, in a third log entry | 11.2 |
| The reader's GetAttributes of the directory, for the kernel's permission check | 18.7 |
| Lookup, with the bits and the inline data | 24.2 |

The roofline is two logged requests, the writer's and the reader's: 10.6 ms. All figures here are from a loaded machine.

## Metadata

| Change | Saves |
|---|---|
| The permission check is answered under `kCache`. `kList` is requested 20 ms later, unless a lookup has reported the directory | One logged request for each reader |
| The commit carries the release, and the rename follows it without waiting | One logged request on the path, and one log entry for each new file |
| The same commit acknowledges a reader's revoke | One logged request, if the writer has the file open or is still uploading |

- **A separate release behind the commit does not work.** The commit's reply is a report, and the shard ignores a release that crosses a report.
- **A rename behind a refused commit** would publish a file with an intent. The client ends its session after such a refusal, but too late, so the rename names the inode.
- **Releasing before the uploads** is simpler, but a program that reopens the file would wait for all of them.
- **Only new files** release in the commit after `close()`. A file that is reopened for each append keeps its bits if that happens before the reply.
