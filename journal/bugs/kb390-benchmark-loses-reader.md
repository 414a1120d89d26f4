# KB390: a benchmark loses a reader on a congested link (open)

**Symptom.** In one run of `flush_silences_benchmark_readers.py` at f822b29, beside other load, 2 of 400 readers were silent for 15 s. No byte was wrong.

**Measurement.** The coordinator logged each gap between two polls of a reader. The link dropped 5% of all packets. One run for each row:

| Variant | Gaps of 2 s | 3 or 4 s | 5 or 6 s |
|---|--:|--:|--:|
| Unchanged | 56 | 22 | 21 |
| A random poll interval, against synchronized replies | 44 | 34 | 15 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 96; 61 | 35; 47 | 24; 44 |

Neither was kept. Beside other load, one further run each gave 114 gaps of 5 or 6 s unchanged, and none with the socket option, so the counts vary too much to judge it.
Samples of the sockets during a run showed no backoff, so the long gaps probably come from one burst, such as the start of the step.

**Likely cause**, from reading the code. A gap of 5 s is a lost reply. The reader's endpoint then replaces the connection after 3 s more, and if the reply on the new
one is lost too, the reader itself gives up after 15 s. No gap of 7 to 14 s was seen, which fits that. Whether 0.4.0 has the same rate is unknown.

**Change.** A reader now waits four times as long for a reply as the coordinator waits for a poll, which keeps its limit of 15 s. The failure was too rare to show that this removes it.
