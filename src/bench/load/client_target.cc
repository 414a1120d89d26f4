#include <sys/stat.h>

#include "bench/load/load_target.h"
#include "client/path_client.h"

namespace capfs {
namespace {

class ClientTarget final : public LoadTarget {
 public:
  ClientTarget(Client& client, const Metrics& metrics) : paths_(&client), metrics_(metrics) {}

  Task<Result<void>> look_up_path(std::string path) override {
    CAPFS_CO_RETURN_IF_ERROR(co_await paths_.resolve_path(std::move(path)));
    co_return Result<void>();
  }
  Task<Result<void>> create_directory(std::string path) override {
    CAPFS_CO_RETURN_IF_ERROR(co_await paths_.create_path(std::move(path), S_IFDIR | 0755));
    co_return Result<void>();
  }
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override {
    return paths_.list_directory(std::move(path));
  }
  Task<Result<void>> remove_path(std::string path, bool is_directory) override {
    return paths_.remove_path(std::move(path), is_directory);
  }
  Task<Result<void>> rename_path(std::string source, std::string destination) override {
    return paths_.rename_path(std::move(source), std::move(destination));
  }
  Task<Result<FileHandle>> open_file(std::string path, bool is_writable) override {
    return paths_.open_path(std::move(path), is_writable);
  }
  Task<Result<std::string>> read_range(FileHandle handle, uint64_t offset, uint64_t size) override {
    return paths_.read_range(handle, offset, size);
  }
  Task<Result<void>> write_range(FileHandle handle, uint64_t offset, std::string data) override {
    return paths_.write_range(handle, offset, std::move(data));
  }
  Task<Result<void>> sync_file(FileHandle handle) override {
    return paths_.get_client().sync(handle);
  }
  Task<> close_file(FileHandle handle) override { co_return paths_.get_client().close(handle); }
  Task<Result<double>> read_metric(std::string name, Metrics::Labels labels) override {
    co_return metrics_.get_value(name, labels);
  }

 private:
  PathClient paths_;
  const Metrics& metrics_;
};

}  // namespace

std::unique_ptr<LoadTarget> create_client_target(Client& client, const Metrics& metrics) {
  return std::make_unique<ClientTarget>(client, metrics);
}

}  // namespace capfs
