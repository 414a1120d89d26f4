// The checked files of base/disk.h.

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstring>
#include <filesystem>

#include "base/checksum.h"
#include "base/disk.h"
#include "base/units.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxContentSize = kGiB;

// The same in every format version, so that damage is never mistaken for another version.
struct FileHeader {
  boost::endian::little_uint32_t magic;
  boost::endian::little_uint32_t format_version;
  boost::endian::little_uint32_t content_size;
  boost::endian::little_uint32_t checksum;  // Of the preceding fields, then the content.
};

std::string_view get_header_view(const FileHeader& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

uint32_t compute_file_checksum(const FileHeader& header, std::string_view content) {
  return compute_crc32c(
      content, compute_crc32c(get_header_view(header).substr(0, offsetof(FileHeader, checksum))));
}

// Returns the open file.
Result<std::shared_ptr<DiskFile>> write_content(Disk& disk, const std::string& path, OpenMode mode,
                                                FileHeader header, std::string_view content) {
  if (content.size() > kMaxContentSize) {
    return make_error(ErrorCode::kFileTooLarge, "{}: content_size={} exceeds limit={}", path,
                      content.size(), kMaxContentSize);
  }
  header.content_size = static_cast<uint32_t>(content.size());
  header.checksum = compute_file_checksum(header, content);
  CAPFS_ASSIGN_OR_RETURN(auto file, disk.open_file(path, mode));
  CAPFS_RETURN_IF_ERROR(file->write(0, std::array{get_header_view(header), content}));
  return file;
}

}  // namespace

Result<void> overwrite_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                    uint32_t format_version, std::string_view content) {
  CAPFS_ASSIGN_OR_RETURN(const auto file, write_content(disk, path, OpenMode::kExisting,
                                                        {magic, format_version, 0, 0}, content));
  return file->truncate(sizeof(FileHeader) + content.size());
}

Result<void> write_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                uint32_t format_version, std::string_view content,
                                bool should_sync) {
  const std::string temporary_path = path + ".tmp";
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         write_content(disk, temporary_path, OpenMode::kCreateEmpty,
                                       {magic, format_version, 0, 0}, content));
  if (!should_sync) return disk.rename(temporary_path, path);
  CAPFS_RETURN_IF_ERROR(file->sync());
  CAPFS_RETURN_IF_ERROR(disk.rename(temporary_path, path));
  return disk.sync_directory(std::filesystem::path(path).parent_path());
}

Result<std::string> read_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                      uint32_t format_version) {
  CAPFS_ASSIGN_OR_RETURN(const auto file, disk.open_file(path, OpenMode::kReadOnly));
  CAPFS_ASSIGN_OR_RETURN(const uint64_t file_size, file->get_size());
  CAPFS_ASSIGN_OR_RETURN(const Buffer header_bytes, file->read(0, sizeof(FileHeader)));
  if (header_bytes.size() < sizeof(FileHeader)) {
    return make_error(ErrorCode::kCorrupt, "{}: file_size={} is less than header_size={}", path,
                      file_size, sizeof(FileHeader));
  }
  FileHeader header{};
  std::memcpy(&header, header_bytes.data(), sizeof(header));
  if (header.magic != magic) {
    return make_error(ErrorCode::kCorrupt, "{}: magic={:#x}, expected {:#x}", path,
                      header.magic.value(), magic);
  }
  if (header.content_size > kMaxContentSize || header.content_size != file_size - sizeof(header)) {
    return make_error(ErrorCode::kCorrupt, "{}: content_size={} does not match file_size={}", path,
                      header.content_size.value(), file_size);
  }
  CAPFS_ASSIGN_OR_RETURN(const Buffer content, file->read(sizeof(header), header.content_size));
  if (const uint32_t checksum = compute_file_checksum(header, content.get_view());
      checksum != header.checksum) {
    return make_error(ErrorCode::kCorrupt, "{}: checksum={:#x}, expected {:#x}", path, checksum,
                      header.checksum.value());
  }
  if (header.format_version != format_version) {
    return make_error(ErrorCode::kNotSupported, "{}: format_version={}, but this program reads {}",
                      path, header.format_version.value(), format_version);
  }
  return std::string(content.get_view());
}

Result<std::string> recover_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                         uint32_t format_version) {
  CAPFS_ASSIGN_OR_RETURN(std::string content, read_checked_file(disk, path, magic, format_version));
  CAPFS_RETURN_IF_ERROR(disk.sync_directory(std::filesystem::path(path).parent_path()));
  return content;
}

}  // namespace capfs
