// A gateway's archive on a disk that fails, with logs that real daemons have signed.
#include "host/gateway/kept_archive.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>

#include "common/base/text.h"
#include "host/daemon/test_device.h"
#include "host/linux/address.h"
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
      const auto holdings = kept.value().take({batch}, roster());
      return holdings && !holdings->empty() ? std::optional(holdings->at(0).held.count()) : std::nullopt;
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
  /// Zeroes the page that holds this text, as a failing disk would: the file keeps its date.
  void rot(const std::string& text = "event 100;") const {
    const fs::path volume = path / "logs/2" / kStoreFile;
    const auto date = fs::last_write_time(volume);
    std::string bytes = folder.read(volume);
    std::fill_n(bytes.begin() + static_cast<std::ptrdiff_t>(bytes.find(text) / 4096 * 4096), 4096, 0);
    folder.write(volume, bytes);
    fs::last_write_time(volume, date);
  }

  const ArchiveBatch question{.log = first().log};
  const ArchiveBatch recheck{.log = first().log, .recheck = {0, kStamps}};
  TestFolder folder;
  fs::path path = folder.path / "archive";
  std::optional<KeptArchive> kept;
};

TEST_F(KeptArchiveTest, ReadsThatFailFromAnyPointOnCostNothing) {
  for (int sound = 0;; sound += 1 + sound / 2) {
    int left = sound;
    {
      const DiskHook failing([&](const DiskCall& call) {
        const bool fails =
            call.kind == DiskCall::Kind::read && call.file().filename() == kStoreFile && left-- <= 0;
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
  rot();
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
  EXPECT_EQ(inquiry::Archive(path).volume(2, StoreReader::Check::whole).breakage(), "");
  EXPECT_EQ(held(first()), kStamps);
}

TEST_F(KeptArchiveTest, ABadPageWithTheTermsOfABlockCostsOnlyItsOwnRows) {
  rot("event 0;");
  EXPECT_GT(held(recheck).value(), kStamps * 3 / 4);
}

TEST_F(KeptArchiveTest, AVolumeOfAnEarlierReleaseIsGivenItsTwins) {
  kept.reset();
  fs::remove_all(path / "logs/2");
  fs::create_directory(path / "logs/2");
  {
    Database old(path / "logs/2" / kStoreFile, Database::Access::write);
    old.begin();
    // A device stores a shared blob again and again, under longer keys. Such a volume had it once.
    const std::size_t plain_key = blob_key(first().log, 0, {}).size();
    for (const Row& row : first().rows) {
      if (parse_place(row.key) || row.key.size() == plain_key) old.put(row);
    }
    old.commit();
    old.empty_log();
  }
  open();
  kept.value().inspect();
  rot("event 0;");
  EXPECT_GT(held(recheck).value(), kStamps * 3 / 4);
}

TEST_F(KeptArchiveTest, ItGivesAnotherArchiveAllThatItHas) {
  ASSERT_EQ(held(second()), kStamps);
  KeptArchive other(folder.path / "other", roster(), 1, inquiry::taken_now("gateway", "test"));
  for (LogId log; true;) {
    LogHolding owed = kept.value().read_for_another({.log = log, .next = true}).value();
    if (std::exchange(log, owed.log) == owed.log) break;
    while (!owed.held.empty()) {
      const LogHolding part =
          kept.value().read_for_another({.log = log, .fetch = owed.held.run_from(0)}).value();
      ASSERT_FALSE(part.held.empty());
      EXPECT_EQ(other.take({{.log = log, .rows = part.rows}}, roster()).value().at(0).held.end(),
                part.held.end());
      owed.held = owed.held - part.held;
    }
  }
  for (const LogId& log : {first().log, second().log})
    EXPECT_EQ(other.take({{.log = log}}, roster()).value().at(0).held.count(), kStamps);
}

TEST_F(KeptArchiveTest, AHeaderThatStatesTheOldPageSizeCostsNothing) {
  std::string bytes = folder.read(path / "logs/2" / kStoreFile);
  bytes[16] = 4;
  folder.write(path / "logs/2" / kStoreFile, bytes);
  EXPECT_EQ(held(recheck), kStamps);
}

TEST_F(KeptArchiveTest, AVolumeThatAnEarlierReleaseLeftAsideIsTakenBack) {
  fs::create_directory(path / "damaged");
  fs::rename(path / "logs/2", path / "damaged/2-1");
  open();
  kept.value().inspect();
  EXPECT_EQ(readable(), kStamps);
}

TEST_F(KeptArchiveTest, ASectorThatGoesBadIsFoundUnasked) {
  rot();
  kept.value().inspect();
  EXPECT_TRUE(kept.value().take_change());
  EXPECT_LT(held(question).value(), kStamps);
  EXPECT_EQ(held(first()), kStamps);
}

TEST_F(KeptArchiveTest, AnOlderRosterThatIsCopiedOverItsOwnIsReplacedBeforeAnythingIsAdded) {
  const std::string older = folder.read(path / kRosterFile);
  const RosterPtr newer = RosterAuthority(test_key(99), TrueTime{1'800'000'000 * kSecond})
                              .enrol(*roster(), {{{.key = test_key(4).public_key}}});
  ASSERT_TRUE(kept.value().take({question}, newer));
  folder.write(path / kRosterFile, older);
  ASSERT_TRUE(kept.value().take({second()}, newer));
  EXPECT_EQ(inquiry::Archive(path).roster()->version(), newer->version());
}

TEST_F(KeptArchiveTest, ItsRosterAndMarkAreWrittenAgainIfTheyAreLostOrDamaged) {
  fs::remove(path / kRosterFile);
  kept.value().inspect();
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

TEST_F(KeptArchiveTest, AVolumeThatFailsIsNamedAndHoldsUpNoOther) {
  folder.write(path / "logs/3", "not a folder");
  EXPECT_EQ(kept.value().take({second()}, roster()).value().size(), 0);
  EXPECT_THAT(kept.value().trouble(), HasSubstr("device 3"));
  EXPECT_EQ(held(recheck), kStamps);
  fs::remove(path / "logs/3");
  kept.value().inspect();
  EXPECT_EQ(kept.value().trouble(), "");
}

TEST_F(KeptArchiveTest, AVolumeThatIsHeldOpenHoldsUpNoOther) {
  const inquiry::Archive archive(path);
  const inquiry::StoredRows reader = archive.volume(2);
  EXPECT_EQ(kept.value().take({first()}, roster()), std::nullopt);
  EXPECT_EQ(held(second()), kStamps);
  await("it is named", [&] { return !kept.value().trouble().empty(); });
  EXPECT_THAT(kept.value().trouble(), HasSubstr("another program"));
}

TEST_F(KeptArchiveTest, QuestionsAboutLogsThatNeverWereLeaveNothingInMemory) {
  for (BootId boot = 1; boot <= 100; ++boot) EXPECT_EQ(held({.log = {2, boot}}), 0);
  EXPECT_EQ(kept.value().logs_remembered(), 1);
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
