#include "host/provision/mine.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"

namespace meshtime {

Mine Mine::create(const std::filesystem::path& folder, const MineRules& rules, TrueTime now) {
  const KeyPair key = generate_key();
  const RosterPtr draft =
      open_roster(build_roster(key, rules, {}, ed25519(), now, roster_format::kDraftVersion));
  make_folder(folder);
  if (exists(folder / kAuthorityKeyFile) || exists(folder / kRosterFile)) {
    throw BadInput(fmt::format("{} already holds a mine", folder.string()));
  }
  write_key(folder / kAuthorityKeyFile, key);
  save_roster(folder / kRosterFile, *draft);
  return Mine(folder);
}

Mine::Mine(std::filesystem::path folder)
    : folder_(std::move(folder)),
      key_(read_key(folder_ / kAuthorityKeyFile)),
      lock_(lock_file(folder_ / kRosterLockFile)),
      roster_(load_roster_or_draft(roster_file())) {
  if (roster_->authority() != key_.public_key) {
    throw BadInput(fmt::format("{} is not signed by the key beside it", roster_file().string()));
  }
}

std::filesystem::path Mine::roster_file() const { return folder_ / kRosterFile; }

void Mine::enrol(std::span<const RosterEntry> entries, TrueTime now) {
  if (is_draft()) return rebuild(entries, now, roster_format::kDraftVersion);
  commit(authority(now).enrol(*roster_, entries));
}

void Mine::seal(TrueTime now) {
  if (!is_draft()) throw BadInput("the roster is sealed already");
  if (roster_->voters().empty())
    throw BadInput("the roster has no fixed device: enrol the first ones, then seal");
  rebuild({}, now, roster_format::kFirstVersion);
}

RosterAuthority Mine::authority(TrueTime effective) const {
  if (is_draft()) throw BadInput("the roster is a draft: finish it with `meshtime roster seal`");
  return {key_, effective};
}

void Mine::commit(RosterPtr roster) {
  save_roster(roster_file(), *roster);
  roster_ = std::move(roster);
}

void Mine::rebuild(std::span<const RosterEntry> more, TrueTime now, std::uint32_t version) {
  std::vector<RosterEntry> entries;
  for (DeviceId device = 0; const auto entry = roster_->entry(device); ++device) entries.push_back(*entry);
  entries.insert(entries.end(), more.begin(), more.end());
  commit(open_roster(build_roster(key_, roster_->rules(), entries, ed25519(), now, version)));
}

}  // namespace meshtime
