#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <initializer_list>
#include <memory>
#include <vector>

#include "base/async.h"
#include "rpc/transport.h"

namespace capfs {

template <typename Body>
struct Reply {
  Body body;
  Buffer payload;
};

struct RequestContext {
  ConnectionId connection_id = 0;
  PeerIdentity peer;
  Buffer payload;
};

struct CallOptions {
  Duration timeout = 5s;  // Ignored by one-way messages.
  Priority priority = Priority::kNormal;
  // Selects one of several parallel connections to the same address.
  uint32_t connection_index = 0;
  Buffer payload;
};

using RoleList = std::vector<Role>;
inline const RoleList kAllRoles{Role::kServer, Role::kAdministrator, Role::kWorker};

// Typed calls and one-way messages over a Transport. The protobuf type of a request selects its
// handler. Connections to an address are opened on demand and reopened after a failure, and one
// that stays silent while calls time out is replaced. Nothing is retried, and a handler may see a
// request twice. Owned by one event loop.
class RpcEndpoint {
 public:
  RpcEndpoint(EventLoop& loop, Transport& transport);
  ~RpcEndpoint();

  Result<void> listen(const Address& address);

  // Fails with the handler's error, or with kUnavailable, kTimeout or kOverloaded.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call(Address address, Request request, CallOptions options = {}) {
    Reply<Response> reply;
    CAPFS_CO_ASSIGN_OR_RETURN(
        reply.payload,
        co_await call_untyped(std::move(address), &request, &reply.body, std::move(options)));
    co_return reply;
  }

  // Sends a one-way message, on a connection to `address` or on an existing one. Returns false if
  // it was dropped at once; it may be lost in any case.
  bool send(const Address& address, const google::protobuf::MessageLite& message,
            CallOptions options = {});
  bool send(ConnectionId connection_id, const google::protobuf::MessageLite& message,
            CallOptions options = {});

  // Serves calls from peers that have one of `roles`; others get kPermissionDenied. Handlers start
  // in arrival order and run concurrently, up to a bound on the requests and bytes per connection.
  // The reply has the priority of the request.
  template <typename Request, typename Response>
  void register_call_handler(
      RoleList roles,
      std::function<Task<Result<Reply<Response>>>(RequestContext, Request)> handler);

  template <typename Message>
  void register_message_handler(RoleList roles,
                                std::function<void(const RequestContext&, Message)> handler);

  // `handler` runs when a connection to `address`, opened by this endpoint, has failed.
  void add_disconnect_handler(std::function<void(const Address& address)> handler);

  // Destroys the running handlers. The owner of the endpoint calls it before it destroys the
  // objects that those handlers use.
  void cancel_handlers();

 private:
  // Parses the reply into `response` and returns its payload.
  Task<Result<Buffer>> call_untyped(Address address, const google::protobuf::MessageLite* request,
                                    google::protobuf::MessageLite* response, CallOptions options);
};

}  // namespace capfs
