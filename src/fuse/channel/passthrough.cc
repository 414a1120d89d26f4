#include "fuse/channel/passthrough.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <cstring>

namespace capfs::fuse {
namespace {

struct BackingMap {
  int32_t descriptor = -1;
  uint32_t flags = 0;
  uint64_t padding = 0;
};

struct OpenReply {
  uint64_t handle = 0;
  uint32_t flags = 0;
  BackingId backing_id = 0;
};
static_assert(sizeof(OpenReply) == sizeof(fuse_open_out));

struct CreateReply {
  fuse_entry_out entry;
  OpenReply file;
};

constexpr unsigned kOpenBackingCommand = _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap);
constexpr unsigned kCloseBackingCommand = _IOW(FUSE_DEV_IOC_MAGIC, 2, uint32_t);
constexpr uint64_t kPassthroughInitFlag = uint64_t{1} << 37;
constexpr uint32_t kPassthroughOpenFlag = 1U << 7;

OpenReply make_open_reply(const fuse_file_info& file, BackingId backing_id) {
  uint32_t flags = kPassthroughOpenFlag | (file.noflush != 0 ? FOPEN_NOFLUSH : 0U);
  // The daemon answers these reads, because the backing file would need aligned ones.
  if ((file.flags & (O_ACCMODE | O_DIRECT)) == (O_RDONLY | O_DIRECT)) flags |= FOPEN_DIRECT_IO;
  return {file.fh, flags, backing_id};
}

fuse_attr convert_to_fuse_attributes(const struct stat& status) {
  return {.ino = status.st_ino,
          .size = static_cast<uint64_t>(status.st_size),
          .blocks = static_cast<uint64_t>(status.st_blocks),
          .atime = static_cast<uint64_t>(status.st_atim.tv_sec),
          .mtime = static_cast<uint64_t>(status.st_mtim.tv_sec),
          .ctime = static_cast<uint64_t>(status.st_ctim.tv_sec),
          .atimensec = static_cast<uint32_t>(status.st_atim.tv_nsec),
          .mtimensec = static_cast<uint32_t>(status.st_mtim.tv_nsec),
          .ctimensec = static_cast<uint32_t>(status.st_ctim.tv_nsec),
          .mode = status.st_mode,
          .nlink = static_cast<uint32_t>(status.st_nlink),
          .uid = status.st_uid,
          .gid = status.st_gid,
          .blksize = static_cast<uint32_t>(status.st_blksize)};
}

template <typename Body>
bool send_body(Request& request, const Body& body) {
  return request.reply(fuse_reply_buf, reinterpret_cast<const char*>(&body), sizeof(body));
}

}  // namespace

void request_passthrough(fuse_init_out& reply) {
  // With 2, the mount could not be a layer of overlayfs. The field follows `flags2`.
  constexpr uint32_t kMaxStackDepth = 1;
  reply.flags2 |= kPassthroughInitFlag >> 32;
  std::memcpy(
      reinterpret_cast<char*>(&reply) + offsetof(fuse_init_out, flags2) + sizeof(reply.flags2),
      &kMaxStackDepth, sizeof(kMaxStackDepth));
}

Result<BackingId> register_backing_file(int device, int descriptor) {
  BackingMap map{.descriptor = descriptor};
  const BackingId backing_id = ioctl(device, kOpenBackingCommand, &map);
  if (backing_id <= 0) return make_system_error(errno, "the kernel refuses the backing file");
  return backing_id;
}

void unregister_backing_file(int device, BackingId backing_id) {
  ioctl(device, kCloseBackingCommand, &backing_id);
}

bool reply_open(Request& request, const fuse_file_info& file, BackingId backing_id) {
  if (backing_id == 0) return request.reply(fuse_reply_open, &file);
  return send_body(request, make_open_reply(file, backing_id));
}

bool reply_create(Request& request, const fuse_entry_param& entry, const fuse_file_info& file,
                  BackingId backing_id) {
  if (backing_id == 0) return request.reply(fuse_reply_create, &entry, &file);
  return send_body(
      request, CreateReply{{.nodeid = entry.ino, .attr = convert_to_fuse_attributes(entry.attr)},
                           make_open_reply(file, backing_id)});
}

}  // namespace capfs::fuse
