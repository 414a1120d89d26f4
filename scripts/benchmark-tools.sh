#!/usr/bin/env bash
# Usage: scripts/benchmark-tools.sh DIRECTORY [SECOND_MOUNT_DIRECTORY]
# Times common tools in DIRECTORY, on any file system, and prints one "name value unit" line for
# each. SECOND_MOUNT_DIRECTORY is the same directory through another mount, and adds the cold rows.
#
#   WORKLOADS       any of "tree small_io large_read" (default: all)
#   FILE_COUNT      files in the source tree (default: 4000)
#   LARGE_FILE_MIB  size of the file of large_read (default: 1024). To measure reads with the disk
#                   cache full, mount with a smaller cache.
set -euo pipefail

if (($# < 1 || $# > 2)) || [[ ! -d $1 || ! -d ${2:-$1} ]]; then
  sed -n '2,9s/^# \?//p' "$0" >&2
  exit 2
fi
file_count=${FILE_COUNT:-4000}
large_file_mib=${LARGE_FILE_MIB:-1024}
local_directory=$(mktemp -d)
run_directory=$(mktemp -d -p "$(realpath "$1")" benchmark-tools.XXXXXX)
cold_directory=${2:+$(realpath "$2")/${run_directory##*/}}
trap 'rm -rf "$local_directory" "$run_directory"' EXIT

# Usage: time_command NAME COMMAND...
time_command() {
  local start_microseconds=${EPOCHREALTIME/[.,]/}
  "${@:2}" >/dev/null
  printf '%-28s %10d ms\n' "$1" $(((${EPOCHREALTIME/[.,]/} - start_microseconds) / 1000))
}

# Usage: run_fio NAME FILE MODE BLOCK_SIZE FILE_SIZE [FIO_OPTION...]
run_fio() {
  fio --name="$1" --filename="${2//:/\\:}" --rw="$3" --bs="$4" --size="$5" --ioengine=psync \
    --invalidate=0 --fallocate=none --end_fsync=1 --minimal "${@:6}" |
    awk -F';' -v name="$1" '{ printf "%-28s %10.1f MB/s\n", name, ($7 + $48) * 1024 / 1e6 }'
}

# A Git repository with 20 files of 0.3 to 30 KB per directory, three levels deep, and a Makefile
# whose targets are up to date.
create_archive() (
  mkdir "$local_directory/tree"
  cd "$local_directory/tree"
  awk -v file_count="$file_count" 'BEGIN {
    srand(1)
    print "%.o: %.c\n\ttouch $@" >"Makefile"
    for (file_index = 0; file_index < file_count; ++file_index) {
      directory = sprintf("d%d/d%d/d%d", file_index / 1000, file_index / 100 % 10, file_index / 20 % 5)
      if (file_index % 20 == 0) system("mkdir -p " directory)
      path = directory "/file" file_index (file_index % 4 == 0 ? ".c" : ".h")
      for (line_count = 10 * 100 ^ rand(); line_count > 0; --line_count) {
        printf "int variable_%d = %d;\n", file_index, rand() * 1e6 >path
      }
      close(path)
      if (file_index % 4 == 0) print "all: " (object = directory "/file" file_index ".o") >"Makefile"
      else print object ": " path >"Makefile"
    }
  }'
  echo '*.o' >.gitignore
  git init --quiet
  git add .
  git -c user.name=benchmark -c user.email=benchmark@example.com commit --quiet -m 'Add the tree'
  git gc --quiet
  make --silent --touch
  tar -C .. --format=posix -cf ../tree.tar tree
)

# Usage: time_tree_readers SUFFIX TREE
time_tree_readers() {
  time_command "find_$1" find "$2" -size +20k
  time_command "git_status_$1" git -C "$2" status --porcelain
  time_command "make_no_op_$1" make -C "$2" --question
  time_command "grep_$1" grep -rc --include='*.[ch]' variable "$2"
}

run_tree() {
  create_archive
  time_command untar tar -C "$run_directory" -xf "$local_directory/tree.tar"
  # The index has the inode numbers of the original tree, so this reads every file.
  time_command git_refresh_index git -C "$run_directory/tree" status --porcelain
  time_tree_readers first "$run_directory/tree"
  time_tree_readers repeated "$run_directory/tree"
  [[ -z $cold_directory ]] || time_tree_readers cold "$cold_directory/tree"
  time_command remove_tree rm -r --force "$run_directory/tree"
}

run_small_io() {
  local file=$run_directory/small_io
  run_fio write_4k_sequential "$file" write 4k 64m
  run_fio read_4k_sequential "$file" read 4k 64m --runtime=2
  run_fio read_4k_random "$file" randread 4k 64m --runtime=2
  if [[ -n $cold_directory ]]; then
    run_fio read_4k_random_cold "$cold_directory/small_io" randread 4k 64m --runtime=2
  fi
  run_fio write_4k_random "$file" randwrite 4k 64m --runtime=2
  rm "$file"
}

run_large_read() {
  local file=${cold_directory:-$run_directory}/large
  run_fio write_1m "$run_directory/large" write 1m "${large_file_mib}m" --refill_buffers
  run_fio read_1m_first "$file" read 1m "${large_file_mib}m"
  run_fio read_1m_repeated "$file" read 1m "${large_file_mib}m"
  rm "$run_directory/large"
}

for workload in ${WORKLOADS:-tree small_io large_read}; do
  case $workload in
    tree) run_tree ;;
    small_io) run_small_io ;;
    large_read) run_large_read ;;
    *) echo "WORKLOADS has the unknown workload \"$workload\"" >&2 && exit 2 ;;
  esac
done
