// Stops the process at the start of each unlinkat(), through LD_PRELOAD.
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

int unlinkat(int directory, const char* name, int flags) {
  raise(SIGSTOP);
  return (int)syscall(SYS_unlinkat, directory, name, flags);
}
