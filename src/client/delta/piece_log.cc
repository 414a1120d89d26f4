#include "client/delta/piece_log.h"

#include <absl/strings/numbers.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/checksum.h"

namespace capfs {
namespace {

constexpr const char* kDirectory = "pieces";
// Seeds the checksums, so that the records of another version are ignored.
constexpr uint32_t kFormatVersion = 1;
// A file is full at this fraction of the capacity.
constexpr uint64_t kFileSizeDivisor = 64;
// Each restart begins a file.
constexpr size_t kMaxFileCount = 1024;

struct RecordHeader {
  boost::endian::little_uint32_t size;
  boost::endian::little_uint32_t checksum;
};

std::string make_path(uint64_t file_id) { return fmt::format("{}/{}", kDirectory, file_id); }

}  // namespace

Result<std::vector<uint64_t>> PieceLog::list_files() {
  CAPFS_ASSIGN_OR_RETURN(const auto file_names, disk_.list_directory(kDirectory));
  for (const std::string& file_name : file_names) {
    if (uint32_t file_id = 0; absl::SimpleAtoi(file_name, &file_id)) file_sizes_[file_id] = 0;
  }
  std::vector<uint64_t> file_ids;
  file_ids.reserve(file_sizes_.size());
  for (const auto& [file_id, size] : file_sizes_) file_ids.push_back(file_id);
  return file_ids;
}

Result<std::vector<Buffer>> PieceLog::read_records(uint64_t file_id) {
  CAPFS_ASSIGN_OR_RETURN(const auto file, disk_.open_file(make_path(file_id), OpenMode::kExisting));
  CAPFS_ASSIGN_OR_RETURN(file_sizes_[file_id], file->get_size());
  CAPFS_ASSIGN_OR_RETURN(const Buffer content,
                         file->read(0, std::min(file_sizes_[file_id], capacity_bytes_)));
  std::vector<Buffer> records;
  RecordHeader header{};
  for (size_t offset = 0; content.size() - offset >= sizeof(header); offset += header.size) {
    std::memcpy(&header, content.data() + offset, sizeof(header));
    offset += sizeof(header);
    if (header.size > content.size() - offset) break;
    Buffer record = content.slice(offset, header.size);
    if (compute_crc32c(record.get_view(), kFormatVersion) != header.checksum) break;
    records.push_back(std::move(record));
  }
  return records;
}

Result<void> PieceLog::append_records(const std::vector<std::string>& records) {
  std::string content;
  for (const std::string& record : records) {
    const RecordHeader header{static_cast<uint32_t>(record.size()),
                              compute_crc32c(record, kFormatVersion)};
    content.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(record);
  }
  if (!last_file_ || file_sizes_.rbegin()->second >= capacity_bytes_ / kFileSizeDivisor) {
    CAPFS_RETURN_IF_ERROR(start_file());
  }
  uint64_t& file_size = file_sizes_.rbegin()->second;
  CAPFS_RETURN_IF_ERROR(last_file_->write(file_size, std::array{std::string_view(content)}));
  file_size += content.size();
  return {};
}

Result<void> PieceLog::start_file() {
  last_file_.reset();
  const uint64_t new_file_id = file_sizes_.empty() ? 0 : file_sizes_.rbegin()->first + 1;
  uint64_t total_bytes = capacity_bytes_ / kFileSizeDivisor;
  for (const auto& [file_id, size] : file_sizes_) total_bytes += size;
  while (total_bytes > capacity_bytes_ || file_sizes_.size() >= kMaxFileCount) {
    const auto oldest = file_sizes_.begin();
    Result<void> removal = disk_.remove(make_path(oldest->first));
    if (!removal && !has_error(removal, ErrorCode::kNotFound)) return removal;
    total_bytes -= oldest->second;
    file_sizes_.erase(oldest);
  }
  CAPFS_RETURN_IF_ERROR(disk_.create_directory(kDirectory));
  CAPFS_ASSIGN_OR_RETURN(last_file_,
                         disk_.open_file(make_path(new_file_id), OpenMode::kCreateEmpty));
  file_sizes_[new_file_id] = 0;
  return {};
}

}  // namespace capfs
