#include "client/path_client.h"

#include <sys/stat.h>

#include "base/text.h"
#include "protocol/limits.h"

namespace capfs {

Task<Result<std::pair<InodeId, std::string>>> PathClient::resolve_parent(std::string path) {
  const size_t separator_index = path.rfind('/');
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId parent_id,
                            co_await resolve_path(path.substr(0, separator_index)));
  co_return std::pair(parent_id, path.substr(separator_index + 1));
}

Task<Result<InodeId>> PathClient::resolve_path(std::string path) {
  if (path.size() <= 1) co_return root_inode_id_;
  CAPFS_CO_ASSIGN_OR_RETURN(const auto entry, co_await resolve_parent(path));
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult found,
                            co_await client_.look_up(entry.first, entry.second));
  if (!found.attributes)
    co_return make_error(ErrorCode::kNotFound, "path={} is absent", escape_bytes(path));
  co_return found.attributes->inode_id();
}

Task<Result<proto::Attributes>> PathClient::stat_path(std::string path) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await resolve_path(std::move(path)));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto result, co_await client_.get_attributes(inode_id));
  co_return result.attributes;
}

Task<Result<InodeId>> PathClient::create_path(std::string path, uint32_t mode) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto entry, co_await resolve_parent(std::move(path)));
  proto::CreateOperation operation;
  operation.set_parent_id(entry.first);
  operation.set_name(entry.second);
  operation.set_mode(mode);
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult created, co_await client_.create(operation));
  co_return created.attributes->inode_id();
}

Task<Result<void>> PathClient::remove_path(std::string path, bool is_directory) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto entry, co_await resolve_parent(std::move(path)));
  proto::RemoveOperation operation;
  operation.set_parent_id(entry.first);
  operation.set_name(entry.second);
  operation.set_is_directory(is_directory);
  co_return co_await client_.remove(operation);
}

Task<Result<void>> PathClient::rename_path(std::string source, std::string destination) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto from, co_await resolve_parent(std::move(source)));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto to, co_await resolve_parent(std::move(destination)));
  proto::RenameOperation operation;
  operation.set_source_parent_id(from.first);
  operation.set_source_name(from.second);
  operation.set_destination_parent_id(to.first);
  operation.set_destination_name(to.second);
  co_return co_await client_.rename(operation);
}

Task<Result<void>> PathClient::truncate_path(std::string path, uint64_t size) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await resolve_path(std::move(path)));
  CAPFS_CO_RETURN_IF_ERROR(co_await client_.truncate(inode_id, size));
  co_return Result<void>();
}

Task<Result<std::vector<std::string>>> PathClient::list_directory(std::string path) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await resolve_path(std::move(path)));
  std::vector<std::string> names;
  while (true) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const DirectoryPage page,
        co_await client_.read_directory(inode_id, names.empty() ? "" : names.back()));
    for (const proto::DirectoryEntry& entry : page.entries) names.push_back(entry.name());
    if (page.is_last_page) co_return names;
  }
}

Task<Result<FileHandle>> PathClient::open_path(std::string path, bool is_writable) {
  Result<InodeId> inode_id = co_await resolve_path(path);
  if (is_writable && has_error(inode_id, ErrorCode::kNotFound)) {
    inode_id = co_await create_path(path, S_IFREG | 0644);
  }
  CAPFS_CO_RETURN_IF_ERROR(inode_id);
  CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult opened, co_await client_.open(*inode_id, is_writable));
  co_return opened.handle;
}

Task<Result<std::string>> PathClient::read_range(FileHandle handle, uint64_t offset,
                                                 uint64_t size) {
  std::string data;
  while (data.size() < size) {
    const auto request_size = static_cast<uint32_t>(std::min(kMiB, size - data.size()));
    const size_t expected_size = data.size() + request_size;
    CAPFS_CO_ASSIGN_OR_RETURN(const ReadResult result,
                              co_await client_.read({handle, offset + data.size(), request_size}));
    for (const Buffer& part : result.parts) data += part.get_view();
    if (data.size() < expected_size) break;
  }
  co_return data;
}

Task<Result<void>> PathClient::write_range(FileHandle handle, uint64_t offset, std::string data) {
  for (size_t position = 0; position < data.size(); position += kMiB) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await client_.write({handle, offset + position,
                                Buffer::copy_from(std::string_view(data).substr(position, kMiB))}));
  }
  co_return Result<void>();
}

Task<Result<std::string>> PathClient::read_file(std::string path) {
  CAPFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await open_path(std::move(path), false));
  Result<std::string> data = co_await read_range(handle, 0, kMaxFileSize);
  client_.close(handle);
  co_return data;
}

Task<Result<void>> PathClient::save_file(std::string path, std::string data) {
  CAPFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await open_path(std::move(path), true));
  Result<void> result = co_await write_range(handle, 0, std::move(data));
  if (result) result = co_await client_.sync(handle);
  client_.close(handle);
  co_return result;
}

}  // namespace capfs
