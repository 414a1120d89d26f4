# Sourced by the other scripts.
# shellcheck shell=bash disable=SC2034

repository_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
job_count=${CAPFS_JOBS:-$(nproc)}
