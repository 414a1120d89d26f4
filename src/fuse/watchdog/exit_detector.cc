#include "fuse/watchdog/exit_detector.h"

#include <cerrno>
#include <utility>

namespace capfs::fuse {

void ExitDetector::initialize_mutex() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex_, &attributes);
  pthread_mutexattr_destroy(&attributes);
}

void ExitDetector::watch_current_thread() {
  pthread_mutex_lock(&mutex_);
  is_watching_ = true;
}

void ExitDetector::stop_watching() {
  if (std::exchange(is_watching_, false)) pthread_mutex_unlock(&mutex_);
}

bool ExitDetector::detect_exit() {
  const int result = pthread_mutex_trylock(&mutex_);
  if (result == 0) pthread_mutex_unlock(&mutex_);
  return result == EOWNERDEAD;
}

}  // namespace capfs::fuse
