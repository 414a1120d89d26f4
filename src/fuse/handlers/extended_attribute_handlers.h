#pragma once

#include <string>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Extended attributes. The kernel checks the permissions and caches nothing.
class ExtendedAttributeHandlers {
 public:
  explicit ExtendedAttributeHandlers(const MountContext& context) : context_(context) {}

  // With a `buffer_size` of 0, these two report the size.
  HandlerTask get_value(Request* request, NodePointer node, std::string name, size_t buffer_size);
  HandlerTask list_names(Request* request, NodePointer node, size_t buffer_size);
  // Removes the attribute if `value` is nullopt. `flags` are those of setxattr().
  HandlerTask set_value(Request* request, NodePointer node, std::string name,
                        std::optional<std::string> value, int flags);

 private:
  const MountContext context_;
};

}  // namespace capfs::fuse
