#!/usr/bin/env bash
# Usage: scripts/lint.sh [FILE...]
# Runs clang-format, clang-tidy, shellcheck, pyflakes and mypy on the named files, or on all code,
# tests and scripts, and checks the direction of includes. Needs the generated headers of a build in
# build/. CAPFS_JOBS limits the parallelism.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

if (($# > 0)); then
  mapfile -t files < <(realpath -e --relative-to="$repository_directory" "$@")
  cd "$repository_directory"
else
  cd "$repository_directory"
  mapfile -t files < <(find src tests benchmarks scripts packaging models .ci -type f 2>/dev/null | sort)
fi

select_files() { printf '%s\n' "${files[@]}" | grep -E "$1" || true; }

exit_status=0
select_files '\.(cc|h)$' | xargs -r clang-format-19 --dry-run --Werror || exit_status=1
select_files '\.(sh|bash)$|^\.ci/run$|/(mount\.capfs|postinst)$' | xargs -r shellcheck --external-sources || exit_status=1
select_files '\.py$' | xargs -r pyflakes3 || exit_status=1
select_files '^(benchmarks|scripts|tests/runner)/.*\.py$' | sed '/_test\.py$/d' |
  xargs -r mypy --strict --no-error-summary --cache-dir build/mypy || exit_status=1
python3 -B scripts/check_includes.py || exit_status=1
select_files '\.cc$' |
  xargs -r python3 -B scripts/run_clang_tidy.py --jobs "$job_count" || exit_status=1
exit "$exit_status"
