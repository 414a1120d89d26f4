#!/usr/bin/env bash
# Usage: scripts/quickstart.sh [DIRECTORY]
# Builds capfs, starts a cluster in DIRECTORY (default: build/quickstart), runs a verified handoff,
# and leaves the cluster running.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

directory=$(realpath -m "${1:-$repository_directory/build/quickstart}")
capfs=$repository_directory/build/bin/capfs

mount_options=()
readonly initial_pid_namespace='pid:[4026531836]'
if [[ $(readlink /proc/self/ns/pid) != "$initial_pid_namespace" ]]; then
  echo "This shell is in a child PID namespace, so the mounts use --allow-stale-end-of-file."
  mount_options=(--allow-stale-end-of-file)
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
