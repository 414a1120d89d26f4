#pragma once

// Blocking TCP connections between workers and the recorder. They share no code with the transport
// of the system under test.

#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/message_lite.h>

#include "base/cluster_config.h"
#include "base/file_descriptor.h"

namespace capfs::check {

// Port 0 selects a free port.
Result<FileDescriptor> listen_on_address(const Address& address);
uint16_t get_local_port(const FileDescriptor& socket);

// Sending and receiving on the result time out after a few seconds.
Result<FileDescriptor> connect_to_address(const Address& address);

// One thread sends and receives. After a failure, the caller discards the connection.
class Connection {
 public:
  explicit Connection(FileDescriptor socket);

  bool send_message(const google::protobuf::MessageLite& message);
  bool receive_message(google::protobuf::MessageLite& message);
  // Fails every current and later call. Thread-safe.
  void shut_down();

 private:
  FileDescriptor socket_;
  google::protobuf::io::FileInputStream input_stream_;
};

}  // namespace capfs::check
