#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "sim/cluster/simulated_cluster.h"
#include "support/content_assertions.h"
#include "support/result_assertions.h"

namespace capfs::sim {

// A simulated cluster with a writer (client 0) and a reader (client 1).
class ClientFixture : public testing::Test {
 protected:
  void SetUp() override { start_cluster({}); }
  void start_cluster(ClusterOptions options) { cluster.emplace(std::move(options)); }

  World& get_world() { return cluster->get_world(); }
  SimulatedClient& get_writer() { return cluster->get_client(0); }
  SimulatedClient& get_reader() { return cluster->get_client(1); }
  std::string generate_bytes(size_t size) { return get_world().get_random().generate_bytes(size); }

  FileHandle open_file(SimulatedClient& client, const std::string& path, bool is_writable) {
    const Result<FileHandle> handle = client.run(client.open_path(path, is_writable));
    EXPECT_OK(handle);
    return handle.value_or(0);
  }
  static void write_range(SimulatedClient& client, FileHandle handle, uint64_t offset,
                          std::string data) {
    EXPECT_OK(client.run(client.write_range(handle, offset, std::move(data))));
  }
  static void save_file(SimulatedClient& client, const std::string& path, std::string data) {
    EXPECT_OK(client.run(client.save_file(path, std::move(data))));
  }
  static Result<void> sync_file(SimulatedClient& client, FileHandle handle) {
    return client.run(client.get_client().sync(handle));
  }
  static Result<std::string> read_file(SimulatedClient& client, const std::string& path) {
    return client.run(client.read_file(path));
  }

  // Returns a handle whose write was lost while the reader replaced the content of "/file" with
  // "fresh".
  FileHandle lose_write_during_pause() {
    save_file(get_writer(), "/file", "first");
    const FileHandle handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, "stale");
    get_writer().get_process().pause();
    EXPECT_OK(get_reader().run(get_reader().truncate_path("/file", 0)));
    save_file(get_reader(), "/file", "fresh");
    get_writer().get_process().resume();
    return handle;
  }

  // Holds the frames with file data between `client` and the data servers, in both directions.
  void hold_chunks(SimulatedClient& client) {
    const auto has_payload = [](const Frame& frame) { return !frame.payload.empty(); };
    for (const std::string& server : cluster->list_data_hosts()) {
      cluster->get_network().hold_frames(client.get_host().get_name(), server, has_payload);
      cluster->get_network().hold_frames(server, client.get_host().get_name(), has_payload);
    }
  }
  void release_chunks(SimulatedClient& client) {
    for (const std::string& server : cluster->list_data_hosts()) {
      cluster->get_network().release_frames(client.get_host().get_name(), server);
      cluster->get_network().release_frames(server, client.get_host().get_name());
    }
  }
  void set_data_disk_conditions(const DiskConditions& conditions) {
    for (const std::string& server : cluster->list_data_hosts()) {
      get_world().get_host(server).get_disk().set_conditions(conditions);
    }
  }
  void crash_data_servers() {
    for (const std::string& server : cluster->list_data_hosts()) {
      get_world().get_host(server).crash_processes();
    }
  }

  std::optional<SimulatedCluster> cluster;
};

inline testing::AssertionResult has_content(const Result<std::string>& actual,
                                            const std::string& expected) {
  return actual ? has_same_bytes(*actual, expected) : is_ok(actual);
}

}  // namespace capfs::sim
