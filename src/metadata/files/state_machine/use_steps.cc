#include "metadata/files/state_machine/use_steps.h"

namespace capfs::files {
namespace {

void raise_lost_time(int64_t time_ns, proto::UseLosses& losses) {
  losses.set_lost_time_ns(std::max(losses.lost_time_ns(), time_ns));
}

void record_uses(const proto::FileCommand::RecordUses& logged, NamespaceStore& store,
                 FileTables& tables) {
  for (const proto::FileCommand::RecordUses::Use& use : logged.uses()) {
    Result<proto::Attributes> inode = store.get_inode(use.inode_id());
    if (!inode || inode->use_time_ns() >= use.time_ns()) continue;
    inode->set_use_time_ns(use.time_ns());
    store.put_inode(*inode);
  }
  if (!tables.totals.has_use_losses()) return;
  proto::UseLosses& losses = *tables.totals.mutable_use_losses();
  raise_lost_time(logged.lost_time_ns(), losses);
  losses.set_recorded_end_count(std::max(losses.recorded_end_count(), logged.recorded_end_count()));
}

void record_end(const proto::FileCommand::EndSession& end, int64_t wall_time_ns, FileTables& tables,
                CommandEffects& effects) {
  const Session* session = tables.sessions.find(end.session_id());
  if (session == nullptr || !session->identity.reports_uses() || session->unfinished_end ||
      end.has_reported_uses()) {
    return;
  }
  proto::UseLosses& losses = *tables.totals.mutable_use_losses();
  losses.set_unreported_end_count(losses.unreported_end_count() + 1);
  losses.set_last_end_time_ns(std::max(losses.last_end_time_ns(), wall_time_ns));
  effects.unreported_ends.push_back({.sequence = losses.unreported_end_count(),
                                     .session_id = session->id,
                                     .time_ns = wall_time_ns,
                                     .inode_ids = tables.capabilities.list_inodes(session->id)});
}

}  // namespace

void track_use_losses(const NamespaceStore& store, int64_t wall_time_ns, FileTables& tables) {
  const bool is_upgrade =
      !tables.totals.has_use_losses() && store.get_totals().last_inode_sequence() != 0;
  proto::UseLosses& losses = *tables.totals.mutable_use_losses();
  if (is_upgrade || tables.totals.administration().is_restoring()) {
    raise_lost_time(wall_time_ns, losses);
  }
}

void apply_use_step(const proto::FileCommand::Step& step, int64_t wall_time_ns,
                    NamespaceStore& store, FileTables& tables, CommandEffects& effects) {
  if (step.has_end_session()) record_end(step.end_session(), wall_time_ns, tables, effects);
  if (step.has_record_uses()) {
    record_uses(step.record_uses(), store, tables);
    effects.has_use_record = true;
  }
}

}  // namespace capfs::files
