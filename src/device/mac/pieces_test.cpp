// Pieces that the air reorders, repeats or changes, and a flood of them.
#include <gmock/gmock.h>

#include "common/base/random.h"
#include "device/mac/inbox.h"

namespace meshtime {
namespace {

Bytes noise(Random& random, std::size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

class Pieces : public testing::Test {
 protected:
  static PieceFrame piece_of(const Bytes& body, std::size_t size, std::size_t index,
                             std::uint8_t serial = 0) {
    const ByteView rest = ByteView(body).subspan(index * size);
    return {.from = 1,
            .to = 0,
            .serial = serial,
            .index = index,
            .last = rest.size() <= size,
            .bytes = rest.first(std::min(size, rest.size()))};
  }

  /// Returns how many pieces the answer says are held.
  std::size_t take(const PieceFrame& piece) {
    Station* sender = table_.admit(piece.from, Precedence{}, now_);
    if (sender == nullptr) return 0;
    Inbox::Taken taken = inbox_.take(piece, *sender, table_, now_);
    if (taken.message) messages_.push_back(std::move(*taken.message));
    return taken.answer.value_or(AnswerFrame{}).held;
  }

  std::size_t held_bytes() {
    std::size_t bytes = 0;
    for (const Station& station : table_.all()) {
      for (const Inbound& inbound : station.inbound) bytes += inbound.size();
    }
    return bytes;
  }

  MacContext context_{0, 0, {}};
  NeighbourTable table_{context_};
  Inbox inbox_{context_, false};
  Uptime now_;
  std::vector<Bytes> messages_;
  Random random_{1};
};

TEST_F(Pieces, AMessageComesOnceAndWholeHoweverTheyAreReorderedAndRepeated) {
  for (std::size_t round = 0; round < 300; ++round) {
    const Bytes body = noise(random_, round == 0 ? kMaxMessageBytes : 1 + random_.next() % 4000);
    const std::size_t size = 70 + random_.next() % (1 + round * 3);
    const std::size_t count = (body.size() + size - 1) / size;
    const auto serial = static_cast<std::uint8_t>(round % kSerials);
    messages_.clear();
    for (std::size_t held = 0; held < count;) {
      take(piece_of(body, size, random_.next() % count, serial));
      const std::size_t next = take(piece_of(body, size, held, serial));
      ASSERT_GT(next, std::exchange(held, next));
    }
    for (std::size_t index = 0; index < count; ++index) take(piece_of(body, size, index, serial));
    ASSERT_THAT(messages_, testing::ElementsAre(body)) << round;
  }
}

TEST_F(Pieces, AChangedRepeatDoesNotReplaceWhatIsHeld) {
  const Bytes body = noise(random_, 300);
  const Bytes changed = noise(random_, 300);
  for (std::size_t index = 0; index < 3; ++index) {
    take(piece_of(body, 100, index));
    take(piece_of(changed, 100, index));
  }
  EXPECT_THAT(messages_, testing::ElementsAre(body));
}

TEST_F(Pieces, ThoseOfTwoMessagesAreNeverJoined) {
  const Bytes first = noise(random_, 200);
  const Bytes second = noise(random_, 200);
  take(piece_of(first, 100, 0, 1));
  EXPECT_EQ(take(piece_of(second, 100, 1, 2)), 0U);
  take(piece_of(first, 100, 0, 3));
  now_ = now_ + 2 * context_.pace.silence;
  EXPECT_EQ(take(piece_of(second, 100, 1, 3)), 0U) << "its serial has come round again";
  EXPECT_THAT(messages_, testing::IsEmpty());
}

TEST_F(Pieces, ThoseAheadOfAGapCountAgainstTheLimit) {
  const Bytes body = noise(random_, kMaxMessageBytes);
  for (DeviceId from = 1; from < 40; ++from) {
    for (std::size_t index = 1; index <= kPiecesAhead; ++index) {
      PieceFrame piece = piece_of(body, 1000, index);
      piece.from = from;
      ASSERT_EQ(take(piece), 0U);
      ASSERT_LE(held_bytes(), Inbox::kMaxHeldBytes);
    }
  }
  EXPECT_GT(held_bytes(), kMaxMessageBytes);
}

TEST_F(Pieces, AFloodOfUnfinishedMessagesIsBounded) {
  const Bytes body = noise(random_, kMaxMessageBytes);
  std::size_t most = 0;
  for (int message = 0; message < 400; ++message) {
    const auto from = static_cast<DeviceId>(1 + random_.below(200));
    const auto priority = static_cast<Priority>(random_.next() % kPriorities);
    const bool for_all = random_.below(2) == 0;
    for (std::size_t index = 0; (index + 1) * 1000 < body.size(); ++index) {
      PieceFrame piece = piece_of(body, 1000, index);
      piece.from = from;
      piece.priority = priority;
      if (for_all) piece.to.reset();
      take(piece);
      most = std::max(most, held_bytes());
    }
  }
  EXPECT_GT(most, kMaxMessageBytes);
  EXPECT_LE(most, Inbox::kMaxHeldBytes);
}

}  // namespace
}  // namespace meshtime
