#!/usr/bin/env bash
# Usage: scripts/check-safeguards.sh [PATCH...]
# Shows that the tests can fail. In a copy of the tree, applies each patch of tests/mutations/, which
# removes one safeguard, and prints the tests that then fail. Fails if a patch passes every test.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

(($# > 0)) || set -- "$repository_directory"/tests/mutations/*.patch
mapfile -t patches < <(realpath -e "$@")

# Only the simulated tests, which are deterministic.
targets=(capfs_simulate client_test data_test delta_test dentries_test files_test nodes_test raft_test replica_test)
labels='^(client|data|delta|dentries|files|nodes|raft|replica|simulation)$'
source_directory=$repository_directory
repository_directory=$source_directory/build-mutations
mkdir -p "$repository_directory"
cp -a "$source_directory"/{CMakeLists.txt,cmake,models,src,tests} "$repository_directory"
log_file=$repository_directory/mutation.log

# Prints the names of the failing tests.
find_failing_tests() {
  build_targets build "" "${targets[@]}" simulation_test >"$log_file" 2>&1 ||
    { echo "The build failed; see $log_file" >&2 && return 1; }
  run_tests build --label-regex "$labels" >"$log_file" 2>&1 ||
    sed -n '/^The following tests FAILED/,$s/^\s*[0-9]* - \([^ ]*\).*/\1/p' "$log_file"
}

failing_tests=$(find_failing_tests)
if [[ -n $failing_tests ]]; then
  echo "These tests fail without a patch: $failing_tests" >&2
  exit 1
fi

exit_status=0
for patch_file in "${patches[@]}"; do
  patch_command=(patch --directory "$repository_directory" --strip 1 --quiet --force --input "$patch_file")
  "${patch_command[@]}"
  trap '"${patch_command[@]}" --reverse' EXIT
  failing_tests=$(find_failing_tests)
  trap - EXIT
  "${patch_command[@]}" --reverse
  printf '== %s\n%s\n' "$(basename "$patch_file" .patch)" "${failing_tests:-NO TEST FAILED}"
  [[ -n $failing_tests ]] || exit_status=1
done
exit "$exit_status"
