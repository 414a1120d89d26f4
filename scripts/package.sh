#!/usr/bin/env bash
# Installs the dependencies and builds the Debian package build/capfs_VERSION_ARCH.deb.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

"$repository_directory/scripts/build.sh"
cd "$repository_directory/build"
umask 022
cpack
