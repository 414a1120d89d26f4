# KB198: The hedge delay of a write overflowed after a member rejoined

**Found by:** `Simulation.UnbatchedCreates` (seed 1000003) under UndefinedBehaviorSanitizer.

**How it showed:** A signed overflow in `HedgePolicy::admit_hedge`. No wrong answer was seen.

**Cause:** A regression of c7e2d9c. When a member rejoined, the write coordinator reset its whole progress, including the send time of an attempt
that was still pending. It then subtracted `TimePoint::min()` from the current time.

**Fix:** The reset keeps the send time.

**Cost:** The new attempt can wait for the resend delay.

**Test:** That seed, in the sanitizer stage of `.ci/run`.
