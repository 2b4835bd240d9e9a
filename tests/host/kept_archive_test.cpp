// A gateway's archive on a disk that fails, with logs that real daemons have signed.
#include "host/gateway/kept_archive.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "common/base/text.h"
#include "host/daemon/test_device.h"
#include "host/os/address.h"
#include "host/store/store.h"
#include "host/store/test_hooks.h"
#include "tests/host/process.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::size_t kStamps = 200;

const RosterPtr& roster() {
  static const RosterPtr made = open_roster(
      build_roster(test_key(99), {.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}, .tolerated_faults = 0},
                   std::vector<RosterEntry>{{.key = test_key(0).public_key, .gateway = true},
                                            {.key = test_key(1).public_key, .gateway = true},
                                            {.key = test_key(2).public_key},
                                            {.key = test_key(3).public_key}}));
  return made;
}

/// All that a device logs of `kStamps` stamps, each in an entry of its own.
ArchiveBatch stamps_of(DeviceId issuer) {
  const TestDevice device(*roster(), issuer);
  const Descriptor held = udp_listener(Address::parse("127.0.0.1", 0));
  const std::string port = Address::bound_to(udp_listener(Address::parse("127.0.0.1", 0)).get()).text();
  device.folder.write("d.toml", fmt::format("folder = '.'\n[radio]\nlisten = '{}'\npeers = ['{}']\n", port,
                                            Address::bound_to(held.get()).text()));
  Process daemon({MESHTIME_BIN_DIR "/meshtimed", "--config", device.folder.path / "d.toml"});
  await("the daemon listens", [&] { return device.report().roster_version > 0; });
  ArchiveBatch batch;
  for (std::size_t i = 0; i < kStamps; ++i)
    batch.log = parse_stamp_id(device.stamp({.label = fmt::format("event {};", i)}).id).value().log;
  daemon.signal(SIGKILL);
  daemon.wait();
  const StoreView store(device.folder.path);
  for (const Table table : {Table::blobs, Table::entries})
    std::ranges::move(store.read(keys_under(log_key(table, batch.log), 100'000)),
                      std::back_inserter(batch.rows));
  return batch;
}

class KeptArchiveTest : public testing::Test {
 protected:
  static const ArchiveBatch& first() {
    static const ArchiveBatch batch = stamps_of(2);
    return batch;
  }
  static const ArchiveBatch& second() {
    static const ArchiveBatch batch = stamps_of(3);
    return batch;
  }

  void SetUp() override {
    open();
    ASSERT_EQ(held(first()), kStamps);
  }
  void open(DeviceId self = 0) { kept.emplace(path, roster(), self, inquiry::taken_now("gateway", "test")); }

  /// What the gateway would say that it has. Nothing if it fails.
  std::optional<std::uint64_t> held(const ArchiveBatch& batch) {
    try {
      return kept.value().take({batch}, roster()).at(0).held.count();
    } catch (const std::runtime_error&) {
      return std::nullopt;
    }
  }
  /// What a reader finds.
  [[nodiscard]] std::size_t readable() const {
    std::size_t count = 0;
    inquiry::Archive(path).volume(2).walk(first().log, {.on_entry = [&](const Entry&) { ++count; }});
    return count;
  }
  [[nodiscard]] fs::path open_file() const {
    return inquiry::Archive(path).snapshot()->opens.back().file->path();
  }
  /// Returns the segment that has all so far.
  [[nodiscard]] fs::path close() const {
    const inquiry::Archive archive(path);
    archive.store().turn_over();
    archive::Upkeep(archive.store(), {}).close();
    return archive.store().snapshot()->segments.at(0)->file(archive::kDataEnding);
  }
  /// Zeroes a page in the middle, as a failing disk would: the file keeps its date.
  void rot(const fs::path& volume) const {
    const auto date = fs::last_write_time(volume);
    std::string bytes = folder.read(volume);
    std::fill_n(bytes.begin() + static_cast<std::ptrdiff_t>(bytes.size() / 8192 * 4096), 4096, 0);
    folder.write(volume, bytes);
    fs::last_write_time(volume, date);
  }

  const ArchiveBatch question{.log = first().log};
  const ArchiveBatch recheck{.log = first().log, .recheck = {0, kStamps}};
  TestFolder folder;
  fs::path path = folder.path / "archive";
  std::optional<KeptArchive> kept;
};

TEST_F(KeptArchiveTest, OneThatSharesItsArchiveSeldomWakesWhileItWaitsForTheLock) {
  const ArchiveBatch& batch = second();
  kept.emplace(path, roster(), std::nullopt, inquiry::taken_now("gateway", "test"));
  const Descriptor lock = archive::lock_within(path / inquiry::kSegmentsFolder / archive::kAddingLock, {});
  const auto sleeps = [] {
    rusage used{};
    getrusage(RUSAGE_THREAD, &used);
    return used.ru_nvcsw;
  };
  const auto before = sleeps();
  EXPECT_THROW(kept.value().take({batch}, roster()), archive::Busy);
  EXPECT_LT(sleeps() - before, 200);
}

TEST_F(KeptArchiveTest, ReadsThatFailFromAnyPointOnCostNothing) {
  const fs::path segment = close();
  for (int sound = 0;; sound += 1 + sound / 2) {
    int left = sound;
    {
      const DiskHook failing([&](const DiskCall& call) {
        const bool fails = call.kind == DiskCall::Kind::read && call.file() == segment && left-- <= 0;
        return fails ? DiskCall::fail(EIO) : call.run();
      });
      EXPECT_EQ(held(first()).value_or(kStamps), kStamps);
    }
    ASSERT_EQ(readable(), kStamps) << "after " << sound << " sound reads";
    ASSERT_EQ(held(question), kStamps);
    if (left > 0) break;
  }
}

TEST_F(KeptArchiveTest, AMendingThatIsCutShortAtAnyWriteCostsOnlyTheBadPage) {
  rot(close());
  const std::size_t sound_rows = readable();
  ASSERT_GT(sound_rows, kStamps * 3 / 4);
  for (int sound = 0; readable() == sound_rows; sound += 1 + sound / 2) {
    int left = sound;
    const DiskHook full([&](const DiskCall& call) {
      const bool fails =
          call.kind == DiskCall::Kind::write && call.file().string().starts_with(path.string());
      return fails && left-- <= 0 ? DiskCall::fail(ENOSPC) : call.run();
    });
    open();
    if (held(recheck) == sound_rows) break;
  }
  EXPECT_EQ(readable(), sound_rows);
  const inquiry::Archive mended(path);
  mended.check_files(1);
  EXPECT_FALSE(archive::Upkeep::needs_mending(*mended.snapshot()));
  EXPECT_EQ(held(first()), kStamps);
}

TEST_F(KeptArchiveTest, ABadPageOfTheOpenFileCostsNothingWhileItRunsAndLaterOnlyItsOwnRows) {
  rot(open_file());
  EXPECT_EQ(held(recheck), kStamps);
  EXPECT_EQ(readable(), kStamps);
  ASSERT_EQ(held(second()), kStamps);
  rot(open_file());
  open();
  EXPECT_THAT(held({.log = second().log}).value(),
              testing::AllOf(testing::Gt(kStamps * 3 / 4), testing::Lt(kStamps)));
}

TEST_F(KeptArchiveTest, ItGivesAnotherArchiveAllThatItHas) {
  ASSERT_EQ(held(second()), kStamps);
  KeptArchive other(folder.path / "other", roster(), 1, inquiry::taken_now("gateway", "test"));
  for (LogId log; true;) {
    LogHolding owed = kept.value().take({{.log = log, .next = true}}, roster()).at(0);
    if (std::exchange(log, owed.log) == owed.log) break;
    while (!owed.held.empty()) {
      const LogHolding part =
          kept.value().take({{.log = log, .fetch = owed.held.run_from(0)}}, roster()).at(0);
      ASSERT_FALSE(part.held.empty());
      EXPECT_EQ(other.take({{.log = log, .rows = part.rows}}, roster()).at(0).held.end(), part.held.end());
      owed.held = owed.held - part.held;
    }
  }
  for (const LogId& log : {first().log, second().log})
    EXPECT_EQ(other.take({{.log = log}}, roster()).at(0).held.count(), kStamps);
}

TEST_F(KeptArchiveTest, AHeaderThatStatesTheOldPageSizeCostsNothing) {
  const fs::path segment = close();
  std::string bytes = folder.read(segment);
  bytes[16] = 4;
  folder.write(segment, bytes);
  EXPECT_EQ(held(recheck), kStamps);
}

TEST_F(KeptArchiveTest, AVolumeThatAnEarlierReleaseLeftAsideIsTakenBack) {
  for (const char* old : {"damaged/3-1", "logs"}) fs::create_directories(path / old);
  {
    inquiry::VolumeWriter old(path / "damaged/3-1" / kStoreFile, ed25519());
    for (const Row& row : second().rows) old.put(row);
    old.commit();
  }
  open();
  EXPECT_EQ(held({.log = second().log}), kStamps);
  EXPECT_EQ(readable(), kStamps);
}

TEST_F(KeptArchiveTest, ASectorThatGoesBadIsFoundUnasked) {
  rot(close());
  EXPECT_EQ(held(question), kStamps);
  kept.value().keep_up([] {});
  EXPECT_LT(held(question).value(), kStamps);
  EXPECT_TRUE(kept.value().take_change());
  EXPECT_EQ(held(first()), kStamps);
}

TEST_F(KeptArchiveTest, AnOlderRosterThatIsCopiedOverItsOwnIsReplacedBeforeAnythingIsAdded) {
  const std::string older = folder.read(path / kRosterFile);
  const RosterPtr newer = RosterAuthority(test_key(99), TrueTime{1'800'000'000 * kSecond})
                              .enrol(*roster(), {{{.key = test_key(4).public_key}}});
  kept.value().take({question}, newer);
  folder.write(path / kRosterFile, older);
  kept.value().take({second()}, newer);
  EXPECT_EQ(inquiry::Archive(path).roster()->version(), newer->version());
}

TEST_F(KeptArchiveTest, ItsRosterAndMarkAreWrittenAgainIfTheyAreLostOrDamaged) {
  fs::remove(path / kRosterFile);
  kept.value().take({}, roster());
  EXPECT_EQ(readable(), kStamps);
  folder.write(path / kRosterFile, "MTRF");
  folder.write(path / "format", "meshtime arcxive 1\n");
  open();
  EXPECT_EQ(readable(), kStamps);
  fs::remove(path / "format");
  EXPECT_EQ(readable(), kStamps);
  open();
  EXPECT_TRUE(fs::exists(path / "format"));
}

TEST_F(KeptArchiveTest, ASegmentThatIsGoneHoldsUpNoDeviceAndIsFilledAgain) {
  fs::remove(close());
  EXPECT_EQ(held(second()), kStamps);
  EXPECT_TRUE(kept.value().take_change());
  EXPECT_EQ(held(question), 0);
  EXPECT_EQ(held(first()), kStamps);
}

TEST_F(KeptArchiveTest, NeitherAReaderNorAScrubHoldsItUp) {
  static_cast<void>(close());
  const inquiry::Archive archive(path);
  archive::Volume reader = archive.volume(2);
  ASSERT_TRUE(reader.entry(first().log, 0));
  int steps = 0;
  kept.value().keep_up([&] { EXPECT_EQ(held(++steps == 1 ? second() : recheck), kStamps); });
  EXPECT_GT(steps, 0);
  EXPECT_FALSE(kept.value().take_change());
}

TEST_F(KeptArchiveTest, QuestionsAboutLogsThatNeverWereLeaveNothingInMemory) {
  for (BootId boot = 1; boot <= 100; ++boot) EXPECT_EQ(held({.log = {2, boot}}), 0);
  EXPECT_EQ(kept.value().logs_remembered(), 1);
}

TEST_F(KeptArchiveTest, AGatewayThatIsRenumberedKnowsItsArchiveByItsKey) {
  const fs::path claim = path / inquiry::kGatewayFile;
  const std::string own = folder.read(claim);
  std::string renumbered = own;
  renumbered[0] = '1';
  folder.write(claim, renumbered);
  EXPECT_THAT([&] { open(1); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("archive of gateway 0")));
  open();
  EXPECT_EQ(held(question), kStamps);
  EXPECT_EQ(folder.read(claim), own);
}

TEST_F(KeptArchiveTest, AReceiptWithNoEntryTakesNoRoomFromItsIssuer) {
  ArchiveBatch batch{.log = first().log};
  for (const Seq seq : {Seq{0}, Seq{kStamps}}) {
    Receipt receipt{.log = batch.log, .seq = seq, .holder = 3};
    receipt.signature = ed25519().sign(test_key(3), signed_bytes(receipt));
    batch.rows.push_back({receipt_key(receipt), encode_receipt(receipt)});
  }
  ASSERT_EQ(held(batch), kStamps);
  std::vector<Seq> kept_for;
  inquiry::Archive(path).volume(2).walk(
      batch.log, {.on_receipt = [&](const Receipt& each) { kept_for.push_back(each.seq); }});
  EXPECT_THAT(kept_for, testing::ElementsAre(0));
}

TEST_F(KeptArchiveTest, TwoGatewaysNeverSpeakForOneArchive) {
  const auto other = [&] { return KeptArchive(path, roster(), 1, inquiry::taken_now("gateway", "other")); };
  EXPECT_THAT(other, testing::ThrowsMessage<std::runtime_error>(HasSubstr("archive of gateway 0")));
  fs::remove(path / inquiry::kGatewayFile);
  other();
  EXPECT_EQ(held(question), std::nullopt);
}

}  // namespace
}  // namespace meshtime
