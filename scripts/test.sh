#!/usr/bin/env bash
# Usage: scripts/test.sh [CTEST_OPTION...]
# Installs the dependencies, builds everything and runs the tests. CAPFS_JOBS limits the parallelism.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

"$repository_directory/scripts/install-dependencies.sh" --monitoring-tests
build_targets build "" all
run_tests build "$@"
