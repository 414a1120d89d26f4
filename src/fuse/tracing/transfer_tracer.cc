#include "fuse/tracing/transfer_tracer.h"

#include <bpf/btf.h>

#include <array>
#include <atomic>
#include <span>

#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
alignas(uint64_t) constexpr unsigned char kObjectFile[] = {
#include <transfer_tracer.bpf.inc>
};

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

Result<std::unique_ptr<TransferTracer>> TransferTracer::load(dev_t device_number,
                                                             BpfDescriptors inherited) {
  std::unique_ptr<TransferTracer> result(new TransferTracer());
  CAPFS_ASSIGN_OR_RETURN(result->object_,
                         BpfObject::load(kObjectFile, sizeof(TransferState), inherited));
  auto& state = result->object_->get_state<TransferState>();
  state.device_number = encode_kernel_device_number(device_number);
  state.page_size = getpagesize();
  state.ring_position_flag = find_ring_position_flag();
  CAPFS_ASSIGN_OR_RETURN(const uint32_t has_symbols,
                         result->object_->run_program("find_addresses"));
  result->can_recognize_rings_ = has_symbols != 0 && state.ring_position_flag != 0;
  CAPFS_ASSIGN_OR_RETURN(result->link_, result->object_->attach_program("observe_request"));
  // The predecessor's link has observed the requests until now.
  inherited.clear();
  return result;
}

std::map<std::string, int> TransferTracer::list_descriptors() const {
  return {{".bss", object_->find_map(".bss")}, {"observe_request", link_.get()}};
}

std::optional<TransferContext> TransferTracer::find_transfer(const fuse_in_header& header) const {
  for (const uint64_t key :
       std::array<uint64_t, 2>{get_request_number(header), make_thread_key(header.pid)}) {
    TransferSlot& slot = object_->get_state<TransferState>().transfers[get_slot_index(key)];
    if (key == make_thread_key(0) || std::atomic_ref(slot.key).load() != key) continue;
    const TransferContext context = slot.context;
    // Unlike a load, this cannot precede the copy.
    if (std::atomic_ref(slot.key).fetch_add(0) == key) return context;
  }
  return std::nullopt;
}

}  // namespace capfs::fuse
