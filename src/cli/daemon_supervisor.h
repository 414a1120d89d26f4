#pragma once

#include "base/result.h"

namespace capfs {

// The kernel kills all processes of a PID namespace when its process 1 exits, which a container's
// init does after its child. A crash of the daemon would then end its watchdog too.
//
// So if the caller is process 1 of a child namespace or a child of that process, this forks, and
// returns only in the child. The parent forwards SIGTERM, SIGINT and SIGHUP, and exits with the
// child's status. If a signal has ended the child, it first waits up to 60 s for the watchdog.
Result<void> supervise_daemon_in_container();

// Exits as described above. `status` is from waitpid().
[[noreturn]] void exit_with_daemon_status(int status);

}  // namespace capfs
