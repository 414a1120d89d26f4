#!/usr/bin/env bash
# Usage: scripts/quickstart.sh [DIRECTORY]
# Builds capfs, starts a cluster in DIRECTORY (default: build/quickstart), runs a verified handoff,
# and leaves the cluster running.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

directory=$(realpath -m "${1:-$repository_directory/build/quickstart}")
capfs=$repository_directory/build/bin/capfs

kernel_release=$(uname -r)
has_kernel_version() { printf '%s\n' "$1" "$kernel_release" | sort --check=quiet --version-sort; }

mount_options=()
if ! has_kernel_version 6.9; then
  echo "capfs needs Linux 6.9 or later, and this is $kernel_release." \
    "On Debian 12, install the kernel of bookworm-backports." >&2
  exit 1
elif ! has_kernel_version 6.18; then
  echo "Before Linux 6.18, sync and syncfs do not reach capfs, and this is $kernel_release." \
    "So the mounts use --allow-ineffective-syncfs, and close waits like fsync."
  mount_options+=(--allow-ineffective-syncfs)
fi
readonly initial_pid_namespace='pid:[4026531836]'
if [[ $(readlink /proc/self/ns/pid) != "$initial_pid_namespace" ]]; then
  echo "This shell is in a child PID namespace, so the mounts use --allow-stale-end-of-file."
  mount_options+=(--allow-stale-end-of-file)
fi

"$repository_directory/scripts/build.sh"
"$capfs" dev up "$directory" --mounts 3 "${mount_options[@]}"
echo
"$capfs" bench handoff --cluster "$directory/cluster.toml" "${mount_options[@]}"

printf -v quoted_directory %q "$directory"
printf -v quoted_capfs %q "$capfs"
cat <<END

Three clients of one file system are mounted on $directory/mnt/0, 1 and 2. Next:
  echo hello > $quoted_directory/mnt/0/greeting && cat $quoted_directory/mnt/1/greeting
  $quoted_capfs status --cluster $quoted_directory/cluster.toml
  $quoted_capfs dev down $quoted_directory
END
