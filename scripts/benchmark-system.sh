#!/usr/bin/env bash
# Measures one file system on a temporary local cluster. Prints one "name value" line per figure.
set -euo pipefail

if (($# < 3)) || [[ ! -d $1 || ! $3 =~ ^(fsbench|tools|disk)$ ]]; then
  cat >&2 <<'USAGE'
usage: benchmark-system.sh PEER_DIRECTORY SYSTEM SUITE [ARGUMENT...]
PEER_DIRECTORY has fsbench.cc, and for each other file system a script SYSTEM.sh with the commands
"up STATE_DIRECTORY MOUNT_COUNT" and "down STATE_DIRECTORY". SYSTEM may also be capfs or local.
The cluster is created under TMPDIR (default: /var/tmp). CAPFS_BINARY selects another build.
  fsbench [OPTION...]      fsbench on 10 mounts
  tools [ENTRY_COUNT...]   benchmark-tools.sh, the read of a settled file, and "rm -r" of one
                           directory per ENTRY_COUNT. CAPFS_OPTIONS is passed to "capfs dev up".
  disk                     The direct write and read rates, for the system local
USAGE
  exit 2
fi
peer_directory=$(realpath "$1")
system=$2
suite=$3
shift 3
script_directory=$(dirname "$(realpath "$0")")
capfs=${CAPFS_BINARY:-$script_directory/../build/bin/capfs}
large_file_mib=${LARGE_FILE_MIB:-1024}
work_directory=$(mktemp -d "${TMPDIR:-/var/tmp}/benchmark.XXXX")
state_directory=$work_directory/state
mount_prefix=$state_directory/mnt

start_cluster() {
  local mount_count=$1 mount_index capfs_options
  case $system in
    local)
      mkdir -p "$state_directory/data" "$mount_prefix"
      for ((mount_index = 0; mount_index < mount_count; ++mount_index)); do
        ln -s ../data "$mount_prefix/$mount_index"
      done
      ;;
    capfs)
      read -ra capfs_options <<<"${CAPFS_OPTIONS:-}"
      "$capfs" dev up "$state_directory" --mounts "$mount_count" "${capfs_options[@]}"
      cat "$state_directory"/run/*.pid >"$state_directory/pids"
      ;;
    *) "$peer_directory/$system.sh" up "$state_directory" "$mount_count" ;;
  esac
}

remove_cluster() {
  case $system in
    local) ;;
    capfs) "$capfs" dev down "$state_directory" >/dev/null || true ;;
    *) "$peer_directory/$system.sh" down "$state_directory" || true ;;
  esac
  rm -rf --one-file-system "$work_directory"
}
trap remove_cluster EXIT

# Converts fsbench's JSON lines. Fails after the output if a workload did not complete.
run_fsbench() {
  "${CXX:-g++}" -std=c++20 -O3 -pthread "$peer_directory/fsbench.cc" -o "$work_directory/fsbench"
  start_cluster 10 >/dev/null
  "$work_directory/fsbench" --keep-files --pid-file="$state_directory/pids" "$@" \
    "$mount_prefix"/{0..9} | awk -F'[{}",:]+' '
      {
        for (field_index = 4; field_index < NF; ++field_index) {
          name = $field_index
          value = $(field_index + 1)
          if (name ~ /^(write|total|peer_cpu)_seconds$|_per_second$/ ||
              (name ~ /^(wrong_read|error)_count$/ && value > 0) ||
              (name == "timed_out" && value == "true")) print $3 "." name, value
        }
      }'
}

# Usage: run_fio NAME FILE MODE [FIO_OPTION...]
run_fio() {
  fio --name="$1" --filename="${2//:/\\:}" --rw="$3" --bs=1m --size="${large_file_mib}m" \
    --invalidate=0 --fallocate=none --end_fsync=1 --minimal "${@:4}" |
    awk -F';' -v name="$1" '{ printf "%s %.0f\n", name, ($7 + $48) * 1024 / 1e6 }'
}

measure_disk() {
  local options=(--direct=1 --ioengine=libaio --iodepth=16 --size="$((3 * large_file_mib))m")
  run_fio disk_write "$work_directory/file" write --fallocate=native "${options[@]}"
  run_fio disk_read "$work_directory/file" read "${options[@]}"
}

measure_removal() {
  local entry_count=$1 directory=$mount_prefix/0/entries start_microseconds
  mkdir "$directory"
  (cd "$directory" && seq "$entry_count" | xargs touch && sync .)
  start_microseconds=${EPOCHREALTIME/[.,]/}
  rm -r "$directory"
  echo "remove_$entry_count $(((${EPOCHREALTIME/[.,]/} - start_microseconds) / 1000))"
}

# Times are in ms and rates in MB/s.
run_tools() {
  local settle_time entry_count pass_name
  start_cluster 2 >/dev/null
  run_fio settled_write "$mount_prefix/0/settled" write --refill_buffers >/dev/null
  settle_time=$((SECONDS + 32))
  "$script_directory/benchmark-tools.sh" "$mount_prefix"/{0,1} | awk '{ print $1, $2 }'
  ((SECONDS >= settle_time)) || sleep $((settle_time - SECONDS))
  for pass_name in cold warm_1 warm_2 warm_3; do
    run_fio "settled_$pass_name" "$mount_prefix/1/settled" read --readonly
  done
  for entry_count in "$@"; do measure_removal "$entry_count"; done
}

case $suite in
  fsbench) run_fsbench "$@" ;;
  tools) run_tools "$@" ;;
  disk) measure_disk ;;
esac
