# KB37: any host can use the handshake capacity that is reserved for servers

**Found by** reading, when [admission](connection-storms.md) was designed.

**Cause.** The listener must choose a queue before any public-key work, so it believes the ClientHello. The claim gives no access, and one host gets at most half of that queue.

**Fix.** None; no attempt was made. Ignoring the claims of a host whose handshakes keep failing would also demote a real server whose handshakes time out in a storm, which is when
it needs the capacity. A cheap proof in the ClientHello needs a secret that servers and administrators share, and so new credentials for all of them.

**Test.** `unauthenticated_host_uses_reserved_handshakes.py`, an expected failure.
