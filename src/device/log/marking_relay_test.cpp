// Any relay can say that the air is crowded, and nobody can check that.
#include <gtest/gtest.h>

#include "device/log/test_mesh.h"
#include "device/net/packet.h"

namespace meshtime {
namespace {

/// Returns how many of its packets were answers, all of which now say "crowded".
int mark_answers(Bytes& message) {
  int marked = 0;
  Writer out;
  for (Reader in(message); !in.rest().empty();) {
    net::Packet packet = net::read_packet(in);
    if (packet.topic == net::Packet::Topic::answer) {
      packet.crowded = true;
      ++marked;
    }
    net::write_packet(out, packet, in.rest().empty());
  }
  message = out.take();
  return marked;
}

TEST(OneLiar, ARelayThatMarksEverythingKeepsNoStampWithinAFall) {
  constexpr DeviceId kIssuer = 29;
  for (const bool on_battery : {false, true}) {
    LogMesh mesh(30, 1, {0}, 3);
    for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 32 * kMicrosecond;
    int marked = 0;
    mesh.nodes[kIssuer].on_battery = on_battery;
    mesh.start(kIssuer);
    mesh.nodes[kIssuer].on_packet = [&](Bytes& message) {
      marked += mark_answers(message);
      return true;
    };
    mesh.run(60 * kSecond);
    for (int minute = 0; minute < 5; ++minute) {
      const std::vector<StampResult> issued = mesh.stamp_many(kIssuer, 30);
      mesh.run(kClearWithin);
      EXPECT_EQ(mesh.archived(0, issued), issued.size()) << on_battery << ", minute " << minute;
    }
    EXPECT_GE(marked, 5);
  }
}

}  // namespace
}  // namespace meshtime
