# KB390: a benchmark loses a reader on a congested link (open)

**Symptom.** In one run of `flush_silences_benchmark_readers.py` at f822b29, beside other load, 2 of 400 readers were silent for 15 s. No byte was wrong.

**Measurement.** The coordinator logged each gap between two polls of a reader. The link dropped 5% of all packets. One run for each row:

| Variant | Gaps of 2 s | 3 or 4 s | 5 or 6 s |
|---|--:|--:|--:|
| Unchanged | 56 | 22 | 21 |
| A random poll interval, against synchronized replies | 44 | 34 | 15 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 96; 61 | 35; 47 | 24; 44 |

Both were wrong guesses, and neither was kept.

**Likely cause**, from reading the code. A gap of 5 s is a lost reply. The reader's endpoint then replaces the connection after 3 s more, and a handshake that
also loses packets exceeds the rest of the 15 s. Why the losses of one connection are correlated is unknown, and so is whether 0.4.0 has the same rate.
