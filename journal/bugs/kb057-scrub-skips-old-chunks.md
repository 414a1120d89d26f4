# KB57: the scrub never reached old chunks while a client kept writing

Found by an independent test of the data servers, run by a model. A file that was damaged on one server at a time, two scrub
intervals apart, gave `EIO`.

**Cause.** The cursor took the next key, and a session's new chunks have keys just ahead of it.

**Fix.** A pass records the append position at its start, and omits every later record.

**Cost.** A new chunk waits for the next pass.

**Tests.** `scrub_follows_steady_writer.py`, `ScrubTest.SteadyWriterDoesNotKeepTheScrubFromOldChunks`.
