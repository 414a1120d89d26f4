#!/usr/bin/env bash
# Usage: describe_tree.sh DIRECTORY
# Prints the names, attributes, extended attributes and content hashes below DIRECTORY.
set -euo pipefail
export LC_ALL=C
cd "$1"
find . -printf '%p\t%y %m %U:%G links=%n inode=%i size=%s blocks=%b %T@ %C@ %l\0' | sort -z | cat -v
find . -print0 | sort -z | xargs -0 getfattr --no-dereference --dump --encoding=hex | cat -v
# An incomplete file gives an error, which is part of the description.
find . -type f -print0 | sort -z | { xargs -0 -n 1 sha256sum 2>&1 || true; } | cat -v
