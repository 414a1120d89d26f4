#!/usr/bin/env bash
# Usage: generate-manual.sh PROGRAM OUTPUT_DIRECTORY
# Writes one manual page for capfs and for each of its subcommands, from their --help.
set -euo pipefail
# shellcheck source=packaging/completion.bash
source "$(dirname "$0")/completion.bash"

program=$1
output_directory=$2

# Usage: write_page [SUBCOMMAND...]
write_page() {
  local help name subcommand
  help=$("$program" "$@" --help)
  name=$(IFS=- && echo "capfs${1+-}$*")
  awk -v name="$name" -v version="$("$program" --version)" '
    function escape(text) { gsub(/\\/, "\\e", text); gsub(/-/, "\\-", text); return "\\&" text }
    NR == 1 {
      print ".TH " toupper(name) " 1 \"\" \"" version "\"\n.SH NAME\n" name " \\- " $0
      next
    }
    /^Usage: / { print ".SH SYNOPSIS\n" escape(substr($0, 8)); next }
    /^[^ ].*:$/ { section = toupper(substr($0, 1, length - 1)); print ".SH " section; next }
    # The help text starts in column 31, on the next line if the name is too long.
    /^  [^ ]/ {
      has_text = length > 30 && substr($0, 30, 1) == " " && substr($0, 31) !~ /^REQUIRED|^\.\.\./
      term = has_text ? substr($0, 3, 28) : substr($0, 3)
      sub(/ +$/, "", term)
      if (section == "SUBCOMMANDS") term = name "-" term "(1)"
      print ".TP\n.B " escape(term)
      if (has_text) print escape(substr($0, 31))
      next
    }
    NF > 0 { sub(/^ +/, ""); print escape($0) }
    END { print ".SH SEE ALSO\nThe manual in /usr/share/doc/capfs, which starts with README.md." }
  ' <<<"$help" >"$output_directory/$name.1"
  for subcommand in $(_capfs_list_subcommands "$help"); do write_page "$@" "$subcommand"; done
}

mkdir -p "$output_directory"
write_page
