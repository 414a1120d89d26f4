#include "fuse/channel/request_kind.h"

#include <algorithm>
#include <array>

namespace capfs::fuse {
namespace {

// True if a second execution changes nothing that the first one has not. A lock request sets a
// state, and OPEN never truncates.
bool is_repeatable(const fuse_in_header& header) {
  constexpr std::array kOpcodes{
      FUSE_LOOKUP,  FUSE_GETATTR,    FUSE_READLINK, FUSE_OPEN,      FUSE_READ,     FUSE_STATFS,
      FUSE_RELEASE, FUSE_FSYNC,      FUSE_FLUSH,    FUSE_LISTXATTR, FUSE_GETXATTR, FUSE_OPENDIR,
      FUSE_READDIR, FUSE_RELEASEDIR, FUSE_FSYNCDIR, FUSE_GETLK,     FUSE_SETLK,    FUSE_SETLKW,
      FUSE_LSEEK,   FUSE_SYNCFS,     FUSE_DESTROY};
  return std::ranges::count(kOpcodes, header.opcode) > 0;
}

}  // namespace

RequestKind classify_request(std::string_view message) {
  using enum RequestKind::Type;
  if (is_repeatable(get_header(message))) return {kRepeatable};
  if (is_page_write_back(message)) return {kPageWriteBack};
  if (get_header(message).opcode == FUSE_WRITE) {
    return {kWrite, get_arguments<fuse_write_in>(message).offset};
  }
  return {is_truncation(message) ? kTruncation : kOtherChange};
}

}  // namespace capfs::fuse
