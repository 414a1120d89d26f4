// boost::context::fiber informs the sanitizers only in a build of Boost that Debian does not have.

#include "metadata/store/fiber.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#endif
#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#endif

#include <boost/context/protected_fixedsize_stack.hpp>
#include <utility>

#include "base/check.h"

namespace capfs {
namespace {

namespace context = boost::context;

// Only the pages that are used take memory.
constexpr size_t kStackSize = kMiB;

}  // namespace

Fiber::Fiber() : stack_(context::protected_fixedsize_stack(kStackSize).allocate()) {
  other_.registers = context::detail::make_fcontext(stack_.sp, stack_.size, &run_functions);
  other_.stack_bottom = static_cast<char*>(stack_.sp) - stack_.size;
  other_.stack_size = stack_.size;
#if __has_feature(thread_sanitizer)
  other_.sanitizer_fiber = __tsan_create_fiber(0);
#endif
}

Fiber::~Fiber() {
  CAPFS_CHECK(!has_function(), "a fiber was destroyed with a suspended function");
#if __has_feature(address_sanitizer)
  __asan_unpoison_memory_region(other_.stack_bottom, other_.stack_size);
#endif
#if __has_feature(thread_sanitizer)
  __tsan_destroy_fiber(other_.sanitizer_fiber);
#endif
  context::protected_fixedsize_stack(kStackSize).deallocate(stack_);
}

void Fiber::start(Callback function) {
  CAPFS_CHECK(!has_function(), "a fiber was started before its previous function had returned");
  function_ = std::move(function);
  resume();
}

void Fiber::resume() {
  CAPFS_CHECK(has_function() && !is_running_, "a fiber was resumed without a suspended function");
  switch_context();
}

void Fiber::suspend() {
  CAPFS_CHECK(is_running_, "a fiber was suspended from another stack");
  switch_context();
}

void Fiber::run_functions(context::detail::transfer_t transfer) {
  Fiber& fiber = *static_cast<Fiber*>(transfer.data);
  fiber.finish_switch(transfer.fctx, /*fake_stack=*/nullptr);
  while (true) {
    fiber.function_();
    fiber.function_ = nullptr;
    fiber.switch_context();
  }
}

void Fiber::switch_context() {
  is_running_ = !is_running_;
  auto* const registers = other_.registers;
  void* fake_stack = nullptr;
#if __has_feature(address_sanitizer)
  __sanitizer_start_switch_fiber(&fake_stack, other_.stack_bottom, other_.stack_size);
#endif
#if __has_feature(thread_sanitizer)
  __tsan_switch_to_fiber(std::exchange(other_.sanitizer_fiber, __tsan_get_current_fiber()), 0);
#endif
  finish_switch(context::detail::jump_fcontext(registers, this).fctx, fake_stack);
}

void Fiber::finish_switch(context::detail::fcontext_t previous_registers,
                          [[maybe_unused]] void* fake_stack) {
  other_.registers = previous_registers;
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(fake_stack, &other_.stack_bottom, &other_.stack_size);
#endif
}

}  // namespace capfs
