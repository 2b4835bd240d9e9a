#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/wire/beacon_layout.h"
#include "device/wire/beacon_reader.h"
#include "device/wire/beacon_writer.h"
#include "device/wire/bits.h"
#include "device/wire/test_beacon.h"

namespace meshtime {
namespace {

constexpr BeaconFormat kSmallFrames{.frame_bytes = 115};

/// Device 0, reading one sender.
struct Receiver {
  Opened open(ByteView body, const Beacon& sent) {
    const Echo& echo = sent.echoes.at(0);
    const auto outline = outline_of(body, 0, {});
    const Knowledge knowledge{
        0, key, echo.sequence, name, echo.received + guess_error, held ? &*held : nullptr, {guess}};
    Reference reference;
    const Opened opened =
        outline ? open_beacon(body, *outline, knowledge, {}, ed25519(), beacon, reference) : Opened::unproven;
    if (opened == Opened::sound) held = reference;
    return opened;
  }

  SharedKey key{};
  std::uint64_t name = test_beacon(0, 0, 0).echoes[0].name;
  Nanos guess_error = 0;
  std::optional<Reference> held;
  Reference::Part guess;
  Beacon beacon;
};

Bytes sealed(Beacon beacon) { return BeaconWriter({}).seal(beacon, ed25519()); }

/// The usual beacon: one datum's four rulers, each 300 us wide, and a short echo for each of eight
/// neighbours.
Beacon usual(std::uint64_t sequence, std::uint64_t holds) {
  const Nanos at = static_cast<Nanos>(sequence) * (kSecond + 20'000);
  Beacon beacon = test_beacon(3999, sequence, at);
  Claim& claim = beacon.claim;
  claim.former.reset();
  claim.truth.reset();
  Nanos middle = at + drift(at, 80 * kPpm);
  for (auto& ruler : claim.followed->rulers) {
    middle += 1000 * kSecond;
    ruler = RulerClaim{{middle - 150'000, middle + 150'000 + middle % 999}, (middle >> kOriginShift) - 20};
  }
  beacon.sent = {at};
  beacon.depth = 700;
  beacon.leans.datum = 3000;
  beacon.payload.assign(12, 1);
  beacon.echoes.resize(8, beacon.echoes[1]);
  for (Echo& echo : beacon.echoes) {
    echo.is_short = true;
    echo.holds = holds;
  }
  return beacon;
}

TEST(Bits, NumbersOfEverySizeComeBack) {
  Random random(1);
  for (int n = 0; n < 5000; ++n) {
    const std::int64_t value =
        (random.below(std::int64_t{1} << 61U) >> random.below(62)) * (n % 2 == 0 ? 1 : -1);
    const auto order = static_cast<unsigned>(random.below(24));
    const std::int64_t miss = random.below(1 << 20) - (1 << 19);
    BitWriter out;
    out.integer(value, order);
    out.bits(static_cast<std::uint64_t>(value), bits_to_bridge(miss));
    const Bytes bytes = out.take();
    BitReader in(bytes);
    ASSERT_EQ(in.integer(order), value);
    ASSERT_EQ(nearest_with(in.bits(bits_to_bridge(miss)), bits_to_bridge(miss), value - miss), value);
    in.bits(8);
    ASSERT_FALSE(in.ok());
  }
}

TEST(Beacon, ComesBackWhole) {
  Beacon sent = test_beacon(2, 777, 9 * kSecond);
  sent.timing = {.slot = 5, .phase = 64 * kMillisecond, .in_turn = false};
  sent.busy = 0x8001;
  sent.ousted = 12;
  sent.leans = {-32, 4800};
  const Bytes body = sealed(sent);
  Receiver receiver;
  ASSERT_EQ(receiver.open(body, sent), Opened::sound);
  Beacon got = receiver.beacon;
  EXPECT_EQ(got.claim.find(7, 1), nullptr);
  ASSERT_NE(got.claim.find(7, 2), nullptr);
  EXPECT_EQ(got.claim.find(7, 2)->bounds, (Interval<Nanos>{-41 * kSecond - 512, -41 * kSecond + 512}));
  EXPECT_EQ(got.echoes.at(0).received, sent.echoes[0].received);
  got.echoes = sent.echoes;
  EXPECT_EQ(sealed(got), body);
}

TEST(Beacon, GainsComeBackAndNoRoundingTightensAMovedEdge) {
  Random random(1);
  BeaconWriter writer(kSmallFrames);
  Receiver receiver;
  std::uint64_t holds = 0;
  for (std::uint64_t sequence = 1; sequence < 2000; ++sequence) {
    Beacon sent = usual(sequence, holds);
    sent.echoes[0] = {.sequence = sequence, .name = receiver.name, .received = sent.claim.at, .holds = holds};
    sent.claim.at += random.below(kTimeUnit);
    sent.claim.ahead = random.below(2000) * kAheadUnit;
    for (auto& ruler : sent.claim.followed->rulers)
      ruler->gain = static_cast<std::int16_t>(random.below(8) == 0 ? random.below(401) - 200 : 7);
    const Claim claim = sent.claim;
    const Bytes body = writer.seal(sent, ed25519());
    if (random.below(3) == 0) continue;
    ASSERT_EQ(receiver.open(body, sent), Opened::sound) << sequence;
    holds = sequence;
    const Claim& got = receiver.beacon.claim;
    ASSERT_EQ(got.ahead, claim.ahead);
    for (std::size_t r = 0; r < kMaxMembers; ++r) {
      ASSERT_EQ(got.find(7, r)->gain, claim.find(7, r)->gain);
      ASSERT_TRUE(got.find(7, r)->moved(claim.leaves() - got.at).holds(claim.find(7, r)->moved(claim.ahead)));
    }
  }
}

TEST(Beacon, NobodyElseCanMakeOneAttemptPassForALater) {
  Beacon sent = test_beacon(2, 777, 9 * kSecond);
  sent.attempt = 0;
  BeaconWriter writer({});
  Bytes first = writer.seal(sent, ed25519());
  EXPECT_FALSE(writer.reseal(0, ed25519()));
  for (const auto attempt : {std::optional<std::uint8_t>(2), {1}, {}}) {
    const Bytes body = writer.reseal(attempt, ed25519()).value_or(SealedTurn{}).body;
    Receiver receiver;
    ASSERT_EQ(receiver.open(body, sent), Opened::sound);
    EXPECT_EQ(receiver.beacon.attempt, attempt);
    EXPECT_EQ(body.size(), first.size());
  }
  overwrite_bits(first, outline_of(first, 0, {}).value_or(Outline{}).content_bit, 1, layout::kAttemptBits);
  EXPECT_EQ(Receiver().open(first, sent), Opened::unproven);
}

TEST(Beacon, AFieldOfALaterReleaseIsAuthenticatedAndPassedOver) {
  for (std::uint8_t size = 0; size < 20; ++size) {
    Beacon sent = test_beacon(2, 777, 9 * kSecond);
    sent.extras = {{static_cast<BeaconExtra::Kind>(1 + 9 * size), Bytes(size, 0xFF)}, {.body = {1, 2}}};
    Bytes body = sealed(sent);
    Receiver receiver;
    ASSERT_EQ(receiver.open(body, sent), Opened::sound);
    EXPECT_EQ(receiver.beacon.payload, sent.payload);
    EXPECT_EQ(receiver.beacon.extras.at(1).body, (Bytes{1, 2}));
    body[outline_of(body, 0, {}).value_or(Outline{}).mac_byte - 2] ^= 1U;
    EXPECT_EQ(Receiver().open(body, sent), Opened::unproven);
  }
}

TEST(Beacon, ASequelOpensOnlyItsOwnTurnForThoseThatItLeftOut) {
  // The longer payloads leave the turn no echo at all, and then cost it claims.
  for (const std::size_t payload : {0U, 20U, 36U}) {
    constexpr BeaconFormat kFormat{.frame_bytes = 120, .sequels = true};
    Beacon sent = test_beacon(2, 777, 9 * kSecond);
    sent.payload.assign(payload, 1);
    std::swap(sent.echoes.front(), sent.echoes.back());
    sent.echoes.back().pressing = true;
    const Echo echo = sent.echoes.back();
    BeaconWriter writer(kFormat);
    Bytes both = writer.seal(sent, ed25519());
    const std::size_t turn_bytes = both.size();
    const Bytes sequel = writer.take_sequel();
    both.insert(both.end(), sequel.begin(), sequel.end());
    ASSERT_LE(turn_bytes, kFormat.frame_bytes);

    const auto opens = [&](ByteView bytes) {
      const auto first = outline_of(bytes.first(turn_bytes), 0, kFormat);
      const auto second = outline_of(bytes.subspan(turn_bytes), 0, kFormat);
      Beacon got;
      Reference reference;
      return first && second &&
             open_beacon(bytes, with_sequel(*first, turn_bytes, *second), {0, {}, echo.sequence, echo.name},
                         kFormat, ed25519(), got, reference) == Opened::sound &&
             got.payload == sent.payload && got.timing.encores;
    };
    EXPECT_TRUE(opens(both)) << payload;
    for (std::size_t bit = 0; bit < 8 * (both.size() - 3 * layout::kLongMacBytes); ++bit) {
      Bytes changed = both;
      changed[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
      ASSERT_FALSE(opens(changed)) << bit;
    }
  }
}

TEST(Beacon, InTrafficVehiclesGetOnlyWhatFixedDevicesLeaveOfASequelsFrame) {
  constexpr BeaconFormat kFormat{.frame_bytes = 120, .sequels = true};
  constexpr DeviceId kFixed = 6;
  Beacon sent = test_beacon(2, 777, 9 * kSecond);
  sent.payload.assign(20, 1);
  sent.vehicles = 20;
  sent.echoes.resize(kFixed + 8, sent.echoes.front());
  for (DeviceId device = 0; device < sent.echoes.size(); ++device) {
    sent.echoes[device].device = 10 + device;
    sent.echoes[device].listens = device >= kFixed;
    sent.echoes[device].pressing = true;
  }
  BeaconWriter writer(kFormat);
  writer.seal(sent, ed25519());
  ASSERT_LT(writer.in_frame(), kFixed);
  EXPECT_TRUE(writer.sequel_presses());
  EXPECT_LT(writer.take_sequel().size(), kFormat.frame_bytes);
  EXPECT_GT(sent.echoes.size(), kFixed);
}

TEST(Beacon, ATipGoesOnlyAsFarAsItHoldsForEveryRuler) {
  Beacon sent = test_beacon(2, 777, 9 * kSecond);
  sent.named = {5, 3999};
  RulerClaims& rulers = sent.claim.followed->rulers;
  rulers[0]->tips = {Tip{700, 9}, Tip{700, 9}};
  rulers[2]->tips = {Tip{650, 9}, Tip{700, 10}};
  Receiver receiver;
  ASSERT_EQ(receiver.open(sealed(sent), sent), Opened::sound);
  EXPECT_EQ(receiver.beacon.named, sent.named);
  const Tips tips = receiver.beacon.claim.find(7, 0)->tips;
  EXPECT_EQ(tips[0].tighter_by, 640U);
  EXPECT_EQ(tips[0].source, 9);
  EXPECT_EQ(tips[1].tighter_by, 0U);
}

TEST(Beacon, RoundingNeverTightensABound) {
  for (Nanos odd = 0; odd < 3 * kTimeUnit; ++odd) {
    Beacon sent = test_beacon(2, 5, kSecond + odd / 2);
    const Claim& claim = sent.claim;
    sent.echoes[0].received = kSecond + odd;
    sent.sent[1] = -odd;
    Receiver receiver;
    ASSERT_EQ(receiver.open(sealed(sent), sent), Opened::sound);
    const Beacon& got = receiver.beacon;
    EXPECT_GE(got.echoes[0].received, kSecond + odd);
    EXPECT_LE(got.sent[1].value_or(1), -odd);
    // The claim is now about an instant a little earlier, when the ruler was behind by about as much.
    const Nanos earlier = claim.at - got.claim.at;
    const Interval<Nanos> told = got.claim.find(7, 0)->bounds;
    EXPECT_GE(earlier, 0);
    EXPECT_LE(told.earliest, claim.find(7, 0)->bounds.earliest - earlier - drift(earlier, 400 * kPpm));
    EXPECT_GE(told.latest, claim.find(7, 0)->bounds.latest);
    EXPECT_LT(told.width(), 1024 + 4 * kTimeUnit);
  }
}

TEST(Beacon, TheUsualOneServesEightNeighboursInOneSmallFrameWhicheverEarlierOnesWereLost) {
  for (std::uint64_t last_opened = 1; last_opened < 8; ++last_opened) {
    BeaconWriter writer(kSmallFrames);
    Receiver receiver{.guess_error = 500 * kMicrosecond};
    for (std::uint64_t sequence = 1; sequence <= 8; ++sequence) {
      Beacon sent = usual(sequence, sequence == 1 ? 0 : 1);
      const Bytes body = writer.seal(sent, ed25519());
      if (sequence > last_opened && sequence < 8) continue;
      ASSERT_EQ(receiver.open(body, sent), Opened::sound);
      EXPECT_LE(body.size(), kSmallFrames.frame_bytes);
      EXPECT_TRUE(sequence == 1 || sent.echoes.size() == 8);
      EXPECT_TRUE(receiver.beacon.claim.find(7, 3)->bounds.contains(sent.claim.find(7, 3)->bounds.latest));
    }
  }
}

TEST(Beacon, NewsTakesThePlaceOfTheLastEchoesAndALongPayloadTakesSeveralFrames) {
  for (const std::size_t payload : {47U, 300U}) {
    BeaconWriter writer(kSmallFrames);
    Beacon sent = usual(1, 0);
    writer.seal(sent, ed25519());
    sent = usual(2, 1);
    sent.payload.assign(payload, 2);
    const Bytes body = writer.seal(sent, ed25519());
    const bool in_pieces = body.size() > kSmallFrames.frame_bytes;
    EXPECT_EQ(in_pieces, payload == 300);
    EXPECT_EQ(sent.echoes.size(), in_pieces ? 8U : 5U);
  }
}

TEST(Beacon, AWrongGuessOfAnythingLeftOutFailsTheMac) {
  BeaconWriter writer({});
  Beacon sent = usual(1, 0);
  Receiver knowing;
  ASSERT_EQ(knowing.open(writer.seal(sent, ed25519()), sent), Opened::sound);
  sent = usual(2, 1);
  const Bytes body = writer.seal(sent, ed25519());
  std::vector<Receiver> wrong(11, knowing);
  wrong[0].guess_error = kMillisecond;
  wrong[1].name += 1;
  wrong[2].key[15] = 1;
  wrong[3].held.reset();
  wrong[4].held->boot += 1;
  wrong[5].held->sequence += 256;
  wrong[6].held->at += kSecond;
  wrong[7].held->parts[0].subject.high += 1;
  wrong[10].held->parts[0].subject.low += 1;
  wrong[8].held->parts[0].middles[2] += kSecond;
  wrong[9].held->payload[3] += 1;
  for (Receiver& receiver : wrong) EXPECT_EQ(receiver.open(body, sent), Opened::unproven);
  EXPECT_EQ(knowing.open(body, sent), Opened::sound);
}

TEST(Beacon, ANewGroupIsReadByThoseWhoKnowItRoughlyAndHidesNothingElseFromTheRest) {
  BeaconWriter writer(kSmallFrames);
  Beacon sent = usual(1, 0);
  Receiver stranger;
  ASSERT_EQ(stranger.open(writer.seal(sent, ed25519()), sent), Opened::sound);
  sent = usual(2, 1);
  sent.claim.former = sent.claim.followed;
  sent.claim.followed->group = {8, 1};
  for (auto& ruler : sent.claim.followed->rulers)
    ruler->bounds = {ruler->bounds.earliest + 77 * kSecond, ruler->bounds.latest + 77 * kSecond};
  const Bytes body = writer.seal(sent, ed25519());
  EXPECT_GE(sent.echoes.size(), 4U);

  Receiver follower = stranger;
  follower.guess = writer.claimed().parts[0];
  for (std::int64_t& middle : follower.guess.middles) middle += kMillisecond / kTimeUnit;
  Receiver far_off = follower;
  far_off.guess.middles[2] += kSecond / kTimeUnit;
  Receiver rival = follower;
  rival.guess.subject.low += 1;
  ASSERT_EQ(follower.open(body, sent), Opened::sound);
  ASSERT_NE(follower.beacon.claim.find({8, 1}, 2), nullptr);
  EXPECT_TRUE(
      follower.beacon.claim.find({8, 1}, 2)->bounds.contains(sent.claim.find({8, 1}, 2)->bounds.latest));
  for (Receiver* receiver : {&stranger, &far_off, &rival}) {
    ASSERT_EQ(receiver->open(body, sent), Opened::sound);
    EXPECT_FALSE(receiver->beacon.claim.followed);
    EXPECT_NE(receiver->beacon.claim.find(7, 2), nullptr);
  }
}

// Otherwise a founder could search beforehand for two groups of which one passes for the other.
TEST(Beacon, TheCheckOnANewGroupChangesWithItsSendersNonce) {
  const auto sealed_with = [](std::uint64_t nonce, GroupId group) {
    BeaconWriter writer(kSmallFrames);
    Beacon sent = usual(1, 0);
    writer.seal(sent, ed25519());
    sent = usual(2, 1);
    sent.claim.followed->group = group;
    sent.nonce = nonce;
    return writer.seal(sent, ed25519());
  };
  ASSERT_EQ(sealed_with(1, 7), sealed_with(2, 7));
  EXPECT_NE(sealed_with(1, 8), sealed_with(2, 8));
  using namespace layout;
  EXPECT_NE(low_bits(check_of({8}, 1, 0, ed25519()), kCheckBits),
            low_bits(check_of({8}, 2, 0, ed25519()), kCheckBits));
}

// Were any of these `absurd`, a stranger could get a sound device flagged.
TEST(Beacon, ChangedCutOrLengthenedByAnotherIsUnproven) {
  Beacon sent = test_beacon(2, 5, 9 * kSecond);
  sent.echoes.resize(1);
  const Bytes body = sealed(sent);
  Receiver receiver;
  for (std::size_t bit = 0; bit < 8 * body.size(); ++bit) {
    Bytes changed = body;
    changed[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
    EXPECT_EQ(receiver.open(changed, sent), Opened::unproven) << bit;
    EXPECT_EQ(receiver.open(ByteView(body).first(bit / 8), sent), Opened::unproven) << bit;
  }
  Bytes longer = body;
  longer.push_back(0);
  EXPECT_EQ(receiver.open(longer, sent), Opened::unproven);
}

TEST(Beacon, AuthenticWithAFieldOutOfRangeIsAbsurd) {
  Beacon sent = test_beacon(2, 5, 0);
  sent.depth = kUnknownDepth + 1;
  EXPECT_EQ(Receiver().open(sealed(sent), sent), Opened::absurd);
}

}  // namespace
}  // namespace meshtime
