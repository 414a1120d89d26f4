#pragma once

// The local socket on which a mount's daemon accepts its successor. Both must have one user.

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "fuse/mount/mount_lock.h"

namespace capfs {

struct TakeoverPeer {
  FileDescriptor socket;
  pid_t process_id = 0;  // 0 if it is outside this PID namespace.
};

struct TakeoverMessage {
  std::string bytes;
  std::vector<FileDescriptor> descriptors;  // In ascending order of their numbers.
};

// The result does not block.
Result<FileDescriptor> listen_for_takeover(const fuse::MountRecord& mount);
// These two fail with kPermissionDenied for a peer of another user.
Result<TakeoverPeer> accept_takeover(const FileDescriptor& listener);
Result<TakeoverPeer> connect_for_takeover(const fuse::MountRecord& mount, Duration timeout);

// Does not block.
Result<void> send_takeover_message(const TakeoverPeer& peer, std::string bytes,
                                   std::span<const int> descriptors = {});
// Fails with kTimeout, or with kUnavailable if the peer has closed its socket.
Result<TakeoverMessage> receive_takeover_message(const TakeoverPeer& peer, Duration timeout);

}  // namespace capfs
