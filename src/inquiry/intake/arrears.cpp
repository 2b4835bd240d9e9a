#include "inquiry/intake/arrears.h"

#include <fmt/format.h>

#include "common/base/text.h"
#include "inquiry/intake/readings.h"

namespace meshtime::inquiry {
namespace {

constexpr std::string_view kOwed = "owed";
/// Another archive has made up for a disk, or for a gateway up to the time that follows.
constexpr std::string_view kBack = "back";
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

/// Whose journals its damage may have cost. Absent if it has none.
std::optional<RangeSet> harm_to(const archive::Snapshot& files) {
  if (!files.losses().empty()) return archive::any_journal();
  RangeSet harmed;
  for (const auto& segment : files.segments) {
    for (const DeviceId device : segment->health().harmed) harmed.add({device, Seq{device} + 1});
  }
  return harmed.empty() ? std::nullopt : std::optional(harmed);
}

}  // namespace

Arrears::Arrears(const std::vector<Provenance>& sources) {
  for (const Provenance& line : sources) take(line);
}

Arrears::Arrears(const Archive& archive) : Arrears(archive.sources()) {
  // A gateway goes on from where it was, whereas a mirror reads all again.
  const bool goes_on = exists(archive.path() / kGatewayFile);
  for (const auto& [device, time] : reach_of(archive)) {
    Gateway& gateway = gateways_[kind_of_source("device", device)];
    if (!goes_on || gateway.whole >= gateway.owed) gateway.whole = std::max(gateway.whole, time);
  }
}

void Arrears::take(const Provenance& line) {
  const std::vector<std::string> words = split_text(line.kind, ' ');
  if (words[0] == "disk" || words[0] == "device") {
    take_reading(line, "disk" + line.kind.substr(words[0].size()));
  } else if (tells_of_mending(line)) {
    ++unlisted_;
  } else if (words[0] == kOwed && line.name == kAllDisks) {
    --unlisted_;
    has_lost_ = true;
    journals_ = empty() ? journals_in(words) : journals_ | journals_in(words);
    for (auto& [name, disk] : disks_) disk = {disk.reading, true};
    disks_owed_ = disks_.size();
  } else if (words[0] == kOwed) {
    Gateway& gateway = gateways_[line.name];
    gateway.whole = {};
    gateway.owed = std::max(gateway.owed, time_in(line));
  } else if (line.kind == kBack) {
    if (const auto disk = disks_.find(line.name); disk != disks_.end())
      disks_owed_ -= std::exchange(disk->second.is_owed, false) ? 1U : 0U;
  } else if (words[0] == kBack || tells_of_reach(line)) {
    Gateway& gateway = gateways_[line.name];
    gateway.had = std::max(gateway.had, time_in(line));
    gateway.whole = std::max(gateway.whole, time_in(line));
  }
}

void Arrears::take_reading(const Provenance& line, const std::string& name) {
  Disk& disk = disks_[name];
  // A disk with a lasting fault gives as much as it did.
  if (line.taken < disk.reading.taken ||
      (disk.is_owed && !line.problem.empty() && line.problem != disk.reading.problem))
    return;
  disks_owed_ -= disk.is_owed ? 1U : 0U;
  disk = {.reading = line, .was_read_again = line.problem.empty()};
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
  if (own != disks_.end() ? own->second.is_owed : disks_owed_ > 0) return kAllTime;
  std::optional<Interval<MeshTime>> when;
  for (const auto& [name, gateway] : gateways_) {
    if (const Interval<MeshTime> part{gateway.whole, gateway.owed}; part.earliest < part.latest)
      when = part.hull(when.value_or(part));
  }
  return when;
}

std::vector<Provenance> Arrears::lines_of_loss(const std::vector<Provenance>& sources,
                                               const std::map<DeviceId, MeshTime>& noted,
                                               const RangeSet& journals) {
  std::string kind(kOwed);
  for (const auto& [first, end] : journals.ranges()) kind += fmt::format(" {} {}", first, end);
  std::vector lines{taken_now(kind, kAllDisks)};
  Arrears before(sources);
  for (const auto& [device, time] : noted)
    before.take(line_with(kBack, time, kind_of_source("device", device)));
  for (const auto& [name, gateway] : before.gateways_) {
    if (gateway.had > MeshTime{}) lines.push_back(line_with(kOwed, gateway.had, name));
  }
  return lines;
}

void Arrears::join(const Archive& ours, const Archive& other, bool is_whole, std::vector<Provenance>& lines) {
  if (const auto harmed = harm_to(*other.snapshot()))
    std::ranges::move(lines_of_loss(lines, {}, *harmed), std::back_inserter(lines));
  const std::vector<Provenance> sources = ours.sources();
  const std::set<Provenance> listed(sources.begin(), sources.end());
  Arrears joint(sources);
  for (const Provenance& line : lines) {
    if (!listed.contains(line)) joint.take(line);
  }
  if (!joint.has_lost_) return;
  std::vector parts{Arrears(ours)};
  if (is_whole) parts.emplace_back(other);
  for (const auto& [name, disk] : joint.disks_) {
    const auto has_it = [&name = name, &reading = disk.reading](const Arrears& part) {
      const auto its = part.disks_.find(name);
      return its != part.disks_.end() && !its->second.is_owed && its->second.reading == reading;
    };
    if (disk.is_owed && std::ranges::any_of(parts, has_it))
      lines.push_back(taken_now(std::string(kBack), name));
  }
  for (const auto& [name, gateway] : joint.gateways_) {
    MeshTime whole;
    for (Arrears& part : parts) whole = std::max(whole, part.gateways_[name].whole);
    if (std::min(whole, gateway.owed) == std::min(gateway.whole, gateway.owed)) continue;
    // A gateway's own archive says how far it has got, whatever it lost on the way.
    if (whole < gateway.whole) lines.push_back(line_with(kOwed, gateway.owed, name));
    if (whole > MeshTime{}) lines.push_back(line_with(kBack, whole, name));
  }
}

}  // namespace meshtime::inquiry
