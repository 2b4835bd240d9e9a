#include <gtest/gtest.h>

#include "device/join/door.h"
#include "device/join/newcomer.h"
#include "device/mac/frames.h"
#include "device/roster/test_mine.h"

namespace meshtime::join {
namespace {

class Doorstep : public testing::Test {
 protected:
  void restart_door() {
    ++sponsor.boot;
    const auto pass_on = [this](std::span<const PublicKey> keys) {
      passed_on += keys.size();
      return true;
    };
    door = std::make_unique<Door>(
        sponsor, clock,
        Door::Owner{[this](Nanos /*length*/, std::uint8_t /*channel*/) { return clock.now(); }, pass_on});
  }

  /// A frame in five is lost, and one in five comes twice.
  void run(Newcomer& newcomer, Nanos span) {
    for (const Counter end = now + span; now < end && !newcomer.roster();) {
      clock.read(now = now + 10 * kMillisecond);
      newcomer.on_timer(now);
      std::vector<OutgoingFrame> frames = std::exchange(newcomer.output().frames, {});
      door->on_timer(frames);
      if (floods)
        frames.push_back({encode(Knock{tag_of(mine.authority.public_key), made_up = sha256(made_up)})});
      for (const OutgoingFrame& frame : frames) {
        const ByteView body = ByteView(frame.bytes).subspan(1);
        pieces += std::holds_alternative<Piece>(decode(body)) ? 1U : 0U;
        for (std::int64_t copies = (random.below(5) + 2) / 3; copies > 0; --copies) {
          door->on_frame(body);
          newcomer.on_frame(frame.bytes, now);
        }
      }
    }
  }

  Newcomer arrive(const KeyPair& key) {
    restart_door();
    return {{key, mine.authority.public_key, mine.roster->rules()}, now};
  }

  TestMine mine{1'000, {.ratings = {.bit_rate = 0, .max_frame_bytes = 80}}};
  Identity sponsor{0, 1, test_key(0), mine.roster};
  Counter now;
  UptimeClock clock{now};
  std::unique_ptr<Door> door;
  Random random{1};
  bool floods = false;
  PublicKey made_up{};
  std::size_t passed_on = 0;
  std::size_t pieces = 0;
};

TEST_F(Doorstep, AFetchGoesOnWhereADeadSponsorLeftIt) {
  Newcomer newcomer = arrive(test_key(1));
  run(newcomer, 5 * kSecond);
  const std::size_t fetched = newcomer.progress().fetched;
  ASSERT_TRUE(fetched > 0 && !newcomer.roster());
  restart_door();
  for (int second = 0; second < 120; ++second) {
    run(newcomer, kSecond);
    ASSERT_GE(newcomer.progress().fetched, fetched);
  }
  ASSERT_TRUE(newcomer.roster());
  EXPECT_EQ(newcomer.roster()->head(), mine.roster->head());
}

TEST_F(Doorstep, OnlyTheHolderOfAKeyIsSentTheRoster) {
  Newcomer impostor = arrive({test_key(5'000).seed, test_key(1).public_key});
  run(impostor, 120 * kSecond);
  EXPECT_EQ(pieces, 0U);
}

TEST_F(Doorstep, ARosterIsRefusedOnceTwoOfItsDevicesHaveToldOfASuccessionThatItLacks) {
  const KeyPair key = test_key(1);
  const auto joins = [&](std::initializer_list<std::pair<DeviceId, DeviceId>> witnesses_and_keys) {
    Newcomer newcomer = arrive(key);
    for (const auto& [witness, signer] : witnesses_and_keys) {
      Succession said{witness, {1, 2, 3}};
      said.signature = ed25519().sign(test_key(signer), signed_bytes(said, key.public_key));
      EXPECT_LE(encode(said).size(), kMinFrameBytes);
      newcomer.on_frame(encode(said), now);
    }
    run(newcomer, 150 * kSecond);
    return newcomer.roster() != nullptr;
  };
  EXPECT_FALSE(joins({{2, 2}, {3, 3}}));
  EXPECT_TRUE(joins({{2, 2}, {3, 2}, {5'000, 5'000}})) << "one liar keeps it out";
}

TEST_F(Doorstep, AFloodIsRationedAndDoesNotHoldUpAnAdmittedKey) {
  floods = true;
  Newcomer admitted = arrive(test_key(1));
  Newcomer stranger = arrive(test_key(5'000));
  run(stranger, 100 * Lottery::kDrawsApart);
  EXPECT_NEAR(static_cast<double>(passed_on), 2 * 100, 2 * Lottery::kDrawsAtOnce);
  run(admitted, 5 * kSecond);
  EXPECT_GT(admitted.progress().fetched, 0U);
}

}  // namespace
}  // namespace meshtime::join
