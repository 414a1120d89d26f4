#include "backup/object_store.h"

#include <algorithm>
#include <array>
#include <filesystem>

namespace capfs {
namespace {

std::string get_directory(const std::string& name) {
  return std::filesystem::path(name).parent_path();
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(Disk& disk) : disk_(disk) {}

  Result<void> write_object(const std::string& name, std::string_view content,
                            const Precondition& precondition) override {
    const std::string directory = get_directory(name);
    if (!directory.empty()) {
      CAPFS_RETURN_IF_ERROR(disk_.create_directory(directory));
      CAPFS_RETURN_IF_ERROR(disk_.sync_directory(""));
    }
    const std::string temporary_name = name + ".tmp";
    CAPFS_ASSIGN_OR_RETURN(const auto file,
                           disk_.open_file(temporary_name, OpenMode::kCreateEmpty));
    CAPFS_RETURN_IF_ERROR(file->write(0, std::array{content}));
    CAPFS_RETURN_IF_ERROR(file->sync());
    if (precondition) CAPFS_RETURN_IF_ERROR(precondition());
    CAPFS_RETURN_IF_ERROR(disk_.rename(temporary_name, name));
    return disk_.sync_directory(directory);
  }

  Result<Buffer> read_object(const std::string& name, Range range) override {
    CAPFS_ASSIGN_OR_RETURN(const auto file, disk_.open_file(name, OpenMode::kReadOnly));
    if (range.size == 0) {
      CAPFS_ASSIGN_OR_RETURN(range.size, file->get_size());
    }
    return file->read(range.offset, range.size);
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    auto names = disk_.list_directory(directory);
    if (has_error(names, ErrorCode::kNotFound)) return std::vector<std::string>();
    return names;
  }

  Result<void> remove_object(const std::string& name, const Precondition& precondition) override {
    if (precondition) CAPFS_RETURN_IF_ERROR(precondition());
    const Result<void> result = disk_.remove(name);
    if (has_error(result, ErrorCode::kNotFound)) return {};
    CAPFS_RETURN_IF_ERROR(result);
    return disk_.sync_directory(get_directory(name));
  }

 private:
  Disk& disk_;
};

}  // namespace

std::shared_ptr<ObjectStore> create_directory_store(Disk& disk) {
  return std::make_shared<DirectoryStore>(disk);
}

Result<void> copy_objects(ObjectStore& source, ObjectStore& destination,
                          const std::string& last_name) {
  CAPFS_ASSIGN_OR_RETURN(std::vector<std::string> names, source.list_objects(""));
  std::ranges::partition(names, [&](const std::string& name) { return name != last_name; });
  for (const std::string& name : names) {
    CAPFS_ASSIGN_OR_RETURN(const Buffer content, source.read_object(name, {}));
    CAPFS_RETURN_IF_ERROR(destination.write_object(name, content.get_view(), nullptr));
  }
  return {};
}

}  // namespace capfs
