#!/usr/bin/env bash
# The COMMAND of a guest with systemd, which runs it again after each reboot. Installs the packages in
# /share/packages, follows docs/deployment.md, and prints one line for each check. Exits 1 if one fails.
# shellcheck disable=SC2317  # The checks are called through run_check.
set -u
cd /root || exit
mount_options=_netdev,cache-size=1GB
# Linux has FUSE_SYNCFS since 6.18.
dpkg --compare-versions "$(uname -r)" ge 6.18 || mount_options+=,allow-ineffective-syncfs

run_check() {
  local status
  (
    set -ex
    "$@"
  ) >check.log 2>&1
  status=$?
  if ((status == 0)); then
    echo "$* (passed)"
  else
    echo "$* (FAILED)" | tee -a failed_checks
    tail -n 15 check.log | sed 's/^/    /'
  fi
}

wait_until() { timeout 120 bash -c 'until "$@"; do sleep 0.2; done' bash "$@"; }

get_daemon_id() { pgrep --oldest --full "capfs mount .* $1\$"; }

install_package() {
  dpkg --force-unsafe-io --skip-same-version --install /share/packages/*.deb
  capfs init farm --shards 1 --metadata-servers 127.0.0.1 --data-servers 127.0.0.1
  install -D -m 644 farm/cluster.toml /etc/capfs/cluster.toml
  install -D -m 600 -o capfs -t /etc/capfs/credentials farm/credentials/{data,metadata}-0.pem
  install -D -m 600 -t /etc/capfs/credentials farm/credentials/worker.pem
  echo "capfs /mnt/capfs capfs $mount_options 0 0" >>/etc/fstab
  echo "capfs /mnt/automount capfs $mount_options,x-systemd.automount 0 0" >>/etc/fstab
  mkdir -p /mnt/{capfs,automount}
  systemctl daemon-reload
  systemctl enable --now capfs-metadata@metadata-0 capfs-data@data-0
  wait_until touch /var/lib/capfs/metadata-0/new-file-system
  wait_until capfs status --cluster farm/cluster.toml
  mount /mnt/capfs
  systemctl start mnt-automount.automount
  head -c 1M /dev/urandom >content
  cp content /mnt/capfs/content
}

check_handoff() {
  local options=()
  [[ $mount_options != *syncfs ]] || options=(--allow-ineffective-syncfs)
  capfs bench handoff --cluster /etc/capfs/cluster.toml --size 5MB --rounds 1 --readers 1 "${options[@]}" |
    grep '1 verified, 0 wrong'
}

check_content() { timeout 120 cmp content "$1/content"; }

# KB19 and KB154.
check_daemon_priority() {
  local daemon_id process_id
  daemon_id=$(get_daemon_id "$1")
  wait_until pgrep --parent "$daemon_id" capfs-watchdog
  for process_id in "$daemon_id" "$(pgrep --parent "$daemon_id" capfs-watchdog)"; do
    grep -x -- -1000 "/proc/$process_id/oom_score_adj"
    grep '^0::/capfs.slice/' "/proc/$process_id/cgroup"
  done
  grep -x 1000 /sys/fs/cgroup/capfs.slice/cpu.weight
  grep -vx 0 /sys/fs/cgroup/capfs.slice/memory.min
}

# KB340. The arguments are options of umount.
check_start_after_umount() {
  systemctl restart mnt-capfs.mount
  umount "$@" /mnt/capfs
  if touch /mnt/capfs/local; then return 1; fi
  wait_until sh -c '! systemctl --quiet is-active mnt-capfs.mount capfs-mount-mnt-capfs.service'
  systemd-run --wait --pipe --property=RequiresMountsFor=/mnt/capfs cmp /root/content /mnt/capfs/content
}

check_restart_after_crash() {
  systemctl restart mnt-capfs.mount
  kill -KILL "$(get_daemon_id /mnt/capfs)"
  wait_until flock --nonblock /run/capfs/mnt-capfs.lock true
  if ls /mnt/capfs; then return 1; fi
  systemctl restart mnt-capfs.mount
  check_content /mnt/capfs
}

# KB340.
check_automount_after_umount() {
  umount /mnt/automount
  check_content /mnt/automount
  systemctl stop mnt-automount.mount
  check_content /mnt/automount
}

# KB330. The job writes while it stops.
start_job_on_image() {
  mkdir "$1.image"
  mkfs.ext4 -q "$1/${1##*/}.img" 16M
  mount -o loop "$1/${1##*/}.img" "$1.image"
  systemd-run --property=RequiresMountsFor="$1 $1.image" --property=ExecStop="cp /root/content $1.image" sleep infinity
  cp content "$1/${1##*/}.unsynced"
}

check_writes_after_reboot() {
  cmp content "$1/${1##*/}.unsynced"
  mount -o loop "$1/${1##*/}.img" "$1.image"
  check_content "$1.image"
  umount "$1.image"
}

if [[ ! -e check.log ]]; then
  run_check install_package
  [[ ! -e failed_checks ]] || exit 1
  run_check check_handoff
  run_check check_daemon_priority /mnt/capfs
  run_check check_start_after_umount
  run_check check_start_after_umount --lazy
  run_check check_restart_after_crash
  run_check check_content /mnt/automount
  run_check check_daemon_priority /mnt/automount
  run_check check_automount_after_umount
  for mount_point in /mnt/{capfs,automount}; do run_check start_job_on_image "$mount_point"; done
  systemctl reboot
  sleep infinity
fi
for mount_point in /mnt/{capfs,automount}; do run_check check_writes_after_reboot "$mount_point"; done
journalctl --no-pager >/share/journal.log
[[ ! -e failed_checks ]]
