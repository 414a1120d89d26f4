#pragma once

// What the state machine records about the uses of files. See docs/protocol/uses.md.

#include "metadata/files/state_machine/file_state.h"

namespace capfs::files {

// Call before the steps of each command with CommandFeature::kUseLosses. The uses before an upgrade
// or a restore are unknown.
void track_use_losses(const NamespaceStore& store, int64_t wall_time_ns, FileTables& tables);

// Call before the CommandExecutor gets `step`.
void apply_use_step(const proto::FileCommand::Step& step, int64_t wall_time_ns,
                    NamespaceStore& store, FileTables& tables, CommandEffects& effects);

}  // namespace capfs::files
