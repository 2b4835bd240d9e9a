#include "inquiry/flags.h"

#include <fmt/format.h>

#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/spells.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

std::string_view charge(Verdict verdict) {
  if (verdict == Verdict::bad_clock) return "a faulty clock";
  if (verdict == Verdict::bad_feed) return "a faulty feed of true time";
  return verdict == Verdict::bad_claim ? "false claims about the time" : "malformed messages";
}

/// What all of one device's journals hold.
struct Diary {
  std::vector<LoggedSpell> spells;
  std::map<DeviceId, std::set<BootId>> neighbours;
  MeshTime end;
  std::size_t journals = 0;
};

using Diaries = std::map<DeviceId, Diary>;

Diary read_diary(const Archive& archive, const Custody& custody, DeviceId device) {
  Diary diary;
  StoredRows volume = archive.volume(device);
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream != Stream::journal) continue;
    JournalSpells journal(archive, custody);
    volume.walk(span.log, {.on_entry = [&](const Entry& entry) { journal.take(entry); }});
    std::ranges::move(journal.spells(), std::back_inserter(diary.spells));
    for (const auto& [neighbour, starts] : journal.heard())
      diary.neighbours[neighbour].insert(starts.begin(), starts.end());
    diary.end = std::max(diary.end, journal.end());
    ++diary.journals;
  }
  return diary;
}

/// Whether the trails of others show a witness to be nowhere near a device. Its own may say anything, but of
/// two that have links to each other, one is sound.
bool is_stranger(const Diaries& diaries, DeviceId witness, DeviceId about) {
  const auto hears = [&](DeviceId device, DeviceId other) {
    return diaries.contains(device) && diaries.at(device).neighbours.contains(other);
  };
  if (!diaries.contains(about) || diaries.at(about).neighbours.empty() || hears(about, witness)) return false;
  const auto between = [&](const auto& neighbour) {
    const DeviceId third = neighbour.first;
    return hears(third, witness) && (hears(about, third) || hears(third, about));
  };
  return std::ranges::none_of(diaries.at(about).neighbours, between) &&
         std::ranges::none_of(diaries.at(witness).neighbours, between);
}

/// Destroyed devices are revoked too, so a revoked key's word counts if it was sealed in time; or else if it
/// is from a start that another device heard, and from before the revocation reaches back to.
bool is_discredited(const LoggedSpell& logged, const Diaries& diaries, const Roster& roster) {
  const FlagSpell& spell = logged.spell;
  if (logged.sealed || !revoked_by(roster, spell.accuser, TrueTime::never())) return false;
  const auto heard_it = [&](const auto& other) {
    const auto starts = other.second.neighbours.find(spell.accuser);
    return other.first != spell.accuser && starts != other.second.neighbours.end() &&
           starts->second.contains(logged.boot);
  };
  const auto truth = spell.began.find({Timescale::true_time});
  return std::ranges::none_of(diaries, heard_it) ||
         (truth != spell.began.end() && revoked_by(roster, spell.accuser, TrueTime{truth->second.earliest}));
}

}  // namespace

Occasion occasion_of(const Entry& entry) {
  Occasion occasion{.boot = entry.log.boot};
  for (const Stamp& stamp : entry.stamps) take_in(occasion.stated, when_of(stamp.answer));
  return occasion;
}

FlagBook::FlagBook(const Archive& archive, const Custody& custody, std::size_t threads)
    : roster_(archive.roster()), excerpted_(archive.cut() != nullptr) {
  const std::vector<DeviceId> devices = archive.devices();
  Diaries diaries;
  for (const DeviceId device : devices) diaries[device];
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { diaries.at(devices[job]) = read_diary(archive, custody, devices[job]); });
  if (const Cut* cut = archive.cut()) {
    for (const auto& [device, share] : cut->manifest.shares) unheeded_[device] = share.unheeded;
  }
  std::vector<MeshTime> ends;
  for (const auto& [device, diary] : diaries) {
    journals_ += diary.journals;
    ends.push_back(diary.end);
    for (const LoggedSpell& logged : diary.spells) {
      const bool may_testify = excerpted_ ? !unheeded_[logged.accused].contains(device)
                                          : !is_stranger(diaries, device, logged.accused) &&
                                                !is_discredited(logged, diaries, *roster_);
      if (may_testify) {
        spells_[logged.accused].push_back(logged.spell);
      } else {
        unheeded_[logged.accused].insert(device);
      }
    }
  }
  std::ranges::sort(ends, std::greater<>());
  const auto liars = static_cast<std::size_t>(roster_->rules().tolerated_faults);
  if (ends.size() > liars) horizon_ = ends[liars];
}

std::set<DeviceId> FlagBook::unheeded(DeviceId accused) const {
  return unheeded_.contains(accused) ? unheeded_.at(accused) : std::set<DeviceId>();
}

/// With no scale in common, a spell may be against any moment of a start that its accuser heard, or of one
/// that nothing dates.
bool FlagBook::may_meet(const FlagSpell& spell, const Occasion& occasion) const {
  if (const auto met = meet(occasion.stated, spell.during, kFlagDelay)) return *met;
  if (excerpted_) return false;
  if (const auto met = meet(occasion.carried, spell.during, kFlagDelay)) return *met;
  if (!occasion.boot) return false;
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
