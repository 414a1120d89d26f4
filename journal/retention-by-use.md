# Retention by use

`expire` removed an image that had just been read, and single objects of an active git repository. Reads from a cache reach no server, and a log entry for each open would cost 60,000 per second.
None of the options was measured; the figures are estimates.

| Option | Result |
|---|---|
| `expire` asks the clients | A worker that has ended takes its uses with it |
| Uses in each renewal | No further message, but a renewal must stay small, and a lost one would lose them |
| Log each use at a fixed granularity | One hour cannot order today's builds, and one second rewrites an inode for nearly every cold open |
| Exact times in the leader's memory, logged when the inode is an hour behind | Chosen. A file younger than an hour costs no log entry. 20 million files need at most 5,600 updates per second over all shards |

A new leader knows only the logged times, so a use can appear an hour too old. What `expire` takes is in the trash. [KB569](bugs/kb569-expire-removes-files-in-use.md) showed that far more could be lost, and replaced this rule.

Only mounts report. Otherwise a backup would make every file young. The seeded simulation runs without reports; `FileUseTest` covers them.

`--max-size` scans twice: the first pass finds a cutoff, and the second compares each file or tree with it again, so a use during the command protects it. The first pass keeps 32 bytes for each file, or one record for each unit.
