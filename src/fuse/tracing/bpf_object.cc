#include "fuse/tracing/bpf_object.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <cstring>

namespace capfs::fuse {

Result<std::unique_ptr<BpfObject>> BpfObject::load(std::span<const unsigned char> object_file,
                                                   size_t state_size) {
  std::unique_ptr<BpfObject> result(new BpfObject());
  result->object_ = bpf_object__open_mem(object_file.data(), object_file.size(), nullptr);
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
