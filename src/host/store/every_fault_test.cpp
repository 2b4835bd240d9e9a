// Each kind of fault, at each read, write and sync in turn: of a new store, an upgrade and a salvage.
#include <gmock/gmock.h>

#include "host/store/store.h"
#include "host/store/test_trial.h"

namespace meshtime {
namespace {

using enum Fault;

/// Visits the outcome of the fault at every call. `start` is a sample, or "new", or "damaged".
void strike_everywhere(const std::string& start, Fault fault,
                       const std::function<void(const Outcome&)>& check) {
  const TestFolder first;
  if (start != "new")
    std::filesystem::copy(
        MESHTIME_SOURCE_DIR "/src/host/store/samples/" + (start == "damaged" ? "killed-0.2" : start),
        first.path);
  std::vector<MemoryRows> history(2);
  const KeyRange everything{{}, {0xFF}, 1000};
  if (start != "new") {
    std::vector<Bytes> damaged;
    apply_request(
        history[0],
        {.puts = Database(first.path / kStoreFile, Database::Access::read).read(everything, damaged)});
    apply_request(history[1], {.puts = StoreView(first.path).read(everything)});
  }
  if (start == "damaged") first.write(kStoreFile, first.read(kStoreFile).replace(0, 100, 100, 'x'));
  for (int at = 0;; ++at) {
    const Outcome outcome = Trial<Store>(first.path, history, fault, at).run();
    if (!outcome.struck) {
      EXPECT_GT(at, 20);
      return;
    }
    SCOPED_TRACE(testing::Message() << "fault " << static_cast<int>(fault) << " at call " << at);
    EXPECT_EQ(outcome.wrong, 0);
    EXPECT_FALSE(outcome.stuck);
    check(outcome);
  }
}

class EveryFault : public testing::TestWithParam<std::string> {};

TEST_P(EveryFault, APowerCutLosesNothingAndLooksLikeNoDamage) {
  strike_everywhere(GetParam(), power_cut, [](const Outcome& outcome) {
    EXPECT_EQ(outcome.lost + outcome.stale, 0);
    EXPECT_TRUE(!outcome.told || GetParam() == "damaged");
  });
}

TEST_P(EveryFault, ACallThatFailsOrErrsLosesNothing) {
  for (const Fault fault : {read_fails, reads_fail_for_a_while, read_flips_a_bit, read_gives_zeros,
                            write_fails, write_stops_halfway, write_flips_a_bit, sync_fails}) {
    strike_everywhere(GetParam(), fault,
                      [](const Outcome& outcome) { EXPECT_EQ(outcome.lost + outcome.stale, 0); });
  }
}

TEST_P(EveryFault, WhatADiskDropsBehindItsWordIsToldUnlessItIsTheLastCommit) {
  for (const Fault fault : {sync_is_lost, write_is_lost, write_is_garbled}) {
    strike_everywhere(GetParam(), fault, [](const Outcome& outcome) {
      EXPECT_TRUE(outcome.lost == 0 || outcome.told || outcome.undone);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Store, EveryFault, testing::Values("new", "killed-0.1", "killed-0.2", "damaged"));

}  // namespace
}  // namespace meshtime
