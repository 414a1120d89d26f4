#pragma once

#include <sys/types.h>

namespace capfs {

// Sends the log to stderr through a thread, so that a stalled reader blocks no caller. A caller
// waits for its line to be written, but for at most 50 ms at a time and 1% of the elapsed time.
// Lines above a backlog of 1 MiB are dropped and counted. SPDLOG_LEVEL selects the level.
//
// A forked child must call it again before it logs.
void initialize_log();

// Calls fork() while the log's thread is stopped, unless stderr is blocked. The child of a process
// with several threads may inherit a held lock.
pid_t fork_without_log_thread();

// Waits for up to 1 s until the backlog is written. exit() calls it.
void flush_log();

}  // namespace capfs
