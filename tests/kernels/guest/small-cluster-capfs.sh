#!/bin/bash
# Runs capfs with one server of each role, unless `dev up` names a count, because an emulated guest
# starts the default cluster too slowly. Adds the option that mounts need before Linux 6.18.
arguments=("$@")
if [[ "${1:-} ${2:-}" == 'dev up' ]]; then
  for option in --metadata-servers --data-servers --shards; do
    [[ " $* " == *" $option"* ]] || arguments+=("$option" 1)
  done
fi
IFS=. read -r major minor _ </proc/sys/kernel/osrelease
if [[ ($1 == mount || "$1 ${2:-}" == 'dev up') && $* != *ineffective-syncfs* ]] && ((major * 100 + minor < 618)); then
  arguments+=(--allow-ineffective-syncfs)
fi
exec /usr/local/bin/capfs "${arguments[@]}"
