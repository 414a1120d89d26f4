# KB5: the reader barrier misses some readers

**Found by:** The project's own notes, from reading the code.

**Symptom:** The size grew while a thread with its own descriptor table was preempted inside a cached read. The zeros that it could then copy were not seen: with `preempt=none`, only a hypervisor stops a thread at that instruction.

**Cause:** The barrier selected processes by `/proc/PID/fd`, which lacks a thread's own table and a descriptor that another thread has closed.

**Fix:** It also checks the process of each thread that has opened the file.

**Cost:** One table entry for each readable descriptor.

**Tests:** `reader_barrier_misses_opener.py`.

**Still open:** such a descriptor if it was inherited or its opening thread has exited (`reader_barrier_misses_inherited_descriptor.py`), an uninspectable process, and a reader that sleeps in reclaim.
Checking every runnable thread of the machine would cover the first. It was not built: any starved reader of any file would then delay each growth.
