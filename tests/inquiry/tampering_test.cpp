// One real log, spoilt in each way that an audit must name.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "common/base/error.h"
#include "device/record/accusation.h"
#include "device/roster/builder.h"
#include "host/provision/keys.h"
#include "inquiry/custody/excerpt.h"
#include "inquiry/intake/readings.h"
#include "inquiry/judge/chain.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/notes/note_book.h"
#include "inquiry/timeline/events.h"
#include "inquiry/trace/trace.h"
#include "tests/inquiry/accident.h"

namespace meshtime::inquiry {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class Tampering : public testing::Test {
 protected:
  void SetUp() override {
    Volume volume = accident.archive().volume(log.device);
    log = *logs_named(volume, log.device).begin();
    log.stream = Stream::stamps;
    volume.walk(log, {.on_entry = [&](const Entry& entry) { entries.push_back(entry); },
                      .on_receipt = [&](const Receipt& receipt) { receipts.push_back(receipt); }});
    checkpoints = checkpoints_of(volume, log);
    ASSERT_GT(entries.size(), 50U);
    Archive::create(folder.path / "archive", *accident.roster);
    archive = std::make_unique<Archive>(folder.path / "archive");
  }

  void sign(Entry& entry) const {
    entry.signature =
        ed25519().sign(accident.key(log.device), signed_bytes(log.device, encode_payload(entry)));
  }
  /// Signs and links everything from a place on, as the issuer could.
  void rewrite_from(Seq first) {
    for (Seq seq = first; seq < entries.size(); ++seq) {
      entries[seq].seq = seq;
      entries[seq].previous = entry_hash(encode_payload(entries[seq - 1]), ed25519());
      sign(entries[seq]);
    }
  }
  void forget_witnesses_from(Seq first) {
    std::erase_if(receipts, [&](const Receipt& receipt) { return receipt.seq >= first; });
    std::erase_if(checkpoints, [&](const Checkpoint& checkpoint) { return checkpoint.size > first; });
  }

  /// As if these holders had been given the last entry 40 s late.
  void delay_last(const std::function<bool(const Receipt&)>& chosen) {
    for (Receipt& receipt : receipts) {
      if (receipt.seq != last() || !chosen(receipt)) continue;
      const Interval<MeshTime> held = receipt.interval.value();
      receipt.interval = {held.earliest + 40 * kSecond, held.latest + 40 * kSecond};
      receipt.reading.age = receipt.reading.age.value() + 40 * kSecond;
      receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
    }
  }

  void write(VolumeWriter file, const std::vector<Row>& overwritten = {}) const {
    for (const Entry& entry : entries) file.put(entry, false);
    for (const Receipt& receipt : receipts) file.put(receipt);
    for (const Checkpoint& checkpoint : checkpoints) file.put(checkpoint);
    for (const Row& row : overwritten) file.put(row);
    file.commit();
  }
  /// Adds with no check, as whoever has the folder could.
  void put(const Entry& entry) const {
    archive::Items items;
    add_entry(items, entry, false);
    archive->add(items);
  }
  /// Makes the archive hold the log as it now stands, and nothing else.
  void plant() {
    std::filesystem::remove_all(archive->path());
    Archive::create(archive->path(), *accident.roster);
    archive::Items items;
    for (const Entry& entry : entries) add_entry(items, entry, false);
    for (const Receipt& receipt : receipts) items.push_back(archive::item_of(receipt));
    for (const Checkpoint& checkpoint : checkpoints) items.push_back(archive::item_of(checkpoint));
    archive->add(items);
  }
  /// Collects the log as it now stands, from a disk of its own.
  std::vector<LogSpan> collect(const std::vector<Row>& overwritten = {}) {
    const std::filesystem::path disk = folder.path / fmt::format("disk{}", ++disks);
    write({disk, ed25519()}, overwritten);
    StoredRows rows(disk);
    return Intake(*archive).take(rows, "a disk");
  }
  /// In the journal of a start that never ran.
  void accuse(DeviceId accuser, Interval<MeshTime> when) const {
    Entry entry{.log = {accuser, 1, Stream::journal}, .terms = entries[0].terms};
    entry.notes.push_back({NoteKind::accusation, encode_accusation({{.accused = log.device}, when})});
    entry.signature = ed25519().sign(accident.key(accuser), signed_bytes(accuser, encode_payload(entry)));
    put(entry);
  }

  /// Receipts that put entry 20 a second earlier.
  [[nodiscard]] std::vector<Receipt> lies_from_far_away() const {
    std::vector<Receipt> lies;
    for (const lab::DeviceNumber far : {18U, 30U}) {
      Receipt& lie = lies.emplace_back(*std::ranges::find(receipts, 20U, &Receipt::seq));
      const Interval<MeshTime> held = lie.interval.value();
      lie.holder = accident.cast.id_of(far);
      lie.interval = {held.earliest - kSecond, held.latest - kSecond};
      lie.signature = ed25519().sign(accident.key(lie.holder), signed_bytes(lie));
    }
    return lies;
  }

  /// As of long after the accident.
  [[nodiscard]] RosterPtr with_revoked(const std::vector<DeviceId>& devices) const {
    const TrueTime later{entries.back().stamps[0].answer.time.value().ns + 3600 * kSecond};
    return RosterAuthority(accident.cast.authority(ed25519()), later).revoke(*accident.roster, devices);
  }

  /// Revokes the issuer, and covers its entries up to this one.
  void revoke_after(Seq trusted) const {
    std::vector<LogCover> covers;
    {
      Volume volume = accident.archive().volume(log.device);
      const Chains chains(volume, log.device, accident.roster);
      covers = chains.covers_through({chains.head_at({log, trusted})});
    }
    archive->keep_roster(
        RosterAuthority(accident.cast.authority(ed25519()), {}).cover(*with_revoked({log.device}), covers));
  }

  [[nodiscard]] bool is_in_doubt() const {
    return Judge(*archive, 2).dossier(log.device).on({log, 20}).in_doubt;
  }

  [[nodiscard]] Row garbled(Seq seq) const { return {entry_key(log, seq), {1, 2, 3}}; }

  /// Each as `kind FIRST LAST`, with those about late witnesses left out unless asked for.
  std::vector<std::string> found(bool late = false) {
    AuditCounts counts{};
    std::vector<std::string> lines;
    for (const Finding& finding : findings_in(*archive, counts)) {
      if (is_blind_spot(finding.kind)) continue;
      if (late || finding.kind != FindingKind::unwitnessed)
        lines.push_back(line(name(finding.kind), finding.first, finding.last));
    }
    sound_entries = counts.entries;
    return lines;
  }
  /// The places of the events that a timeline would show as in doubt.
  [[nodiscard]] std::set<Seq> in_doubt() const {
    std::set<Seq> places;
    for (const Event& event : select_events(*archive, {}).verified) {
      EXPECT_TRUE(!event.timing.in_doubt || !event.caution.empty());
      if (event.timing.in_doubt) places.insert(event.id.seq);
    }
    return places;
  }
  static std::string line(std::string_view kind, Seq first, Seq last) {
    return fmt::format("{} {} {}", kind, first, last);
  }
  [[nodiscard]] Seq last() const { return entries.size() - 1; }

  const Accident& accident = Accident::get();
  TestFolder folder;
  LogId log{accident.cast.id_of(4)};
  std::vector<Entry> entries;
  std::vector<Receipt> receipts;
  std::vector<Checkpoint> checkpoints;
  std::unique_ptr<Archive> archive;
  std::uint64_t sound_entries = 0;
  int disks = 0;
};

TEST_F(Tampering, AnUntouchedLogIsCleanHoweverOftenItIsCollected) {
  collect();
  EXPECT_EQ(collect().size(), 1U);
  EXPECT_THAT(found(true), IsEmpty());
  EXPECT_EQ(sound_entries, entries.size());
}

TEST_F(Tampering, AGapIsNamedAndTheRestVerifies) {
  entries.erase(entries.begin() + 20, entries.begin() + 23);
  collect();
  EXPECT_THAT(found(), ElementsAre("gap 20 22"));
  EXPECT_EQ(sound_entries, entries.size());
}

TEST_F(Tampering, AWithheldTailIsShownByItsWitnesses) {
  const Seq end = last();
  entries.resize(30);
  collect();
  EXPECT_THAT(found(), ElementsAre(line("lost tail", 30, end)));
}

TEST_F(Tampering, ATornTailIsToldFromDamageInTheMiddle) {
  forget_witnesses_from(last());
  const std::vector<LogSpan> safe = collect({garbled(20), garbled(last())});
  EXPECT_THAT(found(), ElementsAre("damaged 20 20", line("torn tail", last(), last())));
  ASSERT_EQ(safe.size(), 2U) << "a device must not be told to free what was not read";
  EXPECT_EQ(safe[0].end, 20U);
  EXPECT_EQ(safe[1].first, 21U);
  EXPECT_EQ(safe[1].end, last());
}

TEST_F(Tampering, ALastEntryThatANeighbourSignedForIsDamagedAndNotTorn) {
  collect({garbled(last())});
  EXPECT_THAT(found(), ElementsAre(line("damaged", last(), last())));
}

TEST_F(Tampering, AForgedCopyDoesNotTakeTheTrueOnesPlace) {
  entries[20].stamps[0].digest[0] ^= 1U;
  collect();
  EXPECT_THAT(found(), ElementsAre("damaged 20 20"));
  entries[20].stamps[0].digest[0] ^= 1U;
  collect();
  EXPECT_THAT(found(), ElementsAre("spoilt copy 20 20"));
  EXPECT_EQ(archive->record({log, 20}), accident.archive().record({log, 20}));
}

TEST_F(Tampering, AnEditOfTheArchiveIsNotBlamedOnTheIssuer) {
  entries[20].stamps[0].digest[0] ^= 1U;
  plant();
  EXPECT_THAT(found(), ElementsAre("damaged 20 20"));
}

TEST_F(Tampering, TwoEntriesForOnePlaceAreAFork) {
  collect();
  entries[20].stamps[0].digest[0] ^= 1U;
  sign(entries[20]);
  collect();
  EXPECT_THAT(found(), ElementsAre("fork 20 20"));
}

TEST_F(Tampering, ARewriteBreaksALinkOrAReceiptOrACheckpoint) {
  entries[20].stamps[0].digest[0] ^= 1U;
  sign(entries[20]);
  const std::vector<Receipt> all = std::exchange(receipts, {});
  plant();
  EXPECT_THAT(found(), Contains("rewritten 20 20"));

  rewrite_from(20);
  plant();
  EXPECT_THAT(found(), ElementsAre(testing::StartsWith("rewritten"))) << "only a checkpoint can show it";

  receipts = all;
  plant();
  EXPECT_THAT(found(), Contains(line("rewritten", last(), last())));
}

TEST_F(Tampering, AWrongBoundIsNamedEvenIfItIsSigned) {
  forget_witnesses_from(last());
  auto& interval = entries.back().stamps[0].answer.interval;
  interval = Interval<MeshTime>{interval.value().earliest, interval.value().latest - 1};
  sign(entries.back());
  collect();
  EXPECT_THAT(found(), ElementsAre(line("damaged", last(), last())));
}

TEST_F(Tampering, AStampMadeLaterOnOldEvidenceIsBackdated) {
  entries.push_back(entries[20]);
  rewrite_from(last());
  collect();
  EXPECT_THAT(found(), ElementsAre(line("backdated", last(), last())));
}

TEST_F(Tampering, NoNoteRestsOnALandmarkFromAfterItsKeyWasRevoked) {
  collect();
  const Judge before(*archive, 1);
  Verifier verifier(accident.roster);
  const Counter reading = entries[39].stamps[0].answer.counter;
  const OpenNote note = open_note(sign_note({log.device, log.boot}, {reading, reading},
                                            {encode_landmark(entries[40], 0)}, generate_key()),
                                  verifier);
  EXPECT_FALSE(is_doubted(note, before, before.dossier(log.device)));
  revoke_after(39);
  const Judge after(*archive, 1);
  Verifier informed(archive->roster());
  EXPECT_TRUE(is_doubted(open_note(note.bytes, informed), after, after.dossier(log.device)));
}

TEST_F(Tampering, AStampOfACaptureFromUnderTwoMinutesAgoIsNoFault) {
  const Counter now = entries.back().stamps[0].answer.counter;
  entries.push_back(*std::ranges::find_if(
      entries, [&](const Entry& entry) { return now - entry.stamps[0].answer.counter < 120 * kSecond; }));
  ASSERT_GT(now - entries.back().stamps[0].answer.counter, 70 * kSecond);
  rewrite_from(last());
  collect();
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Tampering, AStampThatWaitedOutAPauseIsNoFault) {
  const Entry resumed = entries.back();
  const Entry waiting = entries[21];
  entries.resize(21);
  entries.insert(entries.end(), {resumed, waiting});
  forget_witnesses_from(21);
  rewrite_from(21);
  collect();
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Tampering, NoAllowedAccusersPutAWatchedStampInDoubtButTwoNeighboursDo) {
  const Interval<MeshTime> then = entries[20].stamps[0].answer.interval.value();
  for (const lab::DeviceNumber liar : {2U, 6U}) {
    archive = std::make_unique<Archive>(accident.collect(folder.path / std::to_string(liar)));
    for (const lab::DeviceNumber accuser : {liar, 18U, 30U}) {
      accuse(accident.cast.id_of(accuser), then);
      const Judgement judgement = Judge(*archive, 2).dossier(log.device).on({log, 20});
      EXPECT_FALSE(judgement.in_doubt) << judgement.caution;
      EXPECT_THAT(judgement.caution, testing::StartsWith("accused: "));
    }
  }
  accuse(accident.cast.id_of(5), then);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(Tampering, ALoneAccuserCastsDoubtIfNobodyElseWasWatching) {
  collect();
  accuse(accident.cast.id_of(5), entries[20].stamps[0].answer.interval.value());
  EXPECT_TRUE(is_in_doubt());
}

// The archive is the same as above, so both can pass only once an accusation carries its proof.
TEST_F(Tampering, DISABLED_ALiarCastsNoDoubtThoughTheOtherJournalsAreLost) {
  collect();
  accuse(accident.cast.id_of(5), entries[20].stamps[0].answer.interval.value());
  EXPECT_FALSE(is_in_doubt()) << "a sound stamp is in doubt";
}

// A gateway gets only parts of a journal, so the hole does not show that a flag was in it.
TEST_F(Tampering, DISABLED_AFlagThatAGatewayLostCastsItsDoubtForAsLongAsItStood) {
  const MeshTime then = entries[20].stamps[0].answer.interval.value().earliest;
  const DeviceId accuser = accident.cast.id_of(5);
  const auto log_flag = [&](Seq seq, DeviceId accused, Nanos since) {
    const MeshTime when = then - 600 * kSecond + since;
    Entry entry{.log = {accuser, 1, Stream::journal}, .seq = seq, .terms = entries[0].terms};
    entry.notes.push_back(
        {NoteKind::accusation, encode_accusation({{.accused = accused, .at = {since}}, {{when, when}}})});
    entry.signature = ed25519().sign(accident.key(accuser), signed_bytes(accuser, encode_payload(entry)));
    put(entry);
  };
  const auto fill = [&] {
    plant();
    archive->add_sources({line_of_gateway(0)});
    log_flag(2, accident.cast.id_of(6), 600 * kSecond);
  };
  fill();
  log_flag(0, log.device, 0);
  ASSERT_TRUE(is_in_doubt());
  const auto is_doubted_after_a_loss_at = [&](MeshTime mended) {
    fill();
    archive->add_sources(Arrears::lines_of_loss({}, {{0, mended}}, archive::any_journal()));
    return LostFlags(Judge(*archive, 2)).may_bear_on(entries[20]);
  };
  ASSERT_TRUE(is_doubted_after_a_loss_at(then - 100 * kSecond));
  EXPECT_TRUE(is_doubted_after_a_loss_at(then - 300 * kSecond)) << "the lost flag casts no doubt";
}

TEST_F(Tampering, TwoKeysFromFarAwayDoNotRefuteAStampInAnArchive) {
  archive = std::make_unique<Archive>(accident.collect(folder.path / "whole"));
  std::ranges::copy(lies_from_far_away(), std::back_inserter(receipts));
  collect();
  EXPECT_FALSE(is_in_doubt());
  write_excerpt(*archive, {.devices = {log.device}}, folder.path / "excerpt", 2);
  archive = std::make_unique<Archive>(folder.path / "excerpt");
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(Tampering, TwoRevokedWitnessesCanOnlyPutAStampInDoubt) {
  std::vector<DeviceId> stolen;
  for (Receipt& lie : receipts) {
    if (lie.seq != 20 || stolen.size() == 2) continue;
    lie.interval = {lie.interval.value().earliest - kSecond, lie.interval.value().latest - kSecond};
    lie.signature = ed25519().sign(accident.key(lie.holder), signed_bytes(lie));
    stolen.push_back(lie.holder);
  }
  collect();
  const RosterPtr revoked = with_revoked(stolen);
  std::erase_if(receipts, [](const Receipt& each) { return each.seq != 20; });
  EXPECT_THROW(verify_record(encode_record(entries[20], 0), accident.roster, receipts), NotProven);
  EXPECT_NO_THROW(verify_record(encode_record(entries[20], 0), revoked, receipts));
  archive->keep_roster(revoked);
  EXPECT_THAT(found(), ElementsAre("disputed 20 20"));
}

TEST_F(Tampering, TheTrailsOfRevokedKeysDoNotContradictAStamp) {
  const Record record{entries[20], 0};
  std::set<DeviceId> near;
  std::vector<Entry> journals;
  for (const DeviceId device : accident.archive().devices()) {
    Volume volume = accident.archive().volume(device);
    for (const LogSpan& span : volume.logs(device)) {
      if (span.log.stream == Stream::journal && device != log.device)
        volume.walk(span.log, {.on_entry = [&](const Entry& entry) { journals.push_back(entry); }});
    }
  }
  // The issuer's disk is lost, and its neighbours say that its counter ran 50 ms behind.
  for (Entry& entry : journals) {
    std::vector<Trail> trails = trails_in(entry);
    if (!trails.empty()) entry.notes.clear();
    for (Trail& trail : trails) {
      for (TrailLink& link : trail.links) {
        if (link.neighbour.device != log.device) continue;
        link.theirs -= 50 * kMillisecond;
        near.insert(entry.log.device);
      }
      entry.notes.push_back({NoteKind::trail, encode_trail(trail)});
    }
    const DeviceId author = entry.log.device;
    entry.signature = ed25519().sign(accident.key(author), signed_bytes(author, encode_payload(entry)));
    put(entry);
  }
  const auto verdict = [&] {
    const Judge judge(*archive, 2);
    return verdict_of(Tracer(judge).trace(record));
  };
  ASSERT_EQ(verdict(), TraceVerdict::contradicted);
  archive->keep_roster(with_revoked({near.begin(), near.end()}));
  EXPECT_EQ(verdict(), TraceVerdict::not_enough_evidence);
}

TEST_F(Tampering, ATrailThatIsTakenOutOfTheIndexIsMissedAndCollectedAgain) {
  archive = std::make_unique<Archive>(accident.collect(folder.path / "whole"));
  const auto damage = [&] {
    return std::ranges::count(Judge(*archive, 2).dossier(log.device).findings(), FindingKind::damaged,
                              &Finding::kind);
  };
  ASSERT_EQ(damage(), 0);
  archive->add(
      {{archive->volume(log.device).view()(keys_under(table_key(kTrailsTable), 1)).at(0).key, {100}}});
  EXPECT_EQ(damage(), 1);
  StoredRows disk(accident.disk(4));
  Intake(*archive).take(disk, "a disk");
  EXPECT_EQ(damage(), 0);
}

TEST_F(Tampering, AnAgeThatIsCountedAcrossAStepDoesNotMakeAStampLate) {
  for (Receipt& receipt : receipts) {
    if (receipt.seq != last()) continue;
    receipt.reading.age = receipt.reading.age.value() + 40 * kSecond;
    receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
  }
  collect();
  EXPECT_THAT(found(true), IsEmpty()) << "their own clocks show that they had it in time";
}

TEST_F(Tampering, TwoKeysFromFarAwayDoNotRefuteARecordByItself) {
  EXPECT_NO_THROW(verify_record(encode_record(entries[20], 0), accident.roster, lies_from_far_away()));
}

TEST_F(Tampering, ReceiptsDateAnEntryFromBothSides) {
  for (Receipt& receipt : receipts) {
    const Nanos shift = receipt.seq == 20 ? -kSecond : receipt.seq == last() ? 600 * kSecond : 0;
    if (receipt.interval)
      receipt.interval = {receipt.interval->earliest + shift, receipt.interval->latest + shift};
    receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
  }
  collect();
  EXPECT_THAT(found(true), ElementsAre("postdated 20 20", line("unwitnessed", last(), last())));
}

TEST_F(Tampering, AStampThatNobodySawForLongerThanCopyingTakesHasACaution) {
  delay_last([](const Receipt&) { return true; });
  collect();
  EXPECT_THAT(found(true), ElementsAre(line("unwitnessed", last(), last())));
}

TEST_F(Tampering, OneWitnessInLeagueDoesNotHideALateStamp) {
  const DeviceId in_league = receipts.back().holder;
  delay_last([&](const Receipt& receipt) { return receipt.holder != in_league; });
  collect();
  EXPECT_THAT(found(true), ElementsAre(line("unwitnessed", last(), last())));
}

TEST_F(Tampering, NorDoWitnessesThatWereEnrolledAfterwards) {
  const Receipt timely = receipts.back();
  delay_last([](const Receipt&) { return true; });
  const TrueTime next_day{timely.interval.value().latest.ns + 86'400 * kSecond};
  const std::array keys{generate_key(), generate_key()};
  const std::array<RosterEntry, 2> added{{{.key = keys[0].public_key}, {.key = keys[1].public_key}}};
  archive->keep_roster(
      RosterAuthority(accident.cast.authority(ed25519()), next_day).enrol(*accident.roster, added));
  for (DeviceId each = 0; each < keys.size(); ++each) {
    Receipt& forged = receipts.emplace_back(timely);
    forged.holder = accident.roster->size() + each;
    forged.signature = ed25519().sign(keys.at(each), signed_bytes(forged));
  }
  collect();
  EXPECT_THAT(found(true), Contains(line("unwitnessed", last(), last())));
}

TEST_F(Tampering, NorDoesTheLackOfAMineWideInterval) {
  delay_last([](const Receipt&) { return true; });
  Stamp& stamp = entries.back().stamps.at(0);
  stamp.answer = {.counter = stamp.answer.counter, .boot = stamp.answer.boot};
  stamp.parts.clear();
  entries.back().parts.clear();
  sign(entries.back());
  std::erase_if(checkpoints, [&](const Checkpoint& each) { return each.size > last(); });
  for (Receipt& receipt : receipts) {
    if (receipt.seq == last()) receipt.hash = entry_hash(encode_payload(entries.back()), ed25519());
    receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
  }
  collect();
  EXPECT_THAT(found(true), ElementsAre(line("unwitnessed", last(), last())));
}

TEST_F(Tampering, AHoldersLaterReceiptDoesNotReplaceItsFirst) {
  collect();
  for (Receipt& receipt : receipts) {
    if (receipt.interval)
      receipt.interval = {receipt.interval->earliest + 600 * kSecond,
                          receipt.interval->latest + 600 * kSecond};
    receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
  }
  collect();
  EXPECT_THAT(found(true), IsEmpty());
}

TEST_F(Tampering, TwoStartsAtOnceAreAFault) {
  collect();
  receipts.clear();
  checkpoints.clear();
  entries.resize(30);
  for (Entry& entry : entries) ++entry.log.boot;
  sign(entries[0]);
  rewrite_from(1);
  collect();
  EXPECT_THAT(found(), Contains("overlap 0 29"));
  EXPECT_THAT(in_doubt(), Contains(40));
}

TEST_F(Tampering, TheTimelineDoubtsJustWhatTheAuditNames) {
  for (Receipt& receipt : receipts) {
    if (receipt.seq != 30 || !receipt.interval) continue;
    receipt.interval = {receipt.interval->earliest - kSecond, receipt.interval->latest - kSecond};
    receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
  }
  collect();
  entries[20].stamps[0].digest[0] ^= 1U;
  sign(entries[20]);
  Verifier verifier(accident.roster);
  const VerifiedRecord other = verifier.verify(encode_record(entries[20], 0));
  EXPECT_TRUE(Judge(*archive, 1).on(other).in_doubt && Judge(*archive, 1).on(other).refuted)
      << "the archive holds another entry under its id";
  collect();
  EXPECT_THAT(in_doubt(), ElementsAre(20, 30));
}

TEST_F(Tampering, RevokingItsWitnessesUnderAFalseDateDoesNotClearASealedStamp) {
  std::vector<DeviceId> witnesses;
  for (Receipt& receipt : receipts) {
    if (receipt.seq != 30) continue;
    const Interval<MeshTime> held = receipt.interval.value();
    receipt.interval = {held.earliest - kSecond, held.latest - kSecond};
    receipt.signature = ed25519().sign(accident.key(receipt.holder), signed_bytes(receipt));
    witnesses.push_back(receipt.holder);
  }
  collect();
  make_seal(*archive, 1);
  const RosterAuthority authority(accident.cast.authority(ed25519()), accident.roster->sealed());
  archive->keep_roster(authority.revoke(*accident.roster, witnesses));
  EXPECT_THAT(in_doubt(), ElementsAre(30));
}

TEST_F(Tampering, RecordsOutliveTheirKeyUpToTheirCover) {
  collect();
  revoke_after(39);
  const std::set<Seq> doubted = in_doubt();
  EXPECT_EQ(*doubted.begin(), 40U);
  EXPECT_EQ(doubted.size(), entries.size() - 40);
  EXPECT_THAT(found(), testing::Each(testing::StartsWith("disowned ")));
}

TEST_F(Tampering, AThiefsForkBelowTheCoverNeitherStandsNorVoidsTheTrueEntries) {
  const std::vector<Entry> sound = entries;
  for (const Seq fork : {1U, 20U, 39U, 40U}) {
    Archive::create(folder.path / std::to_string(fork), *accident.roster);
    archive = std::make_unique<Archive>(folder.path / std::to_string(fork));
    if (fork % 2 == 0) collect();
    for (Seq seq = fork; seq < entries.size(); ++seq) {
      for (Stamp& stamp : entries[seq].stamps) stamp.label = "forged";
    }
    rewrite_from(fork);
    collect();
    entries = sound;
    collect();
    revoke_after(39);
    std::set<Seq> standing;
    for (const Event& event : select_events(*archive, {}).verified) {
      EXPECT_EQ(event.timing.in_doubt, event.label == "forged" || event.id.seq > 39) << event.caution;
      if (!event.timing.in_doubt) standing.insert(event.id.seq);
    }
    EXPECT_EQ(standing.size(), 40U);
  }
}

/// A source that is lost after so many reads.
class FailingRows final : public Rows {
 public:
  FailingRows(Rows& rows, int reads) : rows_(rows), reads_(reads) {}
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) override {
    if (reads_-- == 0) throw SourceLost("gone");
    return rows_.read(range, damaged);
  }

 private:
  Rows& rows_;
  int reads_;
};

TEST_F(Tampering, ASourceThatIsLostMidwayIsNotTakenForDamage) {
  write({folder.path / "disk", ed25519()});
  StoredRows disk(folder.path / "disk");
  for (const int reads : {0, 5, 20, 90}) {
    FailingRows failing(disk, reads);
    EXPECT_THROW(Intake(*archive).take(failing, "a device"), SourceLost);
  }
  collect();
  EXPECT_THAT(found(true), IsEmpty());
  EXPECT_EQ(sound_entries, entries.size());
}

TEST_F(Tampering, RotInAnyPageOfTheArchiveIsReportedAndSparesOtherRecords) {
  collect();
  archive->close();
  const std::string file = archive->snapshot()->segments.at(0)->file(archive::kDataEnding);
  const std::string sound = folder.read(file);
  constexpr std::size_t kPage = 4096;
  std::size_t mostly_spared = 0;
  std::size_t pages = 0;
  for (std::size_t at = 0; at < sound.size(); at += kPage, ++pages) {
    folder.write(file, std::string(sound).replace(at, kPage, kPage, 'x'));
    archive = std::make_unique<Archive>(archive->path());
    const bool noticed = !found().empty();
    EXPECT_TRUE(noticed || sound_entries == entries.size()) << "page " << at / kPage;
    if (sound_entries > entries.size() / 2) ++mostly_spared;
  }
  EXPECT_GT(mostly_spared, pages * 3 / 4);
}

}  // namespace
}  // namespace meshtime::inquiry
