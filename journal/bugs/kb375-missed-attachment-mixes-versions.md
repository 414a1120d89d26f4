# KB375: an image whose attachment the daemon has missed mixes two versions

**Found by** the work on [KB16](kb016-mounted-image-mixes-versions.md). An independent test, run by a model, then found two more misses: [KB592](kb592-loop-device-of-other-thread.md) and [KB593](kb593-image-mounted-by-descriptor.md).

**Symptom.** A loop device that was attached through overlayfs, by `LOOP_CHANGE_FD` or by a hidden caller returned the bytes of a version that another mount had written later. So did EROFS with a small `fsoffset` image or additional device.

**Cause.** The daemon recognized an attachment by the request that it happened to send. These send none, or none that names the handle.

**Fix.** When the client learns of another client's change of an open file, and before any operation can use the new version, the daemon asks the kernel what it has attached. A BPF program, which only reads and is attached to nothing,
walks the list of super blocks and that of the block devices. It follows each backing file through overlayfs to its FUSE handle, so the result is exact: other descriptors of the image keep following it.
The walk has no lock, so it checks each link, and is repeated after a concurrent change. Every handle's record now has the file's data version, so a change during a restart is found in the same way.

| Option | Outcome |
|---|---|
| Read `/sys/block/loop*/loop/backing_file` and the mount tables | Not built: a path from another namespace cannot be resolved, no table lists a detached mount, and neither names the handle |
| `LOOP_GET_STATUS64` on each device | Not built: it calls `stat` on the backing file, which blocks on any stopped mount, including this one |
| Inspect the caller of each read through an outdated handle | Not built: cached pages send no request, and each follower of a log would pay 0.1 ms per read |
| Pin each handle that overlayfs has opened | It covers one case of five |

**Cost.** A scan took 32 µs with 83 mounts on the machine (mean of 1,000). It runs on the event loop for each foreign change of a file that is open for reading, and grows with the machine's file systems and block devices.
Loading the program takes 66 ms of CPU time, in the background of the daemon's start.

**What remains.** Without the permission to load BPF programs, or without BTF for the `loop`, `erofs` or `overlay` module, only the requests remain, and the attachments above are still missed. The daemon then treats each candidate handle as attached.
The program ran only on Linux 7.3, with these three built in. Its reload after a module was loaded is not tested.

**Tests.** `missed_attachment_mixes_versions.py`, also with `CASE=crash` and `DAEMON=hidden`, and `image_below_overlay_mixes_versions.py`. With `DAEMON=no_bpf`, `missed_attachment_without_bpf_mixes_versions.py` shows what remains.
