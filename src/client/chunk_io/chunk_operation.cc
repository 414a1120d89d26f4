#include "client/chunk_io/chunk_operation.h"

namespace capfs {

OperationContext::OperationContext(EventLoop& event_loop, DataServerCaller& server_caller,
                                   ClusterMapFetcher& fetcher, Metrics& metrics,
                                   const std::string& operation_name, Duration minimum_hedge_delay)
    : loop(event_loop),
      caller(server_caller),
      map_fetcher(fetcher),
      hedge_policy(event_loop, minimum_hedge_delay),
      attempt_count(metrics.add_counter("capfs_chunk_attempts_total",
                                        "Chunk requests sent to data servers",
                                        {{"operation", operation_name}})),
      failed_attempt_count(metrics.add_counter("capfs_chunk_failed_attempts_total",
                                               "Chunk requests that failed",
                                               {{"operation", operation_name}})),
      hedge_count(metrics.add_counter("capfs_chunk_hedges_total",
                                      "Chunk requests sent because an earlier one was slow",
                                      {{"operation", operation_name}})),
      transferred_bytes(metrics.add_counter("capfs_chunk_bytes_total",
                                            "Chunk bytes read from or written to data servers",
                                            {{"operation", operation_name}})) {}

}  // namespace capfs
