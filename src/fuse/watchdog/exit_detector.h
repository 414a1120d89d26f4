#pragma once

#include <pthread.h>

namespace capfs::fuse {

// Shows another process that a thread has begun to exit. The kernel releases a robust mutex before
// it closes the thread's descriptors, which can block, and sends the parent death signal after.
// The object must be in zeroed memory that both processes share.
class ExitDetector {
 public:
  // Call it before the fork.
  void initialize_mutex();
  void watch_current_thread();
  // The watched thread must call it before it unmaps the object.
  void stop_watching();
  // Returns true only once.
  bool detect_exit();

 private:
  pthread_mutex_t mutex_;
  bool is_watching_;
};

}  // namespace capfs::fuse
