# KB341: no stock Debian could follow the README

**Effect.** Debian 12's kernel 6.1 is refused. On Debian 13, apt rejected the dependency list and the package that was built on Debian 12.

**Fix.** Only two Boost package names differed; the code builds unchanged with Debian 13's libraries. A package depends on the libraries of the release that built it, so each release needs its own.
Debian 13's kernel became usable with [KB329](kb329-revoke-misses-copied-pages.md). Debian 12 needs the kernel of its backports.

**Tests.** `scripts/package.sh` ran in a Debian 13 root from `mmdebstrap`. `tests/kernels/test-package.sh` installed each release's package in a guest of that release with systemd and Linux 6.12.117,
and ran a handoff, remounts and a reboot.

**The guest.** `/dev/kvm` opened on a machine without `vmx` or `svm`, but the guest stopped with "emulation failure" in the kernel's decompressor, so KVM is used only with one of those flags.
A guest once ran its command twice: its process 1 failed to start `sleep` during the power-off, and the kernel panicked and rebooted.
