#include "host/provision/mine.h"

#include <fmt/core.h>

#include <fstream>
#include <iomanip>
#include <sstream>
#include <utility>

#include "common/base/error.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/workable.h"

namespace meshtime {
namespace {

constexpr const char* kSeatsFile = "seats-checked";
constexpr const char* kDraftedFile = "drafted";

std::string seats_note(const Roster& roster) {
  const std::vector<DeviceId> all = all_devices(roster);
  return fmt::format("seating {}, {} devices, {} voters in good standing\n", roster.seating(), roster.size(),
                     live_voters(roster, all));
}

KeyPair read_authority_key(const std::filesystem::path& folder) {
  if (!exists(folder / kAuthorityKeyFile) && exists(folder / kRosterFile))
    throw BadInput(
        fmt::format("{} has no {}. If that is lost, run `meshtime roster recover` with the spare key",
                    folder.string(), kAuthorityKeyFile));
  return read_key(folder / kAuthorityKeyFile);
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
  if (exists(folder / kAuthorityKeyFile) || exists(folder / kRosterFile)) {
    throw BadInput(fmt::format("{} already holds a mine", folder.string()));
  }
  write_key(spare.empty() ? folder / kSpareKeyFile : spare, spare_key);
  write_key(folder / kAuthorityKeyFile, key);
  save_roster(folder / kRosterFile, *draft);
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

void Mine::make_spare(const std::filesystem::path& file, TrueTime now) {
  const KeyPair spare = generate_key();
  write_key(file, spare);
  if (is_draft()) return redraft(roster_->rules(), entries(), now, spare.public_key);
  commit(authority(now).name_spare(*roster_, spare.public_key));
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

void Mine::enrol(std::span<const RosterEntry> more, TrueTime now) {
  if (!is_draft()) return commit(authority(now).enrol(*roster_, more));
  std::vector<RosterEntry> all = entries();
  all.insert(all.end(), more.begin(), more.end());
  redraft(roster_->rules(), all, now);
}

void Mine::seal(TrueTime now, std::span<const DeviceId> first) {
  if (!is_draft()) throw BadInput("the roster is sealed already");
  if (roster_->voters().empty())
    throw BadInput("the roster has no fixed device: enrol the first ones, then seal");
  if (!first.empty() && draw_voters(*roster_, first).empty())
    throw BadInput("none of those devices is fixed");
  commit(open_roster(build_roster(key_, roster_->rules(), entries(), ed25519(), now,
                                  roster_format::kFirstVersion, first, roster_->spare())));
}

RosterAuthority Mine::authority(TrueTime now, std::optional<TrueTime> effective) const {
  if (is_draft()) throw BadInput("the roster is a draft: finish it with `meshtime roster seal`");
  return {key_, now, effective};
}

void Mine::commit(RosterPtr roster) {
  save_roster(roster_file(), *roster);
  roster_ = std::move(roster);
}

void Mine::amend(const std::map<DeviceId, RosterEntry>& wanted, TrueTime now, std::optional<TrueTime> since) {
  std::vector<RosterEntry> all = entries();
  std::vector<NewPlace> places;
  std::array<std::vector<DeviceId>, 2> gateways;
  for (const auto& [device, entry] : wanted) {
    RosterEntry& held = all.at(device);
    if (entry.gateway && held.vehicle)
      throw BadInput(
          fmt::format("{} is not fixed, so it cannot be a gateway", describe_device(*roster_, device)));
    if (std::exchange(held.place, entry.place) != entry.place || since)
      places.push_back({device, entry.place});
    if (std::exchange(held.gateway, entry.gateway) != entry.gateway)
      gateways.at(entry.gateway ? 1 : 0).push_back(device);
  }
  if (is_draft()) {
    note_drafted(wanted);
    return redraft(roster_->rules(), all, now);
  }
  const RosterAuthority signer = authority(now);
  const RosterPtr placed = authority(now, since).place(*roster_, places);
  commit(signer.set_gateways(*signer.set_gateways(*placed, gateways[0], false), gateways[1], true));
}

std::vector<RosterEntry> Mine::drafted() const {
  std::vector<RosterEntry> all;
  std::ifstream file(folder_ / kDraftedFile);
  std::string key;
  for (RosterEntry entry; file >> key >> entry.gateway >> std::quoted(entry.place); all.push_back(entry))
    entry.key = parse_public_key(key);
  return all;
}

void Mine::note_drafted(const std::map<DeviceId, RosterEntry>& amended) const {
  std::vector<RosterEntry> all = drafted();
  for (const auto& [device, wanted] : amended) all.push_back(roster_->entry(device).value_or(wanted));
  std::ostringstream text;
  for (const RosterEntry& entry : all)
    text << to_hex(entry.key) << ' ' << entry.gateway << ' ' << std::quoted(entry.place) << '\n';
  publish_file(folder_ / kDraftedFile, bytes_of(text.str()), Publish::replace);
}

void Mine::rate_calendar(CalendarKind kind, Nanos tick, TrueTime now) {
  if (!is_draft()) return commit(authority(now).rate_calendar(*roster_, kind, tick));
  MineRules rules = roster_->rules();
  rules.calendar = kind;
  rules.calendar_tick = tick;
  redraft(rules, entries(), now);
}

void Mine::note_seats_fair() const {
  publish_file(folder_ / kSeatsFile, bytes_of(seats_note(*roster_)), Publish::replace);
}

std::vector<RosterEntry> Mine::entries() const {
  std::vector<RosterEntry> all;
  for (DeviceId device = 0; const auto entry = roster_->entry(device); ++device) all.push_back(*entry);
  return all;
}

void Mine::redraft(const MineRules& rules, std::span<const RosterEntry> entries, TrueTime now,
                   std::optional<PublicKey> spare) {
  commit(open_roster(build_roster(key_, rules, entries, ed25519(), now, roster_format::kDraftVersion, {},
                                  spare ? spare : roster_->spare())));
}

}  // namespace meshtime
