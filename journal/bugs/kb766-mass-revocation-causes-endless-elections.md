# KB766: the removal of many widely cached files causes endless elections

**Open, and the worst known limit: no fault is needed, and the whole cluster stops.** It was found in a [run on 500 machines](../handoff-after-the-speed-changes.md) with commit e6c7fbd5. Earlier commits were not tried.

**How it showed.** `capfs bench opens --clients 2898 --rate 60000 --duration 170s --files 16000` made 10 million cold opens, on 16 shards of five replicas. It then began to remove its files, while its clients still ran.
Within seconds, leaders changed on every shard that was examined. Four minutes later, their terms had risen from 2 or 3 to between 51 and 119, a leader lasted 1 to 5 s, `capfs status` got no answer, and `ls` on a mount hung.
The metadata servers had 1.7 to 3 GB each. The mounts still hung after seven minutes, when the run was ended. Whether the cluster recovers once the clients exit is not known.

**Cause,** from a profile of one server for 6 s, and not confirmed by an experiment:

| Share of its samples | In |
|--:|---|
| 27% | `SessionLeader::start_term`, which is one step. `list_unanswered_events` and `RevokeTimer::start_term` have about half each |
| 22% | `SessionLeader::renew_session` |

Each removal revokes up to 2,898 holders, so millions of revokes can be outstanding. A new leader starts a timer for each before it does anything else, which presumably outlasts the election timeout.
Its successor finds the same work. What ended the first term is not known.

**Fixes to try.** Start a term's timers in bounded steps, or keep one timer for each session. Admit a change that revokes only while the shard's outstanding revokes are below a limit. Keep Raft's heartbeats off that step.

**Test.** None yet. The simulator charges a step no time for its work, and real processes need about 3,000 clients. `--keep-files` avoids the trigger in the benchmark.
