# KB5: the reader barrier misses some readers

**Found by:** The project's own notes, from reading the code.

**Symptom:** The size grew while a thread with its own descriptor table was preempted inside a cached read. The zeros that it could then copy were not seen: with `preempt=none`, only a hypervisor stops a thread at that instruction.

**Cause:** The barrier selected processes by `/proc/PID/fd`, which lacks a thread's own table and a descriptor that another thread has closed.

**Fix:** It also checks the process of each thread that has opened the file, and each runnable thread of every process with several threads, since only such a process can hide a descriptor.
A thread without a visible descriptor delays the barrier only while it runs, or is preempted with a `filemap_` function on its stack.

**Cost:** The median `fstat` that needed a barrier took 158 and 184 ms instead of 98 and 105 ms, in two runs of 60 with 5,000 threads on 32 cores at a load average near 55. A thread that starves inside the page cache of any file delays each barrier.

**Tests:** `reader_barrier_misses_opener.py`, `reader_barrier_misses_inherited_descriptor.py`.

**Failed attempt:** Checking only the openers missed an inherited descriptor.

**Second fix:** A process with one thread can hide a descriptor too, if another process shares its table and closes it (`reader_barrier_misses_shared_table.py`, which failed 3 of 3 runs). The barrier now checks each runnable process.
A preempted thread without a visible descriptor delays it only inside `filemap_read` or `filemap_splice_read`, so a starved page fault no longer does.
The median `fstat` after a remote append took 68, 71 and 40 ms instead of 51, 70 and 71 ms, in three runs of 60 at a load average near 70.

**Not covered, and never seen:** an uninspectable process that has inherited its descriptor, and a reader that sleeps in reclaim while it holds the page.
Waiting for each thread that sleeps inside a cached read was rejected, because most of them wait for a page that the daemon withholds until the barrier ends. Waiting only for stacks in reclaim was not built: no test puts a reader there.
