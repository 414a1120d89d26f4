#!/bin/bash
# Process 1 of a guest without systemd.
export PATH=/usr/sbin:/usr/bin
mkdir -p /dev/shm /dev/pts
ln -s /proc/self/fd /dev/fd
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -t devpts devpts /dev/pts
for path in /run /dev/shm; do mount -t tmpfs tmpfs $path; done
modprobe -a fuse loop
mount -t fusectl fusectl /sys/fs/fuse/connections
ip link set lo up
/tests/kernels/guest/run-command.sh
echo o >/proc/sysrq-trigger
# The kernel panics if this process exits, and no program can be read from the disk now.
while true; do :; done
