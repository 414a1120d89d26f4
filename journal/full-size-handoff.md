# Where the time of the full-size handoff goes

## Questions that one machine cannot answer

1. The swarm scheduler has run with at most 24 real readers. With 500 machines and 4 GB, how far is it from the hardware's limit, in which phase, and who is last?
2. Do 3,000 clients hold 60,000 cold opens per second for 10 minutes while machines lose power, and what does a handoff take beside that load?
