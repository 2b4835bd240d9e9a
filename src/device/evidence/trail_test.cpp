#include "device/evidence/trail.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

/// Of a device with eight neighbours whose counters are up to 100 ppm from its own.
std::vector<Trail> some_trails(Random& random, std::int64_t count) {
  std::vector<Trail> trails;
  for (std::int64_t each = 0; each < count; ++each) {
    const std::int64_t round = 90'000'000 + each;
    const Counter at{86'400 * kSecond + each * (kTrailGap + 700'000) + random.below(20'000)};
    const MeshTime time{round * kTrailGap + random.below(10'000)};
    const Interval<MeshTime> around{time - 90'000 - random.below(20'000),
                                    time + 90'000 + random.below(20'000)};
    trails.push_back({{Status::synchronized,
                       Reason::none,
                       at,
                       7,
                       {1},
                       time,
                       around,
                       true,
                       {9, 8},
                       around,
                       Interval<TrueTime>{{around.earliest.ns}, {around.latest.ns}}},
                      {9, 8},
                      round});
    for (DeviceId device = 0; device < 8; ++device) {
      const Nanos theirs = at.ns + device * (kSecond + each * 250'000) + random.below(10'000);
      trails.back().links.push_back({{3000 + device, ~BootId{device}},
                                     theirs,
                                     {at.ns - random.below(8'000), at.ns + random.below(8'000)}});
    }
  }
  return trails;
}

Bytes joined(const std::vector<Trail>& trails) {
  std::vector<Bytes> bodies(trails.size());
  std::transform(trails.begin(), trails.end(), bodies.begin(), encode_trail);
  return join_trails(bodies);
}

TEST(Trail, JoinedTrailsAreSmallAndOnlyALittleWider) {
  Random random(1);
  const std::vector<Trail> trails = some_trails(random, 16);
  EXPECT_LT(joined(trails).size(), 16U * 70);
  const std::vector<Trail> read = decode_trails(joined(trails));
  ASSERT_EQ(read.size(), trails.size());
  for (std::size_t each = 0; each < read.size(); ++each) {
    const Answer& said = trails[each].answer;
    const Answer& kept = read[each].answer;
    EXPECT_EQ(std::tie(kept.counter, kept.boot, kept.era, kept.group, read[each].round),
              std::tie(said.counter, said.boot, said.era, said.group, trails[each].round));
    const auto interval = kept.interval.value_or(Interval<MeshTime>{});
    EXPECT_EQ(interval.hull(said.interval.value_or(Interval<MeshTime>{})), interval);
    EXPECT_LT(interval.width(), said.interval.value_or(interval).width() + 2 * kMicrosecond);
    for (std::size_t link = 0; link < 8; ++link) {
      const TrailLink& before = trails[each].links[link];
      const TrailLink& after = read[each].links.at(link);
      const Nanos moved = after.theirs - before.theirs;
      EXPECT_EQ(after.neighbour, before.neighbour);
      EXPECT_EQ(after.when.hull({before.when.earliest + moved, before.when.latest + moved}), after.when);
      EXPECT_LT(after.when.width(), before.when.width() + kMicrosecond);
    }
  }
}

// Archives keep these bytes. Another result needs another version.
TEST(Trail, ANoteIsWrittenAsItWasAndReadsBackToTheSameBytes) {
  Random random(3);
  std::vector<Trail> trails = some_trails(random, 3);
  for (Trail& trail : trails) trail.links.resize(2);
  trails[1].pulse = {trails[1].answer.counter.ns - 5,
                     {trails[1].round * kTrailGap, trails[1].round * kTrailGap + 900}};
  const Bytes note = joined(trails);
  const std::string rest =
      "80aaea55c4c2f89492a527b301fe025eb301fe02b301"
      "fe020200b817ffffffffffffffff08356e01b917fffffffffffffffe80897a435cbe0102fee093829501"
      "0a0d5c0a0d0a0d090008020005080101800416153e00a672051a5b051a051a0200040907010b262b";
  EXPECT_EQ(to_hex(note), "03000000000000000701037e00000000000000090000000000000008" + rest);
  const Bytes of_version_2 = from_hex("02000000000000000701037e0000000000000009" + rest).value_or(Bytes{});
  EXPECT_EQ(to_hex(joined(decode_trails(of_version_2))),
            "03000000000000000701037e00000000000000090000000000000000" + rest);
  EXPECT_EQ(joined(decode_trails(note)), note);
}

TEST(Trail, WhateverCanBeReadLosesNothingByBeingWrittenAgain) {
  Random random(4);
  const Bytes body = joined(some_trails(random, 2));
  int readable = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    Bytes altered = body;
    for (std::int64_t bytes = 0; bytes <= trial % 3; ++bytes)
      altered[1 + random.next() % (body.size() - 1)] = static_cast<std::uint8_t>(random.next());
    const std::vector<Trail> read = decode_trails(altered);
    const std::vector<Trail> again = decode_trails(joined(read));
    readable += read.empty() ? 0 : 1;
    ASSERT_EQ(again.size(), read.size()) << trial;
    for (std::size_t each = 0; each < read.size(); ++each) {
      ASSERT_EQ(again[each].answer, read[each].answer) << trial;
      ASSERT_TRUE(std::ranges::equal(again[each].links, read[each].links, [](const auto& a, const auto& b) {
        return std::tie(a.neighbour, a.theirs, a.when) == std::tie(b.neighbour, b.theirs, b.when);
      })) << trial;
    }
  }
  EXPECT_GT(readable, 2'000);
}

TEST(Trail, ACutNoteGivesNothing) {
  Random random(2);
  const Bytes body = joined(some_trails(random, 3));
  for (std::size_t size = 0; size < body.size(); ++size)
    EXPECT_TRUE(decode_trails(ByteView(body).first(size)).empty());
}

}  // namespace
}  // namespace meshtime
