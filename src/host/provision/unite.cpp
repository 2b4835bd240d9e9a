#include "host/provision/unite.h"

#include <fmt/core.h>

#include <deque>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/provision/details.h"
#include "host/provision/settle_keys.h"
#include "host/provision/zones.h"

namespace meshtime {
namespace {

/// A device is known across branches by its first key.
std::map<PublicKey, DeviceId> by_first_key(const Roster& roster) {
  std::map<PublicKey, DeviceId> numbers;
  for (const DeviceId device : all_devices(roster)) numbers[own_keys(roster, device).front().key] = device;
  return numbers;
}

/// The latest version that both include. After an earlier merge, that is later than where their files part.
RosterPtr common_base(const Roster& a, const Roster& b) {
  for (std::uint32_t version = std::min(a.version(), b.version()); version > 0; --version) {
    if (RosterPtr base = a.find(version, b.at_version(version)->head())) return base;
    if (RosterPtr base = b.find(version, a.at_version(version)->head())) return base;
  }
  throw BadInput("that roster is another mine's: the two were founded apart");
}

bool has_had_spare(const Roster& roster, const PublicKey& spare) {
  for (std::uint32_t version = roster.version(); version >= roster_format::kFirstVersion; --version) {
    if (roster.at_version(version)->spare() == spare) return true;
  }
  return false;
}

/// A device's changes of place that `ours` lacks, from the first that was entered afterwards.
std::vector<Move> moves_only_of(const Roster& theirs, DeviceId device, const Roster& ours) {
  using namespace roster_format;
  const std::vector<Move> corrections = theirs.moves(device);
  const auto first = std::ranges::find_if(
      corrections, [&](const Move& each) { return !includes(ours, *theirs.at_version(each.version)); });
  std::vector<Move> moves;
  if (first == corrections.end()) return moves;
  for (std::uint32_t version = first->version; version <= theirs.version(); ++version) {
    Reader section(theirs.section(version));
    const Update update = read_update(section).or_throw<BadInput>();
    for (Reader in(update.items); update.change == Change::place && !in.rest().empty();) {
      if (const ByteView item = in.raw(kPlaceItemBytes); Reader(item).word<DeviceId>() == device)
        moves.push_back({version, update.effective, read_place(item)});
    }
  }
  return moves;
}

RosterPtr with_moves(const Signer& signer, RosterPtr roster, DeviceId device,
                     const std::vector<Move>& moves) {
  for (const Move& move : moves) roster = signer(move.since).place(*roster, {{{device, move.place}}});
  return roster;
}

/// When each device last had the role of gateway taken from it.
std::map<DeviceId, TrueTime> ends_of_gateways(const Roster& roster) {
  using namespace roster_format;
  std::map<DeviceId, TrueTime> ends;
  for (std::uint32_t version = kFirstVersion + 1; version <= roster.version(); ++version) {
    Reader section(roster.section(version));
    const Update update = read_update(section).or_throw<BadInput>();
    if (update.change != Change::gateway && update.change != Change::role) continue;
    const RosterPtr before = roster.at_version(version - 1);
    const RosterPtr after = roster.at_version(version);
    for (const DeviceId device : all_devices(*before)) {
      if (before->entry(device).value().gateway && !after->entry(device).value().gateway)
        ends[device] = update.effective;
    }
  }
  return ends;
}

/// If it were signed again. Not if the device ends revoked, which covers all its keys.
bool would_lose_its_revocation(const KeyTerm& term, const std::vector<KeyTerm>& all) {
  return term.revoked && !all.back().revoked;
}

class Union {
 public:
  Union(const Signer& signer, const RosterPtr& ours, const Roster& theirs)
      : signer_(signer),
        now_(signer({})),
        ours_before_(ours),
        theirs_(theirs),
        base_(common_base(*ours, theirs)),
        united_{ours} {}

  United run() && {
    enrol();
    take_details();
    take_links();
    take_new_units();
    while (take_ended_keys()) {
    }
    // A device has at most two live keys.
    rotate();
    rotate();
    end_keys();
    settle_keys(united_, now_, *ours_before_, theirs_);
    part_names();
    take_covers();
    take_settings();
    return std::move(united_);
  }

 private:
  [[nodiscard]] const Roster& ours() const { return *united_.roster; }
  [[nodiscard]] std::string who(DeviceId device) const { return describe_device(ours(), device); }
  void note(const char* what, std::span<const DeviceId> devices) {
    if (!devices.empty())
      united_.taken.push_back(fmt::format("{} {}", what, describe_devices(ours(), devices)));
  }

  // Those whose numbers are taken fill any gaps, so that the rest keep theirs.
  void enrol() {
    const std::map<PublicKey, DeviceId> known = by_first_key(ours());
    std::deque<DeviceId> displaced;
    std::deque<DeviceId> others;
    for (const DeviceId device : all_devices(theirs_)) {
      if (!known.contains(own_keys(theirs_, device).front().key))
        (device < ours().size() ? displaced : others).push_back(device);
    }
    std::vector<std::pair<std::optional<TrueTime>, std::vector<RosterEntry>>> admissions;
    std::vector<DeviceId> fresh;
    for (DeviceId number = ours().size(); !displaced.empty() || !others.empty(); fresh.push_back(number++)) {
      auto& queue = displaced.empty() || (!others.empty() && others.front() == number) ? others : displaced;
      const KeyTerm first = own_keys(theirs_, queue.front()).front();
      if (admissions.empty() || admissions.back().first != first.began)
        admissions.push_back({first.began, {}});
      RosterEntry& entry = admissions.back().second.emplace_back(details_of(theirs_, queue.front()).entry);
      entry.key = first.key;
      entry.revoked = false;
      if (queue.front() != number) {
        united_.disputed.push_back(fmt::format("the other branch's {} is device {} from now on",
                                               describe_device(theirs_, queue.front()), number));
      }
      queue.pop_front();
    }
    for (const auto& [since, entries] : admissions)
      united_.roster = signer_(since).enrol(ours(), entries, true);
    note("enrols", fresh);
    const std::map<PublicKey, DeviceId> here = by_first_key(ours());
    const std::map<PublicKey, DeviceId> before = by_first_key(*base_);
    for (const DeviceId device : all_devices(theirs_)) {
      const PublicKey key = own_keys(theirs_, device).front().key;
      numbers_.push_back({device, here.at(key), before.contains(key) ? before.at(key) : kMaxDevices});
    }
  }

  void take_details() {
    std::map<DeviceId, Details> wanted;
    for (const auto& [there, here, before] : numbers_) {
      const Details base = details_of(*base_, before);
      const Details theirs = details_of(theirs_, there);
      const Details held = details_of(ours(), here);
      Details next = held;
      for (const Detail detail : kDetails) {
        const std::string said = text_of(detail, theirs);
        if (said == text_of(detail, held)) continue;
        // A device that was moved and brought back is no less there than one that was only moved.
        const bool both_moved = detail == Detail::zones && was_moved(theirs_, there, base) &&
                                was_moved(*ours_before_, here, base);
        if (said == text_of(detail, base) && !both_moved) continue;
        const bool possible = detail != Detail::role || (!held.entry.vehicle && !theirs.entry.vehicle);
        if (possible && !both_moved && text_of(detail, held) == text_of(detail, base)) {
          copy_detail(detail, theirs, next);
          continue;
        }
        if (detail == Detail::zones) next.site.zones = either(held.site.zones, theirs.site.zones);
        united_.disputed.push_back(
            printable(fmt::format("{} has the {} '{}' here and '{}' there, and now '{}'", who(here),
                                  name_of(detail), text_of(detail, held), said, text_of(detail, next))));
      }
      // A parked device with no zone is in none, and one of the branches has it at work.
      if (held.site.zones != theirs.site.zones && next.site.zones.empty() && next.entry.parked &&
          (held.entry.parked ? !theirs.entry.parked && was_moved(theirs_, there, base)
                             : was_moved(*ours_before_, here, base)))
        next.entry.parked = false;
      const std::string changes = describe_changes(held, next);
      if (changes.empty()) continue;
      united_.taken.push_back(fmt::format("gives {} the {}", who(here), changes));
      wanted[here] = next;
    }
    for (const auto& [there, here, before] : numbers_) {
      const std::string place =
          wanted.contains(here) ? wanted[here].entry.place : details_of(ours(), here).entry.place;
      if (place == details_of(theirs_, there).entry.place)
        united_.roster =
            with_moves(signer_, united_.roster, here, moves_only_of(theirs_, there, *ours_before_));
    }
    take_former_gateways(wanted);
    united_.roster = with_details(now_, ours(), wanted);
  }

  /// Readers go by this line of versions for whose archives they await, and up to when.
  void take_former_gateways(const std::map<DeviceId, Details>& wanted) {
    const std::map<DeviceId, TrueTime> said = ends_of_gateways(theirs_);
    const std::map<DeviceId, TrueTime> held = ends_of_gateways(ours());
    for (const auto& [there, here, before] : numbers_) {
      if (!said.contains(there)) continue;
      const RosterEntry entry = details_of(ours(), here).entry;
      const bool is_known = held.contains(here) && held.at(here) >= said.at(there);
      if (is_known || entry.vehicle || entry.revoked ||
          (wanted.contains(here) ? wanted.at(here).entry : entry).gateway)
        continue;
      const RosterAuthority then = signer_(said.at(there));
      if (!entry.gateway) united_.roster = then.set_gateways(ours(), {&here, 1}, true);
      united_.roster = then.set_gateways(ours(), {&here, 1}, false);
    }
  }

  [[nodiscard]] bool was_moved(const Roster& branch, DeviceId device, const Details& base) const {
    for (std::uint32_t version = base_->version() + 1; version <= branch.version(); ++version) {
      const RosterPtr then = branch.at_version(version);
      if (device < then->size() && then->site(device).zones != base.site.zones && includes(*then, *base_))
        return true;
    }
    return false;
  }

  /// No zone at all means everywhere.
  static std::vector<std::string> either(const std::vector<std::string>& a,
                                         const std::vector<std::string>& b) {
    if (a.empty() || b.empty()) return {};
    std::set<std::string> zones(a.begin(), a.end());
    zones.insert(b.begin(), b.end());
    const std::vector<std::string> all(zones.begin(), zones.end());
    return zones_text(all).size() <= kMaxZonesBytes ? all : std::vector<std::string>();
  }

  void take_links() {
    std::map<DeviceId, std::set<DeviceId>> lists;
    for (const auto& [there, here, before] : numbers_) {
      const std::vector<DeviceId> base = base_->links(before);
      const std::vector<DeviceId> said = theirs_.links(there);
      if (said == base || ours().links(here) != base) continue;
      std::set<DeviceId>& list = lists[here];
      for (const DeviceId other : said) list.insert(numbers_[other].here);
    }
    united_.roster = now_.survey(ours(), lists);
    if (!lists.empty()) united_.taken.push_back(fmt::format("surveys the links of {} devices", lists.size()));
  }

  /// Where this branch has only rotated the key of a unit that theirs has replaced, that key ends with its
  /// unit.
  void take_new_units() {
    const auto has_had = [&](const Roster& roster, DeviceId device, const KeyTerm& term) {
      return device < roster.size() && std::ranges::count(roster.keys(device), term.key, &KeyTerm::key) > 0;
    };
    for (const auto& [there, here, before] : numbers_) {
      const std::vector<KeyTerm> said = own_keys(theirs_, there);
      const std::vector<KeyTerm> held = own_keys(ours(), here);
      const auto first_new_unit = [&, &before = before](const std::vector<KeyTerm>& keys) {
        const auto old = std::ranges::adjacent_find(keys, [&](const KeyTerm& last, const KeyTerm& next) {
          return next.began && next.began == last.ended && !has_had(*base_, before, next);
        });
        return old == keys.end() ? nullptr : &old[1];
      };
      const KeyTerm* unit = first_new_unit(said);
      if (unit == nullptr || held.back().ended || has_had(theirs_, there, held.back()) ||
          first_new_unit(held) != nullptr || has_had(ours(), here, *unit) || ours().holder(unit->key) ||
          would_lose_its_revocation(*unit, said))
        continue;
      if (live_keys(ours(), here).size() > 1) united_.roster = now_.retire(ours(), {&here, 1});
      const RosterAuthority then = signer_(unit->began);
      united_.roster = then.retire(*then.rotate(ours(), {{{here, unit->key}}}), {&here, 1});
      note("replaces the unit of", {&here, 1});
    }
  }

  /// Takes one step towards each key that both began and ended on their branch. False if none is left.
  bool take_ended_keys() {
    std::map<std::optional<TrueTime>, std::vector<NewKey>> keys;
    std::map<std::optional<TrueTime>, std::vector<DeviceId>> old_keys;
    for (const auto& [there, here, before] : numbers_) {
      const std::vector<KeyTerm> said = own_keys(theirs_, there);
      const std::vector<PublicKey> live = live_keys(ours(), here);
      const auto oldest = live.empty() ? said.end() : std::ranges::find(said, live[0], &KeyTerm::key);
      if (said.end() - oldest < 2 || !oldest->ended || would_lose_its_revocation(*oldest, said)) continue;
      const KeyTerm& next = oldest[1];
      if (!next.ended) continue;
      if (live.back() == next.key)
        old_keys[oldest->ended].push_back(here);
      else if (live.size() == 1 && std::ranges::count(ours().keys(here), next.key, &KeyTerm::key) == 0 &&
               !ours().holder(next.key))
        keys[next.began].push_back({here, next.key});
    }
    for (const auto& [since, some] : keys) united_.roster = signer_(since).rotate(ours(), some);
    for (const auto& [since, devices] : old_keys) united_.roster = signer_(since).retire(ours(), devices);
    return !keys.empty() || !old_keys.empty();
  }

  // Keys keep their dates, as only those tell a rotation from a new unit.
  void rotate() {
    std::map<std::optional<TrueTime>, std::vector<NewKey>> keys;
    std::vector<DeviceId> rotated;
    std::vector<DeviceId> full;
    for (const auto& [there, here, before] : numbers_) {
      const std::size_t live = live_keys(ours(), here).size();
      for (const KeyTerm& term : own_keys(theirs_, there)) {
        const PublicKey& key = term.key;
        if (term.ended || live == 0 || std::ranges::count(ours().keys(here), key, &KeyTerm::key) > 0 ||
            ours().holder(key))
          continue;
        if (live > 1) full.push_back(here);
        keys[term.began].push_back({here, key});
        rotated.push_back(here);
        break;
      }
    }
    united_.roster = now_.retire(ours(), full);
    for (const auto& [since, some] : keys) united_.roster = signer_(since).rotate(ours(), some);
    note("rotates the key of", rotated);
  }

  void end_keys() {
    std::map<TrueTime, std::vector<DeviceId>> revoked;
    std::map<TrueTime, std::vector<DeviceId>> withdrawn;
    std::map<std::optional<TrueTime>, std::vector<DeviceId>> old_keys;
    std::vector<DeviceId> retired;
    for (const auto& [there, here, before] : numbers_) {
      const std::vector<KeyTerm> said = theirs_.keys(there);
      const std::vector<PublicKey> live = live_keys(ours(), here);
      const auto ends_the_older = [&](const KeyTerm& term) { return term.ended && term.key == live.front(); };
      if (const KeyTerm& newest = said.front(); newest.ended && newest.revoked) {
        if (!ours().keys(here).front().revoked) revoked[*newest.ended].push_back(here);
      } else if (newest.ended) {
        if (!live.empty()) withdrawn[*newest.ended].push_back(here);
      } else if (live.size() > 1 && std::ranges::any_of(said, ends_the_older)) {
        old_keys[std::ranges::find_if(said, ends_the_older)->ended].push_back(here);
        retired.push_back(here);
      }
    }
    for (const auto& [since, devices] : old_keys) united_.roster = signer_(since).retire(ours(), devices);
    note("ends the old key of", retired);
    for (const auto& [since, devices] : withdrawn) {
      united_.roster = signer_(since).withdraw(ours(), devices);
      note("retires", devices);
    }
    for (const auto& [since, devices] : revoked) {
      united_.roster = signer_(since).revoke(ours(), devices);
      note("revokes", devices);
    }
  }

  /// Of two devices in service with one name, the later has its number added.
  void part_names() {
    std::set<std::string> taken;
    std::map<DeviceId, std::string> renamed;
    for (DeviceId device = 0; const auto entry = ours().entry(device); ++device) {
      if (entry->revoked || entry->name.empty() || taken.insert(entry->name).second) continue;
      std::string& name = renamed[device] = fmt::format("{}~{}", entry->name, device);
      if (name.size() > kMaxNameBytes) name = fmt::format("device~{}", device);
      united_.disputed.push_back(
          fmt::format("{} has another's name, and is now '{}'", who(device), printable(name)));
    }
    united_.roster = now_.rename(ours(), renamed);
  }

  // A cover names a log, which keeps the number under which it was written.
  void take_covers() {
    std::vector<LogCover> covers;
    for (const DeviceId device : all_devices(theirs_)) {
      const std::vector<LogCover> held = ours().covers(device);
      std::ranges::copy_if(theirs_.covers(device), std::back_inserter(covers),
                           [&](const LogCover& cover) { return std::ranges::count(held, cover) == 0; });
    }
    united_.roster = now_.cover(ours(), covers);
    if (!covers.empty())
      united_.taken.push_back(fmt::format("trusts {} checkpoints of revoked devices", covers.size()));
  }

  void take_settings() {
    if (const auto& spare = theirs_.spare(); spare && spare != base_->spare() && spare != ours().spare()) {
      if (ours().spare() == base_->spare() && (theirs_.spare_is_guarded() || !ours().spare_is_guarded())) {
        // The merge itself takes the one that a guarded spare has named.
        if (!ours().spare_is_guarded()) united_.roster = now_.name_spare(ours(), *spare);
        united_.taken.emplace_back("replaces the spare key");
      } else {
        united_.disputed.emplace_back("each branch has made a spare key, and only this one's counts");
      }
    }
    MineRules rules = theirs_.rules();
    if (rules == base_->rules() || rules == ours().rules()) return;
    if (ours().rules() != base_->rules()) {
      if (rules.calendar != ours().rules().calendar) rules.calendar = CalendarKind::none;
      // A tick of just a second allows for a step of as much again.
      rules.calendar_tick = std::ranges::max(rules.calendar_tick, ours().rules().calendar_tick, {},
                                             [](Nanos tick) { return tick == kSecond ? 2 * tick : tick; });
      united_.disputed.emplace_back(
          "each branch has rated the calendars, and only what both allow is assumed");
    }
    united_.roster = now_.rate_calendar(ours(), rules.calendar, rules.calendar_tick);
    united_.taken.emplace_back("rates the calendars");
  }

  /// One of their devices, on each branch and in the base, where it may be beyond the last.
  struct Numbers {
    DeviceId there = 0;
    DeviceId here = 0;
    DeviceId before = 0;
  };

  const Signer& signer_;
  RosterAuthority now_;
  RosterPtr ours_before_;
  const Roster& theirs_;
  RosterPtr base_;
  United united_;
  std::vector<Numbers> numbers_;
};

}  // namespace

United unite(const Signer& signer, const RosterPtr& ours, const RosterPtr& theirs) {
  return Union(signer, ours, *theirs).run();
}

RosterPtr with_their_moves(const Signer& signer, RosterPtr merged, const Roster& ours, const Roster& theirs) {
  const std::map<PublicKey, DeviceId> numbers = by_first_key(*merged);
  for (const auto& [key, there] : by_first_key(theirs)) {
    const DeviceId here = numbers.at(key);
    if (details_of(*merged, here).entry.place == details_of(theirs, there).entry.place)
      merged = with_moves(signer, merged, here, moves_only_of(theirs, there, ours));
  }
  return merged;
}

RosterPtr under_their_spare(const RosterPtr& ours, const Roster& theirs, std::span<const KeyPair> spares,
                            TrueTime now) {
  const auto spare_of = [&](const Roster& roster, const char* which) {
    const auto found = std::ranges::find(spares, roster.spare(), &KeyPair::public_key);
    if (found == spares.end()) throw BadInput(fmt::format("no --spare is that of {} branch", which));
    return *found;
  };
  const KeyPair own = spare_of(*ours, "this");
  const KeyPair other = spare_of(theirs, "the other");
  RosterPtr next = ours;
  if (own.public_key != other.public_key) {
    // It may have been replaced because it leaked.
    if (has_had_spare(*ours, other.public_key))
      throw BadInput("this branch has replaced the other's spare: merge from the other branch's folder");
    next = RosterAuthority(own, now).name_spare(*next, other.public_key);
  }
  return RosterAuthority(other, now).name_successor(*next, ours->signer());
}

}  // namespace meshtime
