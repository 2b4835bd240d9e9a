// A keyed event is always logged, gets its first stamp if that is in reach, and is never falsely refused.
#include <gmock/gmock.h>

#include "device/log/keys/try_finder.h"
#include "device/log/store/retry_keys.h"
#include "device/log/test_collector.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

void expect_in_doubt(const StampResult& result) {
  EXPECT_TRUE(result.in_doubt) << result.id << result.error;
  EXPECT_THAT(result.error, HasSubstr("ask again"));
}

void expect_first_stamps(LogMesh& mesh, const std::vector<StampResult>& issued) {
  const std::vector<StampResult> again = mesh.stamp_batch(0, 0, static_cast<int>(issued.size()));
  for (std::size_t i = 0; i < issued.size(); ++i)
    ASSERT_EQ(again[i].record, issued[i].record) << i << again[i].error;
}

bool is_of(Table table, ByteView key) { return key[0] == static_cast<std::uint8_t>(table); }

StampResult ask(LogMesh& mesh, StampRequest request) {
  request.ticket = ++mesh.last_ticket;
  if (!request.boot) request.at = mesh.nodes[0].counter();
  mesh.nodes[0].log->stamp(request, mesh.nodes[0].now());
  return mesh.await(request.ticket);
}

EventName event_of(const StampResult& result) {
  const Record record = decode_record(result.record);
  const std::vector<KeyedStamp> keyed = keyed_stamps(record.entry);
  const auto own = std::ranges::find(keyed, record.id(), &KeyedStamp::id);
  return own == keyed.end() ? EventName{} : own->event;
}

bool is_marked(const StampResult& result) {
  const Record record = decode_record(result.record);
  return may_be_a_retry(record.entry, record.index);
}

/// Restarts device 0 on a sound, empty, old or damaged disk, with any of its neighbours out of reach.
/// True if it is an old one.
bool upset(LogMesh& mesh, Random& random, std::vector<TestDisk>& backups) {
  backups.push_back(mesh.nodes[0].disk);
  const Nanos fault = random.below(4);
  if (fault == 1) mesh.nodes[0].disk = {};
  if (fault == 2) mesh.nodes[0].disk = backups[random.next() % backups.size()];
  const Nanos away_in_three = random.below(4);
  for (LogMesh::Node& node : mesh.nodes) node.cut_off = node.device > 0 && random.below(3) < away_in_three;
  mesh.start(0);
  if (fault == 3)
    mesh.salvage(0, [&](ByteView key) { return is_of(Table::retries, key) && random.below(2) == 0; });
  return fault == 2;
}

void expect_a_true_try(const StampResult& result, const StampRequest& event) {
  EXPECT_EQ(event_of(result), event_name(event.retry_key.value_or(RetryKey{}), event.digest, event.label));
  if (!event.boot || (result.answer.boot == event.boot && result.answer.counter == event.at)) return;
  EXPECT_EQ(result.answer.reason, Reason::earlier_capture);
  EXPECT_FALSE(result.answer.time || result.answer.interval || result.answer.group_interval);
  for (const Receipt& receipt : result.receipts)
    EXPECT_FALSE(receipt.reading.interval || receipt.reading.age);
}

void try_at_random(std::uint64_t seed) {
  LogMesh mesh(6, seed);
  Random random(seed);
  std::vector<TestDisk> backups;
  std::vector<std::pair<StampRequest, std::vector<StampResult>>> events;
  bool was_put_back = false;
  for (int step = 0; step < 30; ++step) {
    was_put_back = (random.below(3) == 0 && upset(mesh, random, backups)) || was_put_back;
    const bool is_new = events.empty() || random.below(3) == 0;
    if (is_new) {
      const auto boot = random.below(2) == 0 ? std::optional(mesh.nodes[0].boot) : std::nullopt;
      events.push_back({{.at = mesh.nodes[0].counter(),
                         .retry_key = LogMesh::nth_key(step),
                         .boot = boot,
                         .at_call = !boot},
                        {}});
    }
    auto& [event, tries] = is_new ? events.back() : events[random.next() % events.size()];
    const bool is_in_reach = std::ranges::any_of(tries, [&](const StampResult& earlier) {
      return std::ranges::any_of(mesh.holders_of(earlier),
                                 [&](DeviceId one) { return !mesh.nodes[one].cut_off; });
    });
    // An old disk that lacks the only copy is the same as one that never saw the key.
    const bool left_a_sign =
        !tries.empty() && (!was_put_back || std::ranges::any_of(tries, [&](const StampResult& earlier) {
          return !mesh.holders_of(earlier).empty();
        }));
    const Nanos began = mesh.now;
    const StampResult result = ask(mesh, event);
    ASSERT_EQ(result.error, "") << step;
    EXPECT_LT(mesh.now - began, 14 * kSecond) << step;
    EXPECT_EQ(std::ranges::count(tries, result.record, &StampResult::record) > 0, is_in_reach) << step;
    expect_a_true_try(result, event);
    if (!is_in_reach && (left_a_sign || event.boot)) {
      EXPECT_EQ(is_marked(result), event.at_call) << step;
    }
    tries.push_back(result);
  }
}

TEST(RetryKey, IsLoggedPromptlyWithNoWrongTimeAndAgainOnlyIfNoTryIsInReach) {
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    try_at_random(seed);
  }
}

TEST(RetryKey, NeverPutsAStampWithThreeCopiesBackInDoubt) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(4);
    const StampResult issued = mesh.stamp_batch(0, 0, 1)[0];
    mesh.run(3 * kSecond);
    mesh.nodes[0].jammed = true;
    if (restarts) mesh.start(0);
    const StampResult again = mesh.stamp_batch(0, 0, 1)[0];
    EXPECT_EQ(again.error, "");
    EXPECT_EQ(again.record, issued.record);
    EXPECT_THAT(again.receipts, testing::UnorderedElementsAreArray(issued.receipts));
    EXPECT_EQ(again.copies, restarts ? 1 : 3);
    for (int attempt = 0; attempt < 2; ++attempt) expect_in_doubt(mesh.stamp_batch(0, 1, 1)[0]);
  }
}

TEST(RetryKey, WaitsForARestoreThatIsUnderWayButNotForOneThatIsCut) {
  for (const bool cut : {false, true}) {
    LogMesh mesh(4);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 200, true);
    mesh.wipe(0);
    while (mesh.report(0).restored < 2) mesh.run(kMillisecond);
    mesh.nodes[0].cut_off = cut;
    const StampResult again = mesh.stamp_batch(0, 150, 1)[0];
    ASSERT_EQ(again.error, "");
    EXPECT_EQ(again.id != issued[150].id, cut);
    EXPECT_EQ(event_of(again), event_of(issued[150]));
    mesh.nodes[0].cut_off = false;
    mesh.run(120 * kSecond);
    EXPECT_EQ(mesh.on_disk(0, issued), issued.size());
  }
}

TEST(RetryKey, IsHeldUpOnlyBrieflyByNeighboursThatAreHeardAndDoNotAnswer) {
  for (const bool is_empty : {false, true}) {
    LogMesh mesh(6);
    mesh.stamp_many(0, 1);
    mesh.nodes[1].jammed = mesh.nodes[2].jammed = true;
    is_empty ? mesh.wipe(0) : mesh.start(0);
    mesh.run(15 * kSecond);
    const Seq before = mesh.report(0).entries;
    mesh.stamp(0, RetryKey{1});
    mesh.run(kSecond);
    // They may be the holders of what it has lost.
    EXPECT_EQ(mesh.report(0).entries, before + (is_empty ? 0 : 1));
    mesh.run(41 * kSecond);
    EXPECT_EQ(mesh.report(0).entries, before + 1);
  }
}

TEST(RetryKey, WithAnotherLabelOrContentIsAnotherEventAlsoInARowOfVersion4) {
  for (const bool old_row : {false, true}) {
    LogMesh mesh(3);
    const StampRequest north{.retry_key = RetryKey{1}, .label = "north"};
    const StampResult first = ask(mesh, north);
    auto row = mesh.nodes[0].disk.rows.extract(memory_key(retry_row_key(event_of(first))));
    if (old_row) row.key() = memory_key(retry_row_key({1}));
    mesh.nodes[0].disk.rows.insert(std::move(row));
    const std::set<std::string> ids{
        "", first.id, ask(mesh, {.retry_key = RetryKey{1}, .label = "south"}).id,
        ask(mesh, {.retry_key = RetryKey{1}}).id,
        ask(mesh, {.digest = {1}, .retry_key = RetryKey{1}, .label = "north"}).id};
    EXPECT_EQ(ids.size(), 5U);
    EXPECT_EQ(ask(mesh, north).record, first.record);
  }
}

TEST(Refusal, IsNotGivenOnABackupUntilTheNeighboursHaveBeenHeard) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  const TestDisk old = mesh.nodes[0].disk;
  const std::string id = ask(mesh, {.retry_key = RetryKey{1}}).id;
  mesh.nodes[0].disk = old;
  mesh.nodes[0].cut_off = true;
  mesh.start(0);
  expect_in_doubt(ask(mesh, {.retry_key = RetryKey{1}, .boot = kOnlyLookUp}));
  mesh.nodes[0].cut_off = false;
  mesh.run(20 * kSecond);
  EXPECT_EQ(ask(mesh, {.retry_key = RetryKey{1}, .boot = kOnlyLookUp}).id, id);
  const StampResult unused = ask(mesh, {.retry_key = RetryKey{2}, .boot = kOnlyLookUp});
  EXPECT_TRUE(!unused.error.empty() && !unused.in_doubt) << unused.error;
}

TEST(RetryKey, EitherOfTwoFindsTheStampAndNeitherIsSignedTwice) {
  constexpr int kEvents = 100;
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  const auto ask = [&](int first, std::optional<int> second = {}) {
    auto& node = mesh.nodes[0];
    node.log->stamp({.ticket = ++mesh.last_ticket,
                     .at = node.counter(),
                     .retry_key = LogMesh::nth_key(first),
                     .second_key = second ? std::optional(LogMesh::nth_key(*second)) : std::nullopt},
                    node.now());
    return mesh.last_ticket;
  };
  for (int n = 0; n < kEvents; ++n) ask(n, kEvents + n);
  const std::uint64_t first = mesh.last_ticket + 1 - kEvents;
  expect_in_doubt(mesh.await(ask(900, kEvents)));
  const StampResult last = mesh.await(first + kEvents - 1);
  EXPECT_LE(keyed_stamps(decode_record(mesh.await(first + 1).record).entry).size(), kMaxStamps);
  EXPECT_EQ(mesh.await(ask(900, 2 * kEvents - 1)).id, last.id);
  mesh.wipe(0);
  for (const int key : {kEvents - 1, 2 * kEvents - 1}) EXPECT_EQ(mesh.await(ask(key)).id, last.id);
}

TEST(RetryKey, StampsOnceThoughItIsTheFirstOfOneRequestAndTheSecondOfAnother) {
  using Keys = std::pair<std::optional<RetryKey>, std::optional<RetryKey>>;
  const RetryKey a = LogMesh::nth_key(1);
  const RetryKey b = LogMesh::nth_key(2);
  for (const Keys& later : {Keys{b, {}}, Keys{b, a}, Keys{{}, b}, Keys{{}, a}}) {
    LogMesh mesh(3);
    mesh.stamp_many(0, 1, true);
    const auto ask = [&](const Keys& keys) {
      auto& node = mesh.nodes[0];
      node.log->stamp({.ticket = ++mesh.last_ticket,
                       .at = node.counter(),
                       .retry_key = keys.first,
                       .second_key = keys.second},
                      node.now());
      return mesh.last_ticket;
    };
    const std::uint64_t first = ask({a, b});
    const StampResult meanwhile = mesh.await(ask(later));
    const std::string id = mesh.await(first).id;
    ASSERT_NE(id, "");
    EXPECT_TRUE(meanwhile.in_doubt || meanwhile.id == id) << "stamped twice";
    EXPECT_EQ(mesh.await(ask(later)).id, id);
  }
}

/// The timekeeper saves its state, as it does once it has a time.
void save_states(LogMesh& mesh) {
  for (LogMesh::Node& node : mesh.nodes) {
    if (!node.log) continue;
    KeeperOutput output{.save = Bytes{1}};
    node.log->keep(
        output, [](bool) {}, node.now());
  }
  mesh.run(kSecond);
}

TEST(RetryKey, ADeviceThatIsAloneStampsAtOnceOnASoundDiskAndInTheEndOnADamagedOne) {
  LogMesh mesh(4);
  save_states(mesh);
  mesh.nodes[0].cut_off = true;
  mesh.start(0);
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].copies, 1);
  mesh.start(0);
  mesh.nodes[0].losses = 1;
  mesh.run(600 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 1);
}

/// Once the crowd has come, the first three are no longer its partners, unless it seeks them.
TEST(RetryKey, SeeksHoldersThatACrowdHasDisplaced) {
  for (const bool empty : {true, false}) {
    LogMesh mesh(24);
    mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b < 21; };
    mesh.run(700 * kSecond);
    mesh.stamp_many(0, 1);
    const TestDisk old = mesh.nodes[0].disk;
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    mesh.is_parted = [&](DeviceId a, DeviceId b) {
      return std::min(a, b) == 0 && a + b > 4 && !net::contains(mesh.nodes[0].air.sought, a + b);
    };
    mesh.run(40 * kSecond);
    mesh.nodes[0].disk = empty ? TestDisk() : old;
    mesh.start(0);
    mesh.run(30 * kSecond);
    expect_first_stamps(mesh, issued);
    EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
    mesh.run(30 * kSecond);
    EXPECT_THAT(mesh.nodes[0].air.sought, testing::IsEmpty());
  }
}

// It is slow to meet its holders, and does so only if it seeks them.
TEST(RetryKey, OfAParkedVehicleWithANewDiskWaitsForItsHolders) {
  LogMesh mesh(8, 1, {}, kMaxDevices, {0}, {.ratings = {.channels = 16}});
  mesh.survey();
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b < 6; };
  mesh.run(100 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  std::set<DeviceId> sought;
  mesh.is_parted = [&, met_at = mesh.now + 40 * kSecond](DeviceId a, DeviceId b) {
    sought.insert(mesh.nodes[0].air.sought.begin(), mesh.nodes[0].air.sought.end());
    return std::min(a, b) == 0 && a + b >= 6 && (mesh.now < met_at || !sought.contains(a + b));
  };
  mesh.wipe(0);
  mesh.run(20 * kSecond);
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, DoesNotWaitForThoseThatAVehicleHasLeftBehind) {
  LogMesh mesh(6, 1, {}, kMaxDevices, {1});
  DeviceId vehicle_is_at = 4;
  const auto place = [&](DeviceId device) { return (device == 1 ? vehicle_is_at : device) / 4; };
  mesh.is_parted = [&](DeviceId a, DeviceId b) { return place(a) != place(b); };
  mesh.run(1000 * kSecond);
  mesh.stamp_many(0, 1, true);
  mesh.stamp_many(1, 1);
  vehicle_is_at = 0;
  mesh.run(10 * kSecond);
  mesh.wipe(0);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].error, "");
}

TEST(RetryKey, DoesNotWaitForNeighboursThatWereReplacedBeforeTheDiskWasLost) {
  LogMesh mesh(8);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  for (const Receipt& receipt : issued[0].receipts) mesh.stop(receipt.holder);
  mesh.run(1000 * kSecond);
  mesh.wipe(0);
  expect_first_stamps(mesh, issued);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
}

TEST(RetryKey, TheDiskHearsThatALossIsNotedOnlyOnceThatIsWritten) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  LogMesh::Node& node = mesh.nodes[0];
  node.cut_off = node.full = true;
  mesh.start(0);
  node.losses = 1;
  mesh.run(40 * kSecond);
  EXPECT_EQ(node.losses_noted, 0U);
  node.full = false;
  mesh.run(40 * kSecond);
  EXPECT_EQ(node.losses_noted, 1U);
}

TEST(RetryKey, ANewOneDoesNotWaitOnASoundDiskNorForOneMissingNeighbour) {
  LogMesh mesh(30, 1, {}, 3);
  EXPECT_EQ(mesh.stamp_batch(10, 0, 1)[0].copies, 3) << "at the first start";
  mesh.stop(11);
  mesh.wipe(10);
  EXPECT_EQ(mesh.stamp_batch(10, 1, 1)[0].copies, 3);
  mesh.nodes[10].cut_off = true;
  mesh.start(10);
  EXPECT_EQ(mesh.stamp_batch(10, 2, 1)[0].copies, 1);
}

/// Device 0 starts on an empty disk, and these disks stall once so many of its entries are back.
void expect_a_retry_to_outlast(Nanos stall, std::uint64_t back, const std::vector<DeviceId>& disks) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 200, true);
  mesh.wipe(0);
  while (mesh.report(0).restored < back) mesh.run(kMillisecond);
  const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
  for (const DeviceId device : disks) mesh.nodes[device].stalled = true;
  mesh.run(stall);
  for (const DeviceId device : disks) mesh.nodes[device].stalled = false;
  EXPECT_EQ(mesh.await(retry).id, issued[0].id)
      << "it is stamped again: " << stall / kSecond << " s, " << back;
}

TEST(RetryKey, WaitsForARestoreThatADiskHasHeldUp) {
  for (const Nanos seconds : {14, 90}) {
    for (const std::uint64_t back : {0U, 2U}) expect_a_retry_to_outlast(seconds * kSecond, back, {0});
  }
}

TEST(RetryKey, WaitsForARestoreThatAllDisksHaveHeldUp) {
  for (const std::uint64_t back : {0U, 2U}) expect_a_retry_to_outlast(90 * kSecond, back, {0, 1, 2, 3});
}

TEST(RetryKey, WaitsForHoldersWhoseDisksHaveStalled) {
  expect_a_retry_to_outlast(30 * kSecond, 0, {1, 2, 3});
}

TEST(RetryKey, WaitsForTheOneNeighbourThatHasNotToldAnEmptyDiskWhatItHolds) {
  LogMesh mesh(6);
  const StampResult issued = mesh.stamp_batch(0, 0, 1)[0];
  const DeviceId slow = issued.receipts.at(0).holder;
  mesh.stop(issued.receipts.at(1).holder);
  mesh.run(60 * kSecond);
  mesh.nodes[slow].jammed = true;
  mesh.wipe(0);
  const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
  mesh.run(25 * kSecond);
  mesh.nodes[slow].jammed = false;
  EXPECT_EQ(mesh.await(retry).id, issued.id);
}

// On many channels, each neighbour has to be searched for.
TEST(RetryKey, WaitsForHoldersThatAnEmptyDiskIsSlowToMeet) {
  for (const DeviceId met_at_once : {0U, 1U}) {
    LogMesh mesh(7, 1, {}, 3);
    std::vector<RosterEntry> entries(7);
    for (DeviceId device = 0; device < 7; ++device) entries[device].key = test_key(device).public_key;
    MineRules rules;
    rules.ratings.channels = 16;
    mesh.install(open_roster(build_roster(test_key(~0U), rules, entries)));
    mesh.nodes[1].cut_off = true;
    mesh.run(60 * kSecond);
    const StampResult issued = mesh.stamp_batch(0, 0, 1)[0];
    mesh.nodes[1].cut_off = false;
    mesh.run(60 * kSecond);
    mesh.is_parted = [&](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > met_at_once; };
    mesh.wipe(0);
    const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
    mesh.run(20 * kSecond);
    mesh.is_parted = {};
    EXPECT_EQ(mesh.await(retry).id, issued.id) << met_at_once;
  }
}

/// On many channels, device 0 has left its first stamp with 3 and 4, and perhaps its second with 1 and 2. It
/// starts on an empty disk, and meets at most those two.
struct SlowMeeting : LogMesh {
  explicit SlowMeeting(bool leaves_a_gap, DeviceId met = 2)
      : LogMesh(9, 1, {}, 4, {}, {.ratings = {.channels = 16}}) {
    is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b <= 2; };
    run(60 * kSecond);
    first = stamp_batch(0, 0, 1)[0];
    is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 2; };
    run(60 * kSecond);
    if (leaves_a_gap) stamp_batch(0, 1, 1);
    is_parted = [met](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > met; };
    wipe(0);
  }

  StampResult first;
};

TEST(RetryKey, WaitsForHoldersThatAreMetLongAfterTheOtherNeighbours) {
  for (const DeviceId met : {0U, 2U}) {
    SlowMeeting mesh(false, met);
    const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
    mesh.run(50 * kSecond);
    mesh.is_parted = {};
    EXPECT_EQ(mesh.await(retry).id, mesh.first.id) << met;
  }
}

TEST(RetryKey, IsInDoubtForThreeMinutesIfAGapOrBeaconsShowThatAHolderIsUnmet) {
  for (const auto& [leaves_a_gap, is_met] : {std::pair(true, true), {false, true}, {true, false}}) {
    SlowMeeting mesh(leaves_a_gap);
    mesh.nodes[0].air.one_is_unmet = !leaves_a_gap;
    const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
    mesh.run(120 * kSecond);
    expect_in_doubt(mesh.results[retry]);
    expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
    EXPECT_EQ(ask(mesh, {.retry_key = LogMesh::nth_key(2), .urgent = true, .at_call = true}).copies, 3);
    if (is_met) mesh.is_parted = {};
    mesh.run(40 * kSecond);
    const StampResult last = mesh.stamp_batch(0, 0, 1)[0];
    EXPECT_EQ(last.error, "");
    EXPECT_EQ(last.id == mesh.first.id, is_met);
  }
}

TEST(RetryKey, ANewOneIsSignedAfterAMinuteIfNothingShowsThatAHolderIsUnmet) {
  SlowMeeting mesh(false);
  const std::uint64_t ticket = mesh.stamp(0, LogMesh::nth_key(2));
  mesh.run(kClearWithin);
  EXPECT_EQ(mesh.results[ticket].copies, 3);
}

TEST(RetryKey, IsNotSignedAgainOnADiskTooFullToTakeTheFirstTryBack) {
  LogMesh mesh(4);
  mesh.stamp_batch(0, 1, 1);
  mesh.nodes[0].full = true;
  const StampResult first = mesh.stamp_batch(0, 0, 1)[0];
  expect_in_doubt(first);
  mesh.run(5 * kSecond);
  mesh.start(0);
  const StampResult meanwhile = mesh.stamp_batch(0, 0, 1)[0];
  expect_in_doubt(meanwhile);
  EXPECT_THAT(meanwhile.id, testing::AnyOf("", first.id));
  mesh.nodes[0].full = false;
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].id, first.id);
}

TEST(PossibleRetry, IsSignedForAnHourAfterADiskIsLostThroughAnyRestart) {
  LogMesh mesh(4);
  int key = 0;
  const auto marks = [&](bool at_call = true) {
    return is_marked(ask(mesh, {.retry_key = LogMesh::nth_key(key++), .at_call = at_call}));
  };
  mesh.wipe(0);
  EXPECT_TRUE(marks());
  EXPECT_FALSE(marks(false)) << "with a capture";
  EXPECT_FALSE(is_marked(ask(mesh, {.at_call = true}))) << "with no key";
  mesh.start(0);
  mesh.run(TryFinder::kRetriesWithin - 60 * kSecond);
  EXPECT_TRUE(marks());
  mesh.run(300 * kSecond);
  EXPECT_FALSE(marks());
  mesh.start(0);
  EXPECT_FALSE(marks()) << "after a restart on a sound disk";
  mesh.nodes[0].cut_off = true;
  mesh.start(0);
  EXPECT_TRUE(marks()) << "with nobody to say that the disk is not old";
}

/// Every holder erases the log, on the word of a collector that has read only them.
void free_at_holders(LogMesh& mesh, const StampResult& last) {
  const StampId id = parse_stamp_id(last.id).value_or(StampId{});
  const auto collector = static_cast<DeviceId>(mesh.nodes.size());
  for (LogMesh::Node& node : mesh.nodes) {
    if (node.device == 0) continue;
    ASSERT_TRUE(
        node.log->acknowledge(LogMesh::acknowledgement(id.log, id.seq + 1, collector), node.now()).value);
  }
  mesh.run(5 * kSecond);
}

TEST(PossibleRetry, IsSignedIfHoldersHaveErasedATryThatTheDiskLacks) {
  for (const bool put_back : {false, true}) {
    for (const int earlier : {0, 3}) {
      LogMesh mesh(4);
      mesh.stamp_many(0, 3);
      mesh.start(0);
      mesh.stamp_many(0, earlier);
      const TestDisk backup = mesh.nodes[0].disk;
      const StampRequest event{.retry_key = RetryKey{1}, .at_call = true};
      mesh.nodes[0].full = !put_back;
      const StampResult first = ask(mesh, event);
      mesh.run(5 * kSecond);
      mesh.stop(0);
      free_at_holders(mesh, first);
      if (put_back) mesh.nodes[0].disk = backup;
      mesh.nodes[0].full = false;
      for (const DeviceId device : {1U, 2U, 3U, 0U}) mesh.start(device);
      EXPECT_TRUE(is_marked(ask(mesh, event))) << put_back << earlier;
    }
  }
}

TEST(PossibleRetry, IsSignedIfTheKeyIsOfAnErasedTryThatNoArchiveMayHave) {
  LogMesh mesh(4, 1, {3});
  mesh.run(30 * kSecond);
  const StampRequest event{.retry_key = RetryKey{1}, .at_call = true};
  ASSERT_FALSE(is_marked(ask(mesh, event)));
  mesh.run(30 * kSecond);
  ASSERT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, 1, 4));
  mesh.run(10 * kSecond);
  ASSERT_TRUE(ask(mesh, event).settled);
  mesh.install(LogMesh::authority().set_gateways(*mesh.roster, {{3}}, false));
  EXPECT_TRUE(is_marked(ask(mesh, event)));
}

TEST(PossibleRetry, IsNotSignedAfterEachStartForTheSameErasedTry) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  mesh.nodes[0].full = true;
  const StampResult first = mesh.await(mesh.stamp(0));
  mesh.run(5 * kSecond);
  mesh.stop(0);
  free_at_holders(mesh, first);
  mesh.nodes[0].full = false;
  mesh.start(0);
  mesh.run(TryFinder::kRetriesWithin + 300 * kSecond);
  mesh.start(0);
  EXPECT_FALSE(is_marked(ask(mesh, {.retry_key = RetryKey{2}, .at_call = true})));
}

TEST(PossibleRetry, IsNotSignedForErasedEntriesThatTheDiskHas) {
  LogMesh mesh(3);
  for (int start = 0; start < 3; ++start) {
    const StampResult last = ask(mesh, {.retry_key = LogMesh::nth_key(start), .at_call = true});
    EXPECT_FALSE(is_marked(last));
    ASSERT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, 1, 3));
    mesh.run(10 * kSecond);
    ASSERT_EQ(mesh.disks_with(last), 0);
    mesh.start(0);
  }
  const KeyRange its_logs{log_key(Table::index, {0}), log_key(Table::index, {1}), 10};
  EXPECT_EQ(mesh.nodes[1].disk.read(its_logs).size(), 1U) << "a holder remembers only the latest";
}

// A holder that has failed three times is left alone for a while.
TEST(RetryKey, IsNotSignedAgainWhileItsHoldersAreTooBusyToReturnIt) {
  LogMesh mesh(3);
  mesh.stamp_batch(0, 1, 1);
  mesh.nodes[0].full = true;
  const StampResult first = mesh.stamp_batch(0, 0, 1)[0];
  mesh.run(5 * kSecond);
  mesh.nodes[0].full = false;
  mesh.nodes[0].on_packet = [](Bytes& message) { return message.size() < 500; };
  mesh.start(0);
  const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
  mesh.run(90 * kSecond);
  expect_in_doubt(mesh.results[retry]);
  mesh.nodes[0].on_packet = {};
  mesh.run(90 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].id, first.id);
}

TEST(PossibleRetry, IsSignedAtAFirstStartOnlyUntilANeighbourHasAnswered) {
  for (const bool cut_off : {false, true}) {
    LogMesh mesh(4);
    if (cut_off) {
      mesh.nodes[0].boot = 0;  // As if its folder were put back to before its first start.
      mesh.nodes[0].cut_off = true;
      mesh.wipe(0);
    }
    EXPECT_EQ(is_marked(ask(mesh, {.retry_key = RetryKey{1}, .at_call = true})), cut_off);
  }
}

TEST(PossibleRetry, IsSignedAtAFirstStartInAnOldMineOnlyIfANeighbourHasKnownTheDevice) {
  for (const bool was_known : {false, true}) {
    LogMesh mesh(4);
    mesh.stop(0);
    for (DeviceId device = 1; device < 4 && !was_known; ++device) mesh.wipe(device);
    mesh.run(2 * kGoneAfter);
    mesh.nodes[0].boot = 0;
    mesh.wipe(0);
    EXPECT_EQ(is_marked(ask(mesh, {.retry_key = RetryKey{1}, .at_call = true})), was_known);
  }
}

TEST(RetryKey, ThatWaitsForASlowRestoreHoldsUpNoAlarm) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 200, true);
  mesh.wipe(0);
  while (mesh.report(0).restored < 2) mesh.run(kMillisecond);
  LogMesh::Node& node = mesh.nodes[0];
  const auto restore_slowly_for = [&, began = mesh.now](Nanos span) {
    for (const Nanos end = mesh.now + span; mesh.now < end; mesh.run(kMillisecond))
      node.stalled = static_cast<Nanos>(mesh.report(0).restored) * kSecond / 5 > mesh.now - began;
  };
  const std::uint64_t keyed = mesh.stamp(0, LogMesh::nth_key(1000));
  restore_slowly_for(21 * kSecond);
  ASSERT_FALSE(mesh.results.contains(keyed));
  node.log->stamp({.ticket = ++mesh.last_ticket, .at = node.counter(), .urgent = true}, node.now());
  restore_slowly_for(10 * kSecond);
  EXPECT_EQ(mesh.results[mesh.last_ticket].copies, 3);
}

TEST(RetryKey, IsFoundThoughABacklogLeavesNoSpareAir) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 200, true);
  mesh.nodes[0].on_packet = [](Bytes& message) {
    Reader in(message);
    return net::read_packet(in).priority < Priority::exposed;
  };
  for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 200 * kMicrosecond;
  mesh.wipe(0);
  while (!mesh.report(0).head_confirmed) mesh.run(kMillisecond);
  ASSERT_LT(mesh.report(0).restored, 100U);
  const std::uint64_t retry = mesh.stamp(0, LogMesh::nth_key(0));
  mesh.run(kClearWithin);
  EXPECT_EQ(mesh.results[retry].id, issued[0].id);
}

// Crowded sleepers return two entries a second at best.
TEST(RetryKey, IsFoundInALogThatTakesMinutesToComeBack) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 400, true);
  mesh.wipe(0);
  const Nanos began = mesh.now;
  const auto ask_slowly = [&](StampRequest request) {
    request.ticket = ++mesh.last_ticket;
    request.at = mesh.nodes[0].counter();
    mesh.nodes[0].log->stamp(request, mesh.nodes[0].now());
    for (; !mesh.results.contains(request.ticket) && mesh.now < began + 300 * kSecond; mesh.run(kMillisecond))
      mesh.nodes[0].stalled = static_cast<Nanos>(mesh.report(0).restored) * kSecond / 2 > mesh.now - began;
    return mesh.results[request.ticket];
  };
  const StampRequest retry{.digest = sha256(LogMesh::nth_key(0)), .retry_key = LogMesh::nth_key(0)};
  StampResult answer = ask_slowly(retry);
  expect_in_doubt(answer);
  EXPECT_EQ(ask_slowly({}).error, "") << "with no key";
  EXPECT_EQ(ask_slowly({.retry_key = LogMesh::nth_key(1000), .boot = mesh.nodes[0].boot}).error, "")
      << "captured now";
  EXPECT_EQ(ask_slowly({.retry_key = LogMesh::nth_key(1001), .urgent = true, .at_call = true}).error, "")
      << "an alarm";
  while (answer.in_doubt && answer.id.empty()) answer = ask_slowly(retry);
  EXPECT_EQ(answer.id, issued[0].id) << "a second stamp, while a holder is returning the first";
}

TEST(RetryKey, ComesBackFromVehicles) {
  LogMesh mesh(6, 1, {}, kMaxDevices, {1, 2});
  for (const DeviceId device : {3U, 4U, 5U}) mesh.nodes[device].cut_off = true;
  mesh.run(100 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 5, true);
  for (LogMesh::Node& node : mesh.nodes) node.cut_off = false;
  mesh.run(20 * kSecond);
  mesh.wipe(0);
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, OutlastsRowsThatARunningDiskLoses) {
  for (const bool entries_too : {false, true}) {
    LogMesh mesh(4);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 60, true);
    mesh.salvage(0, [&](ByteView key) {
      return (is_of(Table::retries, key) && key[1] % 2 == 0) || (entries_too && is_of(Table::entries, key));
    });
    expect_first_stamps(mesh, issued);
    EXPECT_EQ(mesh.stamp_batch(0, 999, 1)[0].copies, 3);
  }
}

TEST(RetryKey, ANewOneDoesNotWaitForErasedEntriesThatTheHoldersHaveLostToo) {
  LogMesh mesh(5, 1, {3, 4});
  mesh.nodes[0].limits.own_bytes = 1;
  mesh.start(0);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 10, true);
  mesh.run(200 * kSecond);
  ASSERT_EQ(mesh.on_disk(0, issued), 0U);
  mesh.stop(0);
  for (DeviceId device = 1; device < 5; ++device) mesh.wipe(device);
  mesh.start(0);
  mesh.salvage(0, [](ByteView key) { return is_of(Table::retries, key); });
  EXPECT_EQ(mesh.stamp_batch(0, 99, 1)[0].error, "");
}

TEST(RetryKey, ARowThatCannotBeDecodedIsWrittenAgain) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 3, true);
  mesh.nodes[0].disk.rows.lower_bound(memory_key(table_key(Table::retries)))->second = {1};
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, ABatchThatIsRetriedAfterARestartIsCopiedOnce) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_batch(0, 0, 512);
  const std::size_t first_time = std::exchange(mesh.nodes[0].sent_bytes, 0);
  mesh.start(0);
  expect_first_stamps(mesh, issued);
  EXPECT_LT(mesh.nodes[0].sent_bytes, 3 * first_time);
}

TEST(RetryKey, RepeatsThatWaitTogetherAreAnsweredTogether) {
  LogMesh mesh(4);
  mesh.nodes[0].jammed = true;
  std::uint64_t last = 0;
  for (int repeat = 0; repeat < 6; ++repeat) {
    last = mesh.stamp(0, RetryKey{1});
    mesh.run(3 * kSecond);
  }
  mesh.run(3 * kSecond);
  EXPECT_TRUE(mesh.results[last].in_doubt);
}

TEST(Refusal, IsNotGivenByGetForAStampThatIsHeldUpOrMayComeBack) {
  LogMesh mesh(4);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.nodes[0].full = true;
  expect_in_doubt(mesh.get(0, mesh.await(mesh.stamp(0)).id));
  mesh.nodes[0].cut_off = true;
  mesh.wipe(0);
  expect_in_doubt(mesh.get(0, issued.id));
}

TEST(Refusal, IsNeverGivenForAnEventThatIsLogged) {
  LogMesh mesh(4);
  for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 80 * kMicrosecond;
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  for (int i = 0; i < 1000; ++i) mesh.stamp(0);
  const std::vector<StampResult> answers = mesh.stamp_batch(0, 0, 2);
  EXPECT_EQ(answers[0].id, issued[0].id) << answers[0].error;
  EXPECT_THAT(answers[1].error, HasSubstr("faster than they can be copied"));
  EXPECT_FALSE(answers[1].in_doubt);

  mesh.run(60 * kSecond);
  LogMesh::Node& node = mesh.nodes[0];
  EXPECT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, 1, 4));
  mesh.run(kSecond);
  const StampResult erased = mesh.stamp_batch(0, 0, 1)[0];
  EXPECT_TRUE(erased.in_doubt && erased.id == issued[0].id) << erased.error;
  node.unreadable = true;
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
}

TEST(Refusal, IsNotGivenForABurstWhenNoNeighbourAnswers) {
  LogMesh mesh(6);
  for (DeviceId device = 1; device < 6; ++device) mesh.stop(device);
  mesh.stamp(0);
  mesh.run(5 * kSecond);
  for (const StampResult& result : mesh.stamp_batch(0, 0, 200)) ASSERT_EQ(result.copies, 1) << result.error;
}

TEST(Refusal, ThatComesWithTheRequestIsGivenOnlyForAKeyThatIsUnused) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  const std::vector<StampResult> issued = mesh.stamp_many(0, 2, true);
  EXPECT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, 1, 3));
  mesh.run(kSecond);
  const auto ask = [&](int number) {
    const RetryKey key = LogMesh::nth_key(number);
    node.log->stamp({++mesh.last_ticket, sha256(key), node.counter(), key, {}, "", "revoked"}, node.now());
    return mesh.await(mesh.last_ticket);
  };
  EXPECT_TRUE(ask(0).settled);
  EXPECT_EQ(ask(1).record, issued[1].record);
  EXPECT_EQ(ask(2).error, "revoked");
  EXPECT_FALSE(ask(2).in_doubt);
}

}  // namespace
}  // namespace meshtime
