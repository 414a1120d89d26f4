# KB633: a takeover's own environment breaks the mount

**Found by** an independent test, run by a model.

| Case | Cause | Fix | Test |
|---|---|---|---|
| With a working directory on the mount, `umount` was busy for good | The new daemon kept it | It makes its paths absolute, and changes to `/` | `takeover_keeps_working_directory_in_mount.py` |
| With the program on the mount, the mount hung | The daemon's page faults waited for itself | Refused if any mapped file is on the mount | `takeover_by_program_on_mount_hangs.py` |
| With a lower limit of descriptors, the mount hung | The successor opens each inherited name | The old daemon refuses a lower limit unless it is twice its own number of descriptors, before the drain and again before its exit | `takeover_with_lower_descriptor_limit_hangs.py` |

**The same mistake elsewhere.** A standard error or `--pid-file` on the mount is refused too, and other inherited descriptors of the mount are replaced by `/dev/null`.

**Rejected.** Expiring the inherited names in batches: an expiry can wait for a directory's lock, whose holder waits for the expiry of a later name.
