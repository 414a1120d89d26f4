#!/usr/bin/env bash
# Usage: scripts/install-dependencies.sh [--monitoring-tests | --kernel-tests]
# Installs the packages of Debian 12 or 13 that building, testing and linting need. Does nothing if
# they are all installed. An option adds the large packages of tests/monitoring or tests/kernels.
set -euo pipefail

packages=(
  # Build tools
  clang-19 lld-19 cmake ninja-build pkgconf protobuf-compiler
  # Libraries
  libabsl-dev libbpf-dev libcli11-dev libexpected-dev libfmt-dev libfuse3-dev libisal-dev liburing-dev
  libjemalloc-dev libprotobuf-dev librocksdb-dev libspdlog-dev libssl-dev libtomlplusplus-dev
  libcurl4-openssl-dev liblz4-dev libxxhash-dev libzstd-dev llvm-19-dev nlohmann-json3-dev prometheus-cpp-dev
  # Mounting
  fuse3 mount util-linux
  # Tests. Spin compiles its verifiers with gcc.
  e2fsprogs erofs-utils gcc libclang-rt-19-dev libgmock-dev libgtest-dev llvm-19 spin squashfs-tools
  # The programs that tests/tools runs on mounts
  attr ccache fio git libc6-dev lmdb-utils make rsync sqlite3
  # tests/reproductions
  cpio g++ iproute2 iptables nftables python3 runc
  # scripts/check-safeguards.sh
  patch
  # scripts/package.sh
  dpkg-dev file
  # tests/formats
  xz-utils
  # Lint
  clang-format-19 clang-tidy-22 libclang-rt-22-dev mypy pyflakes3 shellcheck
)
# The default Boost of Debian 12 is 1.74, which is too old.
boost_version=''
if grep -qsx VERSION_CODENAME=bookworm /etc/os-release; then boost_version=1.81; fi
packages+=("libboost$boost_version-dev" "libboost-context$boost_version-dev")
if [[ $(uname -m) == x86_64 ]]; then packages+=(libipsec-mb-dev); fi
if [[ ${1:-} == --monitoring-tests ]]; then packages+=(chromium prometheus); fi
if [[ ${1:-} == --kernel-tests ]]; then packages+=(busybox-static kmod mmdebstrap qemu-system-x86); fi

if ! command -v dpkg-query >/dev/null; then
  echo "This script supports Debian only. Install the equivalents of: ${packages[*]}" >&2
  exit 1
fi

missing_packages=()
for package in "${packages[@]}"; do
  status=$(dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null || true)
  grep -qx installed <<<"$status" || missing_packages+=("$package")
done
((${#missing_packages[@]} > 0)) || exit 0

root_command=(env DEBIAN_FRONTEND=noninteractive)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "Run as root: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  root_command=(sudo "${root_command[@]}")
fi

# The package would start a server on every interface, now and at each boot. The mask prevents both
# under systemd. Under SysV init, the run level prevents the first, and update-rc.d the second.
installs_prometheus=false
if [[ " ${missing_packages[*]} " == *" prometheus "* ]]; then
  installs_prometheus=true
  root_command+=(RUNLEVEL=1)
  mask_file=/etc/systemd/system/prometheus.service
  "${root_command[@]}" mkdir -p "${mask_file%/*}"
  [[ -e $mask_file ]] || "${root_command[@]}" ln -s /dev/null "$mask_file"
fi
apt_command=("${root_command[@]}" apt-get -q -o DPkg::Lock::Timeout=300)

echo "Installing ${missing_packages[*]}"
"${apt_command[@]}" update
"${apt_command[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
if $installs_prometheus && [[ ! -d /run/systemd/system ]]; then
  "${root_command[@]}" update-rc.d prometheus disable
fi
