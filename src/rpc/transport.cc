#include "rpc/transport.h"

#include "base/text.h"

namespace capfs {

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kServer:
      return "server";
    case Role::kAdministrator:
      return "administrator";
    case Role::kWorker:
      return "worker";
  }
  return "unknown";
}

Result<Role> parse_role(std::string_view role_name) {
  for (const Role role : {Role::kServer, Role::kAdministrator, Role::kWorker}) {
    if (get_role_name(role) == role_name) return role;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "role \"{}\" is not one of server, administrator and worker",
                    escape_bytes(role_name));
}

Result<void> check_frame_size(size_t header_size, size_t payload_size) {
  if (header_size <= kMaxFrameHeaderSize && payload_size <= kMaxFramePayloadSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "frame too large: header_size={} (limit {}) payload_size={} (limit {})",
                    header_size, kMaxFrameHeaderSize, payload_size, kMaxFramePayloadSize);
}

}  // namespace capfs
