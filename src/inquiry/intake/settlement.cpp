#include "inquiry/intake/settlement.h"

#include <fmt/core.h>

#include "common/base/text.h"
#include "device/log/store/log_state.h"
#include "inquiry/intake/live_source.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"

namespace meshtime::inquiry {
namespace {

/// What a disk had of its own journals. One that is wiped, or put back to an old image, cannot say so itself.
constexpr std::string_view kJournal = "journal";

Provenance line_of_journal(const LogId& log, const RangeSet& places, const Provenance& reading) {
  return {reading.taken,
          fmt::format("{} {} {} {} {}", kJournal, log.device, log.boot, places.first(), places.end()),
          std::nullopt, reading.name};
}

void add_journals_in(const std::vector<Provenance>& lines, archive::Places& given) {
  for (const Provenance& line : lines) {
    const std::vector<std::string> words = split_text(line.kind, ' ');
    if (words.size() != 5 || words[0] != kJournal) continue;
    const auto device = parse_number<DeviceId>(words[1]);
    const auto boot = parse_number<BootId>(words[2]);
    const auto first = parse_number<Seq>(words[3]);
    const auto end = parse_number<Seq>(words[4]);
    if (device && boot && first && end && *first < *end && *end <= kMaxSeq + 1)
      given[{*device, *boot, Stream::journal}].add({*first, *end});
  }
}

}  // namespace

Settlement::Settlement(const Archive& ours) : ours_(ours), harm_(harm_to(*ours.snapshot())) {
  if (harm_.segments == 0) return;
  mendings_ = std::ranges::count_if(ours.sources(), tells_of_mending) + harm_.segments;
  unharmed_.emplace(ours);
}

Settlement::Harm Settlement::harm_to(const archive::Snapshot& files) {
  if (!files.losses().empty()) return {archive::any_journal()};
  Harm harm;
  archive::Places places;
  bool is_listed = true;
  for (const auto& segment : files.segments) {
    const archive::Segment::Health health = segment->health();
    if (health.harmed.empty()) continue;
    for (const DeviceId device : health.harmed) harm.journals.add({device, Seq{device} + 1});
    ++harm.segments;
    segment->add_entries_to(places);
    if (!segment->is_retired()) segment->add_entries_to(harm.unretired);
    is_listed = is_listed && !segment->health().bad_list;
  }
  std::erase_if(harm.unretired, [](const auto& each) { return each.first.stream == Stream::stamps; });
  if (is_listed) harm.places = std::move(places);
  return harm;
}

bool Settlement::is_made_good(const Harm& harm) const {
  return harm.journals.empty() || (harm.places && lacking(ours_, *harm.places).empty());
}

void Settlement::note_archive(const Archive& other, const Provenance& reading) {
  Other& its = others_[reading.name] = {.taken = reading.taken};
  its.harm = harm_to(*other.snapshot());
  if (reading.problem.empty()) its.arrears.emplace(other);
}

void Settlement::note_disk(Rows& disk, std::optional<DeviceId> owner, const Provenance& reading) {
  Disk its{owner};
  for (const LogSpan& span : owner ? disk.logs(owner) : std::vector<LogSpan>()) {
    if (span.log.stream == Stream::journal && span.first < span.end)
      its.own[span.log] = {span.first, span.end};
  }
  try {
    disk.scan(table_key(Table::index), [&](const Row& row) {
      const LogId log = archive::log_in(row.key);
      if (log.stream == Stream::stamps) return;
      if (const auto state = decode_log_state(row.value); state && !(state->erased | state->lost).empty())
        its.erased[log] = state->erased | state->lost;
    });
  } catch (const SourceLost& refusal) {
    if (!is_unserved(refusal)) throw;
  }
  const std::lock_guard lock(mutex_);
  disks_[Arrears::line_of_erasure(reading)] = std::move(its);
}

std::set<Provenance> Settlement::short_readings(const archive::Places& given) const {
  std::map<Provenance, archive::Places> gone;
  archive::Places all;
  for (const auto& [line, disk] : disks_) {
    archive::Places& places = gone[line] = disk.erased;
    for (auto each = disk.owner ? given.lower_bound({*disk.owner}) : given.end();
         each != given.end() && each->first.device == disk.owner; ++each) {
      const auto& [log, seqs] = *each;
      if (const RangeSet missing = disk.own.contains(log) ? seqs - disk.own.at(log) : seqs; !missing.empty())
        places[log] = places[log] | missing;
    }
    for (const auto& [log, seqs] : places) all[log] = all[log] | seqs;
  }
  std::set<Provenance> lines;
  if (all.empty()) return lines;
  // What it has lost may have repeated the accusations of a retired segment.
  archive::Places lacked =
      lacking(ours_, std::move(all), Arrears(ours_).empty() ? RetiredAre::held : RetiredAre::lacking);
  const auto is_lacked = [&](const auto& each) { return !(each.second & lacked[each.first]).empty(); };
  for (const auto& [line, places] : gone) {
    if (std::ranges::any_of(places, is_lacked)) lines.insert(line);
  }
  return lines;
}

std::vector<Provenance> Settlement::complete(const std::vector<Provenance>& lines) const {
  std::vector<Provenance> joint = ours_.sources();
  archive::Places given;
  add_journals_in(joint, given);
  add_journals_in(lines, given);
  const std::set<Provenance> erasures = short_readings(given);
  std::vector<Provenance> all;
  std::vector<Arrears> parts;
  for (const Provenance& line : lines) {
    if (const auto disk = disks_.find(Arrears::line_of_erasure(line)); disk != disks_.end()) {
      for (const auto& [log, places] : disk->second.own) {
        if (!(places - given[log]).empty()) all.push_back(line_of_journal(log, places, line));
      }
      if (erasures.contains(disk->first)) all.push_back(disk->first);
    }
    if (const auto other = others_.find(line.name);
        other != others_.end() && line.kind == "archive" && line.taken == other->second.taken) {
      const auto& [taken, harm, arrears] = other->second;
      if (!is_made_good(harm))
        std::ranges::move(Arrears::lines_of_loss(all, {}, harm.journals), std::back_inserter(all));
      if (arrears) parts.push_back(*arrears);
    }
    all.push_back(line);
  }
  if (others_.empty() && !unharmed_) return all;
  parts.emplace_back(ours_);
  if (unharmed_ && std::ranges::count_if(joint, tells_of_mending) == mendings_ && is_made_good(harm_) &&
      lacking(ours_, harm_.unretired, RetiredAre::lacking).empty())
    parts.push_back(*unharmed_);
  std::set<Provenance> listed(joint.begin(), joint.end());
  std::ranges::copy_if(all, std::back_inserter(joint),
                       [&](const auto& each) { return listed.insert(each).second; });
  std::ranges::move(Arrears::lines_of_joining(joint, parts), std::back_inserter(all));
  return all;
}

}  // namespace meshtime::inquiry
