// Each kind of fault, at each read, write and sync in turn: of a new store, a rollback, an upgrade and a
// salvage.
#include <gmock/gmock.h>

#include "host/store/store.h"
#include "host/store/test_trial.h"

namespace meshtime {
namespace {

using enum Fault;

const KeyRange everything{{}, {0xFF}, 1000};

/// Leaves the files of a commit that the power cut just as it had ruined the pages that it changes.
void cut_a_commit(const TestFolder& image) {
  const TestFolder folder;
  Store store(folder.path, {});
  std::vector<DiskRequest> requests{{.puts = {{{'a'}, Bytes(900, 1)}}}, {.puts = {{{'b'}, Bytes(9000, 2)}}}};
  store.apply({requests.data(), 1});
  const DiskHook cut([&](const DiskCall& call) {
    if (call.kind == DiskCall::Kind::sync && call.file().filename() == kStoreFile) {
      std::filesystem::copy(folder.path, image.path);
      image.write(kStoreFile, std::string(folder.read(kStoreFile).size(), 'x'));
    }
    return call.run();
  });
  store.apply({&requests[1], 1});
}

/// Makes the files to start from, and returns what they have held.
std::vector<MemoryRows> prepare(const std::string& start, const TestFolder& folder) {
  std::vector<MemoryRows> history(2);
  if (start == "new") return history;
  if (start == "half done") {
    cut_a_commit(folder);
    return {{}, {{"a", Bytes(900, 1)}}};
  }
  const std::string sample = start == "damaged" ? "killed-0.2" : start;
  std::filesystem::copy(MESHTIME_SOURCE_DIR "/src/host/store/samples/" + sample, folder.path);
  std::vector<Bytes> damaged;
  Database folded(folder.path / kStoreFile, Database::Access::read);
  apply_request(history[0], {.puts = folded.read(everything, damaged)});
  apply_request(history[1], {.puts = StoreView(folder.path).read(everything)});
  if (start == "damaged") folder.write(kStoreFile, folder.read(kStoreFile).replace(0, 100, 100, 'x'));
  return history;
}

/// Visits the outcome of the fault at every call.
void strike_everywhere(const std::string& start, Fault fault,
                       const std::function<void(const Outcome&)>& check) {
  const TestFolder first;
  const std::vector<MemoryRows> history = prepare(start, first);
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
  for (const Fault fault :
       {read_fails, two_reads_fail, reads_fail_for_a_while, read_flips_a_bit, read_gives_zeros, write_fails,
        write_stops_halfway, write_flips_a_bit, sync_fails}) {
    strike_everywhere(GetParam(), fault,
                      [](const Outcome& outcome) { EXPECT_EQ(outcome.lost + outcome.stale, 0); });
  }
}

TEST_P(EveryFault, WhatADiskDropsBehindItsWordIsTold) {
  for (const Fault fault : {sync_is_lost, write_is_lost, write_is_garbled}) {
    strike_everywhere(GetParam(), fault,
                      [](const Outcome& outcome) { EXPECT_TRUE(outcome.lost == 0 || outcome.told); });
  }
}

INSTANTIATE_TEST_SUITE_P(Store, EveryFault,
                         testing::Values("new", "half done", "killed-0.1", "killed-0.2", "damaged"));

}  // namespace
}  // namespace meshtime
