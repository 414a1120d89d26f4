#include "sim/store/simulated_store.h"

#include "metadata/store/store_factories.h"

namespace capfs::sim {
namespace {

Result<void> simulate_access(SimulatedDisk& disk, IoMode mode, StoreAccess access) {
  if (mode == IoMode::kBlocking) return disk.serve_store_miss(access);
  if (disk.generate_store_miss()) return make_would_block_error();
  return {};
}

template <typename Interface>
class SimulatedReader : public Interface {
 public:
  SimulatedReader(SimulatedDisk& disk, std::unique_ptr<Interface> records)
      : disk_(disk), records_(std::move(records)) {}

  Result<std::optional<std::string>> get(std::string_view key, IoMode mode) override {
    CAPFS_RETURN_IF_ERROR(simulate_access(disk_, mode, StoreAccess::kRead));
    return records_->get(key, mode);
  }

  Result<void> scan(std::string_view begin, std::string_view end, IoMode mode,
                    const KeyValueStore::Visitor& visitor) override {
    CAPFS_RETURN_IF_ERROR(simulate_access(disk_, mode, StoreAccess::kRead));
    bool has_missed = false;
    CAPFS_RETURN_IF_ERROR(
        records_->scan(begin, end, mode, [&](std::string_view key, std::string_view value) {
          has_missed = mode == IoMode::kNonBlocking && disk_.generate_store_miss();
          return !has_missed && visitor(key, value);
        }));
    if (has_missed) return make_would_block_error();
    return {};
  }

 protected:
  SimulatedDisk& get_disk() const { return disk_; }
  Interface& get_records() const { return *records_; }

 private:
  SimulatedDisk& disk_;
  std::unique_ptr<Interface> records_;
};

class SimulatedStore final : public SimulatedReader<CheckpointStore> {
 public:
  using SimulatedReader::SimulatedReader;

  Result<void> write(std::string_view key, std::optional<std::string_view> value,
                     IoMode mode) override {
    CAPFS_RETURN_IF_ERROR(simulate_access(get_disk(), mode, StoreAccess::kWrite));
    return get_records().write(key, value, mode);
  }

  std::unique_ptr<StoreReader> create_snapshot() override {
    return std::make_unique<SimulatedReader<StoreReader>>(get_disk(),
                                                          get_records().create_snapshot());
  }

  Result<CheckpointWriter> begin_checkpoint(IoMode mode) override {
    CAPFS_RETURN_IF_ERROR(simulate_access(get_disk(), mode, StoreAccess::kWrite));
    return get_records().begin_checkpoint(mode);
  }

  bool is_immutable_file(std::string_view name) const override {
    return get_records().is_immutable_file(name);
  }
};

}  // namespace

StoreFactory create_simulated_store_factory(SimulatedDisk& disk) {
  return [&disk](Disk& /*same_disk*/,
                 const StoreLocation& location) -> Result<std::unique_ptr<CheckpointStore>> {
    CAPFS_ASSIGN_OR_RETURN(auto records, create_memory_store_factory()(disk, location));
    return std::make_unique<SimulatedStore>(disk, std::move(records));
  };
}

}  // namespace capfs::sim
