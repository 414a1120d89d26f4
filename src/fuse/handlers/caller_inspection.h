#pragma once

#include <memory>
#include <optional>

#include "fuse/nodes/system_node_kernel.h"

namespace capfs::fuse {

// Returns the result of `work`, which may wait for a caller that gets no CPU time, or fault in its
// memory. It has a thread of its own, so it delays no other request.
template <typename Work>
Task<std::invoke_result_t<Work&>> inspect_caller(SystemNodeKernel* kernel, Work work) {
  const auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
  co_await kernel->access_caller(
      [result, work = std::move(work)]() mutable { result->emplace(work()); });
  co_return std::move(*result).value();
}

}  // namespace capfs::fuse
