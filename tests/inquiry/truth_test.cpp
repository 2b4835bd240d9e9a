// What the inquiry concludes about the accident, against what really happened.
#include <gmock/gmock.h>

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "inquiry/custody/excerpt.h"
#include "inquiry/notes/reconcile.h"
#include "inquiry/timeline/timeline.h"
#include "inquiry/trace/trace.h"
#include "lab/inquest/inquest.h"
#include "tests/inquiry/accident.h"

namespace meshtime::inquiry {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Inquest : public testing::Test {
 protected:
  [[nodiscard]] lab::Recovered recover(const Archive& archive) const {
    return lab::recover_stamps(archive, accident.stamps, 2);
  }

  /// Its links are true, but it gives a false account of the datum, and its times follow from that.
  [[nodiscard]] Record with_lines_moved(Record record, Nanos by) const {
    for (SharedBytes& bytes : record.entry.parts) {
      const PartPtr part = open_part(*bytes, *accident.roster);
      const auto* held = std::get_if<DatumPart>(&part->content);
      if (held == nullptr) continue;
      Datum datum = *held->datum;
      for (auto& line : datum.lines) {
        if (line) line->knee = line->knee + by;
      }
      bytes = std::make_shared<const Bytes>(encode_part(held->role, datum));
    }
    Answer& answer = record.entry.stamps[record.index].answer;
    answer = derive_answer(Verifier(accident.roster).open_parts(record.entry, record.index),
                           {record.entry.log.device, answer.boot, answer.counter}, *accident.roster);
    return record;
  }

  const Accident& accident = Accident::get();
  TestFolder folder;
};

TEST_F(Inquest, EveryStampVerifiesAndTracesWithDisksGone) {
  const Archive archive = accident.collect(folder.path / "archive", {3, 14, 30});
  const lab::Recovered found = recover(archive);
  EXPECT_GT(found.issued, 2000U);
  EXPECT_EQ(found.stamps.size(), found.issued);

  const lab::TraceTally traces = lab::trace_stamps(archive, found.stamps, 400, 2);
  EXPECT_THAT(traces.failed, IsEmpty());
  EXPECT_EQ(traces.in_full, 400U);
  EXPECT_GT(traces.by_witnesses, 10U);
  EXPECT_LT(traces.widening[traces.widening.size() / 2], 4);
}

TEST_F(Inquest, TheBlastTracesThoughFourDevicesInARowAreBuried) {
  const Archive archive = accident.collect(folder.path / "archive", {20, 21, 22, 23});
  std::vector<lab::KnownStamp> blast = recover(archive).stamps;
  std::erase_if(blast, [&](const lab::KnownStamp& each) { return !each.burst; });
  ASSERT_GE(blast.size(), 30U);
  // Only device 22 was destroyed before its records could move away from the others.
  for (const check::StampRow& row : accident.stamps) {
    const auto is_it = [&](const lab::KnownStamp& each) { return to_string(each.event.id) == row.id; };
    if (!row.burst || row.seen.device == 22) continue;
    EXPECT_TRUE(std::any_of(blast.begin(), blast.end(), is_it)) << row.seen.device << " " << row.id;
  }
  EXPECT_THAT(lab::trace_stamps(archive, blast, blast.size(), 2).failed, IsEmpty());
}

TEST_F(Inquest, ATraceExposesAnIssuerThatMovedItsLinks) {
  const lab::Recovered found = recover(accident.archive());
  const auto chosen =
      std::find_if(found.stamps.begin(), found.stamps.end(), [&](const lab::KnownStamp& each) {
        return each.event.timing.answer.anchored && each.event.id.log.device == accident.cast.id_of(32);
      });
  ASSERT_NE(chosen, found.stamps.end());
  Record record = decode_record(accident.archive().record(chosen->event.id));
  EXPECT_EQ(verdict_of(Tracer(Judge(accident.archive(), 1)).trace(record)), TraceVerdict::traced);
  const Archive far_half =
      accident.collect(folder.path / "far", {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
  EXPECT_EQ(verdict_of(Tracer(Judge(far_half, 1)).trace(record)), TraceVerdict::not_enough_evidence);

  EXPECT_EQ(verdict_of(Tracer(Judge(accident.archive(), 1)).trace(with_lines_moved(record, 10 * kSecond))),
            TraceVerdict::contradicted);

  for (SharedBytes& bytes : record.entry.parts) {
    Part part = *open_part(*bytes, *accident.roster);
    auto* held = std::get_if<BearingPart>(&part.content);
    if (held == nullptr) continue;
    held->bearing.baselines = {};
    held->bearing.at += 5 * kMillisecond;
    bytes = std::make_shared<const Bytes>(encode_part(held->role, held->bearing));
  }
  const std::vector<Strand> strands = Tracer(Judge(accident.archive(), 1)).trace(record);
  EXPECT_EQ(verdict_of(strands), TraceVerdict::contradicted);
  EXPECT_TRUE(strands.at(0).traced && !strands.at(0).agrees());
}

TEST_F(Inquest, NotesOrderMorePairsAndNoneWrongly) {
  const Archive archive = accident.collect(folder.path / "archive");
  const lab::PairTally before = lab::compare_pairs(recover(archive).stamps, 200'000, kSecond);
  ReconcileCounts counts{};
  reconcile(archive, archive.own_key(), 2, counts);
  const lab::Recovered found = recover(archive);
  const lab::PairTally after = lab::compare_pairs(found.stamps, 200'000, kSecond);

  EXPECT_EQ(before.wrong, 0U);
  EXPECT_EQ(after.wrong, 0U);
  EXPECT_GT(after.ordered, before.ordered);
  EXPECT_EQ(lab::compare_pairs(found.stamps, 200'000, std::nullopt).wrong, 0U);
  EXPECT_EQ(found.off_true_time, 0U);
  const auto bridged = [](const lab::KnownStamp& each) {
    // Only a note across the split ties a synchronized stamp to more than the landmarks of true time.
    const Timing& timing = each.event.timing;
    return timing.answer.status == Status::synchronized &&
           timing.landmarks.size() > (timing.answer.anchored ? 0 : kMaxLandmarks);
  };
  EXPECT_TRUE(std::any_of(found.stamps.begin(), found.stamps.end(), bridged))
      << "both sides of the split get notes";
  EXPECT_GT(counts.dated, 0U);
  EXPECT_GT(counts.narrower, 0U);
  EXPECT_GT(counts.narrower_true, 0U);
  EXPECT_GT(counts.withheld, 0U) << "the device whose clock jumped must get no note across the jump";
  for (const lab::KnownStamp& stamp : found.stamps)
    ASSERT_EQ(archive.record(stamp.event.id), accident.archive().record(stamp.event.id));

  const DeviceId cut_off = accident.cast.id_of(30);
  const std::vector<Bytes> notes = archive.notes(cut_off);
  Verifier verifier(accident.roster);
  for (std::size_t byte = 0; byte < notes.at(0).size(); byte += 7) {
    Bytes altered = notes[0];
    altered[byte] ^= 1U;
    EXPECT_THROW(open_note(altered, verifier), NotProven);
  }
}

TEST_F(Inquest, TrailsNarrowMostGapsAndNoneWrongly) {
  const Archive archive = accident.collect(folder.path / "archive", {3, 14, 30});
  const lab::Recovered found = recover(archive);
  PairBook book(archive);
  const lab::PairTally near = lab::compare_pairs(found.stamps, 20'000, kSecond / 10, &book);
  EXPECT_EQ(near.wrong, 0U);
  for (const auto& [hops, most] : {std::pair(1U, 15 * kMicrosecond), {3U, 30 * kMicrosecond}}) {
    const std::vector<Nanos>& half_widths = near.linked.at(hops);
    ASSERT_GT(half_widths.size(), 1000U);
    EXPECT_LT(half_widths[half_widths.size() / 2], most);
  }
  EXPECT_EQ(lab::compare_pairs(found.stamps, 50'000, 60 * kSecond, &book).wrong, 0U);
}

TEST_F(Inquest, TheTimelineClaimsOnlyTrueOrder) {
  std::map<StampId, Nanos> truth;
  std::vector<Event> events;
  for (const lab::KnownStamp& stamp : recover(accident.archive()).stamps) {
    truth[stamp.event.id] = stamp.true_ns;
    events.push_back(stamp.event);
  }
  events[0].label = "=<b>\"x\"";
  const std::vector<TimelineRow> rows = arrange(events);
  std::size_t proven = 0;
  for (const TimelineRow& row : rows) {
    if (!row.surely_after) continue;
    ++proven;
    ASSERT_LT(truth[rows[*row.surely_after].event.id], truth[row.event.id]);
  }
  EXPECT_GT(proven, rows.size() * 9 / 10);
  EXPECT_THAT(timeline_csv(rows, {}), HasSubstr(R"(,"'=<b>""x""",)"));
  EXPECT_THAT(timeline_page(rows, {}, {}), HasSubstr(R"("=\u003cb>\"x\"")"));
}

TEST_F(Inquest, TheTimelineClaimsEveryOrderThatCompareProvesAndNoFalseOne) {
  const Archive archive = accident.collect(folder.path / "archive");
  ReconcileCounts counts{};
  reconcile(archive, archive.own_key(), 2, counts);
  std::map<StampId, Nanos> truth;
  std::vector<Event> events;
  for (const lab::KnownStamp& stamp : recover(archive).stamps) {
    truth[stamp.event.id] = stamp.true_ns;
    if (!stamp.event.timing.in_doubt && rough_interval(stamp.event.timing.answer))
      events.push_back(stamp.event);
  }
  PairBook book(archive);
  const std::vector<TimelineRow> rows = arrange(events, &book);
  std::size_t exact = 0;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    const TimelineRow& row = rows[at];
    bool any_before = false;
    for (std::size_t other = 0; other < rows.size(); ++other) {
      const Order order = book.order(rows[other].event.timing, row.event.timing);
      any_before = any_before || order == Order::before;
      if (other >= at) continue;
      const auto run = std::ranges::find_if(
          row.unordered, [&](const RowRun& each) { return each.first <= other && other <= each.last; });
      if (run == row.unordered.end()) {
        ASSERT_LT(truth[rows[other].event.id], truth[row.event.id]) << other << " " << at;
      } else if (run->exact) {
        ++exact;
        ASSERT_EQ(order, Order::cannot_tell) << other << " " << at;
      }
    }
    ASSERT_EQ(row.could_be_first(), !any_before) << at;
  }
  EXPECT_GT(exact, 0U);
}

TEST_F(Inquest, AnExcerptStandsAlone) {
  const lab::Recovered found = recover(accident.archive());
  const auto blast =
      std::find_if(accident.stamps.begin(), accident.stamps.end(), [](const auto& row) { return row.burst; });
  const MeshTime at{blast->seen.true_ns};
  const Selection around{Interval<MeshTime>{at - kSecond, at + kSecond}};
  const std::uint64_t records = write_excerpt(accident.archive(), around, folder.path / "excerpt", 2).records;
  EXPECT_GE(records, 35U);
  EXPECT_LT(records, found.issued / 10);

  const Archive excerpt(folder.path / "excerpt");
  AuditCounts counts{};
  for (const Finding& finding : findings_in(excerpt, counts))
    EXPECT_FALSE(is_fault(finding.kind)) << finding.detail;
  EXPECT_EQ(counts.records, records);
  const lab::TraceTally traces = lab::trace_stamps(excerpt, recover(excerpt).stamps, records, 1);
  EXPECT_GE(traces.in_full, 35U);
  EXPECT_THAT(traces.failed, IsEmpty());
}

TEST_F(Inquest, TheAuditNamesOnlyTheFaultyDevices) {
  AuditCounts counts{};
  std::set<DeviceId> flagged;
  std::set<DeviceId> doubted;
  for (const Finding& finding : findings_in(accident.archive(), counts)) {
    EXPECT_TRUE(!is_fault(finding.kind) || finding.kind == FindingKind::contradicted ||
                finding.kind == FindingKind::postdated)
        << finding.subject() << ": " << finding.detail;
    const auto made_while_faulty = [&](const check::StampRow& row) {
      return row.seen.faulty && row.id == finding.subject();
    };
    EXPECT_TRUE(!is_fault(finding.kind) ||
                std::any_of(accident.stamps.begin(), accident.stamps.end(), made_while_faulty))
        << finding.subject() << ": " << finding.detail;
    if (finding.kind == FindingKind::flagged) flagged.insert(finding.log.device);
    if (casts_doubt(finding.kind)) doubted.insert(finding.log.device);
  }
  for (std::set<DeviceId>* named : {&flagged, &doubted}) {
    named->erase(accident.cast.id_of(kBrokenClock));  // It gives no time once it notices.
    EXPECT_EQ(*named, std::set{accident.cast.id_of(kLiar)});
  }
  EXPECT_GE(counts.records, recover(accident.archive()).issued);
}

}  // namespace
}  // namespace meshtime::inquiry
