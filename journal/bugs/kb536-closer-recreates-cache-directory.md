# KB536: `capfs-closer` created a removed cache directory again

**Symptom.** At a load of 370, one test's directory could not be removed. It held only an empty `cache`, whose birth time was that of the removal.

**Cause.** The test kills a daemon at its end. The closer found the cache directory, the test removed it, and `PosixDisk::open()` created it again.

**Fix.** The closer opens the directory without creating it. The window is two system calls long, and no test isolates it.
