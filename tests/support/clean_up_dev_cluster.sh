#!/usr/bin/env bash
# Usage: clean_up_dev_cluster.sh CAPFS_PROGRAM DIRECTORY TIMEOUT_SECONDS
# Started by DevCluster, outside the test's process tree. Waits for a newline or the end of file on
# descriptor 3, then stops the clusters in DIRECTORY and removes it.
set -u
program=$1
directory=$2

stop_clusters() {
  local cluster_directory
  for cluster_directory in "$directory"/*/; do
    "$program" dev down "$cluster_directory" --flush-timeout 0s
  done
}

read -r -t "$3" -u 3
if (($? > 128)); then
  # A test that hangs in a FUSE request cannot even be killed until the mount is aborted.
  touch "$directory/timed-out"
  stop_clusters
  read -r -u 3
fi
stop_clusters
findmnt --list --noheadings --output TARGET | grep -F "$directory/" | sort --reverse |
  xargs -r -d '\n' umount --lazy --no-canonicalize
rm -rf --one-file-system "$directory"
