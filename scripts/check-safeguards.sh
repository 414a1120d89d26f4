#!/usr/bin/env bash
# Usage: scripts/check-safeguards.sh [PATCH...]
# Shows that the tests can fail. In a copy of the tree, applies each patch of tests/mutations/, which
# removes one safeguard, and prints the first test that fails. Fails if a patch passes every test.
# A line "Detected-by: LABEL TEST" in a patch names the test to run first.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

(($# > 0)) || set -- "$repository_directory"/tests/mutations/*.patch
mapfile -t patches < <(realpath -e "$@")

# In ascending order of run time. Only deterministic tests, because any failure counts as a
# detection: `replica` uses the threads of RocksDB.
labels=(nodes dentries cache delta raft files data operations peers client simulation)
source_directory=$repository_directory
repository_directory=$source_directory/build-mutations
mkdir -p "$repository_directory"
for name in CMakeLists.txt cmake models packaging src tests; do
  rm -rf "${repository_directory:?}/$name"
  # With preserved modification times, the objects of an earlier run's last patch would be reused.
  cp -R "$source_directory/$name" "$repository_directory"
done
log_file=$repository_directory/mutation.log

# Usage: run_label LABEL [CTEST_OPTION...]
# Builds and runs the tests of LABEL until one fails, and then sets failing_test to its name.
run_label() {
  local targets=("$1_test")
  [[ $1 != simulation ]] || targets+=(capfs_simulate)
  build_targets build "" "${targets[@]}" >"$log_file" 2>&1 ||
    { echo "The build failed; see $log_file" >&2 && exit 1; }
  run_tests build --label-regex "^$1\$" --stop-on-failure "${@:2}" >"$log_file" 2>&1 && return
  failing_test=$(awk '/^The following tests FAILED/ { getline; print $3 }' "$log_file")
  [[ -n $failing_test ]] || { echo "CTest ran no test for $*; see $log_file" >&2 && exit 1; }
}

# Runs the labels in order while failing_test is empty.
run_until_failure() {
  local label
  for label in "${labels[@]}"; do
    [[ -n $failing_test ]] || run_label "$label"
  done
}

failing_test=
run_until_failure
if [[ -n $failing_test ]]; then
  echo "$failing_test fails without a patch; see $log_file" >&2
  exit 1
fi

exit_status=0
for patch_file in "${patches[@]}"; do
  patch_command=(patch --directory "$repository_directory" --strip 1 --quiet --force --input "$patch_file")
  "${patch_command[@]}"
  failing_test=
  if read -r _ expected_label expected_test < <(grep '^Detected-by: ' "$patch_file"); then
    run_label "$expected_label" --tests-regex "$expected_test"
  fi
  run_until_failure
  "${patch_command[@]}" --reverse
  echo "$(basename "$patch_file" .patch): ${failing_test:-NO TEST FAILED}"
  [[ -n $failing_test ]] || exit_status=1
done
exit "$exit_status"
