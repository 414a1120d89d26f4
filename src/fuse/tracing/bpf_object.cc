#include "fuse/tracing/bpf_object.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <cstring>

namespace capfs::fuse {

Result<std::unique_ptr<BpfObject>> BpfObject::load(std::span<const unsigned char> object_file,
                                                   size_t state_size,
                                                   const BpfDescriptors& inherited_maps) {
  std::unique_ptr<BpfObject> result(new BpfObject());
  result->object_ = bpf_object__open_mem(object_file.data(), object_file.size(), nullptr);
  for (const auto& [name, descriptor] : inherited_maps) {
    if (result->object_ == nullptr) break;
    bpf_map* map = bpf_object__find_map_by_name(result->object_, name.c_str());
    if (map != nullptr && bpf_map__reuse_fd(map, descriptor.get()) != 0) {
      return make_system_error(errno, fmt::format("cannot inherit the BPF map={}", name));
    }
  }
  if (result->object_ == nullptr || bpf_object__load(result->object_) != 0) {
    return make_system_error(
        errno, "cannot load the BPF programs, which require CAP_SYS_ADMIN and Linux 6.12 with BTF");
  }
  void* state =
      mmap(nullptr, state_size, PROT_READ | PROT_WRITE, MAP_SHARED, result->find_map(".bss"), 0);
  if (state == MAP_FAILED) return make_system_error(errno, "cannot map the BPF programs' state");
  result->state_ = state;
  result->state_size_ = state_size;
  return result;
}

BpfObject::~BpfObject() {
  if (state_ != nullptr) munmap(state_, state_size_);
  bpf_object__close(object_);
}

int BpfObject::find_program(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_, name));
}

int BpfObject::find_map(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_, name);
}

std::vector<int> BpfObject::list_descriptors() const {
  std::vector<int> descriptors;
  for (bpf_map* map = nullptr; (map = bpf_object__next_map(object_, map)) != nullptr;) {
    descriptors.push_back(bpf_map__fd(map));
  }
  for (bpf_program* program = nullptr;
       (program = bpf_object__next_program(object_, program)) != nullptr;) {
    descriptors.push_back(bpf_program__fd(program));
  }
  return descriptors;
}

Result<FileDescriptor> BpfObject::attach_program(const char* name) const {
  const bpf_program* program = bpf_object__find_program_by_name(object_, name);
  // A tp_btf program has named its tracepoint when it was loaded.
  const char* tracepoint = bpf_program__type(program) == BPF_PROG_TYPE_RAW_TRACEPOINT
                               ? std::strchr(bpf_program__section_name(program), '/') + 1
                               : nullptr;
  const int link = bpf_raw_tracepoint_open(tracepoint, bpf_program__fd(program));
  if (link < 0) return make_system_error(errno, fmt::format("cannot attach BPF program={}", name));
  return FileDescriptor(link);
}

Result<uint32_t> BpfObject::run_program(const char* name) const {
  bpf_test_run_opts options{};
  options.sz = sizeof(options);
  if (bpf_prog_test_run_opts(find_program(name), &options) == 0) return options.retval;
  return make_system_error(errno, fmt::format("cannot run BPF program={}", name));
}

uint64_t encode_kernel_device_number(dev_t device_number) {
  constexpr int kMinorBitCount = 20;
  return (major(device_number) << kMinorBitCount) | minor(device_number);
}

}  // namespace capfs::fuse
