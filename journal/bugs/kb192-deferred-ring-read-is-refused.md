# KB192: a deferred io_uring read at the offset 0 is refused after its slot is reused

**Found by:** An independent test of [the fix of KB1](kb001-io-uring-position.md), run by a model. That fix causes it.

**Symptom:** A linked read with the explicit offset 0 gave `EOPNOTSUPP`, without an effect.

**Cause:** Its entry was gone before its first request. Its offset equals the descriptor's position, so it looks exactly like the offset -1.

**Fix:** None. Admitting it would admit a write at the offset -1 again, whose bytes the next `write` overwrites.

**Cost:** A repetition succeeds if its slot stays unchanged until it starts.

**Tests:** `deferred_ring_read_at_offset_0_is_refused.py`, an expected failure.

**Fix in 0.5.0:** The daemon no longer reads rings; see [KB1](kb001-io-uring-position.md).
