#include "host/provision/mine.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>
#include <utility>

#include "common/base/error.h"
#include "device/roster/draw.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/workable.h"

namespace meshtime {
namespace {

constexpr const char* kSeatsFile = "seats-checked";
/// The first draft, until both of its keys are saved.
constexpr const char* kUnfinishedFile = "roster.unfinished";

std::string seats_note(const Roster& roster) {
  return fmt::format("seating {}, {} devices, {} voters in good standing, {}\n", roster.seating(),
                     roster.size(), draw_voters(roster, roster.voters()).size(),
                     last_survey(roster) > 0 ? "surveyed" : "not surveyed");
}

KeyPair read_authority_key(const std::filesystem::path& folder) {
  if (!exists(folder / kAuthorityKeyFile) && exists(folder / kRosterFile))
    throw BadInput(
        fmt::format("{} has no {}. If that is lost, run `meshtime roster recover` with the spare key",
                    folder.string(), kAuthorityKeyFile));
  return read_key(folder / kAuthorityKeyFile);
}

void check_amendments(const Roster& roster, const std::map<DeviceId, Details>& amended) {
  std::multiset<std::string> names;
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    if (!entry->revoked) names.insert(amended.contains(device) ? amended.at(device).entry.name : entry->name);
  }
  for (const auto& [device, details] : amended) {
    const RosterEntry& entry = details.entry;
    const RosterEntry held = details_of(roster, device).entry;
    const std::string who = describe_device(roster, device);
    if (entry.gateway && entry.vehicle) throw BadInput(who + " is not fixed, so it cannot be a gateway");
    if (entry.name != held.name && !entry.name.empty() && names.count(entry.name) > 1)
      throw BadInput(fmt::format("the name '{}' is already another device's", entry.name));
    if (roster.version() != roster_format::kDraftVersion &&
        (entry.vehicle != held.vehicle || entry.collector != held.collector)) {
      throw BadInput(
          fmt::format("{} cannot go from the role {} to {}, as its past bounds rest on whether it "
                      "moves: retire it, and enrol it with a new key",
                      who, role_of(held), role_of(entry)));
    }
  }
}

/// Numbered from `first`.
std::pair<std::vector<RosterEntry>, Sites> entries_and_sites(std::span<const Details> devices,
                                                             DeviceId first) {
  std::vector<RosterEntry> entries;
  Sites sites;
  for (const auto& [entry, site] : devices) {
    if (site != Site{}) sites[first + static_cast<DeviceId>(entries.size())] = site;
    entries.push_back(entry);
  }
  return {entries, sites};
}

}  // namespace

bool reseat_due(const Roster& roster, const std::filesystem::path& folder) {
  std::ostringstream noted;
  noted << std::ifstream(folder / kSeatsFile).rdbuf();
  return noted.str() != seats_note(roster) && next_voters(roster, all_devices(roster));
}

Mine Mine::create(const std::filesystem::path& folder, const MineRules& rules, TrueTime now,
                  const std::filesystem::path& spare) {
  require_workable(rules);
  const KeyPair key = generate_key();
  const KeyPair spare_key = generate_key();
  const RosterPtr draft = open_roster(
      build_roster(key, rules, {}, ed25519(), now, roster_format::kDraftVersion, {}, spare_key.public_key));
  make_folder(folder);
  auto lock = exists(folder / kRosterFile) ? nullptr : lock_file(folder / kRosterLockFile);
  const std::filesystem::path spare_file = spare.empty() ? folder / kSpareKeyFile : spare;
  if (exists(folder / kUnfinishedFile) && !exists(folder / kRosterFile)) {
    // Nobody was told of these keys.
    const RosterPtr unfinished = load_roster_or_draft(folder / kUnfinishedFile);
    for (const std::filesystem::path& file :
         {folder / kAuthorityKeyFile, folder / kSpareKeyFile, spare_file}) {
      if (!exists(file)) continue;
      const PublicKey held = read_key(file).public_key;
      if (held == unfinished->authority() || held == unfinished->spare()) remove(file);
      sync_folder_of(file);
    }
  }
  if (exists(folder / kAuthorityKeyFile) || exists(folder / kRosterFile)) {
    throw BadInput(fmt::format("{} already holds a mine", folder.string()));
  }
  save_roster(folder / kUnfinishedFile, *draft);
  write_key(spare_file, spare_key);
  write_key(folder / kAuthorityKeyFile, key);
  rename_durably(folder / kUnfinishedFile, folder / kRosterFile);
  lock.reset();
  return Mine(folder);
}

Mine Mine::recover(const std::filesystem::path& folder, const std::filesystem::path& spare, TrueTime now) {
  const RosterAuthority signer(read_key(spare), now);
  {
    const auto lock = lock_file(folder / kRosterLockFile);
    const RosterPtr roster = load_roster(folder / kRosterFile);
    // The key is saved first, so one that is there may be from a run that was cut short.
    const bool kept = exists(folder / kAuthorityKeyFile);
    const KeyPair key = kept ? read_key(folder / kAuthorityKeyFile) : generate_key();
    for (std::uint32_t version = 1; kept && version <= roster->version(); ++version) {
      if (roster->at_version(version)->signer() == key.public_key || roster->spare() == key.public_key)
        throw BadInput(fmt::format("{} still holds an {}: to replace it, move it away first", folder.string(),
                                   kAuthorityKeyFile));
    }
    const RosterPtr next = signer.name_successor(*roster, key.public_key);
    if (!kept) write_key(folder / kAuthorityKeyFile, key);
    save_roster(folder / kRosterFile, *next);
  }
  return Mine(folder);
}

void Mine::make_spare(const std::filesystem::path& file, TrueTime now, std::filesystem::path present) {
  const KeyPair spare = generate_key();
  if (!is_draft()) {
    if (present.empty() && roster_->spare_is_guarded()) {
      present = folder_ / kSpareKeyFile;
      if (!exists(present))
        throw BadInput("only the spare key can replace the spare: name its file with --spare");
    }
    const KeyPair signer = present.empty() ? key_ : read_key(present);
    if (!present.empty() && signer.public_key != roster_->spare())
      throw BadInput(
          fmt::format("{} is not this roster's spare key: name its file with --spare", present.string()));
    RosterPtr next = RosterAuthority(signer, now).name_spare(*roster_, spare.public_key);
    write_key(file, spare);
    return commit(std::move(next));
  }
  write_key(file, spare);
  Draft next = draft();
  next.spare = spare.public_key;
  found(next, now);
}

Mine::Mine(std::filesystem::path folder)
    : folder_(std::move(folder)),
      key_(read_authority_key(folder_)),
      lock_(lock_file(folder_ / kRosterLockFile)),
      roster_(load_roster_or_draft(roster_file())) {
  if (roster_->signer() != key_.public_key) {
    throw BadInput(fmt::format("{} is not signed by the key beside it", roster_file().string()));
  }
}

std::filesystem::path Mine::roster_file() const { return folder_ / kRosterFile; }

void Mine::change(const std::map<DeviceId, Details>& amended, std::span<const Details> fresh, TrueTime now,
                  std::optional<TrueTime> since) {
  check_amendments(*roster_, amended);
  if (is_draft()) {
    Draft next = draft();
    for (const auto& [device, details] : amended) next.devices.at(device) = details;
    next.devices.insert(next.devices.end(), fresh.begin(), fresh.end());
    return found(next, now);
  }
  std::vector<NewPlace> backdated;
  for (const auto& [device, details] : amended) {
    if (since) backdated.push_back({device, details.entry.place});
  }
  const RosterAuthority signer = authority(now);
  const RosterPtr changed = with_details(signer, *authority(now, since).place(*roster_, backdated), amended);
  const auto [entries, sites] = entries_and_sites(fresh, roster_->size());
  commit(signer.set_sites(*signer.enrol(*changed, entries), sites));
}

void Mine::seal(TrueTime now, std::span<const DeviceId> first) {
  if (!is_draft()) throw BadInput("the roster is sealed already");
  if (roster_->voters().empty())
    throw BadInput("the roster has no fixed device: enrol the first ones, then seal");
  if (!first.empty() && draw_voters(*roster_, first).empty())
    throw BadInput("none of those devices is fixed");
  found(draft(), now, roster_format::kFirstVersion, first);
}

RosterAuthority Mine::authority(TrueTime now, std::optional<TrueTime> effective) const {
  if (is_draft()) throw BadInput("the roster is a draft: finish it with `meshtime roster seal`");
  return {key_, now, effective};
}

void Mine::commit(RosterPtr roster) {
  save_roster(roster_file(), *roster);
  roster_ = std::move(roster);
}

void Mine::rate_calendar(CalendarKind kind, Nanos tick, TrueTime now) {
  if (!is_draft()) return commit(authority(now).rate_calendar(*roster_, kind, tick));
  Draft next = draft();
  next.rules.calendar = kind;
  next.rules.calendar_tick = tick;
  found(next, now);
}

void Mine::note_seats_fair() const {
  publish_file(folder_ / kSeatsFile, bytes_of(seats_note(*roster_)), Publish::replace);
}

Mine::Draft Mine::draft() const {
  Draft draft{roster_->rules(), roster_->spare()};
  for (const DeviceId device : all_devices(*roster_)) draft.devices.push_back(details_of(*roster_, device));
  return draft;
}

void Mine::found(const Draft& draft, TrueTime now, std::uint32_t version, std::span<const DeviceId> first) {
  const auto [entries, sites] = entries_and_sites(draft.devices, 0);
  commit(open_roster(build_roster(key_, draft.rules, entries, ed25519(), now, version, first, draft.spare,
                                  sites, roster_->spare_is_guarded())));
}

}  // namespace meshtime
