# KB5: the reader barrier misses some readers

**Found by:** The project's own notes, from reading the code.

**Symptom:** The size grew while a thread with its own descriptor table was preempted inside a cached read. The zeros that it could then copy were not seen: with `preempt=none`, only a hypervisor stops a thread at that instruction.

**Cause:** The barrier selected processes by `/proc/PID/fd`, which lacks a thread's own table and a descriptor that another thread has closed.

**Fix:** It also checks the process of each thread that has opened the file, and each runnable thread of every process with several threads, since only such a process can hide a descriptor.
A thread without a visible descriptor delays the barrier only while it runs, or is preempted with a `filemap_` function on its stack.

**Cost:** The median `fstat` that needed a barrier took 158 and 184 ms instead of 98 and 105 ms, in two runs of 60 with 5,000 threads on 32 cores at a load average near 55. A thread that starves inside the page cache of any file delays each barrier.

**Tests:** `reader_barrier_misses_opener.py`, `reader_barrier_misses_inherited_descriptor.py`.

**Failed attempt:** Checking only the openers missed an inherited descriptor.

**Not covered, and never seen:** an uninspectable process that has inherited its descriptor, two processes that share one descriptor table, and a reader that sleeps in reclaim while it holds the page.
