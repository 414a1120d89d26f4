// Each access that can fill a cache without read(), as the first access to unflushed data.

#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

constexpr size_t kFileSize = 4 * kMiB;

// Reads in order with `read_piece`, which takes an offset and a size.
ReadOutcome read_in_pieces(const std::function<ReadOutcome(uint64_t, size_t)>& read_piece) {
  constexpr size_t kPieceSize = 64 * kKiB;
  std::string data;
  for (size_t offset = 0; offset < kFileSize; offset += kPieceSize) {
    const ReadOutcome piece = read_piece(offset, kPieceSize);
    if (!piece) return piece;
    data += *piece;
  }
  return data;
}

ReadOutcome send_whole_file(const FileDescriptor& file) {
  return read_in_pieces(
      [&](uint64_t offset, size_t size) { return send_file_at(file, offset, size); });
}

struct SideDoor {
  const char* name;
  ReadOutcome (*access_file)(const FileDescriptor& file);
};

// The hints fill the page cache, which sendfile() then reads.
constexpr std::array kSideDoors{
    SideDoor{"ClientReadAhead",
             [](const FileDescriptor& file) {
               return read_in_pieces(
                   [&](uint64_t offset, size_t size) { return read_at(file, offset, size); });
             }},
    SideDoor{"KernelReadAhead",
             [](const FileDescriptor& file) {
               EXPECT_EQ(get_errno(readahead(file.get(), 0, kFileSize)), 0);
               return send_whole_file(file);
             }},
    SideDoor{"Fadvise",
             [](const FileDescriptor& file) {
               EXPECT_EQ(posix_fadvise(file.get(), 0, kFileSize, POSIX_FADV_WILLNEED), 0);
               return send_whole_file(file);
             }},
    SideDoor{
        "Mmap",
        [](const FileDescriptor& file) { return Mapping(file, kFileSize).load(0, kFileSize); }},
    SideDoor{"Sendfile", send_whole_file},
    SideDoor{"Warm",
             [](const FileDescriptor& file) {
               const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), file.get());
               EXPECT_OK(run_capfs({"warm", std::filesystem::read_symlink(path)}).check_success());
               return read_at(file, 0, kFileSize);
             }},
    // As tar and rsync, which take a file without blocks for one hole.
    SideDoor{"Stat",
             [](const FileDescriptor& file) {
               const struct stat status = get_status(file);
               if (status.st_blocks == 0) return ReadOutcome(std::string(status.st_size, '\0'));
               return read_at(file, 0, status.st_size);
             }},
    SideDoor{"SeekData",
             [](const FileDescriptor& file) {
               if (lseek(file.get(), 0, SEEK_DATA) != 0) return ReadOutcome("a hole at offset 0");
               return read_at(file, 0, lseek(file.get(), 0, SEEK_HOLE));
             }},
};

class UnflushedFileTest : public AcceptanceTest {
 public:
  // Runs `access` while the writer holds `content` and cannot upload it. It must wait, and then
  // return `expected`.
  void expect_access_waits(const FileDescriptor& writer, const std::string& content,
                           const std::function<ReadOutcome()>& access,
                           const std::string& expected) {
    control_data_servers(&DevCluster::pause_process);
    write_at(writer, 0, content);
    auto result = start_thread(access);
    EXPECT_TRUE(is_blocked(result, 500ms));
    control_data_servers(&DevCluster::resume_process);
    EXPECT_TRUE(has_content(result.get(), expected));

    // Neither the memory cache nor the disk cache has kept other bytes.
    EXPECT_TRUE(has_content(read_file(get_path(1)), content));
    EXPECT_OK(cluster.restart_process("client-1"));
    EXPECT_TRUE(has_content(read_file(get_path(1)), content));
  }
};

class SideDoorTest : public UnflushedFileTest, public testing::WithParamInterface<SideDoor> {};

TEST_P(SideDoorTest, WaitsForNewFile) {
  const std::string content = generate_content(kFileSize);
  expect_access_waits(
      open_file(get_path(0), O_WRONLY | O_CREAT), content,
      [&] { return GetParam().access_file(open_file(get_path(1), O_RDONLY)); }, content);
}

// The reader's open() does not wait here, and the committed version is a hole.
TEST_P(SideDoorTest, WaitsOnDescriptorOpenedBeforeTheWrite) {
  const FileDescriptor writer = open_file(get_path(0), O_WRONLY | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(writer.get(), kFileSize)), 0);
  const FileDescriptor reader = open_file(get_path(1), O_RDONLY);
  const std::string content = generate_content(kFileSize);
  expect_access_waits(writer, content, [&] { return GetParam().access_file(reader); }, content);
}

// The mount has the first half in its cache and in its staged map. The second half is a gap there.
TEST_P(SideDoorTest, WaitsWhileAnotherOpenStages) {
  const std::string content = generate_content(kFileSize);
  const FileDescriptor writer = open_file(get_path(0), O_WRONLY | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(writer.get(), kFileSize)), 0);
  write_at(writer, 0, content.substr(0, kFileSize / 2));
  ASSERT_TRUE(read_file(get_path(1)));
  const FileDescriptor reader = open_file(get_path(1), O_RDONLY);
  const double staged_count = cluster.get_client_metric(1, "capfs_client_staged_files_total");
  control_data_servers(&DevCluster::pause_process);
  write_at(writer, kFileSize / 2, content.substr(kFileSize / 2));
  auto staging_read = start_thread([&] { return read_file(get_path(1)); });
  EXPECT_TRUE(wait_until([&] {
    return cluster.get_client_metric(1, "capfs_client_staged_files_total") > staged_count;
  }));
  auto access = start_thread([&] { return GetParam().access_file(reader); });
  EXPECT_TRUE(is_blocked(access, 500ms));
  EXPECT_TRUE(is_blocked(staging_read, 0s));
  control_data_servers(&DevCluster::resume_process);
  EXPECT_TRUE(has_content(access.get(), content));
  EXPECT_TRUE(has_content(staging_read.get(), content));
}

INSTANTIATE_TEST_SUITE_P(, SideDoorTest, testing::ValuesIn(kSideDoors),
                         [](const auto& parameter) { return parameter.param.name; });

// Unlike the accesses above, nothing reads the file before the command has finished.
TEST_F(UnflushedFileTest, WarmWaitsAndLeavesNothingToFetch) {
  const std::string content = generate_content(kFileSize);
  const auto warm_and_read = [&] {
    EXPECT_OK(run_capfs({"warm", cluster.get_mount_path(1)}).check_success());
    const auto count_fetched_bytes = [&] {
      return get_fetched_bytes(1, "server") + get_fetched_bytes(1, "peer");
    };
    const double fetched_bytes = count_fetched_bytes();
    EXPECT_GE(fetched_bytes, kFileSize);
    ReadOutcome data = read_file(get_path(1));
    EXPECT_EQ(count_fetched_bytes(), fetched_bytes);
    return data;
  };
  expect_access_waits(open_file(get_path(0), O_WRONLY | O_CREAT), content, warm_and_read, content);
}

TEST_F(UnflushedFileTest, FileBackedErofsMountWaits) {
  if (geteuid() != 0) GTEST_SKIP() << "mount() needs root";
  const std::string payload = generate_content(kFileSize);
  const std::string local_image = cluster.get_temporary_directory() / "image";
  ASSERT_OK(
      run_program({"mkfs.erofs", local_image, make_source_directory(payload)}).check_success());
  const auto read_payload = [&](const std::string& image) -> ReadOutcome {
    const ScopedMountPoint mount_point(cluster.get_temporary_directory() / "erofs");
    if (mount(image.c_str(), mount_point.get_path().c_str(), "erofs", MS_RDONLY, nullptr) != 0) {
      return tl::unexpected(errno);
    }
    return read_file(mount_point.get_path() / "payload");
  };
  if (!read_payload(local_image)) GTEST_SKIP() << "the kernel has no file-backed EROFS mounts";

  expect_access_waits(
      open_file(get_path(0), O_WRONLY | O_CREAT), read_file(local_image).value(),
      [&] { return read_payload(get_path(1)); }, payload);
}

}  // namespace
}  // namespace capfs
