#include "sim/workload/workload.h"

#include <sys/stat.h>

#include "protocol/entry_name.h"
#include "protocol/limits.h"
#include "sim/workload/random_selection.h"

namespace capfs::sim {
namespace {

constexpr size_t kMaxDescriptors = 3;
constexpr size_t kMaxDataSize = kSegmentSize + kBlockSize;
// More than the concurrent uploads of a client, so that the rest spills.
constexpr uint64_t kManySegmentCount = 40;
constexpr uint64_t kHandoffSegmentCount = 6;
constexpr uint32_t kShiftedContentSize = 2 * kBlockSize;

// Random bytes, a few blocks of zeros, and compressible text. The other parts have no zeros, so
// that a hole resembles few writes.
const std::string& get_data_pool() {
  static const std::string kPool = [] {
    std::string bytes = Random(0).generate_bytes(4 * kMaxDataSize);
    std::ranges::replace(bytes, '\0', '\1');
    bytes.append(4 * kBlockSize, '\0');
    for (const uint8_t byte : Random(1).generate_bytes(2 * kMaxDataSize))
      bytes += static_cast<char>('A' + (byte % 32));
    return bytes;
  }();
  return kPool;
}

}  // namespace

Workload::Workload(Random& random, bool has_many_shards, bool has_shifted_content)
    : random_(random),
      window_offsets_{0},
      window_size_(select_one(random, {2 * kKiB, 12 * kKiB, 12 * kKiB, 160 * kKiB})),
      typical_size_(select_one(random, {64, 700, 700, 5000})),
      large_size_rate_(select_one(random, {0.0, 0.0, 0.01})),
      file_name_count_(random.generate_between(1, 5)),
      idle_time_{0ms, select_one<Duration>(random, {100ms, 400ms, 1000ms})},
      descent_rate_(has_many_shards ? select_one(random, {0.5, 0.7}) : 0.2) {
  if (random.generate_bool(0.3)) window_offsets_.push_back(kSegmentSize - (window_size_ / 2));
  if (random.generate_bool(0.3)) window_offsets_.push_back(kExtentPageSpan - (window_size_ / 2));

  // Omitting an action in some runs lets states develop that it would undo.
  const auto add_action = [&](Action action, size_t weight, double omission_rate) {
    if (random.generate_bool(omission_rate)) return;
    actions_.insert(actions_.end(), weight * random.generate_between(1, 3), action);
  };
  add_action(&Workload::read_range, 40, 0);
  add_action(&Workload::read_page, 30, 0.1);
  add_action(&Workload::write_range, 36, 0);
  add_action(&Workload::append_data, 10, 0.2);
  add_action(&Workload::write_mapped, 12, 0.4);
  add_action(&Workload::write_many_segments, 1, 0.85);
  add_action(&Workload::write_fragments, 1, 0.85);
  add_action(&Workload::truncate_file, 6, 0.2);
  add_action(&Workload::allocate_range, 6, 0.4);
  add_action(&Workload::seek_data, 4, 0.4);
  add_action(&Workload::use_lock, 12, 0.5);
  add_action(&Workload::sync_file, 10, 0.1);
  add_action(&Workload::close_file, 10, 0.1);
  add_action(&Workload::stat_inode, 16, 0);
  add_action(&Workload::change_mode, 3, 0.3);
  add_action(&Workload::change_attribute, 4, 0.4);
  add_action(&Workload::recover_file, 6, 0.15);
  const size_t name_factor = has_many_shards ? select_one<size_t>(random, {2, 6, 20}) : 1;
  add_action(&Workload::list_directory, 8, 0.1);
  add_action(&Workload::link_file, 3 * name_factor, 0.4);
  add_action(&Workload::remove_entry, 4 * name_factor, 0.3);
  add_action(&Workload::rename_entry, 5 * name_factor, has_many_shards ? 0.1 : 0.3);
  add_action(&Workload::make_directory, 2 * name_factor, has_many_shards ? 0 : 0.3);
  add_action(&Workload::fill_new_directory, 3, 0.4);
  add_action(&Workload::read_all_files, 2, 0.4);
  add_action(&Workload::remove_all_files, 1, 0.5);
  add_action(&Workload::recover_directory, 2, 0.3);
  add_action(&Workload::hand_off_file, 8, 0.5);
  if (!has_shifted_content) return;
  add_action(&Workload::write_shifted_content, 4, 0);
  add_action(&Workload::read_shifted_content, 8, 0);
}

void Workload::add_temporary_files() {
  actions_.insert(actions_.end(), actions_.size() / 16, &Workload::write_temporary_file);
}

void Workload::add_changes_that_free_space() {
  const size_t weight = actions_.size() / 4;
  actions_.insert(actions_.end(), 2 * weight, &Workload::truncate_file);
  actions_.insert(actions_.end(), weight, &Workload::remove_entry);
}

Task<> Workload::run_application(SystemCalls* calls) {
  Application application{.calls = *calls};
  while (!is_stopping_) {
    co_await (this->*actions_[random_.generate_below(actions_.size())])(&application);
    const DurationRange delay = random_.generate_bool(0.25) ? idle_time_ : DurationRange{0ms, 1ms};
    co_await sleep_for(calls->get_loop(), random_.generate_duration(delay));
  }
  while (!application.descriptors.empty()) co_await close_file(&application);
}

// ---- Arguments ----

uint64_t Workload::generate_offset() {
  return window_offsets_[random_.generate_below(window_offsets_.size())] +
         random_.generate_below(window_size_);
}

uint32_t Workload::generate_size() {
  if (!random_.generate_bool(large_size_rate_))
    return random_.generate_between(1, 2 * typical_size_);
  return random_.generate_between(1, random_.generate_bool(0.1) ? kMaxDataSize : 3 * kBlockSize);
}

Buffer Workload::generate_data(size_t size) {
  const std::string_view pool = get_data_pool();
  return Buffer::copy_from(pool.substr(random_.generate_below(pool.size() - size), size));
}

Task<InodeId> Workload::select_directory(Application* application) {
  if (filled_directory_id_ != 0 && random_.generate_bool(0.1)) co_return filled_directory_id_;
  InodeId directory_id = kRootInodeId;
  while (random_.generate_bool(descent_rate_)) {
    const InodeId child_id = co_await application->calls.look_up(
        {directory_id, fmt::format("directory-{}", random_.generate_below(2))});
    if (child_id != 0) directory_id = child_id;
  }
  co_return directory_id;
}

Task<EntryName> Workload::select_entry(Application* application, bool is_directory) {
  const InodeId directory_id = co_await select_directory(application);
  co_return EntryName{directory_id,
                      fmt::format("{}-{}", is_directory ? "directory" : "file",
                                  random_.generate_below(is_directory ? 2 : file_name_count_))};
}

Task<InodeId> Workload::select_file(Application* application) {
  const std::vector<Descriptor>& descriptors = application->descriptors;
  if (!descriptors.empty() && random_.generate_bool(0.5)) co_return descriptors.back().inode_id;
  co_return co_await application->calls.look_up(co_await select_entry(application, false));
}

Task<InodeId> Workload::select_inode(Application* application) {
  return random_.generate_bool(0.15) ? select_directory(application) : select_file(application);
}

Task<std::optional<Descriptor>> Workload::select_descriptor(Application* application,
                                                            bool is_writable) {
  std::vector<Descriptor>& descriptors = application->descriptors;
  if (!descriptors.empty() && random_.generate_bool(0.9)) {
    // The last one is the most likely, so that an application works on one file for a while.
    if (random_.generate_bool(0.3))
      std::swap(descriptors[random_.generate_below(descriptors.size())], descriptors.back());
    if (descriptors.back().is_writable || !is_writable) co_return descriptors.back();
  }
  if (descriptors.size() == kMaxDescriptors) co_await close_file(application);
  const EntryName entry = co_await select_entry(application, false);
  InodeId inode_id = co_await application->calls.look_up(entry);
  if (inode_id == 0 && is_writable)
    inode_id = co_await application->calls.create_inode(entry, S_IFREG | 0644);
  if (inode_id == 0) co_return std::nullopt;
  const auto descriptor =
      co_await application->calls.open_file(inode_id, is_writable || random_.generate_bool(0.5));
  if (descriptor) descriptors.push_back(*descriptor);
  co_return descriptor;
}

// ---- Actions on file data ----

Task<> Workload::read_range(Application* application) {
  const auto descriptor = co_await select_descriptor(application, false);
  if (!descriptor) co_return;
  uint64_t offset = generate_offset();
  const uint32_t size =
      random_.generate_bool(0.2) ? std::min(window_size_, 20 * kKiB) : generate_size();
  if (random_.generate_bool(0.15)) {
    const auto attributes = co_await application->calls.stat_inode(descriptor->inode_id);
    if (attributes) offset = attributes->size() - std::min<uint64_t>(attributes->size(), size / 2);
  }
  // A sequential run starts the read-ahead.
  while (co_await application->calls.read_direct(*descriptor, offset, size) &&
         random_.generate_bool(0.25)) {
    offset += size;
  }
}

Task<> Workload::read_page(Application* application) {
  const auto descriptor = co_await select_descriptor(application, false);
  if (descriptor) co_await application->calls.read_page(*descriptor, generate_offset() / kPageSize);
}

Task<> Workload::write_range(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  if (!descriptor) co_return;
  uint64_t offset = generate_offset();
  do {
    const Buffer data = generate_data(generate_size());
    if (!co_await application->calls.write_direct(*descriptor, offset, data)) co_return;
    offset += data.size();
  } while (random_.generate_bool(0.25));
}

Task<> Workload::append_data(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  if (descriptor)
    co_await application->calls.write_direct(*descriptor, std::nullopt,
                                             generate_data(generate_size()));
}

Task<> Workload::write_mapped(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  if (!descriptor) co_return;
  const uint64_t offset = generate_offset();
  co_await application->calls.write_mapped(*descriptor, offset, generate_data(generate_size()));
}

Task<> Workload::write_many_segments(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  for (uint64_t index = 0; descriptor && index < kManySegmentCount; ++index) {
    if (!co_await application->calls.write_direct(*descriptor, index * kSegmentSize,
                                                  generate_data(1500)))
      break;
  }
}

Task<> Workload::hand_off_file(Application* application) {
  SystemCalls& calls = application->calls;
  std::optional<EntryName> entry = std::exchange(handoff_entry_, std::nullopt);
  const bool is_writer = !entry;
  if (is_writer) entry = co_await select_entry(application, false);
  const InodeId inode_id = co_await calls.look_up(*entry);
  if (inode_id == 0) co_return;
  if (application->descriptors.size() == kMaxDescriptors) co_await close_file(application);
  const auto descriptor = co_await calls.open_file(inode_id, is_writer);
  if (!descriptor) co_return;
  application->descriptors.push_back(*descriptor);
  for (uint64_t index = 0; index < kHandoffSegmentCount; ++index) {
    if (is_writer) {
      co_await calls.write_direct(*descriptor, index * kSegmentSize,
                                  generate_data(generate_size()));
    } else {
      co_await calls.read_direct(*descriptor, index * kSegmentSize, generate_size());
    }
  }
  if (is_writer) handoff_entry_ = entry;
}

Task<> Workload::write_fragments(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  for (uint64_t index = 0; descriptor && index <= kMaxSegmentExtents; ++index) {
    if (!co_await application->calls.write_direct(*descriptor, index * 24, generate_data(12)))
      break;
  }
}

Task<> Workload::write_shifted_content(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  if (!descriptor) co_return;
  const std::string_view pool = get_data_pool();
  const size_t offset = pool.size() - kShiftedContentSize - random_.generate_below(kBlockSize);
  std::string content(pool.substr(offset, kShiftedContentSize));
  content[random_.generate_below(content.size())] = '!';
  co_await application->calls.write_direct(*descriptor, 0, Buffer::copy_from(content));
}

Task<> Workload::read_shifted_content(Application* application) {
  const auto descriptor = co_await select_descriptor(application, false);
  if (descriptor) co_await application->calls.read_direct(*descriptor, 0, kShiftedContentSize);
}

Task<> Workload::truncate_file(Application* application) {
  const InodeId inode_id = co_await select_file(application);
  if (inode_id != 0)
    co_await application->calls.truncate_file(inode_id,
                                              random_.generate_bool(0.3) ? 0 : generate_offset());
}

Task<> Workload::allocate_range(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  if (!descriptor) co_return;
  AllocateRequest request{.offset = generate_offset(),
                          .size = generate_size() * select_one<uint64_t>(random_, {1, 1, 8, 1000}),
                          .should_punch_hole = random_.generate_bool(0.8)};
  request.should_keep_size = request.should_punch_hole && random_.generate_bool(0.7);
  co_await application->calls.allocate_range(*descriptor, request);
}

Task<> Workload::seek_data(Application* application) {
  const auto descriptor = co_await select_descriptor(application, false);
  if (descriptor) co_await application->calls.seek_data(*descriptor, generate_offset());
}

// An application holds one lock at a time, so its waits cannot deadlock.
Task<> Workload::use_lock(Application* application) {
  const auto descriptor = co_await select_descriptor(application, true);
  if (!descriptor) co_return;
  SystemCalls& calls = application->calls;
  proto::FileLock lock;
  lock.set_owner(++last_lock_owner_);
  lock.set_type(random_.generate_bool(0.7) ? proto::FileLock::EXCLUSIVE : proto::FileLock::SHARED);
  lock.set_is_flock(random_.generate_bool(0.3));
  lock.set_begin(lock.is_flock() ? 0 : random_.generate_below(3));
  lock.set_end(lock.is_flock() ? kUnboundedEnd : lock.begin() + random_.generate_between(1, 3));
  const bool should_wait = random_.generate_bool(0.5);
  if (co_await calls.set_lock(*descriptor, lock, should_wait)) {
    co_await sleep_for(calls.get_loop(), random_.generate_duration(idle_time_) / 2);
    const uint64_t offset = generate_offset();
    co_await calls.write_direct(*descriptor, offset, generate_data(generate_size()));
    co_await calls.read_direct(*descriptor, offset, generate_size());
  }
  lock.clear_type();
  co_await calls.set_lock(*descriptor, lock, /*should_wait=*/false);
}

Task<> Workload::sync_file(Application* application) {
  const auto descriptor = co_await select_descriptor(application, false);
  if (descriptor) co_await application->calls.sync_file(*descriptor);
}

Task<> Workload::close_file(Application* application) {
  std::vector<Descriptor>& descriptors = application->descriptors;
  if (descriptors.empty()) co_return;
  std::swap(descriptors[random_.generate_below(descriptors.size())], descriptors.back());
  co_await application->calls.close_file(descriptors.back());
  descriptors.pop_back();
}

Task<> Workload::recover_file(Application* application) {
  if (random_.generate_bool(0.3)) {
    const EntryName entry = co_await select_entry(application, false);
    const InodeId inode_id = co_await application->calls.look_up(entry);
    if (inode_id != 0) co_await application->calls.recover_file(inode_id, entry);
    co_return;
  }
  const InodeId inode_id = co_await select_file(application);
  if (inode_id != 0) co_await application->calls.recover_file(inode_id);
}

// ---- Actions on names and attributes ----

Task<> Workload::stat_inode(Application* application) {
  const InodeId inode_id = co_await select_inode(application);
  if (inode_id != 0) co_await application->calls.stat_inode(inode_id);
}

Task<> Workload::change_mode(Application* application) {
  const InodeId inode_id = co_await select_inode(application);
  if (inode_id != 0)
    co_await application->calls.change_mode(inode_id, random_.generate_between(1, ACCESSPERMS));
}

Task<> Workload::change_attribute(Application* application) {
  const InodeId inode_id = co_await select_inode(application);
  if (inode_id == 0) co_return;
  proto::ExtendedAttributeChange change;
  if (random_.generate_bool(0.7)) change.set_value(std::to_string(random_.generate_below(1000)));
  change.set_must_be_present(!change.has_value() || random_.generate_bool(0.2));
  change.set_must_be_absent(!change.must_be_present() && random_.generate_bool(0.3));
  co_await application->calls.change_attribute(inode_id, std::move(change));
}

Task<> Workload::list_directory(Application* application) {
  co_await application->calls.list_directory(co_await select_directory(application));
}

Task<> Workload::link_file(Application* application) {
  const InodeId inode_id = co_await select_file(application);
  if (inode_id != 0)
    co_await application->calls.link_inode(inode_id, co_await select_entry(application, false));
}

Task<> Workload::remove_entry(Application* application) {
  const bool is_directory = random_.generate_bool(0.25);
  co_await application->calls.remove_entry(co_await select_entry(application, is_directory),
                                           is_directory);
}

Task<> Workload::rename_entry(Application* application) {
  const bool is_directory = random_.generate_bool(0.2);
  const EntryName source = co_await select_entry(application, is_directory);
  const EntryName destination = co_await select_entry(application, is_directory);
  co_await application->calls.rename_entry(source, destination, random_.generate_bool(0.2));
}

Task<> Workload::make_directory(Application* application) {
  co_await application->calls.create_inode(co_await select_entry(application, true),
                                           S_IFDIR | 0755);
}

Task<> Workload::fill_new_directory(Application* application) {
  SystemCalls& calls = application->calls;
  const EntryName entry{co_await select_directory(application),
                        fmt::format("filled-{}", filled_directory_count_++)};
  const InodeId directory_id = co_await calls.create_inode(entry, S_IFDIR | 0755);
  if (directory_id == 0) co_return;
  filled_directory_id_ = directory_id;
  for (size_t count = random_.generate_between(2, 12); count > 0; --count) {
    const InodeId inode_id = co_await calls.create_inode(
        {directory_id, fmt::format("file-{}", random_.generate_below(16))}, S_IFREG | 0644);
    const auto descriptor = inode_id == 0 ? std::nullopt : co_await calls.open_file(inode_id, true);
    if (!descriptor) continue;
    co_await calls.write_direct(*descriptor, 0, generate_data(generate_size()));
    if (random_.generate_bool(0.3)) {
      co_await calls.change_mode(inode_id, random_.generate_between(1, ACCESSPERMS));
    }
    co_await calls.close_file(*descriptor);
    if (random_.generate_bool(0.1)) co_await calls.list_directory(directory_id);
    // Faults come seconds apart, so a burst must last to meet one.
    if (random_.generate_bool(0.5)) {
      co_await sleep_for(calls.get_loop(), random_.generate_duration(idle_time_));
    }
  }
  if (random_.generate_bool(0.5)) {
    co_await calls.rename_entry(entry, {entry.parent_id, entry.name + "-published"}, false);
  }
}

Task<> Workload::read_all_files(Application* application) {
  SystemCalls& calls = application->calls;
  const InodeId directory_id = co_await select_directory(application);
  for (const auto& [name, listed_id] : co_await calls.list_directory(directory_id)) {
    if (!name.starts_with("file")) continue;
    const InodeId inode_id = co_await calls.look_up({directory_id, name});
    const auto descriptor =
        inode_id == 0 ? std::nullopt : co_await calls.open_file(inode_id, false);
    if (!descriptor) continue;
    co_await calls.read_direct(*descriptor, 0, generate_size());
    co_await calls.close_file(*descriptor);
  }
}

Task<> Workload::remove_all_files(Application* application) {
  const InodeId directory_id = co_await select_directory(application);
  for (const auto& [name, inode_id] : co_await application->calls.list_directory(directory_id)) {
    if (name.starts_with("file"))
      co_await application->calls.remove_entry({directory_id, name}, false);
  }
}

Task<> Workload::write_temporary_file(Application* application) {
  SystemCalls& calls = application->calls;
  const EntryName entry{co_await select_directory(application),
                        fmt::format("temporary-{}", random_.generate_below(16))};
  const InodeId inode_id = co_await calls.create_inode(entry, S_IFREG | 0644);
  const auto descriptor = inode_id == 0 ? std::nullopt : co_await calls.open_file(inode_id, true);
  if (!descriptor) co_return;
  co_await calls.write_direct(*descriptor, 0, generate_data(10 * kKiB));
  co_await calls.close_file(*descriptor);
  co_await calls.remove_entry(entry, false);
}

Task<> Workload::recover_directory(Application* application) {
  const EntryName entry{co_await select_directory(application), std::string(kLostCreatesName)};
  if (random_.generate_bool(0.5)) co_return co_await application->calls.remove_entry(entry, false);
  const InodeId inode_id = co_await application->calls.look_up(entry);
  if (inode_id != 0) co_await application->calls.recover_file(inode_id, entry);
}

}  // namespace capfs::sim
