#!/usr/bin/env python3
"""`mount -t capfs capfs DIR`, and `mount DIR` with the documented fstab line, work in any working directory.

The working directory has an entry named `capfs`, as /mnt, /etc and /var/cache do on a worker.
Correct: both commands mount. WITHOUT_TRIGGER=1 runs them in an empty directory.
"""
from harness import MNT_DETACH, Cluster, Result, compare_values, is_serving, run_command, run_reproduction, unmount_path
from support_mount_helper import install_mount_helper
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mnt") / "capfs"
    mount_point.mkdir()
    working_directory = mount_point.parent if HAS_TRIGGER else cluster.make_local_directory("empty")
    options = f"_netdev,cluster={cluster.cluster_file}"
    fstab_path = cluster.base_directory / "fstab"
    fstab_path.write_text(f"capfs {mount_point} capfs {options} 0 0\n")
    outcomes = []
    for arguments in (("-t", "capfs", "-o", options, "capfs"), ("--fstab", fstab_path)):
        result = run_command("mount", *arguments, mount_point, cwd=working_directory, check=False)
        print(result.stdout, end="")
        outcomes.append((result.returncode, is_serving(mount_point)))
        if result.returncode == 0:
            run_command("umount", mount_point)
    unmount_path(mount_point, MNT_DETACH)
    return compare_values([(0, True)] * 2, outcomes)


run_reproduction(check_behavior, "--mounts", "0")
