# KB37: any host can use the handshake capacity that is reserved for servers

**Found by** reading, when [admission](../connection-storms.md) was designed.

**Cause.** The listener must choose a queue before any public-key work, so it believes the ClientHello. The claim gives no access, and one host gets at most half of that queue.

**Fix.** A claim counts against its source address until the handshake authenticates a server or an administrator. An address may have 32 such claims, and one expires every 2 s.
While 256 addresses have some, a further one must have authenticated before. Every other handshake goes to the workers' queue, so no server is refused, wherever it connects from.

**Cost.** A server with over 32 failed or simultaneous handshakes competes with the workers for the excess. So does one that the listener has never authenticated, while 256 other addresses have unconfirmed claims.

**Remains.** A host without a certificate still gets that allowance. Excluding it needs a proof in the ClientHello, and so new credentials for all servers and administrators.

**Tests.** `unauthenticated_host_uses_reserved_handshakes.py`, `ReservationLimiterTest`.
