#!/usr/bin/env bash
# Usage: benchmark-rebuild.sh CAPFS_PROGRAM OLD_FILE NEW_FILE [CASE...]
# Copies NEW_FILE through one mount of a new local cluster, and reads it through another one.
# The mounts use pieces as on a slow link.
# Prints both times, and the bytes at the mounts' sockets as shares of the file's nonzero bytes.
#   empty      Neither mount has OLD_FILE.
#   new        Both have it, and the copy gets a new name.
#   rename     The copy is renamed over it.
#   overwrite  cp overwrites it.
#   restart    The same, after a restart of all processes.
set -euo pipefail

program=$(realpath "$1")
old_file=$2
new_file=$3
shift 3
(($# > 0)) || set -- empty new rename overwrite restart

remove_cluster() { "$program" dev down "$directory" >/dev/null && rm -r "$directory"; }

# Usage: count_socket_bytes MOUNT_INDEX sent|received
count_socket_bytes() {
  "$program" metrics "$directory/mnt/$1" |
    awk "/^capfs_transport_$2_bytes_total/"' { sum += $NF } END { printf "%.0f", sum }'
}

# Usage: save_file SOURCE NAME
save_file() { cp "$1" "$directory/mnt/0/$2" && sync "$directory/mnt/0/$2"; }

# Usage: verify_file NAME EXPECTED_CHECKSUM
verify_file() { [[ $(cksum <"$directory/mnt/1/$1") == "$2" ]]; }

get_time_ms() { date +%s%3N; }

old_checksum=$(cksum <"$old_file")
new_checksum=$(cksum <"$new_file")
nonzero_bytes=$(perl -e '$/ = \4096; /[^\0]/ and $sum += length while <STDIN>; print $sum' <"$new_file")

for case_name in "$@"; do
  directory=$(mktemp -d)
  trap remove_cluster EXIT
  "$program" dev up "$directory" --pieces-on-fast-links >/dev/null
  if [[ $case_name != empty ]]; then
    save_file "$old_file" old
    verify_file old "$old_checksum"
  fi
  if [[ $case_name == restart ]]; then
    "$program" dev down "$directory" >/dev/null
    "$program" dev up "$directory" >/dev/null
  fi
  name=new
  [[ $case_name != overwrite && $case_name != restart ]] || name=old

  initial_sent_bytes=$(count_socket_bytes 0 sent)
  initial_received_bytes=$(count_socket_bytes 1 received)
  write_start_ms=$(get_time_ms)
  save_file "$new_file" "$name"
  if [[ $case_name == rename ]]; then
    mv "$directory/mnt/0/new" "$directory/mnt/0/old"
    name=old
  fi
  read_start_ms=$(get_time_ms)
  dd if="$directory/mnt/1/$name" of=/dev/null bs=1M status=none
  read_end_ms=$(get_time_ms)
  verify_file "$name" "$new_checksum"
  sent_bytes=$(($(count_socket_bytes 0 sent) - initial_sent_bytes))
  received_bytes=$(($(count_socket_bytes 1 received) - initial_received_bytes))
  printf 'file=%s case=%s write_ms=%d read_ms=%d sent=%.1f%% received=%.1f%%\n' \
    "${new_file##*/}" "$case_name" $((read_start_ms - write_start_ms)) $((read_end_ms - read_start_ms)) \
    "$((10000 * sent_bytes / nonzero_bytes))e-2" "$((10000 * received_bytes / nonzero_bytes))e-2"
  trap - EXIT
  remove_cluster
done
