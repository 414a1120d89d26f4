#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <map>

#include "base/copy_on_write.h"
#include "metadata/store/store_factories.h"

namespace capfs {
namespace {

using EntryMap = std::map<std::string, std::string, std::less<>>;
using FieldSize = boost::endian::little_uint32_t;

// Alternating keys and values, each preceded by its size.
std::string get_checkpoint_path(const std::string& directory) { return directory + "/entries"; }

void append_field(std::string& output, std::string_view field) {
  const FieldSize size = static_cast<uint32_t>(field.size());
  output.append(reinterpret_cast<const char*>(&size), sizeof(size)).append(field);
}

Result<std::string_view> take_field(std::string_view& input) {
  FieldSize size = 0;
  if (input.size() >= sizeof(size)) std::memcpy(&size, input.data(), sizeof(size));
  if (input.size() < sizeof(size) + size) {
    return make_error(ErrorCode::kCorrupt, "store checkpoint: field_size={} exceeds remainder={}",
                      size.value(), input.size());
  }
  const std::string_view field = input.substr(sizeof(size), size);
  input.remove_prefix(sizeof(size) + size);
  return field;
}

Result<EntryMap> read_checkpoint(Disk& disk, const std::string& directory) {
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         disk.open_file(get_checkpoint_path(directory), OpenMode::kExisting));
  CAPFS_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  CAPFS_ASSIGN_OR_RETURN(const Buffer content, file->read(0, size));
  EntryMap entries;
  for (std::string_view input = content.get_view(); !input.empty();) {
    CAPFS_ASSIGN_OR_RETURN(const std::string_view key, take_field(input));
    CAPFS_ASSIGN_OR_RETURN(const std::string_view value, take_field(input));
    entries.emplace_hint(entries.end(), key, value);
  }
  return entries;
}

class MemorySnapshot final : public StoreReader {
 public:
  explicit MemorySnapshot(const EntryMap& entries) : entries_(entries) {}
  explicit MemorySnapshot(std::shared_ptr<const EntryMap> entries)
      : owned_entries_(std::move(entries)), entries_(*owned_entries_) {}

  Result<std::optional<std::string>> get(std::string_view key, IoMode /*mode*/) override {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) return std::nullopt;
    return entry->second;
  }

  Result<void> scan(std::string_view begin, std::string_view end, IoMode /*mode*/,
                    const KeyValueStore::Visitor& visitor) override {
    for (auto entry = entries_.lower_bound(begin); entry != entries_.end() && entry->first < end;
         ++entry) {
      if (!visitor(entry->first, entry->second)) break;
    }
    return {};
  }

 private:
  std::shared_ptr<const EntryMap> owned_entries_;
  const EntryMap& entries_;
};

class MemoryStore final : public CheckpointStore {
 public:
  MemoryStore(Disk& disk, EntryMap entries) : disk_(disk) {
    entries_.modify() = std::move(entries);
  }

  Result<std::optional<std::string>> get(std::string_view key, IoMode mode) override {
    return MemorySnapshot(entries_.get()).get(key, mode);
  }

  Result<void> scan(std::string_view begin, std::string_view end, IoMode mode,
                    const KeyValueStore::Visitor& visitor) override {
    return MemorySnapshot(entries_.get()).scan(begin, end, mode, visitor);
  }

  Result<void> write(std::string_view key, std::optional<std::string_view> value,
                     IoMode /*mode*/) override {
    if (value) {
      entries_.modify().insert_or_assign(std::string(key), std::string(*value));
    } else {
      entries_.modify().erase(std::string(key));
    }
    return {};
  }

  std::unique_ptr<StoreReader> create_snapshot() override {
    return std::make_unique<MemorySnapshot>(entries_.share());
  }

  Result<CheckpointWriter> begin_checkpoint(IoMode /*mode*/) override {
    std::string content;
    for (const auto& [key, value] : entries_.get()) {
      append_field(content, key);
      append_field(content, value);
    }
    return [disk = &disk_,
            content = std::move(content)](const std::string& directory) -> Result<void> {
      CAPFS_RETURN_IF_ERROR(disk->create_directory(directory));
      CAPFS_ASSIGN_OR_RETURN(
          const auto file, disk->open_file(get_checkpoint_path(directory), OpenMode::kCreateEmpty));
      return file->write(0, std::array{std::string_view(content)});
    };
  }

  bool is_immutable_file(std::string_view /*name*/) const override { return false; }

 private:
  Disk& disk_;
  CopyOnWrite<EntryMap> entries_;
};

}  // namespace

StoreFactory create_memory_store_factory() {
  return [](Disk& disk, const StoreLocation& location) -> Result<std::unique_ptr<CheckpointStore>> {
    EntryMap entries;
    if (location.checkpoint_directory) {
      CAPFS_ASSIGN_OR_RETURN(entries, read_checkpoint(disk, *location.checkpoint_directory));
    }
    return std::make_unique<MemoryStore>(disk, std::move(entries));
  };
}

}  // namespace capfs
