#include "inquiry/intake/remains.h"

#include <fmt/format.h>

#include "archive/reserve.h"
#include "archive/segment_writer.h"
#include "common/base/text.h"
#include "common/base/wide.h"
#include "inquiry/custody/item_tree.h"
#include "inquiry/names.h"

namespace meshtime::inquiry {
namespace {

using archive::kRetiredEnding;
using archive::Segment;

constexpr Nanos kMinute = 60 * kSecond;
constexpr Seq kMinutes = kAllTime.latest.ns / kMinute;
constexpr Interval<MeshTime> kNoTime = Summary{}.reach;
constexpr Table kTimesTable{'S'};
constexpr Table kTriesTable{'K'};
constexpr Table kUndatedTable{'U'};

struct Times {
  RangeSet minutes;
  std::uint64_t undated = 0;
  std::optional<MeshTime> last_stamp;  ///< The latest that any dated one can be. Version 0.5 did not say.

  void add(Interval<MeshTime> span) {
    const auto minute = [](MeshTime time) { return static_cast<Seq>(std::max<Nanos>(time.ns, 0) / kMinute); };
    if (span.earliest <= span.latest)
      minutes.add({minute(span.earliest), std::min(minute(span.latest) + 1, kMinutes)});
  }
};

Interval<MeshTime> span_of(RangeSet::Range minutes) {
  return {{static_cast<Nanos>(minutes.first) * kMinute},
          minutes.end < kMinutes ? MeshTime{static_cast<Nanos>(minutes.end) * kMinute} : kAllTime.latest};
}

Times times_of(const Segment& retired) {
  const Bytes row = retired.remains(table_key(kTimesTable));
  Reader in(row);
  Times times{archive::read_ranges(in) & RangeSet(0, kMinutes), in.varint()};
  if (!in.rest().empty()) times.last_stamp = {in.natural(kAllTime.latest.ns)};
  return in.ok() && !retired.health().bad_list ? times : Times{{0, kMinutes}};
}

/// Goes through a segment's items in order.
class Sifter {
 public:
  Sifter(const Archive& archive, const Segment& segment)
      : files_(archive.snapshot()), roster_(archive.roster()), segment_(segment) {
    archive::Snapshot later{files_->segments, files_->opens};
    std::erase_if(later.segments, [&](const auto& each) { return each->name().end <= segment.name().end; });
    later_ = std::make_shared<const archive::Snapshot>(std::move(later));
    for (auto some = segment.arrivals_after(0); !some.empty();
         some = segment.arrivals_after(some.back().cursor.count)) {
      for (const archive::Arrival& each : some) {
        if (each.is_repeat()) repeats_.insert(to_hex(each.key));
      }
    }
  }

  void take(const archive::Item& item) {
    const Table table{item.key[0]};
    if (table == kDamageTable || table == kOwnDiskTable || table == archive::kHadTable ||
        table == kAbsentTable)
      staying_.push_back(item);
    if (table == kAbsentTriesTable)
      std::ranges::copy(item.value,
                        std::back_inserter(tries_[std::string(as_text(archive::arrival_of(item, {}).key))]));
    if (table == Table::checkpoints && is_repeat(item)) staying_.push_back(item);
    const auto place = parse_place(item.key);
    if (const auto entry = item.blobs.empty() ? std::nullopt : archive::entry_of(item)) {
      take(*entry, item);
    } else if (const bool is_stray = place && last_place_ != std::pair(place->log, place->seq);
               is_stray || (place && is_last_undated_)) {
      const auto receipt = decode_receipt(item.value);
      if (receipt && (!is_stray || !take_stray(*receipt, item)))
        undated_items_.push_back(summary_of(*receipt, {}).digest);
    }
  }

  archive::Items staying() {
    for (const auto& [log, item] : journal_ends_) add_entry(staying_, archive::entry_of(item).value(), false);
    // The first checkpoint over an undated stamp bears on all time.
    for (const auto& [log, places] : undated_) {
      Seq covered = 0;
      Seq size = 0;
      for (archive::Item& item :
           Volume(files_, log.device).items(keys_under(log_key(Table::checkpoints, log), SIZE_MAX))) {
        if (const Seq next = std::min(archive::number_in(item.key), kMaxSeq); next != size)
          covered = std::exchange(size, next);
        if (!(places & RangeSet(covered, size)).empty()) staying_.push_back(std::move(item));
      }
    }
    return std::move(staying_);
  }

  void write(Database& file) const {
    Writer times;
    archive::write_ranges(times, times_.minutes);
    times.varint(times_.undated);
    times.natural(times_.last_stamp.value_or(MeshTime{}).ns);
    file.put({table_key(kTimesTable), times.take()});
    for (const auto& [log, ends] : ends_) {
      archive::Items items(ends.begin(), ends.end());
      std::erase_if(items, [](const archive::Item& each) { return each.key.empty(); });
      archive::settle(items);
      file.put({log_key(Table::entries, log), archive::encode_pack(items)});
    }
    write_tries(file);
    file.put({table_key(kUndatedTable), {0}});
    for (const Digest& digest : undated_items_) {
      Bytes key = table_key(kUndatedTable);
      key.insert(key.end(), digest.begin(), digest.end());
      file.put({std::move(key), {0}});
    }
  }

 private:
  /// So that a later try of one of its events is still known for that.
  void write_tries(Database& file) const {
    for (auto some = segment_.arrivals_after(0); !some.empty() && !tries_.empty();
         some = segment_.arrivals_after(some.back().cursor.count)) {
      Writer key;
      key.raw(table_key(kTriesTable));
      key.word(some.back().cursor.count);
      Bytes tries;
      for (const archive::Arrival& each : some) {
        if (const auto found = tries_.find(std::string(as_text(each.key))); found != tries_.end())
          tries.insert(tries.end(), found->second.begin(), found->second.end());
      }
      if (!tries.empty()) file.put({key.take(), std::move(tries)});
    }
  }

  void take_tries(const Entry& entry, const archive::Item& item) {
    Writer out;
    for (const KeyedStamp& each : keyed_stamps(entry)) write_try(out, issuer_now(entry, *roster_), each);
    if (!out.view().empty()) tries_[std::string(as_text(item.key))] = out.take();
  }

  /// It is here only so as to outlast an earlier segment.
  [[nodiscard]] bool is_repeat(const archive::Item& item) const {
    return repeats_.contains(to_hex(archive::arrival_of(item, {}).key));
  }

  void take(const Entry& entry, const archive::Item& item) {
    last_place_ = {entry.log, entry.seq};
    const Summary summary = undigested_summary_of(entry);
    if (!is_repeat(item)) times_.add(summary.reach);
    is_last_undated_ = summary.stamps && summary.reach == kNoTime;
    if (is_last_undated_) undated_items_.push_back(summary_of(entry).digest);
    if (item.key == entry_key(entry.log, entry.seq)) take_tries(entry, item);
    if (!std::ranges::all_of(entry.stamps, [](const Stamp& each) { return is_dated(each.answer, false); }))
      undated_[entry.log].add({entry.seq, entry.seq + 1});
    for (const Stamp& stamp : entry.stamps) times_.undated += is_dated(stamp.answer, false) ? 0U : 1U;
    if (summary.always) add_entry(staying_, entry, false);
    if (summary.of_mine) return void(journal_ends_[entry.log] = item);
    auto& [first, last, first_dated, last_dated] = ends_[entry.log];
    (first.key.empty() ? first : last) = item;
    if (const auto span = dated_span(entry, false)) {
      (first_dated.key.empty() ? first_dated : last_dated) = item;
      times_.last_stamp =
          std::max(times_.last_stamp.value_or(MeshTime{}), std::min(span->latest, kAllTime.latest));
    }
  }

  /// Its entry is in another segment, or has not come. Returns whether that is known to have a time.
  bool take_stray(const Receipt& receipt, const archive::Item& item) {
    if (!volume_ || volume_->first != receipt.log.device)
      volume_.emplace(receipt.log.device, Volume(files_, receipt.log.device));
    const auto entry = volume_->second.entry(receipt.log, receipt.seq);
    times_.add(entry ? undigested_summary_of(*entry).reach
                     : receipt.reading.interval.value_or(receipt.interval.value_or(kNoTime)));
    if (entry && Volume(later_, receipt.log.device).entry(receipt.log, receipt.seq)) staying_.push_back(item);
    return entry && undigested_summary_of(*entry).reach != kNoTime;
  }

  archive::SnapshotPtr files_;
  RosterPtr roster_;
  const Segment& segment_;
  archive::SnapshotPtr later_;
  std::map<std::string, Bytes> tries_;  ///< By the key of their entry.
  std::optional<std::pair<DeviceId, Volume>> volume_;
  std::pair<LogId, Seq> last_place_;
  bool is_last_undated_ = false;
  std::vector<Digest> undated_items_;
  Times times_;
  std::set<std::string> repeats_;
  archive::Places undated_;
  archive::Items
      staying_;  ///< Accusations, the archive's own notes, and the receipts of entries that came later.
  std::map<LogId, archive::Item> journal_ends_;  ///< Each dates its start.
  std::map<LogId, std::array<archive::Item, 4>> ends_;
};

struct End {
  Seq seq = 0;
  const Segment* segment = nullptr;
};

/// All time unless the remains have that entry, soundly signed. No time if none of theirs has any.
Interval<MeshTime> signed_time_of(const LogId& log, const End& end, const Verifier& verifier) {
  std::vector<Entry> entries;
  for (const auto pack = archive::decode_pack(end.segment->remains(log_key(Table::entries, log)));
       const archive::Item& item : pack.value_or(archive::Items())) {
    if (auto entry = archive::entry_of(item); entry && entry->log == log && !entry->stamps.empty())
      entries.push_back(std::move(*entry));
  }
  std::ranges::stable_sort(entries, {}, [&](const Entry& each) {
    return std::max(each.seq, end.seq) - std::min(each.seq, end.seq);
  });
  if (entries.empty() || entries[0].seq != end.seq) return kAllTime;
  for (const Entry& nearest : entries) {
    if (!is_signed(verifier, nearest)) return kAllTime;
    const auto dated = dated_span(nearest, false);
    if (!dated) continue;
    const Wide later = Wide{entries[0].stamps[0].answer.counter.ns} - nearest.stamps[0].answer.counter.ns;
    const MeshTime carried{static_cast<Nanos>(std::clamp<Wide>(dated->earliest.ns + later, 0, kMaxTime))};
    return dated->hull({carried, carried});
  }
  return kNoTime;
}

/// What retired segments that follow one another have of one log.
struct Absence {
  RangeSet places;
  End first;
  End last;

  void add(const RangeSet& more, const Segment& segment) {
    if (places.empty() || more.first() < first.seq) first = {more.first(), &segment};
    if (more.end() > places.end()) last = {more.end() - 1, &segment};
    for (const RangeSet::Range range : more.ranges()) places.add(range);
  }
};

std::multimap<LogId, Absence> absences_of(DeviceId device, const archive::Snapshot& files) {
  std::multimap<LogId, Absence> all;
  std::map<LogId, Absence> open;
  for (const auto& segment : files.segments) {
    if (!segment->is_retired()) {
      all.merge(open);
      continue;
    }
    for (const auto listing = segment->as_listed(device); const archive::Run& run : *listing) {
      if (const LogId log = archive::log_in(run.first_key); !run.held.empty() && log.stream == Stream::stamps)
        open[log].add(run.held, *segment);
    }
  }
  all.merge(open);
  return all;
}

}  // namespace

void leave_remains(const Archive& archive, const std::shared_ptr<const Segment>& segment,
                   const std::filesystem::path& shelf, const std::function<void()>& step) {
  Sifter sifter(archive, *segment);
  const archive::Source source = archive::source_of(segment);
  for (archive::Items pack = source.next_items(); !pack.empty(); pack = source.next_items()) {
    for (const archive::Item& item : pack) sifter.take(item);
    step();
  }
  archive.store().repeat(sifter.staying());
  const std::vector<Row> rows = segment->rows_to_leave(shelf);
  const auto fill = [&](const std::filesystem::path& draft) {
    Database file(draft, Database::Access::draft);
    file.begin();
    sifter.write(file);
    for (const Row& row : rows) file.put(row);
    file.commit();
    resize_file(draft, file_size(draft));  // That gives back the rest of a reserve.
  };
  archive::write_with_reserve(archive.store().folder(), segment->file(kRetiredEnding), UINT64_MAX, fill);
}

std::vector<Interval<MeshTime>> spans_of(const Segment& retired) {
  const RangeSet minutes = times_of(retired).minutes;
  std::vector<Interval<MeshTime>> spans(minutes.empty() ? 1 : 0, kAllTime);
  std::ranges::transform(minutes.ranges(), std::back_inserter(spans), span_of);
  return spans;
}

MeshTime end_of_retired(const archive::Snapshot& files) {
  MeshTime end;
  for (const auto& segment : files.segments) {
    if (!segment->is_retired()) continue;
    const Times times = times_of(*segment);
    // Its trails and receipts are all that date a stamp with no time.
    end = std::max(
        end, times.last_stamp && times.undated == 0 ? *times.last_stamp : spans_of(*segment).back().latest);
  }
  return end;
}

bool each_retired_try(const Segment& retired, const TryVisitor& visit) {
  return retired.each_remaining(kTriesTable, [&](const Row& row) { read_tries(row.value, visit); }) &&
         times_of(retired).last_stamp;
}

RetiredUndated::RetiredUndated(const archive::Snapshot& files) {
  bool follows_an_attached_one = false;
  for (const auto& segment : files.segments) {
    follows_an_attached_one = follows_an_attached_one || !segment->is_retired();
    if (!segment->is_retired()) continue;
    bool is_listed = false;
    const bool is_whole = segment->each_remaining(kUndatedTable, [&](const Row& row) {
      is_listed = true;
      if (row.key.size() == 1 + sizeof(Digest))
        listed_.insert(Reader(ByteView(row.key).subspan(1)).array<sizeof(Digest)>());
    });
    // It may have had only a receipt, whose entry is in an earlier one.
    if (!is_whole || (!is_listed && (times_of(*segment).undated > 0 || follows_an_attached_one)))
      is_vague_ = true;
  }
}

Bytes retired_tries(const Segment& retired) {
  Writer out;
  each_retired_try(retired, [&](DeviceId issuer, const KeyedStamp& each) { write_try(out, issuer, each); });
  return out.take();
}

std::vector<Finding> findings_on_retired(const Archive& archive) {
  Times all;
  for (const archive::SnapshotPtr shown = archive.snapshot(); const auto& segment : shown->segments) {
    const Times its = segment->is_retired() ? times_of(*segment) : Times();
    for (const RangeSet::Range range : its.minutes.ranges()) all.minutes.add(range);
    all.undated += its.undated;
  }
  std::vector<Finding> findings;
  for (const RangeSet::Range range : all.minutes.ranges()) {
    findings.push_back({.log = kWholeArchive,
                        .kind = FindingKind::awaited,
                        .detail = "some of that time is in a retired segment",
                        .when = span_of(range)});
  }
  if (all.undated > 0) {
    findings.push_back({.log = kWholeArchive,
                        .kind = FindingKind::uncovered,
                        .detail = fmt::format("retired segments have {} stamps with no time", all.undated)});
  }
  return findings;
}

std::vector<Finding> findings_on_retired(const Archive& archive, Volume& volume, DeviceId device) {
  std::vector<Finding> findings;
  const archive::SnapshotPtr shown = archive.snapshot();
  const std::multimap<LogId, Absence> absences = absences_of(device, *shown);
  if (absences.empty()) return findings;
  const Verifier verifier(archive.roster());
  auto listed = volume.listed();
  for (const auto& [log, absence] : absences) {
    RangeSet away = absence.places - listed[log].held;
    volume.walk(log, away & volume.in_open_files(log), {.on_entry = [&](const Entry& entry) {
                  away.remove({entry.seq, entry.seq + 1});
                }});
    const Interval<MeshTime> first = signed_time_of(log, absence.first, verifier);
    const Interval<MeshTime> last = signed_time_of(log, absence.last, verifier);
    for (const RangeSet::Range range : away.ranges()) {
      const auto find = [&, its = log](FindingKind kind, const char* detail, Interval<MeshTime> when) {
        findings.push_back({its, range.first, range.end - 1, std::nullopt, kind, detail, when});
      };
      if (first != kNoTime || last != kNoTime)
        find(FindingKind::awaited, "they are in a retired segment", first.hull(last));
      if (first == kNoTime || last == kNoTime)
        find(FindingKind::uncovered, "they are retired, and nothing here dates them all", kAllTime);
    }
  }
  return findings;
}

}  // namespace meshtime::inquiry
