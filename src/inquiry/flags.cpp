#include "inquiry/flags.h"

#include <fmt/format.h>

#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/order.h"
#include "inquiry/spells.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

std::string_view charge(Verdict verdict) {
  if (verdict == Verdict::bad_clock) return "a faulty clock";
  if (verdict == Verdict::bad_feed) return "a faulty feed of true time";
  return verdict == Verdict::bad_claim ? "false claims about the time" : "malformed messages";
}

/// Absent unless it is known in mesh time.
std::optional<std::uint32_t> era_of(const When& when) {
  const bool known = !when.empty() && when.begin()->first.kind == Timescale::mine;
  return known ? std::optional(when.begin()->first.era) : std::nullopt;
}

/// `Bounds` has a mine-wide interval and bounds on true time.
template <class Bounds>
bool is_far_from_true_time(const Bounds& bounds) {
  const auto& [mesh, truth] = std::tie(bounds.interval, bounds.true_interval);
  return mesh && truth && in_range(mesh) && in_range(truth) &&
         !mesh->overlaps({{truth->earliest.ns - kSecond}, {truth->latest.ns + kSecond}});
}

bool is_far_from_true_time(const Entry& entry) {
  const auto is_far = [](const auto& each) { return is_far_from_true_time(each.answer); };
  return std::ranges::any_of(entry.stamps, is_far) || std::ranges::any_of(trails_in(entry), is_far);
}

/// What all of one device's logs tell of others.
struct Diary {
  std::vector<LoggedSpell> spells;
  Nearness::Heard neighbours;
  HeardReadings readings;
  std::set<LogId> linked;
  MeshTime end;
  bool astray = false;
  std::size_t journals = 0;
};

Diary read_diary(const Archive& archive, const Custody& custody, DeviceId device) {
  Diary diary;
  StoredRows volume = archive.volume(device);
  const bool has_true_time = archive.roster()->has_anchors();
  const auto look = [&](const Entry& entry) { diary.astray = diary.astray || is_far_from_true_time(entry); };
  const auto hear = [&](const Receipt& each) {
    diary.astray = diary.astray || is_far_from_true_time(each.reading);
  };
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::stamps) {
      if (has_true_time && !diary.astray) volume.walk(span.log, {.on_entry = look, .on_receipt = hear});
      continue;
    }
    JournalSpells journal(archive, custody);
    volume.walk(span.log, {.on_entry = [&](const Entry& entry) {
                  journal.take(entry);
                  look(entry);
                }});
    journal.end_by_stamps(volume, {device, span.log.boot});
    std::ranges::move(journal.spells(), std::back_inserter(diary.spells));
    for (const auto& [neighbour, starts] : journal.heard())
      diary.neighbours[neighbour].insert(starts.begin(), starts.end());
    for (const auto& [start, readings] : journal.readings()) take_in(diary.readings, start, readings);
    if (!journal.heard().empty()) diary.linked.insert({device, span.log.boot});
    diary.end = std::max(diary.end, journal.end());
    ++diary.journals;
  }
  return diary;
}

/// Destroyed devices are revoked too, so a revoked key's word counts if it was sealed in time; or else if it
/// is from a start that another device heard, and from before the revocation reaches back to.
bool is_discredited(const LoggedSpell& logged, const Nearness& nearness, const Roster& roster) {
  const FlagSpell& spell = logged.spell;
  if (logged.sealed || !revoked_by(roster, spell.accuser, TrueTime::never())) return false;
  const auto truth = spell.began.find({Timescale::true_time});
  return nearness.hearers(spell.accuser, logged.boot).empty() ||
         (truth != spell.began.end() && revoked_by(roster, spell.accuser, TrueTime{truth->second.earliest}));
}

}  // namespace

void take_in(HeardReadings& heard, const LogId& start, Interval<Counter> readings) {
  Interval<Counter>& known = heard.try_emplace(start, readings).first->second;
  known = known.hull(readings);
}

Occasion occasion_of(const Entry& entry) {
  Occasion occasion{.boot = entry.log.boot};
  for (const Stamp& stamp : entry.stamps) take_in(occasion.stated, when_of(stamp.answer));
  return occasion;
}

Occasion occasion_in(const Course& course, BootId boot, Interval<Counter> readings, When stated) {
  constexpr Nanos kEnds = kFlagDelay + kTrailGap;
  const auto& whole = course.extent();
  return {std::move(stated), course.over(readings), boot,
          !whole || readings.earliest < whole->earliest + kEnds,
          !whole || readings.latest > whole->latest - kEnds};
}

FlagBook::FlagBook(const Archive& archive, const Custody& custody, std::size_t threads)
    : roster_(archive.roster()), excerpted_(archive.cut() != nullptr) {
  const std::vector<DeviceId> devices = archive.devices();
  std::map<DeviceId, Diary> diaries;
  for (const DeviceId device : devices) diaries[device];
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { diaries.at(devices[job]) = read_diary(archive, custody, devices[job]); });
  if (const Cut* cut = archive.cut()) {
    for (const auto& [device, share] : cut->manifest.shares) unheeded_[device] = share.unheeded;
  }
  for (auto& [device, diary] : diaries) {
    nearness_.add(device, std::move(diary.neighbours));
    linked_.merge(diary.linked);
    for (const auto& [start, readings] : diary.readings) take_in(readings_, start, readings);
  }
  std::vector<MeshTime> ends;
  for (const auto& [device, diary] : diaries) {
    journals_ += diary.journals;
    astray_ = astray_ || diary.astray;
    ends.push_back(diary.end);
    for (const LoggedSpell& logged : diary.spells) {
      const bool may_testify =
          excerpted_ ? !is_unheeded(device, logged.accused)
                     : !is_stranger(device, logged.accused) && !is_discredited(logged, nearness_, *roster_);
      if (may_testify) {
        spells_[logged.accused].push_back(logged.spell);
      } else {
        unheeded_[logged.accused].insert(device);
      }
    }
  }
  if (const Cut* cut = archive.cut()) astray_ = cut->manifest.astray;
  std::ranges::sort(ends, std::greater<>());
  const auto liars = static_cast<std::size_t>(roster_->rules().tolerated_faults);
  if (ends.size() > liars) horizon_ = ends[liars];
}

/// A vehicle may have gone anywhere since its last trail.
bool FlagBook::is_stranger(DeviceId witness, DeviceId about) const {
  return nearness_.is_stranger(witness, about) &&
         !roster_->entry(about).value_or(RosterEntry{.vehicle = true}).vehicle;
}

bool FlagBook::is_unheeded(DeviceId witness, DeviceId about) const {
  return unheeded_.contains(about) && unheeded_.at(about).contains(witness);
}

bool FlagBook::oversteps(const Receipt& receipt, const Entry& entry) const {
  const DeviceId holder = receipt.holder;
  // A new neighbour's links may all be in the trails that an accident took.
  const bool far = excerpted_ ? is_unheeded(holder, entry.log.device)
                              : linked_.contains(entry.log) && is_stranger(holder, entry.log.device) &&
                                    nearness_.is_placed(holder);
  if (!far) return false;
  const auto postdates = [&](const Stamp& stamp) {
    const auto& stated = stamp.answer.interval;
    return receipt.interval && stated && receipt.era == stamp.answer.era.number &&
           receipt.interval->latest < stated->earliest;
  };
  return receipt.reading != ReadingBounds() || std::ranges::any_of(entry.stamps, postdates) ||
         receipt.hash != entry_hash(encode_payload(entry), roster_->scheme());
}

std::set<DeviceId> FlagBook::unheeded(DeviceId device, Rows& volume) const {
  std::set<DeviceId> witnesses = unheeded_.contains(device) ? unheeded_.at(device) : std::set<DeviceId>();
  std::optional<Entry> last;
  const auto take = [&](const Receipt& receipt) {
    if (last && last->log == receipt.log && last->seq == receipt.seq && oversteps(receipt, *last))
      witnesses.insert(receipt.holder);
  };
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::stamps)
      volume.walk(span.log, {.on_entry = [&](const Entry& entry) { last = entry; }, .on_receipt = take});
  }
  return witnesses;
}

/// With no scale in common, a spell may be against any moment of a start that its accuser heard, or of one
/// that nothing dates.
bool FlagBook::may_meet(const FlagSpell& spell, const Occasion& occasion) const {
  if (const auto met = meet(occasion.stated, spell.during, kFlagDelay)) return *met;
  if (excerpted_) return false;
  if (const auto met = meet(occasion.carried, spell.during, kFlagDelay)) return *met;
  if (!occasion.boot) return false;
  // A new era is a new start, and reaches neighbours at about the same time.
  const auto own = era_of(occasion.carried);
  const auto theirs = era_of(spell.during);
  if (own && theirs && own != theirs && !(own < theirs ? occasion.closes : occasion.opens)) return false;
  if (own && theirs && *own == *theirs + 1 && spell.at_end) return true;
  if (!spell.heard.empty()) return spell.heard.contains(*occasion.boot);
  return !is_dated(occasion.stated) && !is_dated(occasion.carried);
}

std::vector<const FlagSpell*> FlagBook::against(DeviceId accused, const Occasion& occasion) const {
  std::vector<const FlagSpell*> spells;
  if (!ever_accused(accused)) return spells;
  for (const FlagSpell& spell : spells_.at(accused)) {
    if (may_meet(spell, occasion)) spells.push_back(&spell);
  }
  return spells;
}

bool FlagBook::doubts_counter(DeviceId device, const Occasion& occasion) const {
  return std::ranges::any_of(against(device, occasion),
                             [](const FlagSpell* spell) { return spell->verdict != Verdict::bad_feed; });
}

bool FlagBook::convicting(const std::vector<const FlagSpell*>& spells) const {
  std::set<DeviceId> accusers;
  for (const FlagSpell* spell : spells) accusers.insert(spell->accuser);
  return std::ssize(accusers) > roster_->rules().tolerated_faults;
}

bool FlagBook::convicted(DeviceId device, const Occasion& occasion) const {
  return convicting(against(device, occasion));
}

bool FlagBook::dismisses(const Corroboration& heard, const Entry& entry) const {
  if (heard.contradicting.size() != 1) return false;
  const DeviceId witness = *heard.contradicting.begin();
  return convicted(witness, {occasion_of(entry).stated}) || (excerpted_ && ever_accused(witness));
}

std::string FlagBook::case_against(DeviceId accused, const Occasion& occasion) const {
  std::vector<const FlagSpell*> spells = against(accused, occasion);
  if (!convicting(spells))
    std::erase_if(spells, [&](const FlagSpell* spell) { return convicted(spell->accuser, {spell->began}); });
  if (spells.empty()) return {};
  std::set<DeviceId> accusers;
  std::set<std::string_view> verdicts;
  for (const FlagSpell* spell : spells) {
    accusers.insert(spell->accuser);
    verdicts.insert(charge(spell->verdict));
  }
  return fmt::format("its device was accused of {}, then or within a minute, on the signed word of {}{}",
                     fmt::join(verdicts, " and "), describe_devices(*roster_, accusers),
                     accusers.size() == 1 ? " alone" : "");
}

}  // namespace meshtime::inquiry
