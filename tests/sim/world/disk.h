#pragma once

#include "base/disk.h"
#include "base/event_loop.h"
#include "sim/world/file_tree.h"

namespace capfs::sim {

struct DiskConditions {
  // Probabilities of kIoError. A failed write may be partly applied, and after a failed sync the
  // unsynced data stays visible but may never become durable.
  double read_error_rate = 0;
  double write_error_rate = 0;  // Of every operation that modifies a file or a directory.
  double sync_error_rate = 0;
  uint64_t capacity_bytes = 1024 * kGiB;
  // Each operation delays the completion of the offloaded work that makes it.
  DurationRange operation_delay;
  // The probability that an access of a metadata store needs the disk, and its minimum delay.
  double store_miss_rate = 0;
  Duration store_miss_delay{};
};

enum class StoreAccess : uint8_t { kRead, kWrite };

struct DiskStatistics {
  uint64_t operation_count = 0;
  uint64_t sync_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

// The visible content of a disk at one time.
using DiskImage = std::shared_ptr<const FileNode>;

// An in-memory disk that outlives the processes of its host. Tests may call it directly.
class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(Random& random);

  Result<std::shared_ptr<DiskFile>> open_file(const std::string& path, OpenMode mode) override;
  Result<void> create_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> remove(const std::string& path) override;
  Result<void> rename(const std::string& source, const std::string& destination) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<DiskSpace> get_space() override;

  void set_conditions(const DiskConditions& conditions) { conditions_ = conditions; }
  const DiskStatistics& get_statistics() const { return statistics_; }
  uint64_t get_used_bytes() const;

  // For simulated metadata stores, whose records are not in files.
  bool generate_store_miss();
  Result<void> serve_store_miss(StoreAccess access);

  // Inverts one bit, durably. Requires an existing file and `offset` below its size.
  void flip_bit(const std::string& path, uint64_t offset);
  // Inverts one stored bit at or below `path`. Returns false if there is none.
  bool flip_random_bit(const std::string& path = "");

  DiskImage copy_image() const { return tree_.get_root()->clone_tree(); }
  // These three invalidate the open files.
  void restore_image(const DiskImage& image);
  void erase_all();
  void apply_power_loss(PowerLossMode mode = PowerLossMode::kRandom);

  // Every operation of an offline disk fails with kIoError.
  void set_online(bool is_online) { is_online_ = is_online; }
  // Runs `handler` once, before operation number `operation_index` from now, counted from 0.
  // A null `handler` cancels it.
  void set_operation_trigger(uint64_t operation_index, Callback handler);
  // Returns and resets the sum of the operation delays.
  Duration take_accumulated_delay() { return std::exchange(accumulated_delay_, 0ns); }

 private:
  class File;

  Result<void> begin_operation(std::string_view path, double error_rate);
  Result<std::shared_ptr<FileNode>> find_node(std::string_view path) const;
  Result<std::shared_ptr<FileNode>> find_directory(std::string_view path) const;
  // Returns the current binding of `path`, whose node is null if only its directory exists.
  Result<NameChange> find_binding(std::string_view path) const;
  bool has_space(uint64_t byte_count) const;
  void flip_node_bit(FileNode& node, uint64_t offset);

  Random& random_;
  FileTree tree_;
  DiskConditions conditions_;
  DiskStatistics statistics_;
  bool is_online_ = true;
  uint64_t mount_epoch_ = 0;
  uint64_t restored_bytes_ = 0;
  uint64_t trigger_operation_count_ = 0;
  Callback trigger_handler_;
  Duration accumulated_delay_{};
};

}  // namespace capfs::sim
