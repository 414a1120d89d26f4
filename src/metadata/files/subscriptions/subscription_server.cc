#include "metadata/files/subscriptions/subscription_server.h"

#include <sys/stat.h>

#include "metadata/files/state_machine/capability_arbiter.h"
#include "protocol/extent_map.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

// Below the timeout of a session's query.
constexpr Duration kMaxPollDuration = 1500ms;
// Of a subscription without a poll, of a finished feed, and of a notice.
constexpr Duration kExpiryDelay = 5s;
constexpr Duration kMaintenanceInterval = 100ms;
// The pause after a publication. It bounds a shard's responses at about 5,000 per second.
constexpr Duration kPausePerResponse = 200us;
constexpr Duration kMinPause = 2ms;
constexpr size_t kMaxSubscriptionCount = 65536;
constexpr size_t kMaxChainLength = 256;
constexpr size_t kSegmentsPerStoreAccess = 256;

InodePermissions get_permissions(const proto::Attributes& inode) {
  return {inode.inode_id(), inode.mode(), inode.uid(), inode.gid()};
}

Result<void> validate_file(const proto::AnnouncedFile& file) {
  if (file.size() > kMaxFileSize) {
    return make_error(ErrorCode::kFileTooLarge, "size={} exceeds {}", file.size(), kMaxFileSize);
  }
  for (const proto::AnnouncedSegment& segment : file.segments()) {
    const auto is_valid = [&](const proto::Extent& extent) {
      return validate_extent(extent) && extent.has_chunk() &&
             extent.offset() / kSegmentSize == segment.index();
    };
    if (segment.index() >= divide_rounding_up(file.size(), kSegmentSize) ||
        std::cmp_greater(segment.extents_size(), kMaxSegmentExtents) ||
        !std::ranges::all_of(segment.extents(), is_valid)) {
      return make_error(ErrorCode::kInvalidArgument, "segment_index={} of inode_id={} is invalid",
                        segment.index(), file.inode_id());
    }
  }
  return {};
}

Counter& add_shard_counter(ReplicaContext& context, const char* name, const char* description) {
  return context.get_metrics().add_counter(name, description,
                                           {{"shard", std::to_string(context.get_shard_id())}});
}

}  // namespace

SubscriptionServer::SubscriptionServer(ReplicaContext& context, const FileState& state,
                                       const SessionLeader& leader,
                                       TransactionParticipant& participant, Authorizer& authorizer)
    : context_(context),
      state_(state),
      leader_(leader),
      records_(context, participant),
      authorizer_(authorizer),
      announcement_count_(add_shard_counter(context, "capfs_shard_chunk_announcements_total",
                                            "Messages with the durable chunks of a writer")),
      poll_count_(add_shard_counter(context, "capfs_shard_subscription_polls_total",
                                    "Requests of subscribers for announced chunks")),
      feeds_changed_(context.get_loop()),
      changes_published_(context.get_loop()) {}

void SubscriptionServer::end_term() {
  term_.reset();
  changes_published_.notify_all();
}

Result<void> SubscriptionServer::check_term(uint64_t term_id) const {
  if (term_ && term_->id == term_id) return {};
  return make_error(ErrorCode::kNotLeader, "the term of shard_id={} has ended",
                    context_.get_shard_id());
}

void SubscriptionServer::handle_effects(const CommandEffects& effects) {
  if (!term_ || term_->subscription_expiry_times.empty()) return;
  const TimePoint expiry_time = context_.get_loop().get_time() + kExpiryDelay;
  for (const SessionId session_id : effects.changed_session_ids) {
    const std::optional<ConnectionId> connection_id = leader_.find_connection(session_id);
    if (connection_id && term_->notice_expiry_times.emplace(session_id, expiry_time).second)
      send_notice(connection_id, {});
  }
}

void SubscriptionServer::send_notice(std::optional<ConnectionId> connection_id,
                                     proto::SubscriberNotice notice) {
  notice.set_shard_id(context_.get_shard_id());
  if (connection_id) context_.get_endpoint().send(*connection_id, notice);
}

void SubscriptionServer::renew_subscription(InodeId inode_id) {
  if (!term_) {
    term_ = std::make_unique<Term>();
    term_->id = context_.get_loop().generate_random() | 1;
    term_->tasks.spawn(run_publications());
    term_->tasks.spawn(run_maintenance());
  }
  auto& expiry_times = term_->subscription_expiry_times;
  if (expiry_times.size() >= kMaxSubscriptionCount && !expiry_times.contains(inode_id)) return;
  const bool is_new =
      expiry_times.insert_or_assign(inode_id, context_.get_loop().get_time() + kExpiryDelay).second;
  const SessionId writer_id = find_buffering_session(state_.get_tables().capabilities, inode_id);
  if (writer_id == 0) {
    term_->has_new_directory |= is_new;
  } else if (term_->feeds.find_feed(inode_id) == nullptr) {
    proto::SubscriberNotice notice;
    notice.set_requested_inode_id(inode_id);
    send_notice(leader_.find_connection(writer_id), std::move(notice));
  }
}

bool SubscriptionServer::has_subscription(const PermissionChain& chain) const {
  return std::ranges::any_of(chain, [this](const InodePermissions& inode) {
    return term_->subscription_expiry_times.contains(inode.inode_id);
  });
}

bool SubscriptionServer::has_bit(SessionId session_id, InodeId inode_id, CapabilityBits bit) const {
  const auto holder = state_.get_tables().capabilities.find_holder(session_id, inode_id);
  return holder && has_bits(holder->bits, bit);
}

Task<Result<PermissionChain>> SubscriptionServer::read_chain(uint64_t term_id,
                                                             proto::LinkHint link) {
  const auto entry = co_await records_.read_entry(link.parent_id(), link.name());
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, co_await records_.read_inode(link.inode_id()));
  // The writer knows no link after another client's rename, or in a directory of another shard.
  if (!entry || entry->inode_id() != link.inode_id()) {
    const auto& links = file.link_record().links();
    link.set_parent_id(links.empty() ? 0 : links.rbegin()->parent_id());
  }
  if (link.parent_id() == 0 || !S_ISREG(file.mode())) {
    co_return make_error(ErrorCode::kNotFound, "inode_id={} is no regular file with a known link",
                         link.inode_id());
  }
  PermissionChain chain{get_permissions(file)};
  for (InodeId directory_id = link.parent_id();
       chain.back().inode_id != kRootInodeId && chain.size() < kMaxChainLength;) {
    CAPFS_CO_RETURN_IF_ERROR(check_term(term_id));
    if (!term_->directories.contains(directory_id)) {
      const TimePoint expiry_time = context_.get_loop().get_time() + kSubtreeCacheDuration;
      CAPFS_CO_ASSIGN_OR_RETURN(auto directory, co_await records_.read_inode(directory_id));
      CAPFS_CO_RETURN_IF_ERROR(check_term(term_id));
      term_->directories[directory_id] = {std::move(directory), expiry_time};
    }
    const proto::Attributes& directory = term_->directories.at(directory_id).attributes;
    chain.push_back(get_permissions(directory));
    directory_id = directory.parent_id();
  }
  co_return chain;
}

void SubscriptionServer::remove_uncommitted_extents(InodeId inode_id,
                                                    proto::AnnouncedSegment& segment) const {
  const proto::ExtentPage committed = state_.get_namespace().get_segment(inode_id, segment.index());
  auto& extents = *segment.mutable_extents();
  const auto removed = std::ranges::remove_if(extents, [&](const proto::Extent& extent) {
    return std::ranges::none_of(committed.extents(), [&](const proto::Extent& other) {
      return other.chunk().digest() == extent.chunk().digest();
    });
  });
  extents.erase(removed.begin(), removed.end());
}

Task<Result<proto::AnnounceChunksResponse>> SubscriptionServer::announce_chunks(
    RequestContext caller, proto::AnnounceChunksRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
  announcement_count_.Increment();
  proto::AnnounceChunksResponse response;
  if (!term_ || term_->subscription_expiry_times.empty()) co_return response;
  response.set_has_subscribers(true);
  const uint64_t term_id = term_->id;
  const SessionId session_id = request.session().session_id();
  proto::AnnouncedFile& file = *request.mutable_file();
  const InodeId inode_id = file.inode_id();
  CAPFS_CO_RETURN_IF_ERROR(validate_file(file));
  if (caller.peer.scope.is_read_only || !has_bit(session_id, inode_id, kRead)) co_return response;

  request.mutable_link()->set_inode_id(inode_id);
  Result<PermissionChain> chain = co_await read_chain(term_id, request.link());
  // The last announcement may arrive after the release of kWrite.
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store([&] {
    if (has_bit(session_id, inode_id, kWrite)) return;
    for (auto& segment : *file.mutable_segments()) remove_uncommitted_extents(inode_id, segment);
  }));
  CAPFS_CO_RETURN_IF_ERROR(check_term(term_id));
  if (!chain || !has_subscription(*chain)) co_return response;
  EventLoop& loop = context_.get_loop();
  response.set_feed_id(term_->feeds.add_announcement(std::move(file), session_id, *std::move(chain),
                                                     loop.generate_random() | 1, loop.get_time()));
  feeds_changed_.notify_all();
  co_return response;
}

Task<Result<std::vector<InodeId>>> SubscriptionServer::list_readable_feeds(
    const PeerIdentity* peer, const proto::PollSubscriptionRequest* request) {
  std::vector<std::pair<InodeId, InodeId>> links;
  for (const auto& [inode_id, feed] : term_->feeds.get_feeds()) {
    if (is_subscribed(feed.chain, *request))
      links.emplace_back(inode_id, feed.chain.at(1).inode_id);
  }
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, parent_id] : links) {
    const Result<void> access = co_await authorizer_.check_directory(*peer, parent_id);
    if (has_error(access, ErrorCode::kOverloaded)) co_return tl::unexpected(access.error());
    if (access) inode_ids.push_back(inode_id);
  }
  co_return inode_ids;
}

Task<Result<proto::PollSubscriptionResponse>> SubscriptionServer::poll_subscription(
    RequestContext caller, proto::PollSubscriptionRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
  poll_count_.Increment();
  renew_subscription(request.inode_id());
  EventLoop& loop = context_.get_loop();
  const TimePoint deadline = loop.get_time() + kMaxPollDuration;
  proto::PollSubscriptionResponse response;
  response.set_term_id(term_->id);
  response.set_sequence(request.term_id() == term_->id ? request.sequence() : 0);
  while (true) {
    // A change of a chain during the authorization moves that feed's segments beyond this.
    const uint64_t end_sequence = term_->published_sequence;
    CAPFS_CO_ASSIGN_OR_RETURN(const auto inode_ids,
                              co_await list_readable_feeds(&caller.peer, &request));
    CAPFS_CO_RETURN_IF_ERROR(check_term(response.term_id()));
    term_->feeds.read_changes(inode_ids, response.sequence(), end_sequence, response);
    if (!response.files().empty() || !response.finished_files().empty() ||
        loop.get_time() >= deadline) {
      for (const InodeId inode_id : inode_ids) {
        const Feed* feed = term_->feeds.find_feed(inode_id);
        if (feed != nullptr && feed->finish_sequence == 0) response.add_active_inode_ids(inode_id);
      }
      ++term_->response_count;
      co_return response;
    }
    if (term_->published_sequence == end_sequence) {
      co_await changes_published_.wait_for(deadline - loop.get_time());
      CAPFS_CO_RETURN_IF_ERROR(check_term(response.term_id()));
    }
  }
}

Task<> SubscriptionServer::run_publications() {
  Term& term = *term_;
  while (true) {
    while (term.published_sequence == term.feeds.get_last_sequence())
      co_await feeds_changed_.wait();
    term.published_sequence = term.feeds.get_last_sequence();
    term.response_count = 0;
    changes_published_.notify_all();
    co_await sleep_for(context_.get_loop(), kMinPause);
    const Duration pause = term.response_count * kPausePerResponse;
    if (pause > kMinPause) co_await sleep_for(context_.get_loop(), pause - kMinPause);
  }
}

Task<> SubscriptionServer::run_maintenance() {
  Term& term = *term_;
  while (true) {
    co_await sleep_for(context_.get_loop(), kMaintenanceInterval);
    const TimePoint now = context_.get_loop().get_time();
    const auto is_expired = [now](const auto& entry) { return entry.second <= now; };
    std::erase_if(term.subscription_expiry_times, is_expired);
    std::erase_if(term.notice_expiry_times, is_expired);
    std::erase_if(term.directories,
                  [now](const auto& entry) { return entry.second.expiry_time <= now; });
    if (std::exchange(term.has_new_directory, false)) {
      proto::SubscriberNotice notice;
      notice.set_requests_all_files(true);
      for (const ConnectionId connection_id : context_.get_endpoint().list_client_connections())
        send_notice(connection_id, notice);
    }

    std::vector<InodeId> ended_ids;
    std::vector<InodeId> expired_ids;
    for (const auto& [inode_id, feed] : term.feeds.get_feeds()) {
      if (feed.finish_sequence == 0 && !has_bit(feed.writer_id, inode_id, kWrite)) {
        ended_ids.push_back(inode_id);
      } else if (feed.finish_sequence == 0 ? !has_subscription(feed.chain)
                                           : now >= feed.change_time + kExpiryDelay) {
        expired_ids.push_back(inode_id);
      }
    }
    for (const InodeId inode_id : expired_ids) term.feeds.erase_feed(inode_id);
    for (const InodeId inode_id : ended_ids) co_await finish_feed(inode_id);
  }
}

Task<> SubscriptionServer::finish_feed(InodeId inode_id) {
  FeedTable& feeds = term_->feeds;
  // Only run_maintenance() erases a feed.
  const Feed& feed = *feeds.find_feed(inode_id);
  const TimePoint change_time = feed.change_time;
  auto next = feed.segments.begin();
  while (true) {
    const Result<void> result = co_await context_.run_with_store([&] {
      const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
      for (size_t count = 0; count < kSegmentsPerStoreAccess && next != feed.segments.end() &&
                             feed.change_time == change_time;
           ++count, ++next) {
        proto::AnnouncedSegment segment = next->second.content;
        if (!inode || inode->link_count() == 0) segment.clear_extents();
        remove_uncommitted_extents(inode_id, segment);
        feeds.replace_segment(inode_id, std::move(segment));
      }
    });
    // After a new announcement, the next round decides again.
    if (!result || feed.change_time != change_time) co_return;
    if (next == feed.segments.end()) break;
    co_await yield_to_loop(context_.get_loop());
  }
  feeds.finish_feed(inode_id, context_.get_loop().get_time());
  feeds_changed_.notify_all();
}

}  // namespace capfs::files
