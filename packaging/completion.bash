# Completes the subcommands, options and choices of capfs from its --help. zsh loads it after
# `autoload bashcompinit && bashcompinit`.
# shellcheck shell=bash

_capfs_list_subcommands() { sed -n '/^Subcommands:/,$s/^  \([a-z][a-z-]*\).*/\1/p' <<<"$1"; }

_capfs_complete() {
  local command=("$1") current=${COMP_WORDS[COMP_CWORD]} previous=${COMP_WORDS[COMP_CWORD - 1]}
  local help word candidates
  help=$("$1" --help)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    _capfs_list_subcommands "$help" | grep -qxF -- "$word" || break
    command+=("$word")
    help=$("${command[@]}" --help)
  done
  if [[ $current == -* ]]; then
    candidates=$(sed -n 's/^  \(-h,\)\?\(--[a-z-]*\).*/\2/p' <<<"$help")
  elif [[ $previous =~ ^--[a-z-]+$ ]]; then
    candidates=$(sed -n "s/^  $previous \([a-z-]*|[a-z|-]*\).*/\1/p" <<<"$help" | tr '|' ' ')
  else
    candidates=$(_capfs_list_subcommands "$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _capfs_complete capfs
