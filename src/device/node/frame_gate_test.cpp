#include "device/node/frame_gate.h"

#include <gtest/gtest.h>

#include "device/links/test_tunnel.h"
#include "device/transport/transport.h"

namespace meshtime {
namespace {

/// The gate of the middle one of five sleeping devices.
class Gate : public testing::Test {
 protected:
  Gate() { tunnel.run(100 * kSecond); }

  void add(MessageKind kind, std::size_t bytes) { gate.add(kind, split_message(kind, Bytes(bytes), 116)); }

  /// Runs until the gate releases something, or has nothing left.
  std::vector<OutgoingFrame> next_train() {
    std::vector<OutgoingFrame> out;
    for (gate.poll(*tunnel.nodes[2].links, now(), out);
         out.empty() && gate.next_timer() != Counter::never();) {
      tunnel.run(gate.next_timer() - now());
      gate.poll(*tunnel.nodes[2].links, now(), out);
    }
    return out;
  }
  [[nodiscard]] Counter now() const { return tunnel.counter(2); }

  TestTunnel tunnel{5, true};
  FrameGate gate{TestTunnel::kRules.ratings};
};

TEST_F(Gate, VotesLeadATrainThatStartsWhileNeighboursListen) {
  add(MessageKind::roster, 1000);
  add(MessageKind::votes, 80);
  const std::vector<OutgoingFrame> train = next_train();
  ASSERT_EQ(train.size(), FrameGate::kLongestTrain);
  EXPECT_EQ(train.front().kind, MessageKind::votes);
  for (const OutgoingFrame& frame : train) EXPECT_EQ(more_follow(frame.bytes), &frame != &train.back());
  const ListeningPlan& plan = tunnel.nodes[0].plan;
  EXPECT_TRUE(std::any_of(plan.begin(), plan.end(),
                          [&](const auto& each) { return each.contains(tunnel.counter(0)); }));
  EXPECT_TRUE(gate.on_sent(train.front().stamp_token, now()));
  EXPECT_EQ(next_train().size(), 3U);
}

TEST_F(Gate, AFrameThatMissesItsWindowGoesAgainButNotForEver) {
  add(MessageKind::votes, 80);
  int sent = 0;
  for (auto train = next_train(); !train.empty() && sent < 10; train = next_train(), ++sent)
    gate.on_sent(train.front().stamp_token, now() + 2 * kMillisecond);
  EXPECT_EQ(sent, 3);
  EXPECT_FALSE(gate.on_sent(token_of(1), now()));
}

}  // namespace
}  // namespace meshtime
