#include "inquiry/intake/archive_intake.h"

#include <fmt/format.h>

#include "archive/holdings.h"
#include "archive/order.h"
#include "archive/proof.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "inquiry/custody/inventory.h"
#include "inquiry/intake/kept_heads.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/remains.h"
#include "inquiry/intake/retention.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

/// How far one archive has taken another. It holds for as long as both have only grown, and no merge of
/// rosters has made sound what had to be refused.
class Progress {
 public:
  Progress(const Archive& ours, const Archive& other)
      : ours_(ours),
        theirs_(other.snapshot()),
        file_(ours.path() / kTakenFolder / to_hex(sha256(bytes_of(fs::canonical(other.path()).string())))) {}

  /// Absent if all of it must be read.
  [[nodiscard]] std::optional<archive::Cursor> taken_to() const try {
    const std::vector<std::string> lines = split_text(as_text(map_file(file_, 4096).bytes), '\n');
    const auto cursor = [&](std::size_t line) { return archive::parse_cursor(lines.at(line)).value(); };
    const archive::SnapshotPtr ours = ours_.snapshot();
    if (lines.at(0) != theirs_->edition() || lines.at(2) != edition_of(*ours) || !ours->knows(cursor(3)) ||
        theirs_->retired().end() > cursor(1).count || !theirs_->knows(cursor(1)))
      return std::nullopt;
    return cursor(1);
  } catch (const std::exception&) {
    return std::nullopt;
  }

  void save() const {
    const archive::SnapshotPtr ours = ours_.snapshot();
    const std::string text = fmt::format("{}\n{}\n{}\n{}\n", theirs_->edition(), to_string(theirs_->cursor()),
                                         edition_of(*ours), to_string(ours->cursor()));
    make_folder(file_.parent_path(), Owner::of_parent);
    publish_file(file_, bytes_of(text), Publish::replace);
  }

 private:
  [[nodiscard]] std::string edition_of(const archive::Snapshot& ours) const {
    return ours.edition() + std::string(ours_.roster()->branches().size(), '+');
  }

  const Archive& ours_;
  archive::SnapshotPtr theirs_;
  fs::path file_;
};

/// A device's entries of stamps, parted wherever one commit would change their order, less the last part. The
/// try that arrived first is an event's in the stream, so it must come first in a backup too.
using Turns = std::map<DeviceId, std::vector<archive::Places>>;

Turns turns_of(const archive::Snapshot& files, const archive::Cursor& after) try {
  Turns turns;
  std::map<DeviceId, archive::Places> open;
  for (auto some = files.arrivals_after(after); !some.empty();
       some = files.arrivals_after(some.back().cursor)) {
    for (const archive::Arrival& each : some) {
      archive::Places& turn = open[each.log().device];
      if (archive::would_overtake(each, turn)) turns[each.log().device].push_back(std::exchange(turn, {}));
      archive::add_stamps(each, turn);
    }
  }
  return turns;
} catch (const std::runtime_error&) {
  return {};  // Its order is damaged, which costs no record.
}

struct Shelved {
  archive::Places places;  ///< Of the retired segments, but for those whose copy is there and damaged.
  bool has_damage = false;
};

/// A restore leaves those where they are, as the archive's disk may not hold them.
Shelved shelved_by(const Archive& archive) {
  Shelved shelved;
  for (const archive::SnapshotPtr files = archive.snapshot(); const auto& segment : files->segments) {
    if (!segment->is_retired()) continue;
    const auto copy = segment->shelved();
    copy->check();
    copy->health().damaged ? void(shelved.has_damage = true) : segment->add_entries_to(shelved.places);
    // Their receipts may have come later, to a file that is now to be mended.
    segment->each_run([&](const archive::Run& run) {
      archive::thin_places(run, [&](const archive::ThinPlace& each) {
        shelved.places[archive::log_in(run.first_key)].remove({each.seq, each.seq + 1});
      });
    });
  }
  return shelved;
}

// Each of these returns what was wrong, if anything was.

/// Takes every sound line, and where the list is damaged those that its seals have kept.
std::string take_list(const Archive& other, std::vector<Provenance>& lines) {
  try {
    lines = other.sources();
    if (std::erase_if(lines, [](const Provenance& each) { return each.kind.empty(); }) == 0) return {};
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): then none of it is sound.
  }
  for (const Seal& seal : seals_of(other)) {
    if (seal.manifest)
      lines.insert(lines.end(), seal.manifest->sources.begin(), seal.manifest->sources.end());
  }
  return "its list of sources is damaged";
}

std::string take_volume(Intake& intake, const Archive& other, DeviceId device,
                        const Intake::Merging& how) try {
  Volume volume = other.volume(device, StoreReader::Check::whole);
  intake.merge(volume, device, other.path(), how);
  std::string problem =
      other.lost_volume(device) ? "its file in the archive is gone or empty" : volume.breakage();
  for (const auto& [log, listed] : volume.listed()) {
    if (problem.empty() && how.only == nullptr && !listed.retired.empty()) {
      archive::Holdings ours;
      ours.follow(intake.archive().snapshot());
      if (!(listed.retired - listed.held - ours.holding(log).held).empty()) problem = kLacksRetired;
    }
    if (!problem.empty() && log.stream == Stream::stamps)
      intake.put({archive::had_item(log, (listed.held | listed.retired).end(), false)});
  }
  volume.scan(device_key(archive::kHadTable, device), [&](const Row& row) {
    const LogId log = archive::log_in(row.key);
    const Seq end = std::clamp<Seq>(archive::number_in(row.key), 1, kMaxSeq);
    intake.put({archive::had_item(log, end, false)});
    if (row.value == Bytes{1} && !volume.entry(log, end - 1) &&
        !volume.listed()[log].retired.contains(end - 1))
      problem = "it has lost stamps that it once had";
  });
  return problem;
} catch (const std::exception& error) {
  return error.what();
}

void take_retired_tries(Intake& intake, const Archive& other) {
  if (other.snapshot()->retired().empty()) return;
  const archive::Places lacked = lacking(intake.archive(), retired_places(*other.snapshot()));
  for (const archive::SnapshotPtr files = other.snapshot(); const auto& segment : files->segments) {
    if (segment->is_retired() && segment->bears_on(lacked))
      intake.put(absent_try_items(intake.archive(), retired_tries(*segment)));
  }
  intake.commit();
}

/// Throws NotProven unless our own disk has all of it by the end.
void secure(Intake& intake, const Archive& other, const archive::Segment& segment) {
  constexpr std::size_t kPacksAtOnce = 1024;
  std::vector<archive::Items> packs;
  for (auto pack = segment.pack({.to = {0xFF}}); pack;) {
    packs.push_back(*pack);
    pack = segment.pack({key_after(pack->back().key), {0xFF}});
    if ((!pack || packs.size() == kPacksAtOnce) && !intake.secure(std::exchange(packs, {}), other.path()))
      throw NotProven(
          fmt::format("nothing more was retired, as some of {} is not here", segment.name().text()));
  }
}

/// For each gateway, the lines that say how far it was read, and that no loss has made void.
void say_furthest(const std::vector<Provenance>& listed, std::vector<Provenance>& said) {
  std::map<std::string, std::map<bool, Provenance>> furthest;
  for (const Provenance& line : listed) {
    if (tells_of_loss(line)) furthest.erase(line.name);
    if (!tells_of_reach(line) && !tells_of_idling(line)) continue;
    Provenance& known = furthest[line.name].try_emplace(tells_of_reach(line), line).first->second;
    if (time_in(known) < time_in(line)) known = line;
  }
  for (const auto& [name, lines] : furthest) {
    for (const auto& [is_reach, line] : lines) said.push_back(taken_now(line.kind, name));
  }
}

/// A loss makes all earlier lines void, but only one of the two archives has suffered it. So the other's are
/// said anew.
void say_reach_again(const Archive& ours, std::vector<Provenance>& lines, bool has_all_theirs) {
  const std::vector<Provenance> listed = ours.sources();
  const auto is_new_loss = [&](const Provenance& line) {
    return tells_of_loss(line) && std::ranges::count(listed, line) == 0;
  };
  std::vector<Provenance> said;
  if (std::ranges::any_of(lines, is_new_loss)) say_furthest(listed, said);
  if (has_all_theirs && std::ranges::any_of(listed, tells_of_loss)) say_furthest(lines, said);
  std::ranges::move(said, std::back_inserter(lines));
}

/// What its seals cover and it lacks was not read either.
std::string hold_against_seals(const Archive& other, std::size_t threads, std::optional<Digest>& root) try {
  const Manifest manifest =
      take_stock(Judge(other, threads), threads, [](DeviceId, Rows&, const Inventory&, const Dossier&) {
      }).manifest;
  root = root_of(manifest);
  for (const auto& [device, share] : manifest.shares) {
    for (const Finding& finding : share.findings) {
      if (is_loss(finding.kind) && finding.log.boot == 0 && !finding.detail.ends_with(kItemsAreDamaged))
        return fmt::format("device {}: {}", device, finding.detail);
    }
  }
  return {};
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace

bool is_backup_of(const Archive& backup, const Archive& original) try {
  const auto is_copied = [&](const auto& segment) {
    std::error_code unreadable;
    return fs::exists(backup.path() / kSegmentsFolder / segment->file(archive::kListEnding).filename(),
                      unreadable);
  };
  if (std::ranges::any_of(original.snapshot()->segments, is_copied)) return true;
  // After a restore, each lists the other.
  const std::array<std::string, 2> paths{fs::canonical(original.path()), fs::canonical(backup.path())};
  for (const Provenance& line : backup.sources()) {
    if (line.kind == "archive" && std::ranges::count(paths, line.name) > 0) return line.name == paths[0];
  }
  return false;
} catch (const BadInput&) {
  return false;
}

std::vector<Provenance> take_archive(Intake& intake, const Archive& other, std::size_t threads) {
  std::vector<Provenance> lines;
  Provenance itself = taken_now("archive", other.path());
  const Progress progress(intake.archive(), other);
  const Shelved shelved = is_backup_of(other, intake.archive()) ? shelved_by(intake.archive()) : Shelved();
  const auto after = other.is_large() && !shelved.has_damage ? progress.taken_to() : std::nullopt;
  const auto news = after ? std::optional(other.snapshot()->touched_since(*after)) : std::nullopt;
  if (!news) other.check_files(threads);
  const Turns turns = turns_of(*other.snapshot(), after.value_or(archive::Cursor{}));
  std::vector<DeviceId> devices = other.devices();
  std::erase_if(devices, [&](DeviceId each) {
    return news && news->lower_bound({each}) == news->lower_bound({each + 1});
  });
  std::vector<std::string> problems(devices.size());
  problems.push_back(take_list(other, lines));
  std::ranges::move(lines_of_reach(other), std::back_inserter(lines));
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    Intake::Merging how{news ? &*news : nullptr};
    add_places(how.but, shelved.places, devices[job]);
    if (turns.contains(devices[job])) how.turns = turns.at(devices[job]);
    if (const std::string problem = take_volume(intake, other, devices[job], how); !problem.empty())
      problems[job] = fmt::format("device {}: {}", devices[job], problem);
  });
  const archive::Items heads = lost_heads(other, intake.archive().roster());
  intake.put(heads);
  intake.commit();
  if (!news) take_retired_tries(intake, other);
  std::ranges::move(other.snapshot()->losses(), std::back_inserter(problems));
  if (is_cut_short(other)) problems.emplace_back(kCutShort);
  // In a copy of a running archive, the heads may be a moment ahead.
  if (!heads.empty() && is_short(other)) problems.emplace_back("it has lost stamps that it once had");
  if (!other.is_large() || (!news && !roots_of(other).empty()))
    problems.push_back(hold_against_seals(other, threads, itself.digest));
  std::erase(problems, "");
  if (!problems.empty()) itself.problem = problems[0];
  say_reach_again(intake.archive(), lines, problems.empty());
  if (problems.empty() && other.is_large()) progress.save();
  lines.push_back(std::move(itself));
  return lines;
}

Retired relieve(Intake& intake, const Archive& other, std::chrono::seconds age) {
  const Retired done =
      retire(other, {age, [&](const archive::Segment& segment) { secure(intake, other, segment); }});
  for (const archive::SnapshotPtr now = other.store().snapshot(); const auto& segment : now->segments) {
    if (!segment->is_retired()) continue;
    archive::Places places;
    segment->add_entries_to(places);
    if (archive::includes(archive::proven_among(intake.archive().upkeep(), places), places))
      give_word(other, Word::confirmed, Speaker::collector, *segment);
  }
  return done;
}

}  // namespace meshtime::inquiry
