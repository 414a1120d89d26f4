#include "bench/load/load_client.h"

#include "bench/load/file_transfer.h"
#include "bench/load/load_result.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr uint64_t kConcurrentActionCount = 16;

}  // namespace

Task<proto::LoadResult> LoadClient::run_step(proto::LoadStep step, uint32_t client_index) {
  if (!state_) {
    proto::LoadResult earlier_counts;
    co_await collect_client_counters(&target_, &state_.emplace(step, client_index),
                                     &earlier_counts);
  }
  const DataSet& data_set = state_->data_set;
  const uint32_t directory_count = step.data_set().directory_count();
  const uint32_t client_count = step.client_count();
  const std::vector<std::string> paths = data_set.list_directory_paths();
  const auto run_on_first_client = [&](uint32_t end_index, IndexedAction action) {
    return run_for_indices(0, client_index == 0 ? end_index : 0, 1, std::move(action));
  };

  switch (step.kind()) {
    case proto::LoadStep::KIND_CREATE_DIRECTORIES:
      co_await run_on_first_client(
          1, [&](uint32_t) { return target_.create_directory(data_set.get_root_path()); });
      co_await run_on_first_client(
          paths.size(), [&](uint32_t index) { return target_.create_directory(paths[index]); });
      break;
    case proto::LoadStep::KIND_CREATE_FILES:
      co_await run_for_indices(client_index, directory_count, client_count,
                               [&](uint32_t index) { return create_directory_files(index); });
      // The last clients have the fewest directories.
      co_await run_for_indices(
          client_count - 1 - client_index, step.data_set().artifact_count(), client_count,
          [&](uint32_t index) { return create_file(data_set.get_artifact(index)); });
      break;
    case proto::LoadStep::KIND_CACHE_DIRECTORIES:
      co_await run_for_indices(0, paths.size(), 1, [&](uint32_t index) {
        return target_.look_up_path(paths[(index + client_index) % paths.size()]);
      });
      co_await collect_client_counters(&target_, &*state_, &result_);
      break;
    case proto::LoadStep::KIND_CACHE_NAME_FILTERS:
      // Until then, a directory that has just been filled has no kList.
      co_await sleep_for(loop_, kContendedDirectoryPeriod);
      co_await run_for_indices(0, directory_count, 1, [&](uint32_t index) {
        return verify_absence(&target_,
                              data_set.get_directory_path(index + client_index) + "/absent");
      });
      co_await collect_client_counters(&target_, &*state_, &result_);
      break;
    case proto::LoadStep::KIND_RUN:
      result_ = co_await run_load(&loop_, &target_, &*state_, step);
      break;
    case proto::LoadStep::KIND_VERIFY_NEW_FILES:
      co_await run_for_indices(client_index, DataSet::kSharedDirectoryCount, client_count,
                               [&](uint32_t index) {
                                 return empty_directory(data_set.get_shared_directory_path(index));
                               });
      break;
    case proto::LoadStep::KIND_REMOVE_FILES:
      co_await run_for_indices(client_index, directory_count, client_count,
                               [&](uint32_t index) { return empty_directory(paths[index]); });
      break;
    case proto::LoadStep::KIND_REMOVE_DIRECTORIES:
      co_await run_on_first_client(paths.size(), [&](uint32_t index) {
        return target_.remove_path(paths[index], /*is_directory=*/true);
      });
      co_await run_on_first_client(1, [&](uint32_t) {
        return target_.remove_path(data_set.get_root_path(), /*is_directory=*/true);
      });
      break;
    default:
      record_failure(result_, {ErrorCode::kNotSupported, "the step has an unknown kind"});
  }
  result_.set_client_count(1);
  co_return std::exchange(result_, {});
}

Task<> LoadClient::run_for_indices(uint32_t first_index, uint32_t end_index, uint32_t stride,
                                   IndexedAction action) {
  Semaphore slots(loop_, kConcurrentActionCount);
  TaskScope actions;
  for (uint64_t index = first_index; index < end_index; index += stride) {
    Semaphore::Permit permit = co_await slots.acquire();
    actions.spawn(run_action(action(index), std::move(permit)));
  }
  co_await slots.acquire(kConcurrentActionCount);
}

Task<> LoadClient::run_action(Task<Result<void>> action, Semaphore::Permit /*permit*/) {
  const Result<void> outcome = co_await std::move(action);
  if (!outcome) record_failure(result_, outcome.error());
}

Task<Result<void>> LoadClient::create_directory_files(uint32_t directory_index) {
  const proto::LoadDataSet& description = state_->data_set.get_description();
  co_await run_for_indices(
      directory_index, description.file_count(), description.directory_count(),
      [this](uint32_t index) { return create_file(state_->data_set.get_small_file(index)); });
  co_return Result<void>();
}

Task<Result<void>> LoadClient::create_file(LoadFile file) {
  CAPFS_CO_RETURN_IF_ERROR(co_await save_file(&target_, std::move(file)));
  co_return Result<void>();
}

Task<Result<void>> LoadClient::empty_directory(std::string path) {
  CAPFS_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                            co_await target_.list_directory(path));
  co_await run_for_indices(0, names.size(), 1,
                           [&](uint32_t index) { return remove_file(path, names[index]); });
  co_return Result<void>();
}

Task<Result<void>> LoadClient::remove_file(std::string directory_path, std::string name) {
  if (const std::optional<LoadFile> file = DataSet::parse_published_name(directory_path, name)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await verify_file(&target_, *file));
    (*result_.mutable_totals())["verified_new_bytes"] += static_cast<double>(file->size);
  }
  co_return co_await target_.remove_path(directory_path + "/" + name, /*is_directory=*/false);
}

}  // namespace capfs
