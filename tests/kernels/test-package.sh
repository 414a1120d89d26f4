#!/usr/bin/env bash
# Usage: tests/kernels/test-package.sh KERNEL
# Runs guest/check-package.sh on the package CAPFS_PACKAGE, by default the newest one in build/. SUITE
# names the Debian release for which it was built, if that is not the host's.
set -euo pipefail
script_directory=$(realpath "$(dirname "$0")")
# shellcheck source=scripts/common.sh
source "$script_directory/../../scripts/common.sh"

package=${CAPFS_PACKAGE:-$(printf '%s\n' "$repository_directory"/build/capfs_*.deb | sort --version-sort | tail -n 1)}
export SHARE_DIRECTORY=${SHARE_DIRECTORY:-$repository_directory/build/guest/share}
export SUITE=${SUITE:-$(get_debian_codename)}
package_directory=$SHARE_DIRECTORY/packages
rm -rf "$package_directory"
mkdir -p "$package_directory"
cp "$package" "$package_directory"
# The guest has no network.
unshare --mount mmdebstrap --quiet --variant=extract --include="$(dpkg-deb --field "$package" Depends | sed 's/ *[(|][^,]*//g')" \
  --skip=essential/unlink --extract-hook="cp \"\$1\"/var/cache/apt/archives/*.deb '$package_directory'" \
  "$SUITE" /dev/null "$debian_mirror"
CAPFS='' INIT=systemd "$script_directory/run-in-guest.sh" "$1" kernels/guest/check-package.sh
