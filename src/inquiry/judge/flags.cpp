#include "inquiry/judge/flags.h"

#include <fmt/format.h>

#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/issuers.h"
#include "inquiry/judge/spells.h"
#include "inquiry/judge/tails.h"
#include "inquiry/order.h"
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
  std::vector<Vigil> vigils;
  HeardReadings readings;
  bool astray = false;
  std::size_t journals = 0;
  Activity activity;
  std::optional<std::set<DeviceId>> watched;  ///< Whom its vigils are over, once they are known.
  std::map<BootId, Leads> leads;

  auto kept() { return std::tie(leads, spells, vigils, readings, astray, journals, activity, watched); }
  static std::string memo(DeviceId device) { return fmt::format("diary {}", device); }
};

bool has_stamps_astray(Rows& volume, const LogId& log, const Catalogue* catalogue) {
  bool astray = false;
  const auto restore = [&](ByteView state) {
    from_kept(state, astray);
    return true;
  };
  const auto read = [&](const LogSpan& span) {
    if (astray) return;
    volume.walk(
        span,
        {.on_entry = [&](const Entry& entry) { astray = astray || is_far_from_true_time(entry); },
         .on_receipt = [&](const Receipt& each) { astray = astray || is_far_from_true_time(each.reading); }});
  };
  resume(catalogue, Pass::stamps_astray, volume, log, {restore, read, [&] { return to_kept(astray); }});
  return astray;
}

void read_journal(const Archive& archive, Rows& volume, const LogId& log, const Catalogue* catalogue,
                  Diary& diary, bool afresh = false) {
  JournalSpells journal(archive);
  bool astray = false;
  const auto restore = [&](ByteView state) {
    if (!afresh) from_kept(state, astray, journal);
    return !afresh;
  };
  const auto read = [&](const LogSpan& span) {
    volume.walk(span, {.on_entry = [&](const Entry& entry) {
                  journal.take(entry);
                  astray = astray || is_far_from_true_time(entry);
                }});
  };
  const auto save = [&] {
    if (afresh) return Bytes();
    journal.thin();
    return journal.has_forgotten_too_much() ? Bytes() : to_kept(astray, journal);
  };
  resume(catalogue, Pass::spells, volume, log, {restore, read, save});
  if (journal.has_forgotten_too_much()) return read_journal(archive, volume, log, catalogue, diary, true);
  journal.end_by_stamps(volume, {log.device, log.boot}, catalogue);
  diary.leads[log.boot] = journal.leads();
  std::ranges::move(journal.spells(), std::back_inserter(diary.spells));
  for (const auto& [start, readings] : journal.readings()) take_in(diary.readings, start, readings);
  diary.astray = diary.astray || astray;
  ++diary.journals;
}

Diary read_diary(const Archive& archive, DeviceId device, const Catalogue* catalogue) {
  Diary diary;
  Volume volume = archive.volume(device);
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::journal) {
      read_journal(archive, volume, span.log, catalogue, diary);
    } else if (archive.roster()->has_anchors() && !diary.astray) {
      diary.astray = has_stamps_astray(volume, span.log, catalogue);
    }
  }
  if (!archive.excerpt()) diary.activity = activity_of(volume, device);
  return diary;
}

std::set<DeviceId> accusers_in(const std::vector<const FlagSpell*>& spells) {
  std::set<DeviceId> accusers;
  for (const FlagSpell* spell : spells) accusers.insert(spell->accuser);
  return accusers;
}

/// The manifest of an earlier release lists accusers that its whole archive showed to be far away.
bool is_unheeded(const Cut* cut, DeviceId accuser, DeviceId accused) {
  return cut != nullptr && cut->manifest.shares.contains(accused) &&
         cut->manifest.shares.at(accused).unheeded.contains(accuser);
}

}  // namespace

void take_in(HeardReadings& heard, const LogId& start, Interval<Counter> readings) {
  Interval<Counter>& known = heard.try_emplace(start, readings).first->second;
  known = known.hull(readings);
}

std::map<BootId, Leads> leads_of(DeviceId hearer, const Catalogue& catalogue) {
  std::map<BootId, Leads> leads;
  catalogue.file().recall(Diary::memo(hearer), leads);
  return leads;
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

void FlagBook::read(const Archive& archive, const CoverBook& covers, std::size_t threads,
                    const Catalogue* catalogue) {
  const std::vector<DeviceId> devices = archive.devices();
  std::map<DeviceId, Diary> diaries;
  for (const DeviceId device : devices) diaries[device];
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    Diary& diary = diaries.at(devices[job]);
    const DeviceId device = devices[job];
    if (catalogue != nullptr && !catalogue->is_stale(device, Conclusion::diary) &&
        catalogue->file().recall(Diary::memo(device), diary))
      return;
    diary = read_diary(archive, device, catalogue);
    if (catalogue == nullptr) return;
    catalogue->file().remember(Diary::memo(device), diary);
    catalogue->set_fresh(device, Conclusion::diary);
  });
  for (const auto& [device, diary] : diaries) {
    if (const auto& its = diary.activity.stamping) stamping_ = its->hull(stamping_.value_or(*its));
    reached_ = std::max(reached_, diary.activity.reached);
    journals_ += diary.journals;
    astray_ = astray_ || diary.astray;
    for (const auto& [start, readings] : diary.readings) {
      take_in(readings_, start, readings);
      if (start.device != device) hearers_[start].insert(device);
    }
    for (const LoggedSpell& logged : diary.spells) {
      if (!is_unheeded(archive.cut(), device, logged.accused))
        spells_[logged.accused].push_back(logged.spell);
    }
  }
  // Links come and go all day, so only the vigils over the accused are kept.
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    Diary& diary = diaries.at(devices[job]);
    std::set<DeviceId> watched;
    for (const auto& [start, readings] : diary.readings) {
      if (start.device != devices[job] && ever_accused(start.device)) watched.insert(start.device);
    }
    if (std::exchange(diary.watched, watched) == watched || watched.empty()) return;
    diary.vigils = vigils_by(devices[job], watched, archive, covers, catalogue);
    if (catalogue != nullptr) catalogue->file().remember(Diary::memo(devices[job]), diary);
  });
  for (const auto& [device, diary] : diaries) {
    for (const Vigil& vigil : diary.vigils) vigils_[vigil.watched.device].push_back(vigil);
  }
  if (const Cut* cut = archive.cut()) astray_ = cut->manifest.astray;
}

std::set<DeviceId> FlagBook::hearers(const Member& start) const {
  const auto found = hearers_.find({start.device, start.boot});
  return found != hearers_.end() ? found->second : std::set<DeviceId>();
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
  // Of two devices that had one number, an accuser means the one that it heard.
  const std::set<DeviceId> its_hearers =
      occasion.boot && !excerpted_ && holders_of(accused, *roster_).size() > 1
          ? hearers({accused, *occasion.boot})
          : std::set<DeviceId>();
  for (const FlagSpell& spell : spells_.at(accused)) {
    // One that accused itself means the start that did, and any other that the same devices heard.
    const std::set<DeviceId> theirs = spell.accuser == accused && !its_hearers.empty() && !spell.heard.empty()
                                          ? hearers({accused, *spell.heard.begin()})
                                          : std::set{spell.accuser};
    const bool means_its_twin =
        !its_hearers.empty() && !spell.heard.empty() && !theirs.empty() &&
        std::ranges::none_of(theirs, [&](DeviceId each) { return its_hearers.contains(each); });
    if (!means_its_twin && may_meet(spell, occasion)) spells.push_back(&spell);
  }
  return spells;
}

std::string FlagBook::name_spells(DeviceId accused, const Occasion& occasion) const {
  std::string names;
  for (const FlagSpell* spell : against(accused, occasion)) {
    const FlagSpell& first = *std::ranges::find(spells_.at(accused), spell->accuser, &FlagSpell::accuser);
    names += fmt::format("{}.{}.{} ", spell->accuser, spell - &first, static_cast<int>(spell->verdict));
  }
  return names;
}

bool FlagBook::doubts_counter(DeviceId device, const Occasion& occasion) const {
  return std::ranges::any_of(against(device, occasion),
                             [](const FlagSpell* spell) { return spell->verdict != Verdict::bad_feed; });
}

Neighbourhoods FlagBook::survey_at(const Occasion& occasion) const {
  return {occasion.roster ? *occasion.roster : *roster_, *roster_};
}

/// Any accuser may have been near a device that is not surveyed.
bool FlagBook::convicted(DeviceId device, const Occasion& occasion) const {
  const std::set<DeviceId> accusers = accusers_in(against(device, occasion));
  const Neighbourhoods survey = survey_at(occasion);
  return std::ssize(accusers) > roster_->rules().tolerated_faults &&
         (accusers.size() == 1 || !survey.is_surveyed(device) || survey.one_is_sound(accusers));
}

bool FlagBook::is_discredited(DeviceId device, const Occasion& occasion) const {
  return convicted(device, occasion) && holders_of(device, *roster_).size() == 1;
}

bool FlagBook::dismisses(const Corroboration& heard, const Entry& entry) const {
  if (heard.contradicting.size() != 1) return false;
  const DeviceId witness = *heard.contradicting.begin();
  return is_discredited(witness,
                        {.stated = occasion_of(entry).stated, .roster = named_roster(entry, *roster_)}) ||
         (excerpted_ && ever_accused(witness));
}

/// Were the accused faulty, all its neighbours would be sound, and one that watched would soon accuse it too.
bool FlagBook::is_outweighed(const FlagSpell& spell, DeviceId accused, const Occasion& occasion) const {
  if (spell.accuser == accused || !vigils_.contains(accused)) return false;
  const Neighbourhoods survey = survey_at(occasion);
  const std::set<DeviceId> accusers = accusers_in(against(accused, occasion));
  const auto clears = [&](const Vigil& vigil, const When& when) {
    const Occasion moment{.stated = when, .roster = occasion.roster};
    return vigil.spans(when, kFlagDelay) && !convicted(accused, moment) &&
           !accusers_in(against(accused, moment)).contains(vigil.watcher);
  };
  // The last trails are often lost. A spell that was unfounded at one moment counts for nothing after it.
  return std::ranges::any_of(vigils_.at(accused), [&](const Vigil& vigil) {
    return !accusers.contains(vigil.watcher) &&
           (clears(vigil, occasion.stated) ||
            clears(vigil, vigil.last_between(spell.began, occasion.stated, kFlagDelay))) &&
           (!survey.is_surveyed(accused) || survey.one_is_sound(accused, vigil.watcher));
  });
}

std::optional<Charge> FlagBook::case_against(DeviceId accused, const Occasion& occasion) const {
  std::vector<const FlagSpell*> spells = against(accused, occasion);
  const bool proven = convicted(accused, occasion);
  std::erase_if(spells, [&](const FlagSpell* spell) {
    return !proven && is_discredited(spell->accuser, {.stated = spell->began, .roster = occasion.roster});
  });
  if (spells.empty()) return std::nullopt;
  const bool outweighed = !proven && std::ranges::all_of(spells, [&](const FlagSpell* spell) {
    return is_outweighed(*spell, accused, occasion);
  });
  const bool unfounded = !proven && std::ranges::all_of(spells, &FlagSpell::is_one_of_many);
  const std::set<DeviceId> accusers = accusers_in(spells);
  std::set<std::string_view> verdicts;
  for (const FlagSpell* spell : spells) verdicts.insert(charge(spell->verdict));
  return Charge{
      outweighed || unfounded ? FindingKind::accused : FindingKind::flagged,
      fmt::format("its device{} was accused of {}, then or within a minute, on the signed word of {}{}{}",
                  holders_of(accused, *roster_).size() > 1 ? ", or another that had its number," : "",
                  fmt::join(verdicts, " and "), describe_devices(*roster_, accusers),
                  accusers.size() == 1 ? " alone" : "",
                  outweighed  ? ", but another neighbour watched it and found no fault"
                  : unfounded ? ", which accused more neighbours at once than can be faulty"
                              : "")};
}

}  // namespace meshtime::inquiry
