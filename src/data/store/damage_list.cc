#include "data/store/damage_list.h"

#include <spdlog/spdlog.h>

#include "data/store/damage_list.pb.h"

namespace capfs {
namespace {

constexpr const char* kDamageListPath = "damaged";
constexpr uint32_t kDamageListMagic = 0x4c444643;  // "CFDL"
constexpr uint32_t kDamageListFormatVersion = 1;

}  // namespace

Result<std::set<ChunkKey>> read_damage_list(Disk& disk) {
  const Result<std::string> content =
      read_checked_file(disk, kDamageListPath, kDamageListMagic, kDamageListFormatVersion);
  if (has_error(content, ErrorCode::kNotSupported)) return tl::unexpected(content.error());
  std::set<ChunkKey> keys;
  if (proto::DamageList list; content && list.ParseFromString(*content)) {
    for (const proto::DamageList::Entry& entry : list.entries()) {
      keys.insert(ChunkKey::create(entry.copyset_id(), entry.chunk_id()));
    }
  } else if (!has_error(content, ErrorCode::kNotFound)) {
    spdlog::warn("ignoring the list of damaged chunks: {}",
                 content ? "parse error" : content.error().message);
  }
  return keys;
}

Result<void> write_damage_list(Disk& disk, const std::set<ChunkKey>& keys) {
  proto::DamageList list;
  for (const ChunkKey& key : keys) {
    proto::DamageList::Entry& entry = *list.add_entries();
    entry.set_copyset_id(key.copyset_id);
    *entry.mutable_chunk_id() = key.get_chunk_id();
  }
  return write_checked_file(disk, kDamageListPath, kDamageListMagic, kDamageListFormatVersion,
                            list.SerializeAsString());
}

}  // namespace capfs
