#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

class ImageTest : public AcceptanceTest, public testing::WithParamInterface<std::string> {
 public:
  void build_image(const std::string& image, const std::string& payload) const {
    const std::string source = make_source_directory(payload);
    const std::map<std::string, std::vector<std::string>> commands{
        {"ext4", {"mkfs.ext4", "-q", "-d", source, image, "64M"}},
        {"squashfs", {"mksquashfs", source, image, "-quiet"}},
        {"erofs", {"mkfs.erofs", image, source}}};
    EXPECT_OK(run_program(commands.at(GetParam())).check_success());
  }

  void mount_image(const std::string& image, const ScopedMountPoint& mount_point) const {
    EXPECT_OK(
        run_program({"mount", "-t", GetParam(), "-o", "loop,ro", image, mount_point.get_path()})
            .check_success());
  }
};

TEST_P(ImageTest, IsLoopMountedOnAnotherMountAndSurvivesItsReplacement) {
  if (geteuid() != 0) GTEST_SKIP() << "loop mounts need root";
  const std::string first_payload = generate_content(20 * kMiB);
  build_image(get_path(0, "image"), first_payload);
  const ScopedMountPoint first(cluster.get_temporary_directory() / "first");
  mount_image(get_path(1, "image"), first);

  // Some image builders call fsync() themselves. This copy is certain to be unflushed.
  const std::string second_payload = generate_content(20 * kMiB);
  const std::string local_image = cluster.get_temporary_directory() / "image";
  build_image(local_image, second_payload);
  const FileDescriptor writer = open_file(get_path(0, "copy"), O_WRONLY | O_CREAT);
  write_at(writer, 0, read_file(local_image).value());
  const ScopedMountPoint second(cluster.get_temporary_directory() / "second");
  mount_image(get_path(1, "copy"), second);
  EXPECT_TRUE(has_content(read_file(second.get_path() / "payload"), second_payload));

  std::filesystem::rename(get_path(0, "copy"), get_path(0, "image"));
  EXPECT_TRUE(has_content(read_file(first.get_path() / "payload"), first_payload));
}

INSTANTIATE_TEST_SUITE_P(, ImageTest, testing::Values("ext4", "squashfs", "erofs"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace capfs
