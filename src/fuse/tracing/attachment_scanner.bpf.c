// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
// Lists the open files of one node that back a loop device or EROFS. It is attached to nothing: the
// daemon runs it. See journal/bugs/kb375-missed-attachment-mixes-versions.md.

#include "fuse/tracing/attachment_state.h"
#include "fuse/tracing/requests.bpf.h"

enum : __u32 {
  kBlockDeviceMagic = 0x62646576,
  kErofsMagic = 0xe0f5e1e2,
  kOverlayMagic = 0x794c7630,
  kLoopMajor = 7,
  kMinorBitCount = 20,
  kMaxStackDepth = 2,  // FILESYSTEM_MAX_STACK_DEPTH
  kMaxListSize = 1 << 20,
  // An xarray has 64 slots in a node, and EROFS has at most 65,535 devices.
  kSlotBitCount = 6,
  kMaxTreeHeight = 3,
  kNodeTag = 2,
  kTagMask = 3,
};

struct AttachmentState state;

struct ListCursor {
  struct list_head* head;
  struct list_head* position;
};

// The scan has no lock of the list, but its RCU read lock keeps a removed element from being
// reused. Returns false at the end, and after a concurrent change.
static __always_inline bool advance_cursor(struct ListCursor* cursor) {
  struct list_head* position = cursor->position;
  struct list_head* next = BPF_CORE_READ(position, next);
  if (BPF_CORE_READ(next, prev) != position || (next == position && next != cursor->head)) {
    state.failures |= kChangedListFailure;
    return false;
  }
  cursor->position = next;
  return next != cursor->head;
}

static __always_inline void check_step_count(long step_count) {
  if (step_count < 0 || step_count >= kMaxListSize) state.failures |= kLimitFailure;
}

// Returns the file of the layer that has the data, if `file` belongs to overlayfs.
static __always_inline struct file* find_real_file(struct file* file) {
  if (BPF_CORE_READ(file, f_inode, i_sb, s_magic) != kOverlayMagic) return file;
  if (!bpf_core_type_exists(struct ovl_fs)) {
    state.failures |= kUnknownTypeFailure;
    return 0;
  }
  struct ovl_file* overlay = BPF_CORE_READ(file, private_data);
  // Before Linux 6.13, that is the real file.
  if (!bpf_core_type_exists(struct ovl_file)) return (struct file*)overlay;
  return BPF_CORE_READ(overlay, upperfile) ?: BPF_CORE_READ(overlay, realfile);
}

static __always_inline void add_backing_file(struct file* file, bool is_file_backed_mount) {
  if (!file) return;
  for (int depth = 0; depth < kMaxStackDepth; ++depth) file = find_real_file(file);
  if (BPF_CORE_READ(file, f_inode, i_sb, s_dev) != state.device_number) return;
  struct fuse_file* open_file = BPF_CORE_READ(file, private_data);
  if (BPF_CORE_READ(open_file, nodeid) != state.node_id) return;
  const __u64 index = state.attachment_count;
  if (index >= kMaxAttachmentCount) {
    state.failures |= kLimitFailure;
    return;
  }
  state.attachments[index].handle = BPF_CORE_READ(open_file, fh);
  state.attachments[index].is_file_backed_mount = is_file_backed_mount;
  state.attachment_count = index + 1;
}

static long scan_block_device(__u64 step, struct ListCursor* cursor) {
  if (!advance_cursor(cursor)) return 1;
  struct inode* inode = (void*)cursor->position - bpf_core_field_offset(struct inode, i_sb_list);
  if (BPF_CORE_READ(inode, i_rdev) >> kMinorBitCount != kLoopMajor) return 0;
  if (!bpf_core_type_exists(struct loop_device)) {
    state.failures |= kUnknownTypeFailure;
    return 1;
  }
  struct bdev_inode* device = (void*)inode - bpf_core_field_offset(struct bdev_inode, vfs_inode);
  struct loop_device* loop = BPF_CORE_READ(device, bdev.bd_disk, private_data);
  add_backing_file(BPF_CORE_READ(loop, lo_backing_file), /*is_file_backed_mount=*/false);
  return 0;
}

// `root` is that of the xarray of the additional devices, whose indexes start at 0.
static long scan_erofs_device(__u64 index, void** root) {
  void* entry = *root;
  for (int height = 0; height < kMaxTreeHeight && ((__u64)entry & kTagMask) == kNodeTag; ++height) {
    struct xa_node* node = entry - kNodeTag;
    const __u64 slot = (index >> (BPF_CORE_READ(node, shift) & 63)) & ((1 << kSlotBitCount) - 1);
    entry = (void*)read_word((void*)node + bpf_core_field_offset(struct xa_node, slots) +
                             slot * sizeof(void*));
  }
  struct erofs_device_info* device = entry;
  if (bpf_core_field_exists(device->file))
    add_backing_file(BPF_CORE_READ(device, file), /*is_file_backed_mount=*/true);
  return 0;
}

static __always_inline void scan_erofs(struct super_block* super_block) {
  // The additional devices of such a file system are block devices too.
  if (BPF_CORE_READ(super_block, s_bdev)) return;
  struct erofs_sb_info* erofs = BPF_CORE_READ(super_block, s_fs_info);
  if (!bpf_core_field_exists(erofs->dif0.file)) {
    state.failures |= kUnknownTypeFailure;
    return;
  }
  add_backing_file(BPF_CORE_READ(erofs, dif0.file), /*is_file_backed_mount=*/true);
  void* root = BPF_CORE_READ(erofs, devs, tree.idr_rt.xa_head);
  check_step_count(
      bpf_loop(BPF_CORE_READ(erofs, devs, extra_devices), scan_erofs_device, &root, 0));
}

static long scan_super_block(__u64 step, struct ListCursor* cursor) {
  struct super_block* super_block =
      (void*)cursor->position - bpf_core_field_offset(struct super_block, s_list);
  const unsigned long magic = BPF_CORE_READ(super_block, s_magic);
  if (magic == kErofsMagic) scan_erofs(super_block);
  if (magic == kBlockDeviceMagic) {
    struct list_head* head =
        (void*)super_block + bpf_core_field_offset(struct super_block, s_inodes);
    struct ListCursor inodes = {head, head};
    check_step_count(bpf_loop(kMaxListSize, scan_block_device, &inodes, 0));
  }
  return !advance_cursor(cursor);
}

// The circular list has the super blocks of all namespaces, also those of detached mounts. Its head
// is visited like one, and has neither magic number. Returns the failures.
SEC("raw_tp")
int scan_attachments(void* unused) {
  state.failures = 0;
  state.attachment_count = 0;
  struct task_struct* task = (void*)bpf_get_current_task();
  struct list_head* first = (void*)BPF_CORE_READ(task, fs, root.mnt, mnt_sb) +
                            bpf_core_field_offset(struct super_block, s_list);
  struct ListCursor super_blocks = {first, first};
  check_step_count(bpf_loop(kMaxListSize, scan_super_block, &super_blocks, 0));
  return state.failures;
}
