#include "client/access_fixture.h"
#include "delta/forged_piece_log.h"
#include "protocol/data.pb.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kFileSize = 8 * kMiB;
constexpr uint64_t kMaxRecipeBytes = kFileSize * 12 / 100;

// The writer has saved "/old", and `new_content` has the same bytes at other offsets.
class RecipeTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.data_server_count = 6});
    const std::string old_content = generate_bytes(kFileSize);
    save_file(get_writer(), "/old", old_content);
    new_content = generate_bytes(100'001) + old_content;
    new_content.replace(5 * kMiB, 300'000, 400'000, '\0');
    get_world().advance_time(1s);
  }

  uint64_t count_sent_bytes() {
    uint64_t byte_count = 0;
    for (const std::string& server : cluster->list_data_hosts()) {
      byte_count += cluster->get_network().get_link("client-0", server).sent_bytes;
    }
    return byte_count;
  }

  // Returns the bytes that the writer sent.
  uint64_t save_new_version(const std::string& path) {
    const uint64_t initial_bytes = count_sent_bytes();
    save_file(get_writer(), path, new_content);
    EXPECT_TRUE(has_content(read_file(get_reader(), path), new_content));
    return count_sent_bytes() - initial_bytes;
  }

  void truncate_old_version() {
    ASSERT_OK(get_writer().run(get_writer().truncate_path("/old", 0)));
    get_world().advance_time(30s);
  }

  double sum_stored_bytes() { return cluster->sum_data_metric("capfs_data_stored_bytes"); }

  std::string new_content;
};

TEST_F(RecipeTest, NewVersionOutlivesItsSources) {
  EXPECT_LT(save_new_version("/new"), kMaxRecipeBytes);
  const double stored_bytes = sum_stored_bytes();
  truncate_old_version();
  get_world().advance_time(5min);
  EXPECT_EQ(sum_stored_bytes(), stored_bytes - (3 * kFileSize));
  get_reader().get_host().crash_processes();
  get_reader().get_host().get_disk().erase_all();
  EXPECT_TRUE(has_content(read_file(cluster->start_client(1), "/new"), new_content));
}

TEST_F(RecipeTest, WriterCachesOnlyNewPieces) {
  const double initial_bytes = get_writer().get_metric("capfs_cache_disk_bytes");
  save_new_version("/new");
  get_world().advance_time(1s);
  EXPECT_LT(get_writer().get_metric("capfs_cache_disk_bytes") - initial_bytes, kMaxRecipeBytes);
  EXPECT_TRUE(has_content(read_file(cluster->start_client(0), "/new"), new_content));
}

TEST_F(RecipeTest, WriterSendsNoRecipesOnAFastLink) {
  save_file(get_writer(), "/large", generate_bytes(32 * kMiB));
  EXPECT_GT(save_new_version("/new"), kFileSize * 9 / 10);
}

TEST_F(RecipeTest, WriterSendsRecipesAfterARestart) {
  cluster->start_client(0);
  EXPECT_LT(save_new_version("/new"), kMaxRecipeBytes);
}

TEST_F(RecipeTest, TruncatedVersionIsStillASource) {
  truncate_old_version();
  EXPECT_EQ(cluster->sum_data_metric("capfs_data_retained_garbage_bytes"), 3 * kFileSize);
  EXPECT_LT(save_new_version("/old"), kMaxRecipeBytes);
}

TEST_F(RecipeTest, RetainedGarbageIsDeletedWhenSpaceIsLow) {
  truncate_old_version();
  set_data_disk_conditions({.capacity_bytes = kGiB});
  get_world().advance_time(3s);
  EXPECT_EQ(sum_stored_bytes(), 0);
}

TEST_F(RecipeTest, SourcesCollectedDuringTheUploadCostOnlyTransfers) {
  truncate_old_version();
  hold_chunks(get_writer());
  const auto save = get_writer().start(get_writer().save_file("/old", new_content));
  set_data_disk_conditions({.capacity_bytes = kGiB});
  get_world().advance_time(2s);
  ASSERT_EQ(cluster->sum_data_metric("capfs_data_retained_garbage_bytes"), 0);
  const uint64_t initial_bytes = count_sent_bytes();
  release_chunks(get_writer());
  ASSERT_TRUE(get_world().run_until_complete(save));
  EXPECT_OK(save.get_result());
  EXPECT_GT(count_sent_bytes() - initial_bytes, kMiB);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/old"), new_content));
}

TEST_F(RecipeTest, RenameOverTheOldVersionSendsRecipes) {
  const uint64_t initial_bytes = count_sent_bytes();
  write_range(get_writer(), open_file(get_writer(), "/new", /*is_writable=*/true), 0, new_content);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/new", "/old")));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/old"), new_content));
  EXPECT_LT(count_sent_bytes() - initial_bytes, kMaxRecipeBytes);
}

TEST_F(RecipeTest, ChainOfRebuildsAvoidsTheCollectedVersions) {
  for (int version = 2; version <= 6; ++version) {
    EXPECT_LT(save_new_version("/old"), kMaxRecipeBytes) << "version=" << version;
    get_world().advance_time(6min);
    new_content.insert(0, generate_bytes(300'000));
  }
  EXPECT_LT(cluster->sum_data_metric("capfs_data_rejected_recipes_total"),
            cluster->sum_data_metric("capfs_data_assembled_chunks_total") / 4);
}

TEST_F(RecipeTest, OlderVersionReplacesACollectedSource) {
  save_new_version("/new");
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/new", 0)));
  get_world().advance_time(6min);
  new_content.insert(0, generate_bytes(300'000));
  EXPECT_LT(save_new_version("/new"), kFileSize / 2);
}

TEST_F(RecipeTest, CollidingHashesCostOnlyTransfers) {
  new_content = generate_bytes(kMiB);
  forge_piece_collision(get_writer().get_host(), new_content);
  cluster->start_client(0);
  EXPECT_GT(save_new_version("/new"), kMiB);
  EXPECT_EQ(cluster->sum_data_metric("capfs_data_rejected_recipes_total"), 1);
}

TEST_F(RecipeTest, RevokeWaitsForTheAssemblyOfEachRecipe) {
  hold_chunks(get_writer());
  write_range(get_writer(), open_file(get_writer(), "/old", /*is_writable=*/true), 0, new_content);
  const auto read = get_reader().start(get_reader().read_file("/old"));
  get_world().advance_time(1s);
  EXPECT_GT(cluster->sum_data_metric("capfs_data_assembled_chunks_total"), 0);
  EXPECT_FALSE(read.is_complete());
  release_chunks(get_writer());
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), new_content));
}

TEST_F(RecipeTest, OtherMembersReplaceAFailedOrDamagedSource) {
  get_world().get_host("data-0").crash_processes();
  get_world().get_host("data-1").get_disk().set_conditions({.read_error_rate = 1});
  EXPECT_LT(save_new_version("/new"), kMaxRecipeBytes);
}

// A worker with a session of its own sends recipes that name another worker's chunk.
class ForgedRecipeTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({});
    save_file(get_writer(), "/file", generate_bytes(kMiB));
    RawCaller owner(*cluster, "owner", {.role = Role::kWorker});
    proto::WriteChunkRequest request = make_request(owner, secret);
    request.set_block_hashes(secret.block_hashes);
    ASSERT_OK(owner.call_server<proto::WriteChunkResponse>(get_address(), request, secret.data));
    *recipe.add_sources() = request.chunk();
    recipe.add_copies()->set_size(1);
    caller.emplace(*cluster, "caller", PeerIdentity{.role = Role::kWorker});
  }

  Address get_address() { return cluster->get_config().data_servers.front().address; }

  proto::WriteChunkRequest make_request(RawCaller& sender, const ChunkSlice& chunk) {
    const proto::SessionHandle session = sender.open_session(kRootShardId, ++last_session_key);
    proto::WriteChunkRequest request;
    request.set_session_key(session.key());
    request.mutable_chunk()->mutable_id()->set_session_id(session.session_id());
    request.mutable_chunk()->mutable_id()->set_sequence(1);
    request.mutable_chunk()->set_digest(std::string(get_view(chunk.digest)));
    request.mutable_chunk()->set_size(chunk.chunk_size);
    return request;
  }

  // Returns true if the server confirms that `recipe` yields `content`.
  bool is_recipe_accepted(std::string_view content) {
    auto request = make_request(*caller, hash_chunk(Buffer::copy_from(content)));
    *request.mutable_recipe() = recipe;
    const auto reply = caller->call_server<proto::WriteChunkResponse>(get_address(), request);
    return !reply.value().body.is_recipe_rejected();
  }

  ChunkSlice secret = hash_chunk(Buffer::copy_from("secret"));
  proto::ChunkRecipe recipe;
  std::optional<RawCaller> caller;
  uint64_t last_session_key = 0;
};

TEST_F(ForgedRecipeTest, ResultMustMatchItsDigest) {
  EXPECT_TRUE(is_recipe_accepted("s"));
  EXPECT_FALSE(is_recipe_accepted("t"));
}

TEST_F(ForgedRecipeTest, RightGuessIsNotConfirmedWithoutTheDigestOfTheSource) {
  recipe.mutable_sources(0)->mutable_digest()->back() ^= 1;
  EXPECT_FALSE(is_recipe_accepted("s"));
}

TEST_F(ForgedRecipeTest, CopyMustLieInItsSource) {
  recipe.mutable_copies(0)->set_source_offset(secret.chunk_size);
  EXPECT_FALSE(is_recipe_accepted({"\0", 1}));
  recipe.mutable_sources(0)->set_size(100);
  EXPECT_FALSE(is_recipe_accepted({"\0", 1}));
}

TEST_F(ForgedRecipeTest, ListsAndRangesNeedTheDigest) {
  proto::ReadChunkRequest request;
  *request.mutable_chunk() = recipe.sources(0);
  request.set_end_block(1);
  request.mutable_part()->add_ranges()->set_end(3);
  const auto read_part = [&] {
    return caller->call_server<proto::ReadChunkResponse>(get_address(), request);
  };
  EXPECT_EQ(read_part().value().payload.get_view(), "sec");
  request.mutable_chunk()->mutable_digest()->back() ^= 1;
  EXPECT_ERROR(read_part(), ErrorCode::kNotFound);
  request.mutable_part()->clear_ranges();
  EXPECT_ERROR(read_part(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace capfs::sim
