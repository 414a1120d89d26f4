#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

struct bpf_object;

namespace capfs::fuse {

// The maps and links that a daemon passes to its successor, by name.
using BpfDescriptors = std::map<std::string, FileDescriptor>;

// Loaded BPF programs and their maps. Thread-safe.
class BpfObject {
 public:
  // The only zero-initialized variable of `object_file` must be a structure of `state_size` bytes.
  // Fails without CAP_SYS_ADMIN, BTF or the tracepoints that the programs name. The programs
  // use `inherited_maps` in place of new maps with those names.
  static Result<std::unique_ptr<BpfObject>> load(std::span<const unsigned char> object_file,
                                                 size_t state_size,
                                                 const BpfDescriptors& inherited_maps);
  BpfObject(const BpfObject&) = delete;
  BpfObject& operator=(const BpfObject&) = delete;
  ~BpfObject();

  // Returns that variable, which running programs change.
  template <typename State>
  State& get_state() const {
    return *static_cast<State*>(state_);
  }
  // The program stays attached until the result is closed.
  Result<FileDescriptor> attach_program(const char* name) const;
  // Returns the result of a program of the type "syscall".
  Result<uint32_t> run_program(const char* name) const;
  // Returns a descriptor that this object owns.
  int find_map(const char* name) const;
  // Returns all descriptors that this object owns.
  std::vector<int> list_descriptors() const;

 private:
  BpfObject() = default;
  int find_program(const char* name) const;

  bpf_object* object_ = nullptr;
  void* state_ = nullptr;
  size_t state_size_ = 0;
};

// Returns `device_number` as the kernel's structures have it.
uint64_t encode_kernel_device_number(dev_t device_number);

}  // namespace capfs::fuse
