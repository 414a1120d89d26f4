# KB221: an io_uring append is refused after its descriptor is closed

**Found by:** An independent test of [the second fix of KB1](kb001-io-uring-position.md), run by a model. No release has this bug.

**Symptom:** An `IOSQE_ASYNC` append with an explicit offset gave `EOPNOTSUPP` if the job closed the descriptor after the submission.

**Cause:** An append needs an entry whose descriptor refers to the file.

**Fix:** It needs none if the process has no descriptor of the file left, since it then has no position to query.

**Cost:** The append is still refused, without an effect, if the process has another descriptor of the file, or the file is empty.

**Tests:** `ring_append_after_close_is_refused.py`.
