# Sourced by run-in-guest.sh. Builds the guest's root image, kernel and initial ramdisk from Debian's
# packages, below $guest_directory. Installs nothing on the host.
# shellcheck shell=bash disable=SC2154

readonly apt_directory=$guest_directory/apt
readonly apt_options=(-qq -o "Dir::Etc::SourceList=$apt_directory/sources.list" -o Dir::Etc::SourceParts=/nonexistent
  -o "Dir::State::Lists=$apt_directory/lists" -o "Dir::Cache=$apt_directory/cache" -o APT::Sandbox::User=root)

# Usage: build_root_image SUITE IMAGE_FILE
build_root_image() {
  local root=$2.root packages=(
    attr cpio dbus e2fsprogs erofs-utils fuse3 gcc iproute2 iptables kmod libc6-dev libcap2-bin nftables
    procps python3 sqlite3 squashfs-tools strace systemd systemd-sysv udev
  )
  rm -rf --one-file-system "$root"
  unshare --mount mmdebstrap --quiet --variant=minbase --include="${packages[*]}" "$1" "$root" "$debian_mirror"
  echo '127.0.0.1 localhost guest' >"$root/etc/hosts"
  echo guest >"$root/etc/hostname"
  mke2fs -q -F -t ext4 -d "$root" "$2.partial" 8G
  mv "$2.partial" "$2"
  rm -rf --one-file-system "$root"
}

update_package_index() {
  mkdir -p "$apt_directory"/{lists,cache/archives}/partial
  printf "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $debian_mirror %s main\n" \
    trixie trixie-backports >"$apt_directory/sources.list"
  apt-get "${apt_options[@]}" update
}

# Prints the release of the kernel $1, which is `stable`, `backports` or a release.
get_kernel_release() {
  local suite
  case $1 in
    stable) suite=trixie ;;
    backports) suite=trixie-backports ;;
    *) echo "$1" && return ;;
  esac
  apt-cache "${apt_options[@]}" show "linux-image-amd64/$suite" | grep -oP '^Depends:.*linux-image-\K\S+'
}

# Usage: unpack_kernel RELEASE OUTPUT_DIRECTORY
unpack_kernel() {
  local package
  mkdir -p "$2"
  # Newer kernels are split into several packages.
  for package in linux-{image,binary,modules,base}-"$1"; do
    apt-cache "${apt_options[@]}" pkgnames "$package" | grep -Fx "$package" || true
  done | (cd "$2" && xargs apt-get "${apt_options[@]}" download)
  for package in "$2"/*.deb; do dpkg --extract "$package" "$2"; done
  [[ -e $2/lib ]] || ln -s usr/lib "$2/lib"
}

# Usage: build_kernel_files RELEASE OUTPUT_DIRECTORY. Writes vmlinuz and initrd.
build_kernel_files() {
  local unpacked=$2/unpacked ramdisk=$2/ramdisk module_path=lib/modules/$1 path modules=(
    9p 9pnet_virtio autofs4 bridge crc32c_generic dummy erofs ext4 fuse loop nf_tables overlay sch_netem
    sch_tbf squashfs tun veth virtio_blk virtio_pci
  )
  rm -rf "$2"
  unpack_kernel "$1" "$unpacked"
  find "$unpacked" -type f -name 'vmlinuz*' -size +1M -exec cp {} "$2/vmlinuz" \;
  # depmod would otherwise decompress every driver.
  find "$unpacked/$module_path/kernel/drivers"/{.,net} -mindepth 1 -maxdepth 1 -type d \
    ! -name block ! -name dax ! -name net ! -name virtio -exec rm -r {} +
  rm -rf "$unpacked/$module_path/kernel/sound"
  depmod -b "$unpacked" "$1"
  mkdir -p "$ramdisk"/{bin,dev,root,"$module_path"}
  for path in $(modprobe -d "$unpacked" -S "$1" -qa --show-depends "${modules[@]}" |
    awk '$1 == "insmod" { print $2 }' | sort -u); do
    xz -dcf "$path" >"$ramdisk/$module_path/$(basename "${path%.xz}")"
  done
  cp "$unpacked/$module_path"/modules.{builtin*,order} "$ramdisk/$module_path"
  depmod -b "$ramdisk" "$1"
  cp /bin/busybox "$ramdisk/bin"
  cp "$script_directory/guest/ramdisk-init.sh" "$ramdisk/init"
  (cd "$ramdisk" && find . | cpio --quiet -o -H newc) >"$2/initrd.partial"
  mv "$2/initrd.partial" "$2/initrd"
  rm -r "$unpacked" "$ramdisk"
}
