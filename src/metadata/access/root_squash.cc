#include "metadata/access/root_squash.h"

namespace capfs::files {

void apply_root_squash(proto::SessionRequest& request) {
  request.set_squashes_root(true);
  if (!request.has_create()) return;
  proto::CreateOperation& create = *request.mutable_create();
  // In a batch the client would assume the owner that it has asked for.
  if (create.uid() == 0 || create.gid() == 0) create.set_starts_batch(false);
  if (create.uid() == 0) create.set_uid(kSquashedId);
  if (create.gid() == 0) create.set_gid(kSquashedId);
}

}  // namespace capfs::files
