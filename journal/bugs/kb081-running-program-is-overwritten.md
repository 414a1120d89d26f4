# KB81: a running program can be overwritten

**Found by:** A design review, by a model.

**Symptom:** `cp -f` changed the code of a running program, instead of getting `ETXTBSY`.

**Cause:** On a file system with a fanotify permission mark, such as the read gate, the kernel does not deny writes to a program.

**Fix:** The daemon counts the handles that `execve` has opened, and refuses both kinds of conflict.

**Cost:** A refusal takes 0.5 s, because RELEASE is asynchronous. An ELF interpreter is busy while it is mapped. Another mount can still change the file.

**Tests:** `running_program_is_overwritten.py`.
