// Decodes a byte stream in pieces of any size, and sends its frames to an RpcEndpoint, which must
// still serve a valid call afterwards.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "rpc/echo_node.h"
#include "rpc/frame_codec.h"

namespace capfs {
namespace {

// Checks that encoding the frames reproduces the stream.
std::vector<Frame> decode_stream(std::string_view stream, size_t piece_size) {
  FrameDecoder decoder;
  std::vector<Frame> frames;
  std::string encoded;
  for (size_t offset = 0; offset < stream.size();) {
    const std::span<char> buffer = decoder.get_input_buffer();
    const size_t size = stream.copy(buffer.data(), std::min(buffer.size(), piece_size), offset);
    offset += size;
    const Result<std::optional<Frame>> result = decoder.commit_input(size);
    if (!result) break;
    if (!*result) continue;
    const Frame& frame = frames.emplace_back(**result);
    const FramePrefix prefix = encode_frame_prefix(frame);
    encoded.append(prefix.data(), prefix.size());
    encoded.append(frame.header.get_view()).append(frame.payload.get_view());
  }
  CAPFS_CHECK(stream.starts_with(encoded), "frame_count={}", frames.size());
  return frames;
}

// Random bytes would rarely hit a registered method.
Frame generate_frame(FuzzedDataProvider& input) {
  const Envelope envelope{.kind = EnvelopeKind{input.ConsumeIntegralInRange<uint8_t>(1, 6)},
                          .priority = Priority{input.ConsumeBool()},
                          .error_code = ErrorCode{input.ConsumeBool()},
                          .method_id = compute_method_id(Number().GetTypeName()),
                          .call_id = input.ConsumeIntegral<uint8_t>()};
  return {.header =
              write_envelope(envelope, serialize_text_body(input.ConsumeRandomLengthString()))};
}

void deliver_frames(std::vector<Frame> frames) {
  sim::World world(/*seed=*/1);
  EchoNode server(world, "server", Role::kServer,
                  {.max_handler_count = 2, .max_request_bytes = 2 * kKiB});
  server.delays[1] = 1s;
  EchoNode client(world, "client", Role::kWorker);
  Transport& transport = client.process.get_transport();
  const ConnectionId connection_id = transport.connect(server.address);
  for (Frame& frame : frames) {
    CAPFS_CHECK(transport.send(connection_id, std::move(frame), Priority::kNormal), "send failed");
  }
  world.advance_time(2s);
  const auto reply =
      world.run_task(client.process, client.endpoint.call<Number>(server.address, make_number(7)));
  CAPFS_CHECK(reply && reply->body.value() == 7, "the server no longer answers");
}

}  // namespace
}  // namespace capfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  std::vector<capfs::Frame> frames;
  while (input.ConsumeBool()) frames.push_back(capfs::generate_frame(input));
  const size_t piece_size = input.ConsumeIntegralInRange<size_t>(1, 64);
  for (capfs::Frame& frame :
       capfs::decode_stream(input.ConsumeRemainingBytesAsString(), piece_size)) {
    frames.push_back(std::move(frame));
  }
  capfs::deliver_frames(std::move(frames));
  return 0;
}
