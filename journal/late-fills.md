# Late fills and starvation

## Problem

A fetch starts under a grant, the grant is revoked, and the reply arrives afterwards. It must be neither returned nor cached. But if every
revoke discards the fetch in progress, a reader beside a busy writer never finishes.

## Options

| Option | Late fill | Starvation | Cost |
|---|---|---|---|
| The revoke waits for every fetch | Still possible at a lease expiry | None | A slow data server stalls the writer |
| Discard by generation | Impossible | A reader can retry for ever | None |
| Discard by generation; the revoke waits, at most 1 s, only for operations that waited for this very grant | Impossible | None while a fetch takes under 1 s | Chosen |

The retry after a discard has to acquire the capability again, so it is protected by the same rule as a first access. The wait affects only
fairness: every operation checks its token afterwards.

Chunks are keyed by digest, so a late chunk in the cache could not be served for the new version. We discard it all the same. The check then does
not depend on the cache's key, and the late bytes evict nothing useful.

Names and attributes need no token. They arrive on the session's ordered stream and are installed before the next event is processed, so a revoke
cannot overtake them. Pages of maps and listings bypass the stream, and are accepted only for a current token and version.

## Two cases that no revoke announces

- **The client's own write.** A read that waits for a chunk can be overtaken by a local write. Returning the older bytes is linearizable, but the kernel
  would keep them as a page. Retrying could starve, so a waiting read collects the overlapping writes and applies them before it returns.
- **The client's own removal.** Between the authority's removal of a name and the reply, another client can create that name again. The first client holds
  nothing on the new inode, so it gets no revoke, and its cache still has the old one. A name with an unanswered change is therefore not served from the cache.

## Metadata on disk

The plan was to send cached versions with each capability request after a restart. A lookup by name does not know the inode yet, and the grant has to carry
the attributes in any case. So the grant carries the version and a small first page, and larger maps and listings are stored under inode and version, where
only a grant of that version finds them. Attributes are not stored.
