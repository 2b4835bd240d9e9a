// Records outlive releases, so evidence that was once written must always give the same answer.
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/evidence/trail.h"
#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

// One line of hexadecimal each: a trail, an answer in the form of a trail, and that answer's parts.
constexpr const char* kFile = MESHTIME_SOURCE_DIR "/src/device/timekeeper/golden/evidence-1.hex";
constexpr DeviceId kIssuer = 5;

class Golden : public testing::Test {
 protected:
  void SetUp() override {
    std::ifstream in(kFile);
    for (std::string line; std::getline(in, line);) lines.push_back(from_hex(line).value_or(Bytes{}));
    ASSERT_GE(lines.size(), 5U);
    answer = decode_trails(lines[1]).at(0).answer;
    answer.era = room.roster->era().id();
    for (const Bytes& part : encoded_parts()) parts.push_back(open_part(part, *room.roster));
  }
  [[nodiscard]] std::span<const Bytes> encoded_parts() const { return std::span(lines).subspan(2); }
  [[nodiscard]] Answer derive(DeviceId device, BootId boot) const {
    Answer derived = derive_answer(parts, {device, boot, answer.counter, answer.time}, *room.roster);
    derived.reason = answer.reason;
    return derived;
  }

  TestRoom room{6, 3, 1};
  std::vector<Bytes> lines;
  Answer answer;
  std::vector<PartPtr> parts;
};

TEST_F(Golden, EvidenceGivesTheAnswerThatItOnceGave) {
  ASSERT_TRUE(answer.interval && answer.group_interval && answer.true_interval);
  EXPECT_EQ(derive(kIssuer, answer.boot), answer);
}

TEST_F(Golden, ATrailsLinksStillPlaceEachNeighbourAtItsInstant) {
  const Trail trail = decode_trails(lines[0]).at(0);
  ASSERT_EQ(trail.links.size(), 5U);
  std::set<DeviceId> neighbours;
  for (const TrailLink& link : trail.links) {
    neighbours.insert(link.neighbour.device);
    const auto when = link.crossing.value_or(Crossing{}).at(link.theirs, between_devices({}, false, false));
    EXPECT_LT(when.hull({trail.answer.counter.ns, trail.answer.counter.ns}).width(), 10 * kMicrosecond);
  }
  EXPECT_EQ(neighbours.size(), 5U);
}

TEST_F(Golden, EvidenceProvesNothingForAnotherDeviceOrStartOrWithAPartTwice) {
  EXPECT_THROW((void)derive(kIssuer - 1, answer.boot), NotProven);
  EXPECT_THROW((void)derive(kIssuer, answer.boot + 1), NotProven);
  parts.push_back(parts[0]);
  EXPECT_THROW((void)derive(kIssuer, answer.boot), NotProven);
}

TEST_F(Golden, AWitnessCannotBeMadeToSayMore) {
  int altered = 0;
  for (std::size_t p = 0; p < parts.size(); ++p) {
    const auto* stated = std::get_if<v1::StatedFix>(&parts[p]->content);
    if (stated == nullptr || stated->fix.witnesses.empty()) continue;
    Writer claim;
    v1::write(claim, stated->fix.witnesses[0].statement.claim);
    Bytes bytes = encoded_parts()[p];
    const auto found = std::search(bytes.begin(), bytes.end(), claim.view().begin(), claim.view().end());
    ASSERT_NE(found, bytes.end());
    found[std::ssize(claim.view()) - 2] ^= 1U;
    EXPECT_THROW(open_part(bytes, *room.roster), NotProven);
    ++altered;
  }
  EXPECT_GT(altered, 0);
}

}  // namespace
}  // namespace meshtime
