#include "fuse/mount/ring_offset_probe.h"

#include <liburing.h>
#include <sys/wait.h>

#include <array>

#include "fuse/channel/device.h"
#include "fuse/mount/detached_mount.h"

namespace capfs::fuse {
namespace {

constexpr int kTransferSize = 512;
constexpr uint32_t kFileSize = 4096;
constexpr fuse_attr kFileAttributes{
    .ino = 2, .size = kFileSize, .mode = S_IFREG | DEFFILEMODE, .nlink = 1};
constexpr fuse_attr kRootAttributes{.ino = FUSE_ROOT_ID, .mode = S_IFDIR | ACCESSPERMS, .nlink = 2};

template <typename Body>
void send_reply(int device, const fuse_in_header& request, Body body) {
  fuse_out_header header{.len = sizeof(header) + sizeof(body), .unique = request.unique};
  const std::array<iovec, 2> parts{{{&header, sizeof(header)}, {&body, sizeof(body)}}};
  std::ignore = writev(device, parts.data(), parts.size());
}

// Each name of the file system is one file of zeros.
void answer_request(int device, const fuse_in_header& request) {
  switch (request.opcode) {
    case FUSE_INIT:
      return send_reply(device, request,
                        fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                      .minor = FUSE_KERNEL_MINOR_VERSION,
                                      .max_write = kFileSize});
    case FUSE_GETATTR:
      return send_reply(device, request,
                        fuse_attr_out{.attr = request.nodeid == FUSE_ROOT_ID ? kRootAttributes
                                                                             : kFileAttributes});
    case FUSE_LOOKUP:
      return send_reply(device, request,
                        fuse_entry_out{.nodeid = kFileAttributes.ino, .attr = kFileAttributes});
    case FUSE_OPEN:
      return send_reply(device, request, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    case FUSE_READ:
      return send_reply(device, request, std::array<char, kTransferSize>{});
    case FUSE_WRITE:
      return send_reply(device, request, fuse_write_out{.size = kTransferSize});
    default:
      fail_request(device, request, ENOSYS);
  }
}

bool is_position_advanced(io_uring& ring, const FileDescriptor& root, int open_flags) {
  const FileDescriptor file(openat(root.get(), "file", O_RDWR | open_flags));
  alignas(kTransferSize) std::array<char, kTransferSize> buffer{};
  off_t expected_position = 0;
  for (const int opcode : {IORING_OP_READ, IORING_OP_WRITE}) {
    io_uring_prep_rw(opcode, io_uring_get_sqe(&ring), file.get(), buffer.data(), buffer.size(),
                     UINT64_MAX);
    io_uring_cqe* completion = nullptr;
    if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) return false;
    io_uring_cqe_seen(&ring, completion);
    expected_position += kTransferSize;
    if (lseek(file.get(), 0, SEEK_CUR) != expected_position) return false;
  }
  return true;
}

// Writes a RingOffsetSupport to `output`, unless io_uring is unavailable.
void run_transfers(const FileDescriptor& root, const FileDescriptor& output) {
  io_uring ring{};
  if (io_uring_queue_init(1, &ring, 0) != 0) return;
  const RingOffsetSupport support{is_position_advanced(ring, root, 0),
                                  is_position_advanced(ring, root, O_DIRECT)};
  std::ignore = write(output.get(), &support, sizeof(support));
}

}  // namespace

Result<RingOffsetSupport> probe_ring_offsets() {
  CAPFS_ASSIGN_OR_RETURN(DetachedMount mount,
                         create_fuse_mount("capfs-probe", /*is_read_only=*/false));
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const FileDescriptor input(pipe_ends[0]);
  FileDescriptor output(pipe_ends[1]);
  // A process that is killed while it waits for its own reply could never exit.
  const pid_t child_id = fork();
  if (child_id < 0) return make_system_error(errno, "cannot start the io_uring probe");
  if (child_id == 0) {
    mount.device = {};
    run_transfers(mount.root, output);
    _exit(0);
  }
  // The child's exit then unmounts the file system, which ends the loop.
  mount.root = {};
  output = {};
  std::string message(size_t{2} * FUSE_MIN_READ_BUFFER, '\0');
  while (TEMP_FAILURE_RETRY(read(mount.device.get(), message.data(), message.size())) > 0) {
    answer_request(mount.device.get(), get_header(message));
  }
  mount.device = {};
  TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));
  RingOffsetSupport support;
  if (read(input.get(), &support, sizeof(support)) > 0) return support;
  return make_error(ErrorCode::kNotSupported, "this process cannot use io_uring");
}

}  // namespace capfs::fuse
