#!/usr/bin/env bash
# Measures metadata shards on a temporary local cluster, with build/bin/shard_benchmark.
set -euo pipefail

if [[ $# -lt 2 || -e $2 || ! $1 =~ ^(scaling|capacity|failover)$ ]]; then
  cat >&2 <<'USAGE'
usage: benchmark-shards.sh MODE DIRECTORY [ARGUMENT...]
DIRECTORY must not exist, and is removed afterwards.
  scaling DIRECTORY [SHARDS...]          One server with one core per shard. Default: 1 2 4 8
  capacity DIRECTORY [FILES [SHARDS]]    One server. Default: 20000000 files on 16 shards
  failover DIRECTORY [FILES]             One shard on three servers. Default: 1250000 files
capacity holds 1.5 capabilities per file, and failover 1875000. The extents name no real chunks.
USAGE
  exit 2
fi
mode=$1
directory=$2
shift 2
binary_directory=${CAPFS_BINARY_DIRECTORY:-$(dirname "$0")/../build/bin}
capfs=$binary_directory/capfs
cluster_file=$directory/cluster.toml
output_file=$directory/benchmark.log
benchmark_pid=

remove_cluster() {
  if [[ -n $benchmark_pid ]]; then kill "$benchmark_pid" 2>/dev/null || true; fi
  if [[ -e $cluster_file ]]; then "$capfs" dev down "$directory" >/dev/null; fi
  rm -rf "$directory"
}
trap remove_cluster EXIT

# Arguments: the shard count and the server count.
create_cluster() {
  "$capfs" dev up "$directory" --mounts 0 --shards "$1" --metadata-servers "$2" \
    --data-servers 1 >/dev/null
}

get_server_pid() { cat "$directory/run/metadata-$1.pid"; }

print_server_use() {
  local pid
  pid=$(get_server_pid "$1")
  echo "server: memory_mib=$(awk '/RssAnon/ { print int($2 / 1024) }' "/proc/$pid/status")" \
    "disk_mib=$(du -sm "$directory/state/metadata-$1" 2>/dev/null | cut -f1)" \
    "cpu_seconds=$(awk '{ print ($14 + $15) / 100 }' "/proc/$pid/stat")"
}

start_benchmark() {
  : >"$output_file"
  "$binary_directory/shard_benchmark" "$cluster_file" "$@" >>"$output_file" 2>&1 &
  benchmark_pid=$!
}

# Arguments: the step, and optionally a command to run every 10 s.
wait_for_step() {
  local count=0
  until grep -q "^$1:" "$output_file"; do
    kill -0 "$benchmark_pid" 2>/dev/null || grep "^$1:" "$output_file" || return
    sleep 0.1
    if ((++count % 100 == 0)); then "${@:2}"; fi
  done
  grep "^$1:" "$output_file"
}

# Starts a server, and prints the time until it has caught up.
measure_catch_up() {
  local start_ns
  start_ns=$(date +%s%N)
  "$capfs" dev start "$directory" "metadata-$1" >/dev/null
  until "$capfs" status --cluster "$cluster_file" >/dev/null 2>&1; do sleep 0.1; done
  echo "$2: ms=$((($(date +%s%N) - start_ns) / 1000000))"
}

kill_server() {
  local pid
  pid=$(get_server_pid "$1")
  kill -KILL "$pid"
  tail --pid "$pid" --sleep-interval 0.1 --follow /dev/null
}

measure_scaling() {
  local shard_count
  for shard_count in "$@"; do
    echo "shard_count=$shard_count"
    create_cluster "$shard_count" 1
    taskset --all-tasks --pid --cpu-list "0-$((shard_count - 1))" "$(get_server_pid 0)" >/dev/null
    taskset --cpu-list "$shard_count-$(($(nproc) - 1))" "$binary_directory/shard_benchmark" \
      "$cluster_file" "$shard_count" 300 create=$((shard_count * 20000)) opens=4 creates=3
    remove_cluster
  done
}

measure_capacity() {
  create_cluster "$2" 1
  start_benchmark 4 3000 create="$1" hold=$(($1 * 3 / 2)) opens=10
  for step in create hold opens; do
    wait_for_step "$step" print_server_use 0
    print_server_use 0
  done
  "$capfs" status --cluster "$cluster_file"
}

measure_failover() {
  local leader_index
  create_cluster 1 3
  start_benchmark 2 3000 create="$1" hold=1875000 pause=1000 opens=5 opens=3600
  wait_for_step create
  wait_for_step hold
  leader_index=$(grep -H 'shard 0: leading' "$directory"/log/metadata-*.log | sort -t: -k2 |
    tail -n 1 | sed -E 's/.*metadata-([0-9]+)\.log.*/\1/')
  print_server_use "$leader_index"
  kill_server "$leader_index"
  echo "The longest of these opens includes the failover:"
  wait_for_step opens
  measure_catch_up "$leader_index" "restart with its disk"
  kill_server "$leader_index"
  rm -rf "$directory/state/metadata-$leader_index"
  measure_catch_up "$leader_index" "restart with an empty disk"
}

case $mode in
scaling) if [[ $# -eq 0 ]]; then measure_scaling 1 2 4 8; else measure_scaling "$@"; fi ;;
capacity) measure_capacity "${1:-20000000}" "${2:-16}" ;;
failover) measure_failover "${1:-1250000}" ;;
esac
