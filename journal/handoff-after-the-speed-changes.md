# The full-size handoff after the changes for round trips and the peak

## Questions that one machine cannot answer

1. What do [fewer round trips](handoff-round-trips.md), the [rate-limited read-ahead](peak-load.md) and the [image prefetch](image-prefetch.md) gain or cost with 483 readers on their own machines?
2. Is 4 GB beside 60,000 opens per second within twice its limit?
