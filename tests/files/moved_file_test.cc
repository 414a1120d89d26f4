// The record of the directories that have had a link to a file since its last move.

#include <gmock/gmock.h>

#include "files/test_shard.h"

namespace capfs::files {
namespace {

class MovedFileTest : public FileStateTest {
 protected:
  void SetUp() override {
    file_id = first.get_inode_id(make_create(kRoot, "file"));
    directory_id = first.get_inode_id(make_create(kRoot, "directory", kDirectoryMode));
    move_into_directory();
  }

  void move_into_directory() {
    Request rename = make_rename(kRoot, "file", directory_id, "file");
    rename.mutable_rename()->set_records_parent(true);
    first.get_report(rename);
  }

  InodeId file_id = 0;
  InodeId directory_id = 0;
};

TEST_F(MovedFileTest, NinthDirectoryClearsTheRecord) {
  std::vector<InodeId> parent_ids;
  for (int index = 0; index < 9; ++index) {
    EXPECT_EQ(shard.get_inode(file_id)->moved_parent_id(), directory_id);
    EXPECT_THAT(shard.get_inode(file_id)->linked_parent_ids(),
                testing::ElementsAreArray(parent_ids));
    parent_ids.push_back(
        first.get_inode_id(make_create(kRoot, std::to_string(index), kDirectoryMode)));
    for (const char* name : {"a", "b"})
      first.get_report(make_link(parent_ids.back(), name, file_id));
  }
  EXPECT_EQ(shard.get_inode(file_id)->moved_parent_id(), 0);
  EXPECT_EQ(shard.get_inode(file_id)->linked_parent_ids_size(), 0);
}

TEST_F(MovedFileTest, LinkInOldCommandClearsTheRecord) {
  proto::FileCommand::Step step;
  step.mutable_request()->set_session_id(first.get_id());
  *step.mutable_request()->mutable_request() =
      first.number_request(make_link(kRoot, "link", file_id));
  shard.apply_step(step, /*format_version=*/5);
  EXPECT_EQ(shard.get_inode(file_id)->link_count(), 2);
  EXPECT_EQ(shard.get_inode(file_id)->moved_parent_id(), 0);
  EXPECT_EQ(shard.get_inode(file_id)->linked_parent_ids_size(), 0);
}

TEST_F(MovedFileTest, SecondMoveIntoSameDirectoryInvalidatesAuthorization) {
  first.get_report(make_link(kRoot, "file", file_id));
  Request request = make_get_attributes(file_id);
  Request::AuthorizedFile& file = *request.add_authorized_files();
  file.set_inode_id(file_id);
  file.set_moved_parent_id(directory_id);
  file.set_linked_parent_count(1);
  first.get_report(request);
  first.get_report(make_remove(directory_id, "file"));
  move_into_directory();
  EXPECT_EQ(first.get_error(request), ErrorCode::kOverloaded);
}

}  // namespace
}  // namespace capfs::files
