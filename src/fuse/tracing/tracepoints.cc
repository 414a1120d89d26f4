#include "fuse/tracing/tracepoints.h"

#include <bpf/bpf.h>
#include <bpf/btf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <array>
#include <atomic>
#include <span>

#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
alignas(uint64_t) constexpr unsigned char kObjectFile[] = {
#include <tracepoints.bpf.inc>
};

uint64_t load_word(__u64& word) { return std::atomic_ref(word).load(); }

// Returns REQ_F_CUR_POS, or 0. libbpf cannot relocate it, because its enumeration has no name.
uint64_t find_ring_position_flag() {
  const std::unique_ptr<btf, decltype(&btf__free)> types(btf__load_vmlinux_btf(), btf__free);
  for (uint32_t type_id = 1; types && type_id < btf__type_cnt(types.get()); ++type_id) {
    const btf_type* type = btf__type_by_id(types.get(), type_id);
    if (!btf_is_enum(type)) continue;
    for (const auto& value : std::span(btf_enum(type), btf_vlen(type))) {
      const std::string_view name = btf__name_by_offset(types.get(), value.name_off);
      if (name == "REQ_F_CUR_POS_BIT") return uint64_t{1} << value.val;
    }
  }
  return 0;
}

}  // namespace

Result<std::unique_ptr<Tracepoints>> Tracepoints::load(dev_t device_number) {
  constexpr int kMinorBitCount = 20;
  std::unique_ptr<Tracepoints> result(new Tracepoints());
  result->object_ = bpf_object__open_mem(kObjectFile, sizeof(kObjectFile), nullptr);
  if (result->object_ == nullptr || bpf_object__load(result->object_) != 0) {
    return make_system_error(
        errno, "cannot load the BPF programs, which require CAP_SYS_ADMIN and Linux 6.12 with BTF");
  }
  void* memory = mmap(nullptr, sizeof(TracepointState), PROT_READ | PROT_WRITE, MAP_SHARED,
                      bpf_object__find_map_fd_by_name(result->object_, ".bss"), 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the BPF programs' state");
  result->state_ = static_cast<TracepointState*>(memory);
  result->state_->device_number = (major(device_number) << kMinorBitCount) | minor(device_number);
  result->state_->page_size = getpagesize();
  result->state_->ring_position_flag = find_ring_position_flag();
  CAPFS_ASSIGN_OR_RETURN(const uint32_t has_symbols, result->run_program("find_addresses"));
  result->can_recognize_rings_ = has_symbols != 0 && result->state_->ring_position_flag != 0;
  CAPFS_ASSIGN_OR_RETURN(result->request_link_, result->attach_program("observe_request"));
  return result;
}

Tracepoints::~Tracepoints() {
  if (state_ != nullptr) munmap(state_, sizeof(TracepointState));
  bpf_object__close(object_);
}

int Tracepoints::find_program(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_, name));
}

Result<FileDescriptor> Tracepoints::attach_program(const char* name) const {
  const int link = bpf_raw_tracepoint_open(nullptr, find_program(name));
  if (link < 0) return make_system_error(errno, fmt::format("cannot attach BPF program={}", name));
  return FileDescriptor(link);
}

Result<uint32_t> Tracepoints::run_program(const char* name) const {
  bpf_test_run_opts options{};
  options.sz = sizeof(options);
  if (bpf_prog_test_run_opts(find_program(name), &options) == 0) return options.retval;
  return make_system_error(errno, fmt::format("cannot run BPF program={}", name));
}

std::optional<TransferContext> Tracepoints::find_transfer(const fuse_in_header& header) const {
  for (const uint64_t key :
       std::array<uint64_t, 2>{get_request_number(header), make_thread_key(header.pid)}) {
    TransferSlot& slot = state_->transfers[get_slot_index(key)];
    if (key == make_thread_key(0) || load_word(slot.key) != key) continue;
    const TransferContext context = slot.context;
    // Unlike a load, this cannot precede the copy.
    if (std::atomic_ref(slot.key).fetch_add(0) == key) return context;
  }
  return std::nullopt;
}

Result<std::vector<FileDescriptor>> Tracepoints::attach_page_programs() const {
  std::vector<FileDescriptor> links;
  for (const char* name : {"observe_free", "observe_repaired_read", "observe_removal"}) {
    CAPFS_ASSIGN_OR_RETURN(links.emplace_back(), attach_program(name));
  }
  return links;
}

bool Tracepoints::has_removed_pages() const { return load_word(state_->removed_page_count) != 0; }

bool Tracepoints::may_have_losses() const {
  return has_removed_pages() || load_word(state_->lost_page_count) != lost_page_count_ ||
         load_word(state_->overflow_count) != overflow_count_;
}

Tracepoints::Losses Tracepoints::take_losses() {
  Losses losses{.has_overflow = has_removed_pages() && !run_program("check_removed_pages")};
  const uint64_t overflow_count = load_word(state_->overflow_count);
  losses.has_overflow |= std::exchange(overflow_count_, overflow_count) != overflow_count;
  const uint64_t page_count = load_word(state_->lost_page_count);
  if (std::exchange(lost_page_count_, page_count) == page_count) return losses;
  const int table = bpf_object__find_map_fd_by_name(object_, "lost_blocks");
  for (FileBlock block{}; bpf_map_get_next_key(table, nullptr, &block) == 0;) {
    bpf_map_delete_elem(table, &block);
    losses.blocks.push_back(block);
  }
  return losses;
}

}  // namespace capfs::fuse
