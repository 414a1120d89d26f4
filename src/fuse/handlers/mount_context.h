#pragma once

#include "client/client.h"
#include "fuse/cache_invalidator.h"
#include "fuse/connection.h"
#include "fuse/entries/directory_follower.h"
#include "fuse/entries/pending_unlinks.h"
#include "fuse/entries/system_dentry_kernel.h"
#include "fuse/eviction_descriptors.h"
#include "fuse/mount/ring_offset_probe.h"
#include "fuse/nodes/mapping_tracker.h"
#include "fuse/nodes/node_table.h"
#include "fuse/nodes/system_node_kernel.h"
#include "fuse/pinned_page_monitor.h"
#include "fuse/spool/spool_table.h"
#include "fuse/tracing/transfer_tracer.h"

namespace capfs::fuse {

// What the request handlers of one mount share. A handler is a coroutine on the event loop that
// takes the request and its node. If it returns an error, the router sends that; if it returns
// without a reply, the router reports success.
struct MountContext {
  EventLoop& loop;
  Client& client;
  Connection& connection;
  NodeTable& nodes;
  CacheInvalidator& invalidator;
  SystemNodeKernel& kernel;
  EvictionDescriptors& eviction_descriptors;
  PageCache& pages;
  SizeSynchronizer& sizes;
  MappingTracker& mappings;
  PinnedPageMonitor& pinned_pages;
  SystemDentryKernel& dentries;
  EntryCache& entries;
  PendingUnlinks& unlinks;
  DirectoryLocations& locations;
  DirectoryFollower& follower;
  SpoolTable& spools;
  Metrics& metrics;
  bool should_wait_on_close;
  Duration min_page_cache_age;
  bool is_page_prefetch_disabled;
  RingOffsetSupport ring_offset_support;
  // Null if it cannot be loaded.
  const TransferTracer* transfers;
};

using HandlerTask = Task<Result<void>>;

}  // namespace capfs::fuse
