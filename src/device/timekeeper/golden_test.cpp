// Records outlive releases, so evidence that was once written must always give the same answer.
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/evidence/trail.h"
#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

// One line of hexadecimal each: a trail, an answer in the form of a trail, and that answer's parts.
constexpr const char* kFile = MESHTIME_SOURCE_DIR "/src/device/timekeeper/golden/evidence-1.hex";
constexpr DeviceId kIssuer = 5;

void write_sample(TestRoom& room) {
  const auto whole = [&] { return room.nodes[kIssuer].keeper->evidence(room.counter(kIssuer)).size() > 3; };
  while (room.now < 100 * kSecond && !(room.answer(kIssuer).time && whole())) room.run(10 * kMillisecond);
  const Answer answer = room.answer(kIssuer);
  const Evidence evidence = room.nodes[kIssuer].keeper->evidence(answer.counter);
  room.run(2 * kTrailGap);
  std::ofstream out(kFile);
  out << to_hex(room.last_trail) << '\n' << to_hex(encode_trail({answer, answer.group})) << '\n';
  for (const SharedBytes& part : evidence) out << to_hex(*part) << '\n';
}

class Golden : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv("MESHTIME_WRITE_GOLDEN") != nullptr) write_sample(room);
    std::ifstream in(kFile);
    for (std::string line; std::getline(in, line);) lines.push_back(from_hex(line).value_or(Bytes{}));
    ASSERT_GE(lines.size(), 5U);
    answer = decode_trails(lines[1]).at(0).answer;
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

TEST_F(Golden, PartsAndTrailsAreWrittenAsTheyWere) {
  const Trail trail = decode_trails(lines[0]).at(0);
  EXPECT_EQ(trail.links.size(), 5U);
  for (std::size_t p = 0; p < parts.size(); ++p)
    EXPECT_EQ(std::visit([](const auto& part) { return encode_part(part); }, parts[p]->content),
              encoded_parts()[p]);
}

TEST_F(Golden, EvidenceProvesNothingForAnotherDeviceOrStartOrWithAPartTwice) {
  EXPECT_THROW((void)derive(kIssuer - 1, answer.boot), NotProven);
  EXPECT_THROW((void)derive(kIssuer, answer.boot + 1), NotProven);
  parts.push_back(parts[0]);
  EXPECT_THROW((void)derive(kIssuer, answer.boot), NotProven);
}

TEST_F(Golden, AWitnessCannotCountTwiceOrBeMadeToSayMore) {
  for (const PartPtr& part : parts) {
    const auto* stated = std::get_if<StatedFix>(&part->content);
    if (stated == nullptr || stated->fix.witnesses.empty()) continue;
    StatedFix twice = *stated;
    twice.fix.witnesses.push_back(twice.fix.witnesses.back());
    EXPECT_THROW(open_part(encode_part(twice), *room.roster), NotProven);
    StatedFix altered = *stated;
    altered.fix.witnesses[0].statement.claim.at += 1;
    EXPECT_THROW(open_part(encode_part(altered), *room.roster), NotProven);
  }
}

}  // namespace
}  // namespace meshtime
