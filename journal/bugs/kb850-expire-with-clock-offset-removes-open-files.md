# KB850: `expire --max-size` removes open files if the command's clock is ahead

**Found by** an independent test, run by a model, of KB821's fix. An offset of 50 ms sufficed.

**Cause.** A file counts as open if its use is later than the command's start. The leaders' clocks date the uses, but the command's dated its start.

**Fix.** With `--max-size`, the start is the least wall time of the command and of all leaders. A fixed margin would keep unused new files above the size, and fail at a larger offset.

**Cost.** One call to each shard, so `--max-size` needs all of them. A change to a leader with a slower clock during the command's first moments is not covered.

**Test.** `expire_with_clock_offset_removes_open_file.py`.
