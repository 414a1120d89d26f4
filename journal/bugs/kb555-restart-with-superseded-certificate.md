# KB555: a restarted daemon has the superseded certificate

Found by an independent test, run by a model. After `certificate renew` and `revoke --superseded`, one crash failed a mapping and a loop mount, and `syncfs` and a directory's rename confirmed a lost write.

The supervisor forked with the credentials of the mount's start, and the first poll of the file followed a second later. The shard's refusal ended both the inheritance and the close of the old session,
which then counted as closed. Its losses were not yet recorded, so the successor concluded for good that there were none.

There were two causes, and both are fixed:

- A daemon that follows a crash reads the credentials and the cluster file again (`reload_mount_access`), as does the process that closes dead sessions.
- A refusal proves nothing about a predecessor. The session repeats the inheritance and the close each second. Meanwhile `syncfs` and the rename of a directory fail with the refusal.
  Letting them wait was rejected: with a certificate that is revoked for good, the whole mount would hang behind its restoration.

If the file itself still has a revoked certificate at the crash, calls give `EACCES` until it is renewed, and a mounted image fails for good.

`restart_uses_superseded_certificate.py` shows the first cause, and `restart_with_refused_certificate.py` the second.
