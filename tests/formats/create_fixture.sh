#!/usr/bin/env bash
# Usage: create_fixture.sh CAPFS_PROGRAM OUTPUT_FILE
# Archives the disks and a backup of a small cluster, without its keys. Run it as root for each
# release that changes a format, and never replace an archive of an earlier release.
set -euo pipefail

program=$(realpath "$1")
output_file=$(realpath "$2")
script_directory=$(dirname "$(realpath "$0")")
directory=$(mktemp -d)
trap 'cd / && "$program" dev down "$directory" && rm -r "$directory"' EXIT

write_numbers() { seq "$1" >"$2"; }

"$program" dev up "$directory" --shards 2 --metadata-servers 1 --data-servers 1 --lease 3s \
  --write-back-delay 1h --compression on
cd "$directory/mnt/0"
mkdir -p directory-{1..4}/child
write_numbers 10 inline
write_numbers 200000 chunks
write_numbers 5000 $'name with "quotes", a\nnewline and \xff'
printf 'overlay' | dd of=chunks bs=1 seek=1048570 conv=notrunc status=none
truncate --size 70M sparse
seq 3000 >>sparse
{ head --bytes 1100K /dev/zero && head --bytes 130K /dev/urandom && seq 20000; } >encodings
touch empty
setfattr --name user.origin --value 0x00ff10 inline
chown 12:34 inline
chmod 4751 inline
ln --symbolic ../chunks directory-1/symbolic-link
mkfifo directory-2/fifo
for index in {1..4}; do
  ln chunks "directory-$index/hard-link"
  write_numbers "$index" "directory-$index/child/file"
done
mv directory-1/child directory-2/child/moved
"$program" clone chunks directory-4/clone
mkdir write-once limited retained
"$program" policy set write-once --write-once
write_numbers 2000 write-once/sealed
cat "$directory/mnt/1/write-once/sealed" >/dev/null
write_numbers 100 limited/file
"$program" quota set limited --bytes 1GB --files 1000 --cluster "$directory/cluster.toml"
# The longest retention, because the entry must be in the trash when the archive is opened.
"$program" policy set retained --trash-retention 3650d
write_numbers 10 retained/removed
"$program" remove retained/removed

# Enough log for a snapshot, so that the files above are in it and those below are in the log.
until [[ -n $(ls "$directory/state/metadata-0/shard-0/state/snapshots") ]]; do
  dd if=/dev/zero of=padding bs=8K count=8 oflag=sync status=none
done
rm padding
write_numbers 30000 directory-3/after-snapshot
"$program" certificate issue retired --cluster "$directory/cluster.toml"
"$program" certificate revoke retired --cluster "$directory/cluster.toml"

cd "$directory"
exec 3>mnt/1/incomplete
echo saved >&3
sync mnt/1/incomplete
echo lost >&3
kill -KILL "$(cat run/client-1.pid)"
exec 3>&-

"$program" flush mnt/0 || echo "The failure for the incomplete file is expected."
"$script_directory/describe_tree.sh" mnt/0 >expected-tree.txt
"$program" backup create backup --cluster cluster.toml
"$program" dev down .
tar --create --xz --sparse --owner=0 --group=0 --file "$output_file" \
  cluster.toml dev.json state backup expected-tree.txt
