#include "device/transport/transport.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

Bytes noise(Random& random, std::int64_t size) {
  Bytes bytes(static_cast<std::size_t>(size));
  for (auto& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

TEST(Transport, AShortMessageCostsOneByteAndIsNotCopied) {
  const Bytes body(79, 7);
  const auto frames = split_message(MessageKind::map, body, 80);
  ASSERT_EQ(frames.size(), 1U);
  EXPECT_EQ(frames[0].size(), 80U);
  const auto received = Reassembler().add(frames[0], Counter{5}).value_or(Received{});
  EXPECT_EQ(received.kind, MessageKind::map);
  EXPECT_EQ(received.body.data(), &frames[0][1]);
}

TEST(Transport, SurvivesReorderingDuplicatesAndGarbage) {
  Random random(1);
  Reassembler reassembler;
  for (std::int64_t round = 0; round < 300; ++round) {
    const Bytes body = noise(random, round == 0 ? std::int64_t{kOldMaxMessageBytes} : random.below(4000));
    const auto limit = static_cast<std::size_t>(80 + random.below(1 + round * 3));
    auto frames = split_message(MessageKind::record, body, limit);
    const Bytes first = frames[0];
    for (std::size_t i = frames.size(); i > 1; --i) std::swap(frames[i - 1], frames[random.next() % i]);
    Counter now{round * 10 * kSecond};
    Counter first_at;
    std::optional<Received> received;
    for (const Bytes& frame : frames) {
      ASSERT_LE(frame.size(), limit);
      reassembler.add(noise(random, random.below(100)), now);
      if (&frame != frames.data()) reassembler.add(frames[0], now);
      now = now + 1;
      if (frame == first) first_at = now;
      received = reassembler.add(frame, now);
    }
    const Received whole = received.value_or(Received{});
    EXPECT_EQ(Bytes(whole.body.begin(), whole.body.end()), body);
    EXPECT_EQ(whole.arrival.counter, first_at);
    EXPECT_EQ(whole.arrival.frame_bytes, first.size());
  }
}

TEST(Transport, ARepeatFillsGapsButNotAfterItsPatience) {
  const auto frames = split_message(MessageKind::record, Bytes(100, 1), 80);
  Reassembler reassembler;
  EXPECT_FALSE(reassembler.add(frames[1], Counter{0}));
  EXPECT_FALSE(reassembler.add(frames[0], Counter{4 * kSecond}));
  EXPECT_TRUE(reassembler.add(frames[1], Counter{5 * kSecond}));
}

TEST(Transport, RefusesAChangedFragmentAndAShortFirstOne) {
  auto frames = split_message(MessageKind::beacon, Bytes(100, 1), 80);
  Reassembler reassembler;
  reassembler.add(ByteView(frames[0]).first(70), Counter{0});
  EXPECT_EQ(reassembler.held_bytes(), 0U);
  frames[0].back() = 2;
  reassembler.add(frames[0], Counter{0});
  EXPECT_FALSE(reassembler.add(frames[1], Counter{0}));
}

TEST(Transport, AFloodOfUnfinishedMessagesIsBounded) {
  Random random(2);
  Reassembler reassembler;
  for (int i = 0; i < 200; ++i) {
    reassembler.add(split_message(MessageKind::record, noise(random, 40'000), 30'000)[0], Counter{0});
    ASSERT_LE(reassembler.held_bytes(), Reassembler::kMaxHeldBytes + kOldMaxMessageBytes);
  }
}

}  // namespace
}  // namespace meshtime
