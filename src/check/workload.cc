#include "check/workload.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <random>
#include <thread>

#include "check/names.h"
#include "check/recorded_mount.h"

namespace capfs::check {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::array kThreadClasses = {
    NameClass::kContended, NameClass::kPublished, NameClass::kWriteOnce, NameClass::kAppended,
    NameClass::kUnlinked,  NameClass::kContended, NameClass::kContended, NameClass::kLinked};
constexpr uint32_t kSmallFileSize = 64 * kKiB;
constexpr uint32_t kLargeFileSize = 5 * kMiB;
constexpr size_t kMaxKeptFileCount = 6;
constexpr uint32_t kIncompleteFileReadCount = 12;
// One thread spreads its work over this many times more contended names. Its writes stay buffered
// for long enough to be lost in a fault, and its reads find caches that are old.
constexpr uint32_t kColdThreadIndex = 5;
constexpr uint32_t kColdNameFactor = 8;
constexpr Duration kRetryInterval = 50ms;
constexpr uint32_t kMaxProbeIntervalCount = 10;
// The rate limit lets a thread make up for this much blocked time.
constexpr Duration kMaxBurstDuration = 1s;
constexpr int kCreateFlags = O_RDWR | O_CREAT | O_EXCL;

class Workload {
 public:
  Workload(Worker& worker, uint32_t thread_index)
      : worker_(worker),
        options_(worker.get_options()),
        mount_(worker),
        thread_index_(thread_index) {}

  void run_steps() {
    const bool uses_images = thread_index_ >= options_.thread_count;
    while (const std::optional<Receipt> receipt = mount_.poll_recorder()) {
      const uint64_t previous_count = mount_.get_operation_count();
      if (open_directory()) {
        mount_.report_lost_sessions(/*is_required=*/false);
        if (receipt->phase() != Receipt::WORKLOAD) {
          run_final_read(receipt->sample_name());
        } else if (uses_images) {
          run_image_step();
        } else {
          run_step(*receipt);
          limit_rate(mount_.get_operation_count() - previous_count);
        }
      }
      if (mount_.get_operation_count() == previous_count) {
        std::this_thread::sleep_for(kRetryInterval);
      }
    }
  }

 private:
  bool open_directory() {
    const Result<void> result = mount_.open_directory();
    const std::string message = result ? "" : result.error().message;
    if (!result && thread_index_ == 0 && message != directory_error_) {
      spdlog::warn("{} is waiting for its mount: {}", options_.name, message);
    }
    directory_error_ = message;
    return result.has_value();
  }

  void limit_rate(uint64_t operation_count) {
    if (options_.rate == 0) return;
    const Duration interval = Duration(1s) * options_.thread_count / options_.rate;
    next_step_time_ = std::max<TimePoint>(next_step_time_, Clock::now() - kMaxBurstDuration) +
                      interval * operation_count;
    std::this_thread::sleep_until(next_step_time_);
  }

  uint32_t draw_below(uint64_t limit) { return random_() % limit; }
  bool draw_percent(uint32_t percent) { return draw_below(100) < percent; }

  // Returns an offset of at most `limit`, often on a page or chunk boundary.
  uint32_t draw_offset(uint32_t limit) {
    constexpr std::array<uint32_t, 5> kAlignments = {kWordSize, kWordSize, kWordSize, 4 * kKiB,
                                                     kMiB};
    const uint32_t alignment = kAlignments[draw_below(kAlignments.size())];
    return draw_below(limit + 1) / alignment * alignment;
  }

  // Returns a positive length of at most `limit`, with most lengths far below it.
  uint32_t draw_length(uint32_t limit) {
    const uint32_t scale = draw_percent(20) ? limit : limit >> draw_below(12);
    return (draw_below(std::max(scale / kWordSize, 1U)) + 1) * kWordSize;
  }

  uint32_t get_size_limit(uint64_t name) const {
    if (is_image_name(name)) return options_.image_size / kWordSize * kWordSize;
    return get_name_index(name) % 8 == 3 ? kLargeFileSize : kSmallFileSize;
  }

  // A link can give a file a name with a lower limit than its size.
  uint32_t get_max_size(const OpenFile& file) const {
    return std::max(get_size_limit(file.name), kLargeFileSize);
  }

  uint64_t make_unique_name(NameClass name_class) {
    return make_name(name_class, mount_.get_last_operation_id());
  }

  void run_step(const Receipt& receipt) {
    const NameClass name_class = kThreadClasses[thread_index_ % kThreadClasses.size()];
    const bool is_cold = thread_index_ % kThreadClasses.size() == kColdThreadIndex;
    if (name_class == NameClass::kLinked && !mount_.create_tree()) return;
    if (!kept_files_.empty() && draw_percent(is_cold ? 70 : 30)) {
      use_kept_file();
    } else if (name_class == NameClass::kLinked && draw_percent(50)) {
      use_moved_directory();
    } else if (name_class == NameClass::kWriteOnce) {
      use_write_once_name(receipt);
    } else {
      // Low indexes are busier.
      const uint32_t index = is_cold ? draw_below(options_.file_count * kColdNameFactor)
                                     : draw_below(draw_below(options_.file_count) + 1);
      const uint64_t name = make_name(name_class, index);
      if (!worker_.try_acquire_name(name)) return;
      use_shared_name(name);
      worker_.release_name(name);
    }
  }

  void run_image_step() {
    const std::optional<Receipt> receipt = mount_.poll_images();
    if (!receipt) return;
    if (receipt->is_image_writer()) {
      return write_image(make_image_name(draw_below(options_.file_count)));
    }
    if (std::exchange(image_count_, receipt->image_count()) == receipt->image_count()) return;
    const uint64_t name = receipt->last_image_name();
    if (thread_index_ > options_.thread_count) return probe_image(name);
    if (draw_percent(1)) return draw_percent(70) ? change_name(name) : overwrite_name(name);
    if (draw_percent(70)) return scan_name(name);
    if (!kept_files_.empty() && draw_percent(30)) use_kept_file();
  }

  // Reads a part of the image while the other image thread's open may be staging it.
  void probe_image(uint64_t name) {
    std::this_thread::sleep_for(kRetryInterval *
                                draw_below(draw_below(kMaxProbeIntervalCount) + 1));
    const auto kept_file = std::ranges::find(kept_files_, name, &OpenFile::name);
    if (kept_file != kept_files_.end()) read_file(*kept_file);
    read_name(name);
  }

  // Usually announces the image while it is buffered, so that its readers wait for the flush.
  void write_image(uint64_t name) {
    OpenFile file;
    int error_number = mount_.open_file(name, O_RDWR, file);
    if (error_number == 0 && draw_percent(30)) {
      release_file(std::exchange(file, {}));
      if (mount_.unlink_name(name) != 0) return;
      error_number = ENOENT;
    }
    if (error_number == ENOENT) {
      error_number = mount_.open_file(name, kCreateFlags, file);
    } else if (error_number == 0 && draw_percent(50)) {
      error_number = mount_.truncate_file(file, 0);
    }
    const uint32_t limit = get_size_limit(name);
    const uint32_t size = limit - draw_offset(limit / 2);
    for (uint32_t offset = 0; offset < size && error_number == 0;) {
      const uint32_t length = std::min(draw_length(limit / 2), size - offset);
      // A skipped range is a hole, or keeps the previous version's bytes.
      if (draw_percent(90)) error_number = write_range(file, offset, length);
      offset += length;
    }
    if (error_number == 0 && draw_percent(10)) error_number = mount_.sync_file(file);
    if (error_number == 0 && mount_.poll_images(name)) {
      spdlog::info("{} announced {} with size={}", options_.name, format_name(name), size);
      while (draw_percent(25) && change_file(file) == 0)
        std::this_thread::sleep_for(kRetryInterval);
    }
    if (file.descriptor.is_open()) release_file(std::move(file));
  }

  void scan_name(uint64_t name) {
    OpenFile file;
    if (mount_.open_file(name, O_RDONLY, file) != 0) return;
    const Invocation::Kind kind = draw_percent(80) ? Invocation::READ : Invocation::SENDFILE;
    if (read_to_end(kind, file) == EIO) examine_incomplete_file(file);
    release_file(std::move(file));
  }

  int read_to_end(Invocation::Kind kind, OpenFile& file) {
    return mount_.read_range(kind, file, 0, get_max_size(file) + kSmallFileSize);
  }

  int write_range(OpenFile& file, uint32_t offset, uint32_t length) {
    // Zeros do not identify their write, so only writes that can cover a whole block have them.
    const bool writes_zeros = length > kSmallFileSize && draw_percent(10);
    return mount_.write_range(Invocation::WRITE, file, offset, length, writes_zeros);
  }

  void use_write_once_name(const Receipt& receipt) {
    if (receipt.has_write_once_quota() && mount_.get_last_operation_id() != 0) {
      create_file(make_unique_name(NameClass::kWriteOnce));
    } else {
      read_name(receipt.sample_name() != 0 ? receipt.sample_name()
                                           : make_name(NameClass::kContended, 0));
    }
  }

  void use_shared_name(uint64_t name) {
    // make_unique_name() needs a first operation.
    if (draw_percent(12) || mount_.get_last_operation_id() == 0) {
      draw_percent(75) ? mount_.stat_name(name) : mount_.find_in_listing(name);
      return;
    }
    switch (get_name_class(name)) {
      case NameClass::kContended:
        if (draw_below(2000) == 0) return publish_file(name);
        if (draw_percent(3)) return overwrite_name(name);
        return draw_percent(50) ? change_name(name) : read_name(name);
      case NameClass::kPublished:
        if (draw_percent(15)) return store_to_name(name);
        return draw_percent(25) ? publish_file(name) : read_name(name);
      case NameClass::kAppended:
        return draw_percent(50) ? append_to_file(name) : read_name(name);
      case NameClass::kLinked:
        return use_linked_name(name);
      default:
        if (draw_percent(25)) return create_file(name);
        if (draw_percent(10)) return publish_file(name);
        if (draw_percent(70)) return read_name(name);
        mount_.unlink_name(name);
    }
  }

  void use_linked_name(uint64_t name) {
    if (draw_percent(50)) return draw_percent(70) ? read_name(name) : change_name(name);
    OpenFile file;
    const uint64_t source_name = make_name(NameClass::kContended, draw_below(options_.file_count));
    if (mount_.open_file(source_name, O_RDONLY, file) != 0) return;
    if (mount_.link_file(file, name) == EEXIST) mount_.unlink_name(name);
    mount_.stat_file(file);
    release_file(std::move(file));
  }

  // Searches the parents for the directory, and then may move it to the next one.
  void use_moved_directory() {
    const uint64_t directory_index = draw_below(kMovedDirectoryCount);
    const uint64_t first_index = draw_below(kParentCount);
    for (uint64_t index = first_index; index < first_index + kParentCount; ++index) {
      const uint64_t name = make_moved_name(directory_index, index % kParentCount);
      if (mount_.traverse_directory(name) != 0) continue;
      if (draw_percent(50)) {
        mount_.move_directory(name, make_moved_name(directory_index, (index + 1) % kParentCount));
      }
      return;
    }
  }

  // Keeps some descriptors and their mappings, so that later steps use them.
  void release_file(OpenFile file) {
    if (draw_percent(15)) {
      kept_files_.push_back(std::move(file));
      if (kept_files_.size() <= kMaxKeptFileCount) return;
      file = take_kept_file();
    }
    mount_.close_file(std::move(file));
  }

  OpenFile take_kept_file() {
    std::swap(kept_files_[draw_below(kept_files_.size())], kept_files_.back());
    OpenFile file = std::move(kept_files_.back());
    kept_files_.pop_back();
    return file;
  }

  void use_kept_file() {
    OpenFile file = take_kept_file();
    const bool is_changeable =
        file.is_writable && get_name_class(file.name) == NameClass::kContended;
    int error_number = 0;
    if ((is_changeable || file.allows_stores) && draw_percent(70)) {
      error_number = is_changeable ? change_file(file) : store_to_file(file);
    } else {
      error_number = read_file(file);
    }
    if (error_number == 0 || draw_percent(50)) {
      kept_files_.push_back(std::move(file));
    } else {
      mount_.close_file(std::move(file));
    }
  }

  void read_name(uint64_t name) {
    OpenFile file;
    if (mount_.open_file(name, O_RDONLY, file) != 0) return;
    int error_number = 0;
    do {
      error_number = read_file(file);
    } while (error_number == 0 && draw_percent(55));
    if (error_number == EIO) examine_incomplete_file(file);
    release_file(std::move(file));
  }

  void examine_incomplete_file(OpenFile& file) {
    for (uint32_t index = 0; index < kIncompleteFileReadCount; ++index) read_file(file);
    // The kernel can answer a read past its size without a request.
    mount_.read_range(
        Invocation::SENDFILE, file,
        std::min(file.size_hint, get_max_size(file)) / kWordSize * kWordSize + kWordSize,
        kSmallFileSize);
    // Otherwise another worker also reads the incomplete file.
    if (draw_percent(50) && mount_.recover_file(file) == 0) {
      read_to_end(Invocation::READ, file);
    }
  }

  int read_file(OpenFile& file) {
    if (draw_percent(12)) return mount_.stat_file(file);
    Invocation::Kind kind = Invocation::READ;
    if (draw_percent(40)) kind = draw_percent(50) ? Invocation::MMAP : Invocation::SENDFILE;
    const uint32_t size = std::min(file.size_hint, get_max_size(file)) / kWordSize * kWordSize;
    uint32_t length = draw_length(std::max(size, kSmallFileSize));
    uint32_t offset =
        draw_percent(25) ? size - std::min(size, draw_length(8 * kKiB)) : draw_offset(size);
    if (draw_percent(10)) {
      offset = 0;
      length = size + kSmallFileSize;
    }
    if (kind == Invocation::MMAP) {
      // A page past the end of the file always gives SIGBUS.
      const auto mapped_size = static_cast<uint32_t>(divide_rounding_up(size, 4 * kKiB) * 4 * kKiB);
      if (offset >= mapped_size) kind = Invocation::READ;
      if (offset < mapped_size) length = std::min(length, mapped_size - offset);
    }
    return mount_.read_range(kind, file, offset, std::min(length, kMaxFileSize - offset));
  }

  void change_name(uint64_t name) {
    OpenFile file;
    int error_number = mount_.open_file(name, O_RDWR, file);
    if (error_number == ENOENT) error_number = mount_.open_file(name, kCreateFlags, file);
    if (error_number != 0) return;
    do {
      error_number = draw_percent(80) ? change_file(file) : read_file(file);
    } while (error_number == 0 && draw_percent(55));
    release_file(std::move(file));
  }

  int change_file(OpenFile& file) {
    const uint32_t limit = get_size_limit(file.name);
    const uint32_t size = std::min(file.size_hint, limit - kWordSize) / kWordSize * kWordSize;
    int error_number = 0;
    if (draw_percent(12)) {
      error_number = mount_.truncate_file(file, draw_percent(20) ? 0 : draw_offset(limit));
    } else {
      const uint32_t offset = draw_percent(25) ? size : draw_offset(limit - kWordSize);
      error_number = write_range(file, offset, draw_length(limit - offset));
    }
    if (error_number == 0 && draw_percent(25)) error_number = mount_.sync_file(file);
    // An fsync that succeeds after a failure must not cover a lost write.
    if (error_number == EIO) mount_.sync_file(file);
    return error_number;
  }

  void overwrite_name(uint64_t name) {
    OpenFile file;
    if (mount_.open_file(name, O_RDONLY, file) != 0) return;
    if (mount_.reopen_and_truncate(file) == 0) fill_file(file, get_size_limit(name));
    release_file(std::move(file));
  }

  void store_to_name(uint64_t name) {
    OpenFile file;
    if (mount_.open_file(name, O_RDWR, file) != 0) return;
    file.allows_stores = true;
    if (mount_.stat_file(file) == 0) store_to_file(file);
    release_file(std::move(file));
  }

  int store_to_file(OpenFile& file) {
    const uint32_t size = file.size_hint / kWordSize * kWordSize;
    if (size == 0) return 0;
    const uint32_t offset = draw_offset(size - kWordSize);
    const int error_number =
        mount_.store_range(file, offset, draw_length(std::min(size - offset, kSmallFileSize)));
    return error_number == 0 && draw_percent(25) ? mount_.sync_file(file) : error_number;
  }

  // Writes an empty file sequentially.
  int fill_file(OpenFile& file, uint32_t size_limit) {
    const uint32_t size = draw_length(size_limit);
    for (uint32_t offset = 0; offset < size;) {
      const uint32_t length = draw_percent(50) ? size - offset : draw_length(size - offset);
      const int error_number = write_range(file, offset, length);
      if (error_number != 0) return error_number;
      offset += length;
    }
    return 0;
  }

  void create_file(uint64_t name) {
    OpenFile file;
    if (mount_.open_file(name, kCreateFlags, file) != 0) return;
    const bool is_write_once = get_name_class(name) == NameClass::kWriteOnce;
    const uint32_t size_limit =
        is_write_once && draw_percent(30) ? kLargeFileSize : get_size_limit(name);
    if (fill_file(file, size_limit) == 0 && (is_write_once || draw_percent(25))) {
      mount_.sync_file(file);
    }
    release_file(std::move(file));
  }

  void publish_file(uint64_t name) {
    OpenFile file;
    if (mount_.open_file(make_unique_name(NameClass::kTemporary), kCreateFlags, file) != 0) return;
    int error_number = fill_file(file, get_size_limit(name));
    if (error_number == 0 && draw_percent(25)) error_number = mount_.sync_file(file);
    if (error_number == 0) error_number = mount_.rename_file(file, name);
    if (error_number != 0) mount_.unlink_name(file.name);
    release_file(std::move(file));
  }

  // Only one descriptor ever appends to a file, so the offset of each append is known.
  void append_to_file(uint64_t name) {
    if (!appended_file_) {
      OpenFile file;
      const uint64_t temporary_name = make_unique_name(NameClass::kTemporary);
      if (mount_.open_file(temporary_name, kCreateFlags | O_APPEND, file) != 0) return;
      if (mount_.rename_file(file, name) != 0) return release_file(std::move(file));
      appended_file_ = std::move(file);
    }
    OpenFile& file = *appended_file_;
    int error_number =
        mount_.write_range(Invocation::APPEND, file, file.size_hint, draw_length(kSmallFileSize));
    if (error_number == 0 && draw_percent(15)) error_number = mount_.sync_file(file);
    if (error_number != 0 || file.size_hint > 2 * kMiB || draw_percent(4)) {
      mount_.close_file(*std::exchange(appended_file_, std::nullopt));
    }
  }

  void run_final_read(uint64_t name) {
    if (name == 0) return;
    OpenFile file;
    int error_number = mount_.open_file(name, O_RDONLY, file);
    if (error_number == ENOENT) return mount_.report_final_read(name);
    if (error_number == 0) {
      error_number = read_to_end(Invocation::READ, file);
      if (error_number == EIO) mount_.recover_file(file);
      mount_.close_file(std::move(file));
    }
    if (error_number == 0) return mount_.report_final_read(name);
    std::this_thread::sleep_for(kRetryInterval);
  }

  Worker& worker_;
  const WorkerOptions& options_;
  RecordedMount mount_;
  const uint32_t thread_index_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<OpenFile> kept_files_;
  std::optional<OpenFile> appended_file_;
  TimePoint next_step_time_;
  uint32_t image_count_ = 0;
  std::string directory_error_;
};

}  // namespace

void run_workload(Worker& worker, uint32_t thread_index) {
  Workload(worker, thread_index).run_steps();
}

}  // namespace capfs::check
