#include "files/test_shard.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/limits.h"
#include "sim/world/random.h"

namespace capfs::files {
namespace {

constexpr uint64_t kFirstDeferringSeed = 1000;

// A client that follows session.proto, and whose requests and events are delayed.
struct ModelClient {
  struct CachedInode {
    CapabilityBits bits = 0;
    proto::Attributes attributes;
  };

  void send(Request request) {
    const Request& numbered = requests_in_flight.emplace_back(session->number_request(request));
    if (has_reply(numbered)) unanswered_requests.emplace(numbered.sequence(), numbered);
  }

  void process_events() {
    for (const proto::SessionEvent& event : session->receive_events()) {
      if (!event.has_reply()) {
        unanswered_events.push_back(event);
        continue;
      }
      const auto request = unanswered_requests.extract(event.reply().request_sequence());
      ASSERT_TRUE(request);
      if (request.mapped().has_commit()) {
        EXPECT_EQ(event.reply().error_code(), 0) << event.reply().error_message();
      }
      for (const proto::InodeReport& report : event.reply().inodes()) {
        CachedInode& inode = inodes[report.attributes().inode_id()];
        inode.bits |= report.bits();
        inode.attributes = report.attributes();
      }
    }
  }

  void answer_event(size_t index) {
    const proto::SessionEvent event = unanswered_events[index];
    unanswered_events.erase(unanswered_events.begin() + static_cast<ptrdiff_t>(index));
    if (event.has_attribute_query()) return send(make_attribute_query_answer(event, 1));
    const auto inode = inodes.find(event.revoke().inode_id());
    if (inode != inodes.end()) inode->second.bits &= event.revoke().retained_bits();
    send(make_acknowledgement(event));
  }

  void deliver_request() {
    session->deliver(requests_in_flight.front());
    requests_in_flight.pop_front();
  }

  TestSession* session = nullptr;
  std::map<InodeId, CachedInode> inodes;
  std::deque<Request> requests_in_flight;
  std::map<uint64_t, Request> unanswered_requests;
  Events unanswered_events;
  uint64_t chunk_sequence = 0;
};

class RandomStateTest : public testing::TestWithParam<uint64_t> {
 protected:
  InodeId choose_inode(const ModelClient& client, uint32_t type) {
    std::vector<InodeId> inode_ids;
    for (const auto& [inode_id, inode] : client.inodes) {
      if ((inode.attributes.mode() & S_IFMT) == type) inode_ids.push_back(inode_id);
    }
    if (inode_ids.empty() || (type == S_IFDIR && random.generate_bool(0.6))) return kRootInodeId;
    return inode_ids[random.generate_below(inode_ids.size())];
  }

  std::string choose_name() { return std::to_string(random.generate_below(4)); }

  void start_operation(ModelClient& client) {
    const InodeId parent_id = choose_inode(client, S_IFDIR);
    const InodeId file_id = choose_inode(client, S_IFREG);
    const InodeId inode_id = random.generate_bool(0.7) ? file_id : parent_id;
    const std::string name = choose_name();
    const bool is_directory = random.generate_bool(0.3);
    switch (random.generate_below(14)) {
      case 0:
      case 1:
        return client.send(make_create(parent_id, name, is_directory ? kDirectoryMode : kFileMode));
      case 2:
        return client.send(make_remove(parent_id, name, is_directory));
      case 3:
        return client.send(make_link(parent_id, name, file_id));
      case 4: {
        const auto mode = static_cast<proto::RenameOperation::Mode>(random.generate_below(3));
        const InodeId destination_id = choose_inode(client, S_IFDIR);
        return client.send(make_rename(parent_id, name, destination_id, choose_name(), mode));
      }
      case 5:
        return client.send(is_directory ? make_recover(file_id)
                                        : make_chmod(inode_id, random.generate_below(0777)));
      case 6:
        return client.send(make_get_attributes(inode_id));
      case 7:
        return client.send(make_acquire(file_id, kSharedBits));
      case 8:
        return client.send(make_acquire(file_id, kExclusiveBits));
      case 9:
        return send_commit(client, file_id);
      case 10:
        return send_release(client, inode_id);
      default:
        return client.send(make_lookup(parent_id, name));
    }
  }

  void send_commit(ModelClient& client, InodeId file_id) {
    const auto inode = client.inodes.find(file_id);
    if (inode == client.inodes.end() || !has_bits(inode->second.bits, kWrite)) return;
    const proto::ChunkId chunk_id =
        make_chunk_id(client.session->get_id(), ++client.chunk_sequence);
    const uint64_t offset = random.generate_below(3) * kSegmentSize;
    Request request = make_commit(file_id, {make_chunk_extent(offset, 100, chunk_id)},
                                  {{0, random.generate_below(3)}});
    if (random.generate_bool(0.3)) request.mutable_commit()->set_truncate_size(offset + 50);
    request.set_chunk_watermark(client.chunk_sequence + 1);
    client.send(std::move(request));
  }

  void send_release(ModelClient& client, InodeId inode_id) {
    const auto inode = client.inodes.find(inode_id);
    if (inode == client.inodes.end()) return;
    if (random.generate_bool(0.5)) {
      client.inodes.erase(inode);
      return client.send(make_unpin(inode_id));
    }
    inode->second.bits &= random.generate_bool(0.5) ? kSharedBits | kName : kName;
    client.send(make_downgrade(inode_id, inode->second.bits));
  }

  // What a client believes that it holds must be held, and what that covers must be current.
  void check_cache(const ModelClient& client) {
    const Session& session =
        *shard.get_state().get_tables().sessions.find(client.session->get_id());
    for (const auto& [inode_id, inode] : client.inodes) {
      const std::optional<CapabilityBits> bits = shard.get_bits(*client.session, inode_id);
      ASSERT_TRUE(bits && has_bits(*bits, inode.bits)) << "inode_id=" << inode_id;
      // The reply to the client's own change may be on its way.
      if (!client.unanswered_requests.empty() && session.events.count_events() > 0) continue;
      const proto::Attributes current = shard.get_inode(inode_id).value();
      if (has_bits(inode.bits, kName))
        ASSERT_EQ(inode.attributes.link_count(), current.link_count());
      if (has_bits(inode.bits, kCache)) ASSERT_EQ(inode.attributes.mode(), current.mode());
      if ((inode.bits & (kRead | kList)) != 0) {
        proto::Attributes cached = inode.attributes;
        // The client's own release of kWrite removes this field, and has no reply.
        if (!has_bits(inode.bits, kWrite) && !current.has_unsynced_hole_offset())
          cached.clear_unsynced_hole_offset();
        ASSERT_EQ(cached.SerializeAsString(), current.SerializeAsString());
      }
    }
  }

  void run_step(ModelClient& client) {
    const uint64_t choice = random.generate_below(400);
    if (choice == 0) {
      shard.evict(*client.session);
      client = {.session = &shard.open_session()};
    } else if (choice < 20) {
      shard.step_wall_clock(random.generate_duration({0s, 2s}) - 500ms);
    } else if (choice < 100) {
      if (client.unanswered_requests.size() < 4) start_operation(client);
    } else if (choice < 180) {
      client.process_events();
    } else if (choice < 240) {
      const size_t event_count = client.unanswered_events.size();
      if (event_count > 0) client.answer_event(random.generate_below(event_count));
    } else if (!client.requests_in_flight.empty()) {
      client.deliver_request();
    }
  }

  sim::Random random{GetParam()};
  TestShard shard;
};

// TestShard also checks the invariants, and the equivalence of a reloaded state, at every command.
TEST_P(RandomStateTest, CachesStayValidAndEveryRequestIsAnswered) {
  if (GetParam() >= kFirstDeferringSeed) {
    proto::FileCommand header;
    header.set_max_outstanding_revokes(1 + (GetParam() % 3));
    shard.set_command_header(header);
  }
  std::vector<ModelClient> clients(2 + (GetParam() % 4));
  for (ModelClient& client : clients) client.session = &shard.open_session();
  for (int step = 0; step < 5000; ++step) {
    run_step(clients[random.generate_below(clients.size())]);
    for (const ModelClient& client : clients) check_cache(client);
    ASSERT_FALSE(HasFailure()) << "step=" << step;
  }
  for (int round = 0; round < 100; ++round) {
    for (ModelClient& client : clients) {
      client.process_events();
      while (!client.unanswered_events.empty()) client.answer_event(0);
      while (!client.requests_in_flight.empty()) client.deliver_request();
    }
  }
  for (const ModelClient& client : clients) {
    EXPECT_EQ(client.unanswered_requests.size(), 0);
    shard.evict(*client.session);
  }
  EXPECT_GT(shard.get_statistics().revoke_count(), 10);
  EXPECT_EQ(shard.get_statistics().holder_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomStateTest, testing::Range<uint64_t>(0, 24));
INSTANTIATE_TEST_SUITE_P(DeferredRevokes, RandomStateTest,
                         testing::Range(kFirstDeferringSeed, kFirstDeferringSeed + 6));

}  // namespace
}  // namespace capfs::files
