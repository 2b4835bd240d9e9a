#include "inquiry/intake/arrears.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/civil/civil.h"
#include "inquiry/intake/readings.h"

namespace meshtime::inquiry {
namespace {

constexpr std::string_view kOwed = "owed";
/// Another archive has made up for a disk, or for a gateway up to the time that follows.
constexpr std::string_view kBack = "back";
/// What a gateway has told a mirror: when its archive was begun, and how far that is owed.
constexpr std::string_view kBegun = "begun";
constexpr const char* kErased = "erased";
constexpr const char* kAllDisks = "every disk so far";

Provenance line_with(std::string_view word, MeshTime time, const std::string& gateway) {
  return taken_now(fmt::format("{} {}", word, time.ns), gateway);
}

/// The edges of its ranges follow the first word.
RangeSet journals_in(const std::vector<std::string>& words) {
  RangeSet journals;
  for (std::size_t each = 2; each < words.size(); each += 2) {
    const Seq first = parse_number<Seq>(words[each - 1]).value_or(0);
    if (const Seq end = parse_number<Seq>(words[each]).value_or(kMaxDevices); first < end)
      journals.add({first, end});
  }
  return journals;
}

std::string kind_of_debt(const RangeSet& journals) {
  std::string kind(kOwed);
  for (const auto& [first, end] : journals.ranges()) kind += fmt::format(" {} {}", first, end);
  return kind;
}

/// A disk's further files have lines of their own, with no number.
bool is_of_the_same_disk(const Provenance& before, const Provenance& line) {
  using std::filesystem::path;
  return line.kind == "disk" && before.kind.starts_with("disk") && line.name != before.name &&
         path(line.name).parent_path() == path(before.name).parent_path();
}

MeshTime date_of(const std::string& taken) try {
  return {parse_time(taken, Zone()).latest};
} catch (const BadInput&) {
  return {};
}

}  // namespace

Arrears::Arrears(const std::vector<Provenance>& sources) {
  for (auto line = sources.begin(); line != sources.end(); ++line) {
    if (line == sources.begin() || !is_of_the_same_disk(*std::prev(line), *line)) take(*line);
    if (!tells_of_mending(*line)) continue;
    const auto next = std::find_if_not(std::next(line), sources.end(), tells_of_loss);
    if (next == sources.end() || next->name != kAllDisks) take_unlisted_loss(*line);
  }
}

void Arrears::take_unlisted_loss(const Provenance& mending) {
  has_unlisted_loss_ = true;
  for (const Provenance& line : lines_of_debt(archive::any_journal())) take(line);
  for (auto& [name, gateway] : gateways_) {
    if (!gateway.is_feeding) continue;
    gateway.whole = {};
    gateway.owed = std::max(gateway.owed, date_of(mending.taken));
    gateway.is_guessed = true;
  }
}

Arrears::Arrears(const Archive& archive) : Arrears(archive.sources()) {
  // A gateway goes on from where it was, whereas a mirror reads all again, and only then has new notes.
  const bool goes_on = exists(archive.path() / kGatewayFile);
  if (!goes_on && void_notes_.contains(sha256(bytes_of(archive.reached())))) return;
  for (const auto& [device, time] : reach_of(archive))
    gateways_[kind_of_source("device", device)].take_note(time, goes_on);
}

MeshTime Arrears::Gateway::keeps_from() const {
  return told ? std::max(told->owed, told->begun > first_begun ? told->begun : MeshTime{}) : MeshTime{};
}

void Arrears::Gateway::take_note(MeshTime time, bool goes_on) {
  if (is_guessed && time < owed) {
    // It is from before the loss, and says better how far it had got.
    owed = time;
  } else if (whole >= (goes_on ? owed : std::min(owed, keeps_from()))) {
    whole = std::max(whole, time);
  } else if (!goes_on && time >= owed) {
    owed = std::min(owed, keeps_from());
  }
}

void Arrears::take(const Provenance& line) {
  const std::vector<std::string> words = split_text(line.kind, ' ');
  if (words[0] == "disk" || words[0] == "device") {
    take_reading(line, "disk" + line.kind.substr(words[0].size()));
  } else if (is_a_gateway(line)) {
    Gateway& gateway = gateways_[line.name];
    gateway.is_feeding = true;
    gateway.first_start = std::min(gateway.first_start.value_or(line.taken), line.taken);
  } else if (words[0] == kBegun && words.size() == 3) {
    Gateway& gateway = gateways_[line.name];
    const MeshTime begun{parse_number<Nanos>(words[1]).value_or(0)};
    if (begun > MeshTime{}) gateway.first_begun = std::min(gateway.first_begun, begun);
    gateway.told = {begun, time_in(line)};
  } else if (line.kind == kErased) {
    erasures_.insert(line);
  } else if (tells_of_mending(line)) {
    if (line.digest) void_notes_.insert(*line.digest);
  } else if (words[0] == kOwed && line.name == kAllDisks) {
    has_lost_ = true;
    journals_ = empty() ? journals_in(words) : journals_ | journals_in(words);
    for (auto& [name, disk] : disks_) {
      disk.owed = disk.readings.size();
      disk.was_read_again = false;
    }
    disks_owed_ = disks_.size();
  } else if (words[0] == kOwed) {
    Gateway& gateway = gateways_[line.name];
    gateway.whole = {};
    gateway.is_guessed = gateway.is_guessed && time_in(line) <= gateway.owed;
    gateway.owed = std::max(gateway.owed, time_in(line));
  } else if (line.kind == kBack) {
    if (const auto disk = disks_.find(line.name); disk != disks_.end())
      disks_owed_ -= std::exchange(disk->second.owed, 0) > 0 ? 1U : 0U;
  } else if (words[0] == kBack || tells_of_reach(line)) {
    Gateway& gateway = gateways_[line.name];
    gateway.had = std::max(gateway.had, time_in(line));
    gateway.is_feeding = gateway.is_feeding && time_in(line) == MeshTime{};
    gateway.whole = std::max(gateway.whole, time_in(line));
  }
}

void Arrears::take_reading(const Provenance& line, const std::string& name) {
  Disk& disk = disks_[name];
  // A disk with a lasting fault gives as much as it did.
  if (!disk.readings.empty() &&
      (line.taken < disk.readings.back().taken ||
       (disk.owed > 0 && !line.problem.empty() && line.problem != disk.readings.back().problem)))
    return;
  if (erasures_.contains(line_of_erasure(line))) return disk.readings.push_back(line);
  disks_owed_ -= disk.owed > 0 ? 1U : 0U;
  disk = {.readings = {line}, .has_given_all = true, .was_read_again = line.problem.empty()};
}

Provenance Arrears::line_of_erasure(const Provenance& reading) {
  return {reading.taken, kErased, std::nullopt, reading.name};
}

bool Arrears::empty() const {
  return disks_owed_ == 0 && std::ranges::all_of(gateways_, [](const auto& each) {
           return each.second.whole >= each.second.owed;
         });
}

std::optional<Interval<MeshTime>> Arrears::of_journal(DeviceId device) const {
  const auto own = disks_.find(kind_of_source("disk", device));
  if (!journals_.contains(device) || (own != disks_.end() && own->second.was_read_again)) return std::nullopt;
  // Any disk may have had copies of it.
  if (own != disks_.end() && own->second.has_given_all ? own->second.owed > 0 : disks_owed_ > 0)
    return kAllTime;
  std::optional<Interval<MeshTime>> when;
  for (const auto& [name, gateway] : gateways_) {
    if (const Interval<MeshTime> part{gateway.whole, gateway.owed}; part.earliest < part.latest)
      when = part.hull(when.value_or(part));
  }
  return when;
}

Shortfall Arrears::shortfall_of(DeviceId gateway) const {
  const auto own = gateways_.find(kind_of_source("device", gateway));
  if (own == gateways_.end()) return {};
  const Gateway& its = own->second;
  const MeshTime begun = its.first_start ? std::max(date_of(*its.first_start), MeshTime{}) : MeshTime{};
  return its.whole < its.owed ? Shortfall{begun, its.owed, journals_} : Shortfall{begun};
}

std::vector<Provenance> Arrears::lines_of_shortfall(const std::vector<Provenance>& sources, DeviceId gateway,
                                                    const Shortfall& told, MeshTime reached,
                                                    bool passed_over) {
  Arrears before(sources);
  const std::string name = kind_of_source("device", gateway);
  Gateway& its = before.gateways_[name];
  if (reached > MeshTime{}) its.take_note(reached, false);
  std::vector<Provenance> lines;
  if (passed_over && its.whole < told.owed &&
      (its.owed < told.owed || !(told.journals - before.journals_).empty())) {
    lines = {taken_now(kind_of_debt(told.journals), kAllDisks), line_with(kOwed, told.owed, name)};
    if (its.whole > MeshTime{}) lines.push_back(line_with(kBack, its.whole, name));
    // It has lost nothing itself.
    for (const auto& [disk, state] : before.disks_) {
      if (state.owed == 0) lines.push_back(taken_now(std::string(kBack), disk));
    }
  }
  if (its.told != Shortfall{told.begun, told.owed})
    lines.push_back(line_with(fmt::format("{} {}", kBegun, told.begun.ns), told.owed, name));
  return lines;
}

std::vector<Provenance> Arrears::lines_of_loss(const std::vector<Provenance>& sources,
                                               const std::map<DeviceId, MeshTime>& noted,
                                               const RangeSet& journals) {
  Arrears before(sources);
  for (const auto& [device, time] : noted)
    before.take(line_with(kBack, time, kind_of_source("device", device)));
  return before.lines_of_debt(journals);
}

std::vector<Provenance> Arrears::lines_of_debt(const RangeSet& journals) const {
  std::vector lines{taken_now(kind_of_debt(journals), kAllDisks)};
  for (const auto& [name, gateway] : gateways_) {
    if (gateway.had > MeshTime{}) lines.push_back(line_with(kOwed, gateway.had, name));
  }
  return lines;
}

std::vector<Provenance> Arrears::lines_of_joining(const std::vector<Provenance>& joint,
                                                  const std::vector<Arrears>& parts) {
  const Arrears all(joint);
  std::vector<Provenance> lines;
  if (!all.has_lost_) return lines;
  for (const auto& [name, disk] : all.disks_) {
    const auto is_back = [&parts, &name = name](const Provenance& reading) {
      return std::ranges::any_of(parts, [&](const Arrears& part) {
        const auto its = part.disks_.find(name);
        return its != part.disks_.end() && its->second.owed == 0 &&
               std::ranges::count(its->second.readings, reading) > 0;
      });
    };
    if (disk.owed > 0 && std::ranges::all_of(std::span(disk.readings).first(disk.owed), is_back))
      lines.push_back(taken_now(std::string(kBack), name));
  }
  for (const auto& [name, gateway] : all.gateways_) {
    MeshTime whole;
    for (const Arrears& part : parts) {
      if (part.gateways_.contains(name)) whole = std::max(whole, part.gateways_.at(name).whole);
    }
    // Notes that show a guess to go too far are gone once the gateway runs on.
    const auto shows_it_paid = [&, &name = name](const Arrears& part) {
      const auto its = part.gateways_.find(name);
      return its != part.gateways_.end() && its->second.is_guessed && its->second.owed <= whole;
    };
    if (whole > MeshTime{} && gateway.is_guessed && std::ranges::any_of(parts, shows_it_paid))
      whole = std::max(whole, gateway.owed);
    if (std::min(whole, gateway.owed) == std::min(gateway.whole, gateway.owed)) continue;
    // A gateway's own archive says how far it has got, whatever it lost on the way.
    if (whole < gateway.whole) lines.push_back(line_with(kOwed, gateway.owed, name));
    if (whole > MeshTime{}) lines.push_back(line_with(kBack, whole, name));
  }
  return lines;
}

}  // namespace meshtime::inquiry
