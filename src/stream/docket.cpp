#include "stream/docket.h"

#include <fmt/core.h>

#include "host/os/workers.h"
#include "inquiry/intake/kept_heads.h"
#include "inquiry/intake/readings.h"
#include "inquiry/judge/last_stamps.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/order.h"

namespace meshtime::stream {
namespace {

using namespace inquiry;

/// The device's entries against which damage may hide a flag.
archive::Places may_lack_flags(DeviceId device, const LostFlags& lost, const Judge& judge) {
  archive::Places found;
  const auto reach = lost.reach(device);
  if (!reach) return found;
  Volume volume = judge.archive().volume(device);
  const auto take = [&](const Entry& entry) {
    if (!entry.stamps.empty() && lost.may_bear_on(entry)) found[entry.log].add({entry.seq, entry.seq + 1});
  };
  for (auto [log, places] : all_places(volume, device, Stream::stamps)) {
    if (const Catalogue* catalogue = judge.catalogue()) {
      places = {};
      for (const Catalogue::Block& block : catalogue->blocks(log, judge.flags().is_astray(), *reach))
        places.add(block.places);
    }
    volume.walk(log, places, {.on_entry = take});
  }
  return found;
}

bool has(const archive::Places& places, const Entry& entry) {
  const auto log = places.find(entry.log);
  return log != places.end() && log->second.contains(entry.seq);
}

std::map<StampId, bool> doubted_of(DeviceId device, const Verdicts& verdicts,
                                   const archive::Places& unwatched, const Judge& judge) {
  const Archive& archive = judge.archive();
  Volume volume = archive.volume(device);
  archive::Places places = unwatched;
  for (const Finding& finding : verdicts.dossier().findings()) {
    if (casts_doubt(finding.kind))
      places[finding.log].add({finding.first, std::min(finding.last, kMaxSeq) + 1});
  }
  for (const StampId& id : verdicts.tries().doubted()) places[id.log].add({id.seq, id.seq + 1});
  if (std::ranges::any_of(archive.roster()->keys(device), &KeyTerm::revoked)) {
    for (const LogSpan& span : volume.logs(device)) places[span.log].add({span.first, span.end});
  }
  std::map<StampId, bool> doubted;
  const Verifier verifier(archive.roster());
  const auto take = [&](const Entry& entry) {
    if (entry.stamps.empty() || !is_signed(verifier, entry)) return;
    const SignatureCheck signature = judge.covers().check_entry(verifier, entry);
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      Event event = verdicts.stated(entry, index);
      verdicts.judge(event, entry, signature);
      if (has(unwatched, entry))
        doubted.emplace(event.id, true);
      else if (event.timing.in_doubt)
        doubted.emplace(event.id, verdicts.dossier().on(entry, index, signature).in_doubt);
    }
  };
  for (const auto& [log, wanted] : places) {
    if (log.device == device && log.stream == Stream::stamps) volume.walk(log, wanted, {.on_entry = take});
  }
  return doubted;
}

/// The least that the time of its newest stamp can be.
MeshTime newest_stamp_of(DeviceId device, Volume& volume) {
  MeshTime newest;
  for (const LogSpan& span : volume.logs(device)) {
    const auto entry =
        span.log.stream == Stream::stamps ? volume.entry(span.log, span.end - 1) : std::nullopt;
    if (const auto when =
            entry && !entry->stamps.empty() ? rough_interval(entry->stamps.back().answer) : std::nullopt)
      newest = std::max(newest, when->earliest);
  }
  return newest;
}

/// `reached` is how far gateways have fed the archive, if any do.
std::map<StampId, bool> last_stamps_of(DeviceId device, const Verdicts& verdicts, const Archive& archive,
                                       std::optional<MeshTime> reached) {
  std::map<StampId, bool> ids;
  if (std::ranges::none_of(verdicts.dossier().findings(), is_of_last_stamps)) return ids;
  Volume volume = archive.volume(device);
  const MeshTime newest = newest_stamp_of(device, volume);
  std::map<LogId, MeshTime> ends;
  const auto take = [&](const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      ids[{entry.log, entry.seq, index}];
      if (const auto when = rough_interval(entry.stamps[index].answer))
        ends[entry.log] = std::max(ends[entry.log], when->latest);
    }
  };
  for (const Finding& finding : verdicts.dossier().findings()) {
    if (is_of_last_stamps(finding))
      volume.walk({finding.log, finding.first, finding.last + 1}, {.on_entry = take});
  }
  for (auto& [id, is_gone] : ids)
    is_gone = ends[id.log] >= newest && (!reached || ends[id.log] < *reached - kLastStampsSettle);
  return ids;
}

}  // namespace

Docket::Docket(const Archive& archive, std::size_t threads) {
  const Judge judge(archive, threads);
  const std::vector<DeviceId> devices = archive.devices();
  for (const DeviceId device : devices) devices_[device];
  std::vector<std::map<StampId, bool>> shares(devices.size());
  std::vector<archive::Places> unwatched(devices.size());
  const LostFlags lost_flags(judge);
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    const DeviceId device = devices[job];
    Dossier dossier = judge.dossier(device, !archive.notes(device).empty());
    NoteBook notes(judge, device, dossier);
    devices_.at(device) = std::make_unique<Verdicts>(judge, device, std::move(dossier), std::move(notes));
    unwatched[job] = may_lack_flags(device, lost_flags, judge);
    shares[job] = doubted_of(device, *devices_.at(device), unwatched[job], judge);
  });
  for (std::map<StampId, bool>& share : shares) doubted_.merge(share);
  for (archive::Places& share : unwatched) may_lack_flags_.merge(share);
  const auto lacks_something = [](const auto& each) {
    return std::ranges::any_of(each.second->dossier().findings(), [](const Finding& finding) {
      return is_loss(finding.kind) || finding.kind == FindingKind::awaited;
    });
  };
  // Nothing shows whether a mirror has read its gateways again. A gateway may have taken more after its last
  // note.
  if (!exists(archive.path() / kMirrorLock) && Arrears(archive).are_made_good() &&
      std::ranges::none_of(devices_, lacks_something) && lost_heads(archive, archive.roster()).empty())
    refilled_in_ = archive.snapshot()->edition();
  std::optional<MeshTime> reached;
  for (const auto& [gateway, time] : reach_of(archive))
    reached = std::max({reached, {time}, {judge.flags().reached()}});
  for (const auto& [device, verdicts] : devices_)
    last_stamps_.merge(last_stamps_of(device, *verdicts, archive, reached));
  count_ = archive.snapshot()->cursor().count;
  flags_ = judge.flags();
}

void Docket::judge(Arrived& stamp, const RosterPtr& newest) {
  const Entry& entry = *stamp.entry;
  stamp.is_judged = covers(stamp.count);
  if (!stamp.signature) return;
  std::unique_ptr<Verdicts>& verdicts = devices_[entry.log.device];
  if (!verdicts) verdicts = std::make_unique<Verdicts>(newest, entry.log.device);
  verdicts->follow(newest);
  Event event = verdicts->stated(entry, stamp.id.index);
  verdicts->judge(event, entry, *stamp.signature);
  stamp.verdict = {std::move(event.caution), event.timing.in_doubt};
  if (!stamp.verdict.in_doubt && has(may_lack_flags_, entry)) stamp.verdict.add(kFlagMayBeLost, true);
  if (stamp.is_judged || !flags_) return;
  if (const auto charge = flags_->case_against(entry.log.device, occasion_of(entry)))
    stamp.verdict.add(fmt::format("{}: {}", name(charge->kind), charge->detail), casts_doubt(charge->kind));
}

const Tries* Docket::tries_of(const StampId& id) const {
  const auto found = devices_.find(id.log.device);
  return found != devices_.end() ? found->second->tries().of(id) : nullptr;
}

}  // namespace meshtime::stream
