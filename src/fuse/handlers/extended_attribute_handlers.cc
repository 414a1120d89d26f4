#include "fuse/handlers/extended_attribute_handlers.h"

#include <sys/xattr.h>

#include "fuse/handlers/caller_rights.h"
#include "fuse/handlers/spool_handlers.h"
#include "protocol/extended_attributes.h"
#include "protocol/limits.h"

namespace capfs::fuse {
namespace {

void reply_bytes(Request& request, const std::string& bytes, size_t buffer_size) {
  if (buffer_size == 0) {
    request.reply(fuse_reply_xattr, bytes.size());
  } else if (buffer_size < bytes.size()) {
    request.reply_status(ERANGE);
  } else {
    request.reply(fuse_reply_buf, bytes.data(), bytes.size());
  }
}

}  // namespace

HandlerTask ExtendedAttributeHandlers::get_value(Request* request, NodePointer node,
                                                 std::string name, size_t buffer_size) {
  CAPFS_CO_RETURN_IF_ERROR(validate_extended_attribute_name(name));
  // Makes a passthrough write call set_value(); see SpoolTable::fence_writers().
  if (node->spool.is_lost && name == kFileCapabilitiesName && buffer_size == 0) {
    request->reply(fuse_reply_xattr, 1);
    co_return {};
  }
  CAPFS_CO_ASSIGN_OR_RETURN(
      const AttributesResult result,
      co_await context_.client.get_attributes(node->inode_id, /*needs_directory_times=*/false));
  if (const auto* attribute = find_extended_attribute(result.attributes, name)) {
    reply_bytes(*request, attribute->value(), buffer_size);
  } else {
    request->reply_status(ENODATA);
  }
  co_return {};
}

HandlerTask ExtendedAttributeHandlers::list_names(Request* request, NodePointer node,
                                                  size_t buffer_size) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      const AttributesResult result,
      co_await context_.client.get_attributes(node->inode_id, /*needs_directory_times=*/false));
  std::string names;
  for (const proto::ExtendedAttribute& attribute : result.attributes.extended_attributes()) {
    if (request->get_header().uid == 0 || !attribute.name().starts_with("trusted.")) {
      names += attribute.name() + '\0';
    }
  }
  reply_bytes(*request, names, buffer_size);
  co_return {};
}

HandlerTask ExtendedAttributeHandlers::set_value(Request* request, NodePointer node,
                                                 std::string name, std::optional<std::string> value,
                                                 int flags) {
  CAPFS_CO_RETURN_IF_ERROR(validate_extended_attribute_name(name));
  if (node->spool.is_lost && name == kFileCapabilitiesName) {
    request->reply_status(EIO);
    co_return {};
  }
  if (value && value->size() > kMaxExtendedAttributeBytes) {
    request->reply_status(ENOSPC);
    co_return {};
  }
  if (value && name == kFileCapabilitiesName) {
    CAPFS_CO_RETURN_IF_ERROR(co_await finish_spooled_writes(&context_, node));
  }
  // The kernel tests the sticky bit before its GETATTR, and so may have used an old mode.
  const bool requires_owner = S_ISDIR(node->permissions.mode) &&
                              (node->permissions.mode & S_ISVTX) != 0 && name.starts_with("user.");
  proto::SetAttributesOperation operation;
  operation.set_inode_id(node->inode_id);
  proto::ExtendedAttributeChange& change = *operation.mutable_extended_attribute();
  change.set_name(std::move(name));
  if (value) change.set_value(*std::move(value));
  change.set_must_be_absent((flags & XATTR_CREATE) != 0);
  change.set_must_be_present((flags & XATTR_REPLACE) != 0);
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_RETURN_IF_ERROR(co_await (requires_owner
                                         ? caller.set_attributes_as_owner(std::move(operation))
                                         : caller.set_attributes(std::move(operation))));
  co_return {};
}

}  // namespace capfs::fuse
