#include "inquiry/intake/readings.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/format.h"
#include "device/roster/signed_roster.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "inquiry/intake/arrears.h"
#include "inquiry/intake/remains.h"
#include "inquiry/intake/retirement.h"

namespace meshtime::inquiry {
namespace {

constexpr const char* kReached = "reached";
/// A gateway had got further than its archive, as that was read, bears out.
constexpr const char* kShort = "short";
/// A gateway's own archive has all that it took until then. If that is `kOldestNote` after its last note, it
/// had stopped.
constexpr const char* kIdle = "idle";
constexpr const char* kMended = "mended";
constexpr const char* kLost = "lost";
/// An operator has said that a former gateway's own archive will never be read.
constexpr const char* kAbandoned = "abandoned";
/// The same, of a unit that was replaced at the time which follows.
constexpr const char* kUnitAbandoned = "gone";
constexpr const char* kLacks = "lacks";
/// Enough for a copy of the folder that took a minute.
constexpr std::size_t kNotesKept = 20;
/// A running gateway's note of it is younger than this.
constexpr Nanos kOldestNote = 30 * kSecond;

/// Version 0.4 wrote a line of its own for that.
bool reads_again(const Provenance& later, const Provenance& failed) {
  // A device that died while it was read is read again as a disk.
  const auto as_a_disk = [](std::string kind) {
    constexpr std::string_view kRunning = "device ";
    return (kind.starts_with(kRunning) ? kind.replace(0, kRunning.size(), "disk ") : kind) + ' ';
  };
  return (later.name == failed.name || later.name == std::filesystem::path(failed.name) / kStoreFile) &&
         (later.kind == "settled" || as_a_disk(later.kind).starts_with(as_a_disk(failed.kind)));
}

/// When each of a gateway's units was replaced by the next, the latest first. Each had an archive of its own.
std::vector<MeshTime> replacements_of(DeviceId gateway, const Roster& roster) {
  std::vector<MeshTime> times;
  const std::vector<KeyTerm> keys = gateway < roster.size() ? roster.keys(gateway) : std::vector<KeyTerm>();
  for (std::size_t each = 1; each < keys.size(); ++each) {
    // In a rotation, the old key ends only once the unit has taken up the new.
    if (const auto began = keys[each - 1].began; began && !keys[each].heir && keys[each].ended == began)
      times.push_back({began->ns});
  }
  return times;
}

/// Notes are by the mine's clock, which may be behind the authority's. One of a new unit would then pass for
/// the old unit's.
bool is_before_its_unit(MeshTime time, DeviceId gateway, const Roster& roster) {
  const std::vector<KeyTerm> keys = roster.keys(gateway);
  // The update that ends the old key may have yet to come.
  return keys.size() > 1 && keys[0].began >= TrueTime{time.ns} &&
         (!keys[1].ended || keys[1].ended == keys[0].began);
}

Provenance line_of_reach(DeviceId gateway, MeshTime time, std::string_view kind = kReached) {
  return taken_now(fmt::format("{} {}", kind, time.ns), kind_of_source("device", gateway));
}

std::optional<DeviceId> gateway_named(const std::string& name) {
  return parse_number<DeviceId>(name.substr(name.rfind(' ') + 1));
}

/// A unit that is cut off does not know that it was replaced, and its notes must not stand for the next
/// one's.
Nanos time_reached(const Provenance& source, const Roster& roster) {
  const std::vector<std::string> words = split_text(source.kind, ' ');
  MeshTime time = time_in(source);
  const auto gateway = gateway_named(source.name);
  const auto key_began = words.size() == 3 ? parse_number<Nanos>(words[1]) : std::nullopt;
  if (!gateway || !key_began) return time.ns;
  for (const MeshTime replaced : replacements_of(*gateway, roster)) {
    if (replaced.ns > *key_began) time = std::min(time, replaced);
  }
  return time.ns;
}

/// An archive of every disk needs no gateway's archive, as whatever they have erased shows as a gap. Early
/// roots let a gateway's own disk stand for its archive even where other disks were missing.
std::vector<DeviceId> unread_gateways(const std::vector<Provenance>& sources, const Roster& roster,
                                      bool is_early = false) {
  const bool has_archives = std::ranges::any_of(sources, is_a_gateway);
  std::set<std::string> read;
  for (const Provenance& source : sources) {
    if (is_a_gateway(source) == has_archives) read.insert(has_archives ? source.name : source.kind);
  }
  const auto was_read = [&](DeviceId each) {
    return read.contains(kind_of_source("device", each)) || read.contains(kind_of_source("disk", each));
  };
  std::vector<DeviceId> gateways = gateways_of(roster);
  for (DeviceId device = 0; device < roster.size() && !has_archives && !is_early; ++device) {
    if (!was_read(device) && !roster.entry(device).value_or(RosterEntry{}).collector) return gateways;
  }
  std::erase_if(gateways, was_read);
  return gateways;
}

/// When the authority signed that it is a gateway no longer. It may have taken records until then.
MeshTime end_of_service(DeviceId gateway, const Roster& roster) {
  const auto serves = [&](const Roster& version) {
    const RosterEntry entry = version.entry(gateway).value_or(RosterEntry{});
    return entry.gateway && !entry.revoked;
  };
  for (std::uint32_t version = roster.version(); !serves(roster) && version > roster_format::kFirstVersion;
       --version) {
    if (const RosterPtr before = roster.at_version(version - 1); !before || !serves(*before)) continue;
    Reader in(roster.section(version));
    const roster_format::Update update = roster_format::read_update(in).value;
    // A revocation may reach back over its service. Only a merge backdates the rest, to when a branch signed
    // it.
    const bool is_revocation = update.change == roster_format::Change::revoke;
    return {(is_revocation ? update.signed_at.value_or(update.effective) : update.effective).ns};
  }
  return kAllTime.latest;
}

/// How far one gateway was read.
struct Extent {
  void take(const Provenance& source, const Roster& roster) {
    const std::string_view word = std::string_view(source.kind).substr(0, source.kind.find(' '));
    if (is_a_gateway(source) && source.digest) slack = 0;
    if (word == kLost) reached = idle = 0;
    if (word == kAbandoned) is_abandoned = true;
    if (word == kShort) owed = std::max(owed, time_in(source).ns);
    if (word == kUnitAbandoned) abandoned_units.insert(time_in(source).ns);
    if (word == kIdle) idle = std::max(idle, *idlings.insert(time_in(source).ns).first);
    if (word != kReached) return;
    const Nanos counted = time_reached(source, roster);
    reached = std::max(reached.value_or(0), counted);
    reaches[counted] = std::max(reaches[counted], time_in(source).ns);
  }

  /// No later reading can make up for what is missing at a gateway's end.
  [[nodiscard]] bool covers(MeshTime end) const {
    return reached >= end.ns - (idle >= end.ns ? kOldestNote : slack);
  }

  /// Behind a fall it runs on, whatever the authority has signed.
  [[nodiscard]] bool may_have_gone_on() const {
    return slack == 0 && !is_abandoned && reached > idle - kOldestNote;
  }

  bool is_abandoned = false;
  std::optional<Nanos> reached;
  std::map<Nanos, Nanos> reaches;  ///< Each with the time that its unit noted, which is later if it ran on.
  std::set<Nanos> idlings;
  std::set<Nanos> abandoned_units;
  Nanos owed = 0;
  Nanos idle = 0;
  Nanos slack = kOldestNote;  ///< Left to a gateway that ended under 0.5, as sealed verdicts rest on it.
};

/// What an operator has given up is no longer awaited, but may still have been the only copy of something.
Finding unread_part(DeviceId gateway, const Roster& roster, std::string_view how, Interval<MeshTime> when,
                    bool is_abandoned) {
  return {.log = kWholeArchive,
          .kind = is_abandoned ? FindingKind::uncovered : FindingKind::missing_gateway,
          .detail = fmt::format("the archive of a gateway, {}, {}{}", describe_device(roster, gateway), how,
                                is_abandoned ? ", and is lost" : ""),
          .when = when};
}

void find_replaced_units(DeviceId gateway, const Extent& read, const Roster& roster,
                         const std::optional<Interval<MeshTime>>& stamping, std::vector<Finding>& findings) {
  for (const MeshTime replaced : replacements_of(gateway, roster)) {
    const auto later = read.reaches.upper_bound(replaced.ns);
    const auto [time, noted] =
        later == read.reaches.begin() ? std::pair<const Nanos, Nanos>() : *std::prev(later);
    const bool is_abandoned = read.abandoned_units.contains(replaced.ns);
    // One that has heard of the update notes its very time, and takes no more.
    const bool is_open = read.slack == 0 && !is_abandoned && stamping &&
                         noted < stamping->latest.ns - kOldestNote && noted != replaced.ns &&
                         !read.idlings.contains(noted + kOldestNote);
    if (time == replaced.ns && !is_open) continue;
    // A span of all time would stand for a gateway that the archive is not meant to have.
    const Nanos from = std::max({time, noted, is_open ? roster.sealed().ns : 0});
    findings.push_back(
        unread_part(gateway, roster,
                    fmt::format("was not read up to when its unit was replaced{}", is_open ? kRunsOn : ""),
                    {{from}, is_open ? kAllTime.latest : replaced}, is_abandoned));
  }
}

void find_stale_gateways(const Archive& archive, std::vector<Provenance> sources,
                         const std::optional<Interval<MeshTime>>& stamping, std::vector<Finding>& findings) {
  std::ranges::move(lines_of_reach(archive), std::back_inserter(sources));
  std::map<std::string, Extent> extents;
  for (const Provenance& source : sources) extents[source.name].take(source, *archive.roster());
  const std::vector<DeviceId> unread = unread_gateways(sources, *archive.roster());
  for (const DeviceId gateway : gateways_of(*archive.roster())) {
    const Extent& read = extents[kind_of_source("device", gateway)];
    if (!read.reached || std::ranges::count(unread, gateway) > 0) continue;
    const Nanos time = *read.reached;
    const MeshTime left = end_of_service(gateway, *archive.roster());
    const bool is_open = left < kAllTime.latest && read.may_have_gone_on();
    if (time >= read.owed &&
        (!stamping || time >= stamping->latest.ns - kOldestNote || (read.covers(left) && !is_open))) {
      find_replaced_units(gateway, read, *archive.roster(), stamping, findings);
      continue;
    }
    findings.push_back(unread_part(gateway, *archive.roster(),
                                   fmt::format("ends before the rest{}", is_open ? kRunsOn : ""),
                                   {{time}, is_open ? kAllTime.latest : std::max(left, MeshTime{time})},
                                   read.is_abandoned && left < kAllTime.latest));
    // An earlier unit's archive is another.
    if (read.is_abandoned) find_replaced_units(gateway, read, *archive.roster(), stamping, findings);
  }
}

std::vector<Provenance> lines_of_lost_gateways(const std::vector<Provenance>& sources) {
  std::set<std::string> gateways;
  std::vector<Provenance> lines;
  for (const Provenance& source : sources) {
    if (tells_of_reach(source) && gateways.insert(source.name).second)
      lines.push_back(taken_now(kLost, source.name));
  }
  return lines;
}

struct ReachNote {
  MeshTime time;
  std::uint64_t count = 0;  ///< Of the archive's items then.
};

/// Each gateway's, the newest first.
std::map<DeviceId, std::vector<ReachNote>> read_notes(std::istream&& text) {
  std::map<DeviceId, std::vector<ReachNote>> notes;
  DeviceId gateway = 0;
  for (ReachNote note; text >> gateway >> note.time.ns >> note.count;) notes[gateway].push_back(note);
  return notes;
}

bool has_notes_beyond(const Archive& archive, std::uint64_t count) {
  return std::ranges::any_of(read_notes(std::istringstream(archive.reached())),
                             [&](const auto& each) { return each.second.front().count > count; });
}

/// A new unit's notes say nothing of the old one's archive, so how far that was read goes into the list. If a
/// gateway's `own` archive goes on under the new unit, none of it is missing.
void list_replaced_units(const Archive& archive, const std::map<DeviceId, MeshTime>& times, bool own) {
  for (const auto& [gateway, notes] : read_notes(std::ifstream(archive.path() / kReachedFile))) {
    for (const MeshTime replaced : replacements_of(gateway, *archive.roster())) {
      if (const MeshTime was = notes.front().time;
          was.ns > 0 && was <= replaced && times.contains(gateway) && times.at(gateway) > replaced)
        archive.add_sources({line_of_reach(gateway, own ? replaced : was)});
    }
  }
}

/// For an archive that a gateway keeps, or a copy of one. Its notes are by the unit that claims it.
std::vector<Provenance> lines_of_own_reach(const Archive& archive, DeviceId gateway, MeshTime time) try {
  const RosterPtr own = load_roster(archive.path() / kRosterFile);
  const std::vector<std::string> claim = split_text(claim_on(archive.path()) + "\n\n", '\n');
  std::string kind = kReached;
  for (const KeyTerm& term : gateway < own->size() ? own->keys(gateway) : std::vector<KeyTerm>()) {
    if (claim[1] == to_hex(term.key))
      kind = fmt::format("{} {}", kReached, term.began.value_or(TrueTime{}).ns);
  }
  // It notes nothing once it is replaced. If it has that update, and went on until then, nothing is missing.
  const std::vector<MeshTime> ends = replacements_of(gateway, *own);
  const auto end =
      std::ranges::find_if(ends, [&](MeshTime each) { return each > time && each - time <= kOldestNote; });
  std::vector<Provenance> lines{line_of_reach(gateway, end == ends.end() ? time : *end, kind)};
  // One that has heard of its end takes no more.
  if (gateway < own->size() && end_of_service(gateway, *own) <= time)
    lines.push_back(line_of_reach(gateway, time + kOldestNote, kIdle));
  else if (!claim[2].empty() && claim[2] == mark_of_original(archive.path()))
    lines.push_back(
        line_of_reach(gateway, {std::min(host_date() - kOldestNote, time.ns) + kOldestNote}, kIdle));
  return lines;
} catch (const std::runtime_error&) {
  return {line_of_reach(gateway, time)};
}

std::string notes_with(const Archive& archive, const std::map<DeviceId, MeshTime>& times) {
  auto earlier = read_notes(std::ifstream(archive.path() / kReachedFile));
  const std::uint64_t count = archive.snapshot()->count();
  std::string text;
  for (const auto& [gateway, time] : times) {
    std::vector<ReachNote> notes{{time, count}};
    for (const ReachNote& note : earlier[gateway]) {
      if (note.count < count && note.time <= time && notes.size() < kNotesKept) notes.push_back(note);
    }
    for (const ReachNote& note : notes) text += fmt::format("{} {} {}\n", gateway, note.time.ns, note.count);
  }
  return text;
}

}  // namespace

std::string claim_on(const std::filesystem::path& archive) {
  const std::filesystem::path file = archive / kGatewayFile;
  return exists(file) && !std::filesystem::is_empty(file) ? std::string(as_text(map_file(file, 256).bytes))
                                                          : "";
}

std::string mark_of_original(const std::filesystem::path& archive) {
  struct statx found {};
  if (statx(AT_FDCWD, (archive / "format").c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &found) != 0)
    return {};
  const statx_timestamp made = (found.stx_mask & STATX_BTIME) != 0 ? found.stx_btime : found.stx_ctime;
  return fmt::format("{} {} {}", found.stx_ino, made.tv_sec, made.tv_nsec);
}

bool was_replaced_since(const Roster& then, const Roster& now, DeviceId gateway) {
  const std::vector<MeshTime> times = replacements_of(gateway, now);
  const std::vector<KeyTerm> keys = then.keys(gateway);
  return !times.empty() && !keys.empty() && keys[0].began < TrueTime{times[0].ns};
}

void note_reached(const Archive& archive, DeviceId gateway, MeshTime now) try {
  if (is_before_its_unit(now, gateway, *archive.roster())) return;
  list_replaced_units(archive, {{gateway, now}}, true);
  overwrite_file(archive.path() / kReachedFile, bytes_of(notes_with(archive, {{gateway, now}})));
  archive::sync_if_there(archive.path() / kReachedFile);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it then seems older than it is.
}

void note_reached(const Archive& archive, const std::map<DeviceId, MeshTime>& times) {
  list_replaced_units(archive, times, false);
  publish_file(archive.path() / kReachedFile, bytes_of(notes_with(archive, times)), Publish::replace);
}

std::map<DeviceId, MeshTime> reach_of(const Archive& archive) {
  std::map<DeviceId, MeshTime> times;
  const std::uint64_t count = archive.snapshot()->count();
  for (const auto& [gateway, notes] : read_notes(std::istringstream(archive.reached()))) {
    const auto borne_out =
        std::ranges::find_if(notes, [&](const ReachNote& each) { return each.count <= count; });
    times[gateway] = borne_out == notes.end() ? MeshTime{} : borne_out->time;
  }
  return times;
}

std::vector<Provenance> failed_readings(const std::vector<Provenance>& sources) {
  std::vector<Provenance> failed;
  for (const Provenance& source : sources) {
    std::erase_if(failed, [&](const Provenance& each) { return reads_again(source, each); });
    if (!source.problem.empty()) failed.push_back(source);
  }
  return failed;
}

std::vector<Provenance> failed_readings(const Archive& archive) {
  const std::vector<Provenance> sources = archive.sources();
  std::vector<Provenance> failed = failed_readings(sources);
  // The lines of two archives' mirrors have one name, so their order says nothing of what both together lack.
  const auto is_a_lack = [&](const Provenance& each) { return lack_behind(each, sources).has_value(); };
  if (const auto last = std::find_if(sources.rbegin(), sources.rend(), is_a_lack); last != sources.rend()) {
    const Absences absences = absences_of(archive);
    if (absences.is_told && !absences.until) std::erase_if(failed, is_a_lack);
    if (absences.until && std::ranges::none_of(failed, is_a_lack)) failed.push_back(*last);
  }
  // `collect` names a device before that, and notes how far its logs went.
  const auto lacked_retired = [](const Provenance& each) {
    return each.problem.ends_with(kLacksRetired) && each.problem != kLacksRetired;
  };
  if (archive.excerpt() || std::ranges::none_of(failed, lacked_retired)) return failed;
  archive::Places known;
  for (const DeviceId device : archive.devices()) {
    archive.volume(device).scan(device_key(archive::kHadTable, device), [&](const Row& row) {
      known[archive::log_in(row.key)].add({0, std::min(archive::number_in(row.key), kMaxSeq)});
    });
  }
  if (lacking(archive, std::move(known)).empty()) std::erase_if(failed, lacked_retired);
  return failed;
}

Provenance line_of(const Lack& lack, const std::string& source) {
  return taken_now(fmt::format("{} {} {} {}", kLacks, lack.until.ns, lack.places, lack.count), source);
}

std::optional<Lack> lack_behind(const Provenance& failed, const std::vector<Provenance>& sources) {
  if (failed.problem != kLacksRetired) return std::nullopt;
  const auto line = std::ranges::find(sources, failed);
  if (line == sources.begin() || line == sources.end()) return std::nullopt;
  const Provenance& before = *std::prev(line);
  const std::vector<std::string> words = split_text(before.kind, ' ');
  if (before.name != failed.name || words.size() != 4 || words[0] != kLacks) return std::nullopt;
  return Lack{{parse_number<Nanos>(words[1]).value_or(kAllTime.latest.ns)},
              words[2],
              parse_number<std::uint64_t>(words[3]).value_or(UINT64_MAX)};
}

bool tells_of_reach(const Provenance& source) { return source.kind.starts_with(kReached); }

bool tells_of_idling(const Provenance& source) { return source.kind.starts_with(kIdle); }

bool tells_of_loss(const Provenance& source) { return source.kind == kLost; }

bool tells_of_mending(const Provenance& source) { return source.kind == kMended; }

MeshTime time_in(const Provenance& source) {
  return {parse_number<Nanos>(source.kind.substr(source.kind.rfind(' ') + 1)).value_or(0)};
}

bool is_short(const Archive& archive) { return has_notes_beyond(archive, archive.snapshot()->count()); }

bool is_cut_short(const Archive& archive) {
  const archive::SnapshotPtr now = archive.snapshot();
  return !now->opens.empty() && now->opens.back().condition.torn &&
         (archive.is_behind_its_sources() || has_notes_beyond(archive, now->cursor().count));
}

Provenance line_of_gateway(DeviceId gateway) {
  return taken_now("gateway", kind_of_source("device", gateway),
                   sha256(bytes_of(to_hex(random_word()) + to_hex(random_word()))));
}

void abandon_gateway(const Archive& archive, DeviceId gateway) {
  const Roster& roster = *archive.roster();
  std::vector<Provenance> lines;
  for (const MeshTime replaced : replacements_of(gateway, roster))
    lines.push_back(line_of_reach(gateway, replaced, kUnitAbandoned));
  if (end_of_service(gateway, roster) < kAllTime.latest)
    lines.push_back(taken_now(kAbandoned, kind_of_source("device", gateway)));
  if (std::ranges::count(gateways_of(roster), gateway) == 0 || lines.empty()) {
    throw BadInput(fmt::format("{} is no former gateway in this roster: retire or replace it first",
                               describe_device(roster, gateway)));
  }
  archive.add_sources(lines);
}

std::vector<Provenance> lines_of_gateway(DeviceId gateway) {
  return {line_of_reach(gateway, {}), line_of_gateway(gateway)};
}

std::vector<Provenance> lines_of_donors(const Archive& archive, DeviceId self) {
  std::set<std::string> unbounded;
  const std::vector<Provenance> sources = archive.sources();
  for (const Provenance& source : sources) {
    if (is_a_gateway(source)) unbounded.insert(source.name);
  }
  for (const Provenance& source : sources) {
    if (tells_of_reach(source)) unbounded.erase(source.name);
  }
  std::map<DeviceId, MeshTime> times = reach_of(archive);
  for (const std::string& name : unbounded) times.try_emplace(gateway_named(name).value_or(self));
  std::vector<Provenance> lines;
  for (const auto& [gateway, time] : times) {
    if (gateway != self) lines.push_back(line_of_reach(gateway, time));
  }
  return lines;
}

std::vector<Provenance> lines_of_reach(const Archive& archive) {
  std::vector<Provenance> lines;
  if (archive.is_behind_its_sources()) lines = lines_of_lost_gateways(archive.sources());
  auto notes = read_notes(std::istringstream(archive.reached()));
  for (const auto& [gateway, time] : reach_of(archive)) {
    if (const ReachNote& newest = notes[gateway].front(); newest.count > archive.snapshot()->count())
      lines.push_back(line_of_reach(gateway, newest.time, kShort));
    std::ranges::move(exists(archive.path() / kGatewayFile) ? lines_of_own_reach(archive, gateway, time)
                                                            : std::vector{line_of_reach(gateway, time)},
                      std::back_inserter(lines));
  }
  return lines;
}

std::vector<Provenance> lines_of_loss(const std::filesystem::path& archive,
                                      const std::vector<Provenance>& sources, const std::string& what,
                                      const RangeSet& journals) {
  std::vector<Provenance> lines{taken_now(kMended, "what the archive had before it was mended")};
  lines[0].problem = what;
  std::ostringstream text;
  text << std::ifstream(archive / kReachedFile).rdbuf();
  if (!text.view().empty()) lines[0].digest = sha256(bytes_of(text.view()));
  std::ranges::move(lines_of_lost_gateways(sources), std::back_inserter(lines));
  std::map<DeviceId, MeshTime> noted;
  for (const auto& [gateway, notes] : read_notes(std::istringstream(text.str())))
    noted[gateway] = notes.front().time;
  std::ranges::move(Arrears::lines_of_loss(sources, noted, journals), std::back_inserter(lines));
  return lines;
}

std::vector<DeviceId> gateways_of(const Roster& roster) {
  using roster_format::Change;
  std::set<DeviceId> gateways;
  const auto take = [&](const Roster& version) {
    for (DeviceId device = 0; device < version.size(); ++device) {
      if (const auto entry = version.entry(device); entry && entry->gateway) gateways.insert(device);
    }
  };
  take(roster);
  // One that is a gateway no longer may be alone with what it took.
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= roster.version(); ++version) {
    Reader in(roster.section(version));
    const Change change = roster_format::read_update(in).value.change;
    if (change != Change::gateway && change != Change::role) continue;
    if (const RosterPtr before = roster.at_version(version - 1)) take(*before);
  }
  return {gateways.begin(), gateways.end()};
}

bool is_of_a_running_mine(const std::vector<Provenance>& sources) {
  return std::ranges::any_of(
      sources, [](const Provenance& each) { return is_a_gateway(each) || each.kind.starts_with("device"); });
}

std::vector<Finding> findings_on_files(const Archive& archive) {
  std::vector<Finding> findings = findings_on_retired(archive);
  const archive::SnapshotPtr files = archive.snapshot();
  for (std::string& loss : files->losses())
    findings.push_back({.log = kWholeArchive, .detail = std::move(loss)});
  for (const auto& segment : files->segments) {
    if (!segment->health().bad_list || segment->health().damaged) continue;
    findings.push_back({.log = kWholeArchive,
                        .kind = FindingKind::spoilt_copy,
                        .detail = fmt::format("the list of segment {} is damaged or false, and was not used. "
                                              "`meshtime segments mend` makes it again",
                                              segment->name().text())});
  }
  return findings;
}

std::vector<Finding> findings_on_sources(const Archive& archive,
                                         const std::optional<Interval<MeshTime>>& stamping) {
  if (const Cut* cut = archive.cut(); cut != nullptr && cut->manifest.version > 2)
    return cut->findings_on(kWholeArchive.device);
  const std::vector<Provenance> sources = archive.sources();
  std::vector<Finding> findings;
  for (const DeviceId gateway : archive.excerpt() && archive.cut() == nullptr
                                    ? std::vector<DeviceId>()
                                    : unread_gateways(sources, *archive.roster(), archive.excerpt())) {
    const bool is_declared = std::ranges::any_of(sources, [&](const Provenance& each) {
      return each.kind == kAbandoned && gateway_named(each.name) == gateway;
    });
    const MeshTime end = is_declared ? end_of_service(gateway, *archive.roster()) : kAllTime.latest;
    findings.push_back(unread_part(gateway, *archive.roster(), "was not read", {kAllTime.earliest, end},
                                   end < kAllTime.latest));
  }
  if (!archive.excerpt()) find_stale_gateways(archive, sources, stamping, findings);
  for (const Provenance& source : failed_readings(archive)) {
    findings.push_back(
        {.log = kWholeArchive,
         .kind = FindingKind::unread,
         .detail = fmt::format("{} was not read in full: {}", source.name, source.problem),
         .discreet = fmt::format("a source that was collected at {} was not read in full", source.taken)});
    if (const auto lack = lack_behind(source, sources))
      findings.back().when = {kAllTime.earliest, absences_of(archive).until.value_or(lack->until)};
  }
  return findings;
}

}  // namespace meshtime::inquiry
