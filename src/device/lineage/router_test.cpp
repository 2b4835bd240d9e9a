#include "device/lineage/router.h"

#include <gtest/gtest.h>

#include "device/lineage/test_mesh.h"

namespace meshtime {
namespace {

/// Device 4, the first relay of device 0's far copy, keeps nothing and answers for the far holder itself.
class PosingRelay {
 public:
  PosingRelay() {
    mesh_.run(20 * kSecond);
    mesh_.await(mesh_.stamp(0));
    mesh_.nodes[4].jammed = true;
    for (int step = 0; step < 10'000 && request_.empty(); ++step) {
      mesh_.run(kMillisecond);
      for (const Bytes& frame : std::exchange(mesh_.sent, {})) overhear(frame);
    }
    EXPECT_FALSE(request_.empty());
  }

  /// Whether the issuer takes the word of a device that signs for having been reached this way.
  bool is_believed(const Route& route) {
    Writer text;
    text.raw(bytes_of("meshtime kept far"));
    text.raw(mesh_.roster->scheme().digest(request_));
    write_devices(text, route);
    text.varint(0);

    Writer reply = start_message(TransferTopic::routed);
    reply.varint(1);
    reply.word(id_);
    reply.byte(0);
    Route back(route.rbegin(), route.rend());
    back.push_back(0);
    write_devices(reply, back);
    reply.raw(mesh_.roster->scheme().sign(test_key(route.back()), text.view()));
    reply.varint(0);
    const PieceItem piece{4, 1, false, 0, {0}, reply.view().size(), 0, reply.view()};
    mesh_.nodes[0].log->on_message(encode_item(piece), mesh_.nodes[0].now());
    return mesh_.report(0).short_of_far_copy == 0;
  }

 private:
  void overhear(const Bytes& frame) {
    const auto item = decode_item(ByteView(frame).subspan(1));
    const auto* piece = item ? std::get_if<PieceItem>(&*item) : nullptr;
    if (piece == nullptr || piece->from != 0 || piece->urgent || piece->bytes.size() != piece->total) return;
    Reader in(piece->bytes.subspan(1));
    in.varint();
    id_ = in.word<std::uint16_t>();
    in.byte();
    read_devices(in, kMaxHops);
    request_.assign(in.rest().begin(), in.rest().end());
  }

  static MineRules whole_batches() {
    MineRules rules;
    rules.ratings.bit_rate = 0;
    rules.ratings.max_frame_bytes = 4096;
    return rules;
  }

  LogMesh mesh_{30, 1, whole_batches(), 4};
  std::uint16_t id_ = 0;
  Bytes request_;
};

TEST(Router, ARelayCannotPoseAsTheFarHolder) {
  EXPECT_TRUE(PosingRelay().is_believed({4, 8, 12, 16, 20, 24})) << "this is how the true holder answers";
  EXPECT_FALSE(PosingRelay().is_believed({4})) << "too few hops";
  EXPECT_FALSE(PosingRelay().is_believed({8, 12, 16, 20, 24, 4})) << "a neighbour is not six hops away";
}

}  // namespace
}  // namespace meshtime
