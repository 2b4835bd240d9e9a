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
#include "host/os/mounts.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

/// As it is kept in the folder.
struct Identity {
  std::uint64_t line = 0;
  std::uint64_t serial = 0;
  std::uint64_t birthmark = 0;  ///< Another one shows that the folder is a copy.
  unsigned trust = static_cast<unsigned>(Trust::unconfirmed);
  std::uint64_t disk = 0;        ///< So does another of these. Version 0.7 kept neither it
  std::uint64_t written_ns = 0;  ///< nor the rest.
  bool is_again = false;         ///< It was confirmed already.
  bool is_a_copy = false;        ///< It was one when it was confirmed.
};

std::uint64_t word_for(const std::string& text) {
  return Reader(sha256(bytes_of(text))).word<std::uint64_t>();
}

std::uint64_t ns_of(std::chrono::system_clock::time_point date) {
  return static_cast<std::uint64_t>(
      std::max<std::int64_t>(std::chrono::nanoseconds(date.time_since_epoch()).count(), 0));
}

std::string machine_id() {
  std::string id;
  std::ifstream("/etc/machine-id") >> id;
  return id;
}

/// By the folder that it is made in, which two containers do not share as they share a path.
std::uint64_t line_at(const fs::path& folder) {
  const fs::path real = nearest_existing(folder);
  const bool is_root = begins_a_volume(real);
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
  if (!(text >> found.line >> found.serial >> found.birthmark >> found.trust) ||
      found.trust > static_cast<unsigned>(Trust::confirmed))
    return std::nullopt;
  if (text >> found.disk >> found.written_ns >> found.is_again) {
    text >> found.is_a_copy;
    return found;
  }
  found.disk = 0;
  found.is_again = false;
  found.written_ns = ns_of(std::chrono::file_clock::to_sys(last_write_time(folder / kIdentityFile)));
  return found;
}

Identity new_identity(const fs::path& records, std::uint64_t line, Trust trust) {
  return {line,     random_word(), birthmark_of(records), static_cast<unsigned>(trust), disk_of(records),
          date_ns()};
}

Bytes text_of(const Identity& identity) {
  const std::string text =
      fmt::format("{} {} {} {} {} {} {:d} {:d}\n", identity.line, identity.serial, identity.birthmark,
                  identity.trust, identity.disk, identity.written_ns, identity.is_again, identity.is_a_copy);
  return {text.begin(), text.end()};
}

bool is_on_its_disk(const Identity& identity, const fs::path& records) {
  return identity.disk == 0 || identity.disk == disk_of(records);
}

/// Empty unless a disk is known to be missing.
std::string missing_disk(const fs::path& records) {
  const fs::path point = missing_mount_above(records);
  return point.empty()
             ? ""
             : fmt::format(
                   "/etc/fstab has a disk for {}, which is not mounted. Mount it, or take that line out",
                   point.string());
}

Keeper look_at(const fs::path& folder, const fs::path& records) {
  const Mount mount = mount_of(nearest_existing(records)).value_or(Mount{});
  const std::uint64_t volume = volume_of(records);
  Keeper keeper{.volume = volume,
                .is_in_memory = is_in_memory(records),
                .path = word_for(machine_id() + (fs::weakly_canonical(absolute(folder)) / "").string()),
                .mount = word_for(fmt::format("{}\n{}", mount.point.string(), mount.root.string())),
                .may_be_on_root = !mount.point.has_relative_path(),
                .found_ns = date_ns()};
  try {
    keeper.fault = missing_disk(records);
  } catch (const std::system_error& error) {
    keeper.doubt = fmt::format("it is not known whether its disk is mounted: {}", error.what());
  }
  if (!exists(records)) return keeper;
  keeper.birthmark = birthmark_of(records);
  const std::optional<Identity> kept = identity_in(folder);
  keeper.line = kept ? line_at(folder) : line_before_0_7(folder);
  keeper.is_confirmed_again = false;
  if (!kept) return keeper;
  const bool is_elsewhere = !is_on_its_disk(*kept, records);
  keeper.identity =
      word_for(fmt::format("{} {}{}", kept->serial, keeper.birthmark, is_elsewhere ? " copied" : ""));
  if (is_elsewhere || kept->birthmark != keeper.birthmark) return keeper;
  keeper.line = kept->line;
  keeper.trust = Trust(kept->trust);
  keeper.is_confirmed_again = kept->is_again;
  keeper.may_be_a_trial_copy = kept->is_a_copy;
  if (keeper.trust == Trust::confirmed) keeper.confirmed_ns = kept->written_ns;
  return keeper;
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

void write_whereabouts(Writer& out, const Keeper& keeper) {
  for (const std::uint64_t word : {keeper.path, keeper.mount, keeper.confirmed_ns, keeper.found_ns})
    out.word(word);
  out.varint(keeper.may_be_on_root ? 1 : 0);
  out.varint(keeper.is_confirmed_again ? 1 : 0);
}

void read_whereabouts(Reader& in, Keeper& keeper) {
  for (std::uint64_t* word : {&keeper.path, &keeper.mount, &keeper.confirmed_ns, &keeper.found_ns})
    *word = in.word<std::uint64_t>();
  keeper.may_be_on_root = in.varint(1) != 0;
  keeper.is_confirmed_again = in.varint(1) != 0;
}

std::uint64_t date_ns() { return ns_of(std::chrono::system_clock::now()); }

Keeper identify(const fs::path& folder, const fs::path& records) try {
  return look_at(folder, records);
} catch (const std::system_error& error) {
  return {.fault = fmt::format("it is not known where it is kept: {}", error.what())};
}

void give_identity(const fs::path& folder, const fs::path& records) {
  std::optional<Identity> kept = identity_in(folder);
  if (kept && (kept->birthmark != birthmark_of(folder) || !is_on_its_disk(*kept, folder))) return;
  const Identity made = new_identity(records, line_at(folder), Trust::unconfirmed);
  // Its records may be a link to another disk.
  if (kept && is_on_its_disk(*kept, records)) kept->birthmark = made.birthmark;
  publish_file(folder / kIdentityFile, text_of(kept.value_or(made)), Publish::replace);
}

void give_late_identity(const fs::path& folder, const fs::path& records) {
  if (identity_in(folder)) return;
  publish_file(folder / kIdentityFile,
               text_of(new_identity(records, line_before_0_7(folder), Trust::unconfirmed)), Publish::replace);
}

void confirm(const fs::path& folder, const fs::path& records) {
  require_lasting(records);
  if (const std::string why = missing_disk(records); !why.empty())
    throw BadInput(fmt::format("{} is not confirmed, as {}", folder.string(), why));
  make_folder(records);
  const std::optional<Identity> kept = identity_in(folder);
  // A copy takes over its original's line, so that the original is no longer given to.
  const std::uint64_t line = kept                ? kept->line
                             : folder == records ? line_at(folder)
                                                 : line_before_0_7(folder);
  Identity made = new_identity(records, line, Trust::confirmed);
  made.is_again = look_at(folder, records).trust == Trust::confirmed;
  made.is_a_copy = kept && (kept->birthmark != made.birthmark || !is_on_its_disk(*kept, records));
  publish_with_reserve(records, folder / kIdentityFile, text_of(made));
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
        return point.is_absolute() && is_within(real, point) && !(exists(point) && is_mount_root(point));
      });
}

}  // namespace meshtime::archive
