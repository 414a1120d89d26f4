#pragma once

// Tells the shard whether this client can still write a write-once file that it created.

#include "client/namespace_operations.h"
#include "client/open_file.h"

namespace capfs {

// Call before a writable open, while `opening_writer_count` counts it. Fails with kNotPermitted for
// a write-once file that is sealed or was created by another session. An incomplete file is exempt,
// because its recovery needs a writable handle; the shard still refuses the writes.
Task<Result<void>> announce_writable_open(NamespaceOperations* names, InodePointer inode);

// Lets other clients seal the file, unless it has a writable handle or is getting one.
void announce_writer_close(const InodePointer& pointer);

// Call at the end of the session. Returns true if the shard may have known the file as open, which
// makes it incomplete.
bool end_creator_role(CachedInode& inode);

// See Client::flush_unsealed_file().
Task<Result<bool>> request_creator_flush(NamespaceOperations* names, InodePointer inode);

// See Client::begin_untracked_writes() and Client::end_untracked_writes().
Task<Result<void>> announce_untracked_writes(std::shared_ptr<OpenFile> file,
                                             std::shared_ptr<const UntrackedWrites> copy);
Task<Result<void>> withdraw_untracked_writes(InodeTable* inodes, std::shared_ptr<OpenFile> file,
                                             bool is_lost);
// These three order the untracked writes of `inode`, if it has some, with explicit changes of its
// modification time. Call the first before a release of kBuffer, the second before a report
// replaces the attributes, and the third when this client sets the time.
void send_untracked_write_time(const InodePointer& inode);
void observe_reported_time(CachedInode& inode, const proto::FileTime& time);
void discard_reported_time(CachedInode& inode);
// These two add the untracked writes of `inode`, if it has some.
void add_untracked_writes(const CachedInode& inode, AttributesResult& result);
void add_untracked_writes(const CachedInode& inode, proto::AttributeQueryAnswer& answer);

}  // namespace capfs
