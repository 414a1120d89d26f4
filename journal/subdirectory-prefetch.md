# Subdirectories are granted in bulk, without name IDs

## Problem

`capfs bench opens --clients 3000` starts with each client looking up 544 directories in one parent. Nearly all are on another shard than their entries, so each took two logged requests:
1.6 million on the parent's shard, and as many spread over all shards. On one 32-core machine that took 30.3 s with 40% of the CPU time idle. [Tuning the credits](session-credits.md#one-hot-shard) had not helped.
On 100 machines, the target of 15 s was met only with 64 directories.

## Options

| Option | Grants on the parent's shard | Verdict |
|---|---|---|
| [Sibling grants](sibling-prefetch.md) of the name IDs, 128 in a reply | 1.6 million, in fewer steps | Already there, and off in the benchmark. Each of 16 concurrent lookups asks for the same siblings |
| Rely on the directory's own `kName` | None | Wrong: the entry's shard changes the entry, under an independent lease |
| Rely on the parent's listing, under `kList` | None, and one query per client | Chosen |

A listing already answered absent names, and it is as valid for present ones. The second request remains, because a lookup returns attributes. A new operation makes it one step for all of a shard's directories.

The kernel may cache only an entry with a name ID: otherwise each create in the parent would expire all its entries on all clients. So a name that is found in the listing more than 16 times in a second gets an ordinary lookup.
A plain count was rejected on paper, because it only postpones the 1.6 million requests into the load.

A prefetched directory has a holder, whom its next change must revoke. So the prefetch needs 16 cold lookups within 10 s, and has a credit like the other prefetchers.

## Steps

Seconds until the last client is ready. The rows are cumulative, and the changes within a row were measured only together.

| | 560 clients on 6 busy cores | 3,000 on 32 idle cores | 3,000 on 100 machines: first start; restart |
|---|---:|---:|---|
| Before | 37.3 | 30.3 | With only 120 directories: not run; 27 |
| The listing and bulk grants | 7.0, 8.7 | | 14.3, 14.0; 18.4 |
| The four changes below | | 10.5, 11.2, 11.2 | 10.2, 10.6; 11.2 |

1. A client connected to the root shard's server, then to the parent's, then to the others. Each had 3,000 handshakes while most of the rest were idle. It now connects to all leaders at its start.
2. The root's server told deferred clients to return after up to 4.1 s, from a mean of 16 handshakes that one stall distorts. The mean now has 64. With the first change, the last delays were under 1.4 s.
3. A restarted client closed its previous sessions before it opened new ones, and a shard ends only 4,096 holders per command. Both now run concurrently.
4. The 16 concurrent path walks each looked up the parent itself. Lookups of one name now share a request, as they do behind the kernel.

## A test that could not fail

The first test of the listing's validity isolated the client. It passed without the check of `kList`, and so did 150 seeds of the simulator: the subdirectory's own lease had lapsed too.
The test now holds only the frames of the parent's shard, and `serve-lapsed-listing.patch` is its mutation.
