#include "inquiry/flags.h"

#include <fmt/format.h>

#include <atomic>

#include "device/record/accusation.h"
#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/order.h"
#include "verify/verify.h"

namespace meshtime::inquiry {
namespace {

using Spells = std::vector<std::pair<DeviceId, FlagSpell>>;

std::string_view charge(Verdict verdict) {
  if (verdict == Verdict::bad_clock) return "a faulty clock";
  if (verdict == Verdict::bad_feed) return "a faulty feed of true time";
  return verdict == Verdict::bad_claim ? "false claims about the time" : "malformed messages";
}

/// Turns one journal's accusations into spells.
class JournalFlags {
 public:
  JournalFlags(const RosterPtr& roster, Spells& spells) : verifier_(roster), spells_(spells) {}

  void take(const Entry& entry) {
    for (const Note& note : entry.notes) {
      if (note.kind == NoteKind::trail) {
        for (const Trail& trail : decode_trails(note.body)) pass_time(rough_interval(trail.answer));
      }
      const auto logged = note.kind == NoteKind::accusation ? decode_accusation(note.body) : std::nullopt;
      if (!logged || !is_signed(verifier_, entry)) continue;
      const Accusation& accusation = logged->accusation;
      pass_time(logged->when);
      if (accusation.cleared) {
        if (const auto spell = open_.extract(accusation.accused)) log(spell.mapped(), logged->when);
      } else if (is_flag(accusation.verdict) && accusation.verdict <= Verdict::bad_frame &&
                 open_.emplace(accusation.accused, spells_.size()).second) {
        // An accuser that has never had a time accuses from the beginning.
        spells_.emplace_back(accusation.accused, FlagSpell{entry.log.device, accusation.verdict, now_});
        log(spells_.size() - 1, logged->when);
      }
    }
  }

  /// Returns the last time in the journal.
  MeshTime finish() {
    for (const auto& [accused, index] : open_) {
      Interval<MeshTime>& during = spells_[index].second.during;
      during.latest = during.latest + kTrailGap;
    }
    return now_.earliest;
  }

 private:
  void log(std::size_t spell, const std::optional<Interval<MeshTime>>& when) {
    auto& logged = spells_[spell].second.logged;
    if (when && in_range(when)) logged = when->hull(logged.value_or(*when));
  }

  void pass_time(const std::optional<Interval<MeshTime>>& when) {
    if (!when || !in_range(when)) return;
    now_ = *when;
    for (const auto& [accused, index] : open_) {
      Interval<MeshTime>& during = spells_[index].second.during;
      during = during.hull(now_);
    }
  }

  Verifier verifier_;
  Spells& spells_;
  std::map<DeviceId, std::size_t> open_;
  Interval<MeshTime> now_ = kTimeless;
};

}  // namespace

FlagBook::FlagBook(const Archive& archive, std::size_t threads)
    : roster_(archive.roster()), excerpted_(archive.cut() != nullptr) {
  const std::vector<DeviceId> devices = archive.devices();
  std::vector<Spells> found(devices.size());
  std::vector<MeshTime> ends(devices.size());
  std::atomic<std::size_t> journals = 0;
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    StoredRows volume = archive.volume(devices[job]);
    for (const LogSpan& span : volume.logs(devices[job])) {
      if (span.log.stream != Stream::journal) continue;
      JournalFlags journal(archive.roster(), found[job]);
      volume.walk(span.log, {.on_entry = [&](const Entry& entry) { journal.take(entry); }});
      ends[job] = std::max(ends[job], journal.finish());
      ++journals;
    }
  });
  journals_ = journals;
  std::sort(ends.begin(), ends.end());
  if (!ends.empty()) horizon_ = ends[ends.size() / 2];
  for (const Spells& each : found) {
    for (const auto& [accused, spell] : each) spells_[accused].push_back(spell);
  }
}

std::vector<FlagSpell> FlagBook::against(DeviceId accused, Interval<MeshTime> when) const {
  std::vector<FlagSpell> spells;
  if (const auto all = spells_.find(accused); all != spells_.end()) {
    std::copy_if(all->second.begin(), all->second.end(), std::back_inserter(spells),
                 [&](const FlagSpell& spell) { return spell.during.overlaps(when); });
  }
  return spells;
}

bool FlagBook::doubts_counter(DeviceId device, Interval<MeshTime> when) const {
  // Without the trails around it, a spell can seem longer than it was.
  return std::ranges::any_of(against(device, when), [&](const FlagSpell& spell) {
    return spell.verdict != Verdict::bad_feed &&
           (!excerpted_ || (spell.logged && spell.logged->overlaps(when)));
  });
}

bool FlagBook::convicting(const std::vector<FlagSpell>& spells) const {
  std::set<DeviceId> accusers;
  for (const FlagSpell& spell : spells) accusers.insert(spell.accuser);
  return std::ssize(accusers) > roster_->rules().tolerated_faults;
}

bool FlagBook::convicted(DeviceId device, Interval<MeshTime> when) const {
  return convicting(against(device, {when.earliest - kFlagDelay, when.latest + kFlagDelay}));
}

bool FlagBook::dismisses(const Corroboration& heard, const Entry& entry) const {
  if (heard.contradicting.size() != 1) return false;
  const DeviceId witness = *heard.contradicting.begin();
  return convicted(witness, stated_span(entry).value_or(kTimeless)) ||
         (excerpted_ && spells_.contains(witness));
}

std::string FlagBook::case_against(DeviceId accused, Interval<MeshTime> when) const {
  std::vector<FlagSpell> spells = against(accused, {when.earliest - kFlagDelay, when.latest + kFlagDelay});
  if (!convicting(spells)) {
    std::erase_if(spells, [&](const FlagSpell& spell) {
      return convicted(spell.accuser, {spell.during.earliest, spell.during.earliest});
    });
  }
  if (spells.empty()) return {};
  std::set<DeviceId> accusers;
  std::set<std::string_view> verdicts;
  for (const FlagSpell& spell : spells) {
    accusers.insert(spell.accuser);
    verdicts.insert(charge(spell.verdict));
  }
  return fmt::format("its device was accused of {}, then or within a minute, on the signed word of {}{}",
                     fmt::join(verdicts, " and "), describe_devices(*roster_, accusers),
                     accusers.size() == 1 ? " alone" : "");
}

}  // namespace meshtime::inquiry
