#!/usr/bin/env bash
# Usage: scripts/test-kernels.sh [NAME...]
# Runs the named tests, or those in tests/kernels/default-tests.txt, each in a QEMU guest for each kernel
# in CAPFS_KERNELS (default: "stable backports", of Debian 13). Needs root. A NAME is a script of
# tests/reproductions, a filter for fuse_test if it has a dot, or `package` for the package in build/.
# Exits with 1 if a test has failed, and otherwise with 2 if one is untested: it timed out or was skipped.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"
cd "$repository_directory"

export output_directory=${CAPFS_OUTPUT_DIRECTORY:-$repository_directory/build/guest/results}
read -ra kernels <<<"${CAPFS_KERNELS:-stable backports}"
names=("$@")
(($# > 0)) || mapfile -t names < <(grep '^[[:alpha:]]' tests/kernels/default-tests.txt)

# Usage: run_test KERNEL NAME. Prints one line, which starts with passed, FAILED or UNTESTED.
# shellcheck disable=SC2317  # Called through xargs.
run_test() {
  local -x SHARE_DIRECTORY=$output_directory/$1/${2//[^[:alnum:]_.]/-}
  local log_file=$SHARE_DIRECTORY/output.log status=0 verdict=FAILED
  mkdir -p "$SHARE_DIRECTORY"
  if [[ $2 == package ]]; then
    tests/kernels/test-package.sh "$1"
  elif [[ $2 == *.* ]]; then
    strip -o "$SHARE_DIRECTORY/fuse_test" build/bin/fuse_test
    # The paths of capfs and of tests/support are compiled in.
    TIMEOUT_SECONDS=1200 tests/kernels/run-in-guest.sh "$1" "cp /share/fuse_test /root &&
      install -D kernels/guest/small-cluster-capfs.sh ${PWD@Q}/build/bin/capfs &&
      ln -s /tests ${PWD@Q} && /root/fuse_test --gtest_color=no --gtest_filter=${2@Q}"
  else
    TIMEOUT_SECONDS=1200 tests/kernels/run-in-guest.sh "$1" \
      "uname -r && CAPFS=/tests/kernels/guest/small-cluster-capfs.sh reproductions/run_all.py $2"
  fi &>"$log_file" || status=$?
  if ((status == 0)); then
    # A filter can match nothing, and a test can skip itself.
    if grep -qF '[  PASSED  ] 0 tests' "$log_file"; then verdict=UNTESTED; else verdict=passed; fi
  elif ((status == 124)) || grep -qE '^\w+ \(FAILED.*(exit None|whole script within|TimeoutExpired)' "$log_file"; then
    verdict=UNTESTED
  fi
  echo "$verdict $1 $(grep -F "$2 (" "$log_file" | grep -v '^\[' || echo "$2: $(tail -n 1 "$log_file")")"
}
export -f run_test

scripts/install-dependencies.sh --kernel-tests
[[ -n ${CAPFS:-} ]] || build_targets build "" capfs fuse_test
mkdir -p "$output_directory"
# Each guest has two cores.
# shellcheck disable=SC2016  # The inner shell expands $@.
for name in "${names[@]}"; do printf "%s $name\n" "${kernels[@]}"; done |
  xargs -L 1 -P $(((job_count + 1) / 2)) bash -c 'run_test "$@"' run_test | tee "$output_directory/summary.log"

count_results() { grep -c "^$1 " "$output_directory/summary.log" || true; }
echo "$(count_results passed) passed, $(count_results FAILED) failed, $(count_results UNTESTED) untested;" \
  "the logs are in $output_directory"
(($(count_results FAILED) == 0)) || exit 1
(($(count_results UNTESTED) == 0)) || exit 2
