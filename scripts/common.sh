# Sourced by the other scripts.
# shellcheck shell=bash disable=SC2034

repository_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
job_count=${CAPFS_JOBS:-$(nproc)}
debian_mirror=${DEBIAN_MIRROR:-http://deb.debian.org/debian}

# Usage: build_targets BUILD_DIRECTORY SANITIZERS TARGET...
build_targets() {
  local build_directory=$repository_directory/$1
  local options=("-DCAPFS_SANITIZERS=$2" -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++-19)
  shift 2
  [[ -f $build_directory/CMakeCache.txt ]] || options+=(-G Ninja)
  cmake -S "$repository_directory" -B "$build_directory" --log-level=WARNING "${options[@]}" ||
    return
  cmake --build "$build_directory" --parallel "$job_count" --target "$@"
}

# Usage: run_tests BUILD_DIRECTORY [CTEST_OPTION...]
run_tests() {
  ctest --test-dir "$repository_directory/$1" --parallel "$job_count" --output-on-failure \
    --no-tests=error "${@:2}"
}

get_debian_codename() { sed -n 's/^VERSION_CODENAME=//p' /etc/os-release; }
