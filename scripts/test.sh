#!/usr/bin/env bash
# Usage: scripts/test.sh [--sanitizers] [--also-run PROGRAM] [CTEST_SELECTION_OPTION...]
# Installs the dependencies, builds everything and runs the tests. CAPFS_JOBS limits the cores.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

"$repository_directory/scripts/install-dependencies.sh" --monitoring-tests
build_targets build "" all
exec python3 -B "$repository_directory/tests/runner/run_tests.py" --core-count "$job_count" "$@"
