#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <boost/context/stack_context.hpp>

#include "base/event_loop.h"

namespace capfs {

// A reusable stack on which an ordinary function can suspend itself. Not thread-safe, but
// successive calls may come from different threads: hold no mutex and no address of a thread-local
// variable across suspend(). Destroy it only while it has no function.
class Fiber {
 public:
  Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Both return when `function`, which must not throw, has returned or called suspend().
  void start(Callback function);
  void resume();
  void suspend();

  // True from start() until its function has returned.
  bool has_function() const { return function_ != nullptr; }
  // True if the caller runs on this fiber.
  bool is_running() const { return is_running_; }

 private:
  // The side that is not running.
  struct Context {
    boost::context::detail::fcontext_t registers = nullptr;
    // For the sanitizers.
    const void* stack_bottom = nullptr;
    size_t stack_size = 0;
    void* sanitizer_fiber = nullptr;
  };

  [[noreturn]] static void run_functions(boost::context::detail::transfer_t transfer);
  void switch_context();
  void finish_switch(boost::context::detail::fcontext_t previous_registers, void* fake_stack);

  boost::context::stack_context stack_;
  Context other_;
  Callback function_;
  bool is_running_ = false;
};

}  // namespace capfs
