#include "archive/keeper.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "archive/files.h"
#include "archive/reserve.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "common/crypto/crypto.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/os/medium.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kConfirm = "If it is the one that is meant, run `meshtime segments confirm` on it";

/// As it is kept in the folder.
struct Identity {
  std::uint64_t line = 0;
  std::uint64_t serial = 0;
  std::uint64_t birthmark = 0;  ///< Another one shows that the folder is a copy.
  unsigned trust = 0;
};

std::uint64_t word_for(const std::string& text) {
  return Reader(sha256(bytes_of(text))).word<std::uint64_t>();
}

std::string machine_id() {
  std::string id;
  std::ifstream("/etc/machine-id") >> id;
  return id;
}

/// By the folder that it is made in, which two containers do not share as they share a path.
std::uint64_t line_at(const fs::path& folder) {
  const fs::path real = nearest_existing(folder);
  const bool is_root = is_mount_root(real);
  return word_for(fmt::format("{} {} {}", machine_id(), birthmark_of(is_root ? real : real.parent_path()),
                              is_root ? "" : real.filename().string()));
}

/// Gateways have known a mirror of version 0.6 by this.
std::uint64_t line_before_0_7(const fs::path& folder) {
  return word_for(machine_id() + canonical(folder).string());
}

/// Absent if it is missing or damaged.
std::optional<Identity> identity_in(const fs::path& folder) {
  std::istringstream text(text_in(folder / kIdentityFile));
  Identity found;
  return text >> found.line >> found.serial >> found.birthmark >> found.trust ? std::optional(found)
                                                                              : std::nullopt;
}

Identity write_identity(const fs::path& folder, const fs::path& records, std::uint64_t line, Trust trust) {
  const Identity made{line, random_word(), birthmark_of(records), static_cast<unsigned>(trust)};
  publish_with_reserve(
      records, folder / kIdentityFile,
      bytes_of(fmt::format("{} {} {} {}\n", made.line, made.serial, made.birthmark, made.trust)));
  return made;
}

bool is_doubted(const fs::path& folder) {
  const std::optional<Identity> kept = identity_in(folder);
  return kept && kept->trust == static_cast<unsigned>(Trust::doubted);
}

/// All that is in it may have been written while its disk was away.
bool is_bare(const fs::path& folder, int depth = 3) try {
  return std::ranges::all_of(fs::directory_iterator(folder), [&](const fs::directory_entry& inner) {
    return fs::is_directory(inner.symlink_status()) &&
           (is_doubted(inner) || (depth > 0 && !fs::is_empty(inner) && is_bare(inner, depth - 1)));
  });
} catch (const std::system_error&) {
  return false;  // It is somebody else's.
}

struct Known {
  std::string scope;
  Keeper keeper;
};

/// The earliest first.
std::vector<Known> known_in(const fs::path& note) {
  std::vector<Known> all;
  std::istringstream file(text_in(note));
  for (Known next; file >> next.scope >> next.keeper.line >> next.keeper.identity >> next.keeper.volume;)
    all.push_back(next);
  return all;
}

}  // namespace

void write_keeper(Writer& out, const Keeper& keeper) {
  for (const std::uint64_t word : {keeper.line, keeper.identity, keeper.birthmark, keeper.volume})
    out.word(word);
  out.varint(static_cast<unsigned>(keeper.trust));
  out.varint(keeper.is_in_memory ? 1 : 0);
}

Keeper read_keeper(Reader& in) {
  const auto word = [&] { return in.word<std::uint64_t>(); };
  return {word(),           word(), word(), word(), Trust(in.varint(static_cast<unsigned>(Trust::confirmed))),
          in.varint(1) != 0};
}

Trust trust_at(const fs::path& folder) {
  const fs::path above = nearest_existing(folder);
  // A run that was cut short leaves its own folder empty, and closed to others.
  const bool may_be_own =
      exists(folder) && (status(above).permissions() & fs::perms::others_all) == fs::perms::none;
  return is_doubted(above) || awaits_a_disk(folder) ||
                 (!may_be_own && may_be_a_mount_point(above) && is_bare(above))
             ? Trust::doubted
             : Trust::plain;
}

void give_identity(const fs::path& folder, const fs::path& records, Trust trust) {
  if (!identity_in(folder)) write_identity(folder, records, line_at(folder), trust);
}

Keeper identify(const fs::path& folder, const fs::path& records) {
  Keeper keeper{.volume = volume_of(records), .is_in_memory = is_in_memory(records)};
  std::optional<Identity> kept = identity_in(folder);
  if (!exists(records) || (!kept && fs::is_empty(records))) {
    keeper.trust = trust_at(folder);
    return keeper;
  }
  if (!kept) {
    kept = write_identity(folder, records, line_before_0_7(folder),
                          awaits_a_disk(folder) ? Trust::doubted : Trust::plain);
  }
  keeper.birthmark = birthmark_of(records);
  keeper.identity = word_for(fmt::format("{} {}", kept->serial, keeper.birthmark));
  const bool is_copy = kept->birthmark != keeper.birthmark;
  keeper.line = is_copy ? line_at(folder) : kept->line;
  if (!is_copy && kept->trust <= static_cast<unsigned>(Trust::confirmed)) keeper.trust = Trust(kept->trust);
  return keeper;
}

void confirm(const fs::path& folder, const fs::path& records) {
  require_lasting(records);
  make_folder(records);
  const std::optional<Identity> kept = identity_in(folder);
  // A copy takes over its original's line, so that the original is no longer given to.
  write_identity(folder, records, kept ? kept->line : line_before_0_7(folder), Trust::confirmed);
}

bool lacks_disk_of_0_6(const fs::path& folder, const fs::path& stem) {
  const fs::path real = fs::weakly_canonical(absolute(folder));
  std::error_code unlisted;
  return std::ranges::any_of(
      fs::directory_iterator(absolute(stem).parent_path(), unlisted), [&](const fs::path& note) {
        if (!note.filename().string().starts_with(stem.filename().string())) return false;
        std::istringstream lines(text_in(note));
        std::string used;
        std::string line;
        std::getline(std::getline(lines, used), line);
        const fs::path point = line;
        return point.is_absolute() && std::ranges::mismatch(point, real).in1 == point.end() &&
               !(exists(point) && is_mount_root(point));
      });
}

Keeper heeding_0_6(Keeper keeper, const fs::path& folder, const fs::path& stem) {
  if (keeper.trust == Trust::plain && lacks_disk_of_0_6(folder, fs::path(stem) += ".mount-"))
    keeper.trust = Trust::doubted;
  return keeper;
}

Keepers::Keepers(fs::path note, std::string scope) : note_(std::move(note)), scope_(std::move(scope)) {}

std::vector<std::string> Keepers::scopes() const {
  std::vector<std::string> all;
  for (Known& each : known_in(note_)) all.push_back(std::move(each.scope));
  return all;
}

std::string Keepers::doubt_of(const Keeper& keeper) const {
  std::vector<Known> all = known_in(note_);
  std::erase_if(all, [&](const Known& each) { return each.scope != scope_; });
  const auto itself =
      std::ranges::find(all, keeper.identity, [](auto& each) { return each.keeper.identity; });
  if (itself != all.end()) {
    // One on the root disk may lie under the mount point of any later disk.
    const bool is_on_root = keeper.volume == volume_of("/");
    const bool is_replaced = std::any_of(std::next(itself), all.end(), [&](const Known& each) {
      return each.keeper.line == keeper.line || (is_on_root && each.keeper.volume != keeper.volume);
    });
    return is_replaced ? "another has since taken its place, whose disk perhaps is not mounted" : "";
  }
  if (all.empty() || keeper.trust == Trust::confirmed || keeper.volume == all.back().keeper.volume) return {};
  // Memory is a new volume after each reboot. And the root disk cannot be the one that is away.
  if (keeper.is_in_memory || all.back().keeper.volume == volume_of("/")) return {};
  return "it is not on the disk that was last used, which perhaps is not mounted";
}

void Keepers::remember(const Keeper& keeper) const {
  const auto is_it = [&](const Known& each) {
    return each.scope == scope_ && each.keeper.identity == keeper.identity;
  };
  std::vector<Known> all = known_in(note_);
  if (std::ranges::any_of(all, is_it)) return;
  all.push_back({scope_, keeper});
  std::string text;
  for (const auto& [scope, each] : all)
    text += fmt::format("{} {} {} {}\n", scope, each.line, each.identity, each.volume);
  publish_with_reserve(note_.parent_path(), note_, bytes_of(text));
}

std::string Keepers::objection_to(const Keeper& keeper, const fs::path& giver) const {
  if (keeper.is_in_memory && !(is_a_trial() && is_in_memory(giver)))
    return "it is kept in memory, which a reboot would empty";
  if (keeper.birthmark != 0 && keeper.birthmark == birthmark_of(giver))
    return "it keeps its records in the very folder that would give them up";
  const std::string doubt = keeper.trust == Trust::doubted
                                ? "it is in what looks like a mount point whose disk is not mounted"
                                : doubt_of(keeper);
  return doubt.empty() ? doubt : fmt::format("{}. {}", doubt, kConfirm);
}

std::string Keepers::admit(const Keeper& keeper, const fs::path& giver) const {
  std::string objection = objection_to(keeper, giver);
  try {
    if (objection.empty()) remember(keeper);
  } catch (const std::runtime_error& error) {
    // Each later one will have to be confirmed too.
    if (keeper.trust != Trust::confirmed)
      objection = fmt::format("nothing could tell it from another later ({}). {}", error.what(), kConfirm);
  }
  return objection;
}

}  // namespace meshtime::archive
