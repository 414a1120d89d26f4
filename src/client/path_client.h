#pragma once

#include <string>
#include <utility>
#include <vector>

#include "client/client.h"

namespace capfs {

// Operations on absolute paths in the manner of system calls, for a Client without a mount. It
// follows no symbolic link. `client` must outlive the operations.
class PathClient {
 public:
  explicit PathClient(Client* client, InodeId root_inode_id = kRootInodeId)
      : client_(*client), root_inode_id_(root_inode_id) {}

  Client& get_client() { return client_; }

  Task<Result<InodeId>> resolve_path(std::string path);
  Task<Result<proto::Attributes>> stat_path(std::string path);
  Task<Result<InodeId>> create_path(std::string path, uint32_t mode);
  Task<Result<void>> remove_path(std::string path, bool is_directory = false);
  Task<Result<void>> rename_path(std::string source, std::string destination);
  Task<Result<void>> truncate_path(std::string path, uint64_t size);
  Task<Result<std::vector<std::string>>> list_directory(std::string path);
  // A writable open creates a missing file.
  Task<Result<FileHandle>> open_path(std::string path, bool is_writable);

  // These two make one request for each mebibyte, like the kernel.
  Task<Result<std::string>> read_range(FileHandle handle, uint64_t offset, uint64_t size);
  Task<Result<void>> write_range(FileHandle handle, uint64_t offset, std::string data);

  // Opens, reads to the end of file and closes.
  Task<Result<std::string>> read_file(std::string path);
  // Opens, writes at offset 0, syncs and closes.
  Task<Result<void>> save_file(std::string path, std::string data);

 private:
  Task<Result<std::pair<InodeId, std::string>>> resolve_parent(std::string path);

  Client& client_;
  InodeId root_inode_id_;
};

}  // namespace capfs
