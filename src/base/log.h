#pragma once

namespace capfs {

// Sends the log to stderr through a thread, so that a stalled reader blocks no caller. A caller
// waits for its line to be written, but for at most 50 ms at a time and 1% of the elapsed time.
// Lines above a backlog of 1 MiB are dropped and counted. SPDLOG_LEVEL selects the level.
//
// A forked child must call it again before it logs.
void initialize_log();

// Waits for up to 1 s until the backlog is written. exit() calls it.
void flush_log();

}  // namespace capfs
