#include "archive/keepers.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "archive/files.h"
#include "archive/reserve.h"
#include "host/os/medium.h"

namespace meshtime::archive {

const char* const kIsUnconfirmed =
    "it is not confirmed, and may lie where a disk is not mounted. If it is on the right disk, and is to "
    "hold the last copy, run `meshtime segments confirm` on it";

namespace {

namespace fs = std::filesystem;
using Known = Keepers::Known;

constexpr const char* kReplaced = "another has since taken its place, whose disk perhaps is not mounted";
constexpr const char* kConfirmAgain =
    ". If it is the one that is meant, run `meshtime segments confirm` on it";

std::vector<Known> read_note(const fs::path& note) {
  std::vector<Known> all;
  std::istringstream file(text_in(note));
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    Known next;
    if (!(words >> next.scope >> next.keeper.line >> next.keeper.identity >> next.keeper.volume)) continue;
    words >> next.keeper.path >> next.keeper.mount >> next.keeper.confirmed_ns >> next.turn;
    if (!(words >> next.keeper.is_confirmed_again)) next.keeper.is_confirmed_again = false;
    all.push_back(next);
  }
  return all;
}

std::string text_of(const std::vector<Known>& all) {
  std::string text;
  for (const auto& [scope, each, turn] : all) {
    text += fmt::format("{} {} {} {} {} {} {} {} {:d}\n", scope, each.line, each.identity, each.volume,
                        each.path, each.mount, each.confirmed_ns, turn, each.is_confirmed_again);
  }
  return text;
}

void merge(std::vector<Known>& all, const Known& other) {
  const auto same = std::ranges::find_if(all, [&](const Known& each) {
    return each.scope == other.scope && each.keeper.identity == other.keeper.identity;
  });
  if (same == all.end()) return all.push_back(other);
  if (same->keeper.path == 0) same->keeper = other.keeper;
}

/// It was moved or begun again, or the later one's disk would hide it. Disks that take turns at one mount
/// point do neither.
bool gives_way_to(const Keeper& keeper, const Keeper& later) {
  return later.line == keeper.line ||
         (keeper.path != 0 && later.path == keeper.path && later.mount != keeper.mount);
}

/// `from` is its own entry, or the one that it stands in for.
bool is_replaced(const Keeper& keeper, const std::vector<Keeper>& known,
                 std::vector<Keeper>::const_iterator from) {
  if (from != known.end()) {
    return std::any_of(std::next(from), known.end(), [&](const Keeper& later) {
      return gives_way_to(keeper, later) || (keeper.may_be_on_root && later.volume != keeper.volume);
    });
  }
  // A date that its host has yet to reach was wrong, and no later confirmation could get past it.
  return keeper.trust == Trust::confirmed && std::ranges::any_of(known, [&](const Keeper& other) {
           return gives_way_to(keeper, other) && other.confirmed_ns > keeper.confirmed_ns &&
                  other.confirmed_ns <= keeper.found_ns;
         });
}

/// Its own entry. Or, for one that was begun again or restored at the very path and on the very volume of an
/// earlier one, the last of those: that is what the operator confirmed.
std::vector<Keeper>::const_iterator entry_for(const Keeper& keeper, const std::vector<Keeper>& known) {
  if (keeper.identity == 0) return known.end();
  auto found = std::ranges::find(known, keeper.identity, &Keeper::identity);
  if (found != known.end() || keeper.trust == Trust::confirmed) return found;
  for (auto each = known.begin(); each != known.end(); ++each) {
    const bool has_paths = each->path != 0 && keeper.path != 0;
    if (each->volume == keeper.volume &&
        (has_paths ? each->path == keeper.path && each->mount == keeper.mount : each->line == keeper.line))
      found = each;
  }
  return found;
}

/// Empty if the user has none.
fs::path state_folder() {
  // NOLINTBEGIN(concurrency-mt-unsafe): nothing sets them.
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state == '/')
    return fs::path(state) / "meshtime";
  const char* home = std::getenv("HOME");
  // NOLINTEND(concurrency-mt-unsafe)
  return home != nullptr && *home == '/' ? fs::path(home) / ".local/state/meshtime" : fs::path();
}

}  // namespace

std::string objection_of_its_host(const Keeper& keeper) {
  if (state_folder().empty()) return {};
  const fs::path folder = state_folder() / kKeepersFile;
  std::error_code unmade;
  fs::create_directories(folder, unmade);
  if (access(folder.c_str(), R_OK | X_OK) != 0) return {};
  return Keepers({folder / fmt::format("{:016x}", keeper.path)}).vouch_for(keeper);
}

std::vector<Known> Keepers::all() const {
  std::vector<Known> all;
  for (const fs::path& note : notes_) {
    for (const Known& each : read_note(note)) merge(all, each);
  }
  for (const Known& each : unsaved_) merge(all, each);
  std::ranges::stable_sort(all, {}, &Known::turn);
  return all;
}

std::vector<Keeper> Keepers::known_in(const std::string& scope) const {
  std::vector<Keeper> known;
  for (const Known& each : all()) {
    if (each.scope == scope) known.push_back(each.keeper);
  }
  return known;
}

std::vector<std::string> Keepers::scopes() const {
  std::vector<std::string> scopes;
  for (Known& each : all()) scopes.push_back(std::move(each.scope));
  return scopes;
}

std::string Keepers::admit(const Keeper& keeper, const fs::path& giver, const std::string& scope) {
  if (!keeper.fault.empty()) return keeper.fault;
  if (!keeper.doubt.empty()) return keeper.doubt;
  if (keeper.is_in_memory && !(is_a_trial() && is_in_memory(giver)))
    return "it is kept in memory, which a reboot would empty";
  if (keeper.birthmark != 0 && keeper.birthmark == birthmark_of(giver))
    return "it keeps its records in the very folder that would give them up";
  const std::vector<Keeper> known = known_in(scope);
  const auto entry = entry_for(keeper, known);
  if (entry == known.end() && keeper.trust != Trust::confirmed) return kIsUnconfirmed;
  if (is_replaced(keeper, known, entry)) return std::string(kReplaced) + kConfirmAgain;
  remember(keeper, scope);
  return {};
}

std::string Keepers::vouch_for(const Keeper& keeper) {
  if (!keeper.fault.empty()) return keeper.fault;
  constexpr const char* kOfMirrors = "mirror";
  const std::vector<Keeper> known = known_in(kOfMirrors);
  // One key may serve several jobs, so a keeper on another disk says nothing of this one.
  Keeper alone = keeper;
  alone.may_be_on_root = false;
  const auto entry = entry_for(keeper, known);
  const auto hides_it = [&](const Keeper& other) { return gives_way_to(keeper, other); };
  if (entry == known.end() && keeper.trust != Trust::confirmed ? std::ranges::any_of(known, hides_it)
                                                               : is_replaced(alone, known, entry))
    return std::string(kReplaced) + kConfirmAgain;
  if (keeper.trust == Trust::confirmed) remember(keeper, kOfMirrors);
  return {};
}

std::string Keepers::doubt_of_own(const Keeper& keeper, const std::string& scope) const {
  const std::vector<Keeper> known = known_in(scope);
  const auto itself = std::ranges::find(known, keeper.identity, &Keeper::identity);
  if (is_replaced(keeper, known, itself)) return kReplaced;
  if (itself != known.end() || known.empty() || keeper.trust == Trust::confirmed) return {};
  // Memory is a new volume after each reboot. And the root disk cannot be the one that is away.
  const std::uint64_t last = known.back().volume;
  if (keeper.volume == last || keeper.is_in_memory || last == volume_of("/")) return {};
  return "it is not on the disk that was last used, which perhaps is not mounted";
}

std::vector<std::uint64_t> Keepers::forerunners_of(const Keeper& keeper) const {
  // Whatever it succeeds, so does one that is restored in its place.
  bool is_meant = keeper.trust == Trust::confirmed && keeper.is_confirmed_again;
  std::vector<Known> known = all();
  std::ranges::reverse(known);
  std::vector<std::uint64_t> places;
  for (const auto& [scope, other, turn] : known) {
    // A copy bears its original's line, so its own entry does not count.
    if (keeper.path == 0 || other.path != keeper.path || other.identity == keeper.identity) continue;
    if (!is_meant && (other.volume != keeper.volume || other.mount != keeper.mount)) continue;
    places.insert(places.end(), {other.line, other.identity});
    is_meant = is_meant || other.is_confirmed_again;
  }
  return places;
}

void Keepers::remember(const Keeper& keeper, const std::string& scope) {
  const std::vector<Known> known = all();
  merge(unsaved_, {scope, keeper, std::max(date_ns(), known.empty() ? 0 : known.back().turn + 1)});
  save();
}

void Keepers::save() try {
  const std::string text = text_of(all());
  for (const fs::path& note : notes_) {
    try {
      if (text_in(note) != text) publish_note(note, bytes_of(text));
      unsaved_.clear();
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it may be read-only, or full.
    }
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): nothing is admitted meanwhile.
}

}  // namespace meshtime::archive
