#!/usr/bin/env bash
# Usage: scripts/test.sh [CTEST_OPTION...]
# Installs the dependencies, builds everything and runs the tests. CAPFS_JOBS limits the parallelism.
# With options, it omits the scripts in tests/reproductions.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

"$repository_directory/scripts/install-dependencies.sh" --monitoring-tests
build_targets build "" all
exit_status=0
run_tests build "$@" || exit_status=$?
if (($# == 0)); then
  cd "$repository_directory"
  python3 -B tests/reproductions/run_all.py --jobs "$(((job_count + 2) / 3))" || exit_status=$?
fi
exit "$exit_status"
