// Turns one journal's accusations into spells, each dated on every scale that its accuser had.
#pragma once

#include "device/record/accusation.h"
#include "inquiry/judge/flags.h"

namespace meshtime::inquiry {

struct LoggedSpell {
  DeviceId accused = 0;
  FlagSpell spell;

  auto kept() { return std::tie(accused, spell); }
};

class JournalSpells {
 public:
  explicit JournalSpells(const Archive& archive)
      : excerpted_(archive.cut() != nullptr), roster_(archive.roster()), verifier_(roster_) {}

  /// Takes the journal's entries in order.
  void take(const Entry& entry);
  /// Earlier releases could fail to log a clearing. But a device relies on no neighbour that it has flagged,
  /// so this ends each open spell at the first later stamp of that start whose evidence relies on the
  /// accused.
  void end_by_stamps(Rows& volume, const Member& start, const Catalogue* catalogue);
  [[nodiscard]] std::vector<LoggedSpell> spells() const;
  [[nodiscard]] const HeardReadings& readings() const { return readings_; }
  [[nodiscard]] const Leads& leads() const { return leads_; }

  /// Forgets how to date readings that are well past, and far from any spell.
  void thin();
  /// The counter has since gone back among those, so the journal must be read again from its beginning.
  [[nodiscard]] bool has_forgotten_too_much() const { return went_back_; }
  auto kept() {
    return std::tie(course_, raised_, open_, paid_at_, accused_at_, readings_, leads_, last_heard_, unheard_,
                    last_, thinned_to_);
  }

 private:
  struct Raised {
    LoggedSpell logged;
    Counter from;
    std::optional<Counter> to;
    Counter mute_until;  ///< Its accuser may have logged no further flag against that device before this.

    auto kept() { return std::tie(logged, from, to, mute_until); }
  };

  void take(const Entry& entry, const LoggedAccusation& logged);
  void hear(const Member& neighbour);
  [[nodiscard]] std::set<std::size_t> among_many() const;
  Counter charge_ration(const Accusation& accusation);

  bool excerpted_;
  RosterPtr roster_;
  Verifier verifier_;
  Course course_;
  std::vector<Raised> raised_;
  std::map<DeviceId, std::size_t> open_;
  std::map<DeviceId, Counter> paid_at_;
  std::map<DeviceId, std::vector<Counter>> accused_at_;
  HeardReadings readings_;
  Leads leads_;
  std::map<DeviceId, BootId> last_heard_;
  std::multimap<DeviceId, std::size_t> unheard_;  ///< Spells with no link to their accused since they began.
  Counter last_;
  std::optional<Counter> thinned_to_;
  bool went_back_ = false;
};

}  // namespace meshtime::inquiry
