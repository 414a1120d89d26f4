#!/usr/bin/env bash
# Usage: tests/kernels/run-in-guest.sh KERNEL COMMAND
# Boots a kernel of Debian 13 in QEMU, without a network, runs the shell command COMMAND as root, and
# exits with its status, or with 124 if it has not ended. KERNEL is `stable`, `backports` or a release
# such as 6.18.15+deb13-amd64. Needs root, and scripts/install-dependencies.sh --kernel-tests.
#
# COMMAND runs in a copy of tests/. The guest's disk writes are discarded. Environment variables:
#   CAPFS            the program, which is copied with its libraries; empty for none
#   SUITE            the guest's Debian release; by default the host's, whose libraries $CAPFS needs
#   INIT=systemd     boots systemd; COMMAND runs again after each reboot
#   SHARE_DIRECTORY  is mounted on /share, and receives the console's log
#   ACCELERATOR      kvm or tcg (software emulation); by default kvm if the processor supports it
#   CPU_COUNT, TIMEOUT_SECONDS
set -euo pipefail
script_directory=$(realpath "$(dirname "$0")")
# shellcheck source=scripts/common.sh
source "$script_directory/../../scripts/common.sh"
guest_directory=$repository_directory/build/guest
# shellcheck source=tests/kernels/build-guest.sh
source "$script_directory/build-guest.sh"

readonly kernel=$1 guest_command=$2
readonly capfs=${CAPFS-$repository_directory/build/bin/capfs}
readonly share_directory=${SHARE_DIRECTORY:-$guest_directory/share}
root_image=$guest_directory/${SUITE:=$(get_debian_codename)}.img

build_missing_files() {
  [[ -e $root_image ]] || build_root_image "$SUITE" "$root_image"
  [[ -n $(find "$apt_directory/sources.list" -mtime -1 2>/dev/null) ]] || update_package_index
  kernel_release=$(get_kernel_release "$kernel")
  kernel_directory=$guest_directory/kernels/$kernel_release
  [[ -e $kernel_directory/initrd ]] || build_kernel_files "$kernel_release" "$kernel_directory"
}

# ramdisk-init.sh unpacks the archive over the guest's root, without replacing a file.
write_input_archive() {
  local files=$run_directory/files
  mkdir -p "$files"/{tests,usr/local/bin,usr/lib/x86_64-linux-gnu,etc/systemd/system/multi-user.target.wants}
  if [[ -n $capfs ]]; then
    strip -o "$files/usr/local/bin/capfs" "$capfs"
    ldd "$capfs" | awk '$3 ~ /^\// { print $3 }' | xargs cp --dereference -t "$files/usr/lib/x86_64-linux-gnu"
  fi
  cp -r "$repository_directory"/tests/{kernels,reproductions,support} "$files/tests"
  cp "$script_directory"/reproductions/* "$files/tests/reproductions"
  cp "$script_directory/guest/run-command.service" "$files/etc/systemd/system"
  ln -s ../run-command.service "$files/etc/systemd/system/multi-user.target.wants"
  tar -cf "$run_directory/files.tar" -C "$files" etc tests usr
  rm -r "$files"
  printf '%s\n' "$guest_command" >"$run_directory/command"
}

run_guest() {
  local init=/tests/kernels/guest/minimal-init.sh accelerator=tcg processor_options=(-accel kvm -cpu host)
  [[ ${INIT:-} != systemd ]] || init=/lib/systemd/systemd
  if [[ -w /dev/kvm ]] && grep -qwE 'vmx|svm' /proc/cpuinfo; then accelerator=kvm; fi
  # The emulation of newer vector instructions is slower than the code that they replace.
  [[ ${ACCELERATOR:-$accelerator} == kvm ]] || processor_options=(-accel 'tcg,thread=multi' -cpu Westmere)
  # These options speed up the emulation.
  local kernel_options='mitigations=off tsc=reliable init_on_alloc=0 norandmaps transparent_hugepage=never'
  TMPDIR=$run_directory timeout --foreground -s KILL "${TIMEOUT_SECONDS:-3600}" qemu-system-x86_64 \
    "${processor_options[@]}" -smp "${CPU_COUNT:-2}" -m 3G -nodefaults -display none -nic none \
    -kernel "$kernel_directory/vmlinuz" -initrd "$kernel_directory/initrd" \
    -append "console=ttyS0 panic=1 $kernel_options guest_init=$init" \
    -drive "file=$root_image,format=raw,if=virtio,snapshot=on" \
    -virtfs "local,path=$share_directory,mount_tag=share,security_model=none" \
    -virtfs "local,path=$run_directory,mount_tag=input,security_model=none" \
    -serial "file:$console_log" -serial stdio </dev/null
}

mkdir -p "$guest_directory" "$share_directory"
{
  flock 9
  build_missing_files >&2
} 9>"$guest_directory/lock"
console_log=$share_directory/console-$kernel_release.log
run_directory=$(mktemp -d "$guest_directory/run.XXXXXX")
trap 'rm -rf "$run_directory"' EXIT
write_input_archive
run_guest || true
if [[ ! -s $run_directory/exit_status ]]; then
  echo "The command has not ended on kernel=$kernel_release; see $console_log" >&2
  exit 124
fi
exit "$(<"$run_directory/exit_status")"
