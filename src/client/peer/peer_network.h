#pragma once

#include <functional>

#include "rpc/transport.h"

namespace capfs {

// How a client reaches the other clients. Without a transport, it uses no peers.
struct PeerNetwork {
  // Connects to workers, and carries nothing but peer transfer. Must outlive the client.
  Transport* transport = nullptr;
  // Makes `transport` listen, and returns the address that the other clients connect to.
  std::function<Result<Address>()> start_listening;
};

}  // namespace capfs
