#!/usr/bin/env bash
# Installs the dependencies and builds an optimized build/bin/capfs.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

"$repository_directory/scripts/install-dependencies.sh"
build_targets build "" capfs
