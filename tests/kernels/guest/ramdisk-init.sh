#!/bin/busybox sh
# Process 1 of the initial ramdisk. The kernel's command line sets guest_init.
# shellcheck shell=dash disable=SC2154
/bin/busybox --install -s /bin
mount -t devtmpfs dev /dev
for name in virtio_pci virtio_blk crc32c_generic ext4 9pnet_virtio 9p; do modprobe -q $name; done
mount -t ext4 /dev/vda /root
mkdir -p /root/share /root/input /root/usr/lib/modules
cp -r /lib/modules/* /root/usr/lib/modules
for tag in share input; do mount -t 9p -o trans=virtio,msize=512000 $tag /root/$tag; done
chroot /root /usr/bin/tar --skip-old-files -xf /input/files.tar
mount --move /dev /root/dev
exec switch_root /root "$guest_init"
