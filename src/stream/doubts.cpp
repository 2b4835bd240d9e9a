#include "stream/doubts.h"

#include "host/os/workers.h"
#include "inquiry/judge/judge.h"

namespace meshtime::stream {
namespace {

using namespace inquiry;

Doubts doubts_on(DeviceId device, const Judge& judge) {
  const Archive& archive = judge.archive();
  const Dossier dossier = judge.dossier(device);
  Volume volume = archive.volume(device);
  archive::Places places;
  for (const Finding& finding : dossier.findings()) {
    if (casts_doubt(finding.kind))
      places[finding.log].add({finding.first, std::min(finding.last, kMaxSeq) + 1});
  }
  if (std::ranges::any_of(archive.roster()->keys(device), &KeyTerm::revoked)) {
    for (const LogSpan& span : volume.logs(device)) places[span.log].add({span.first, span.end});
  }
  Doubts cautions;
  const Verifier verifier(archive.roster());
  const auto take = [&](const Entry& entry) {
    if (entry.stamps.empty() || !is_signed(verifier, entry)) return;
    const SignatureCheck signature = judge.covers().check_entry(verifier, entry);
    for (StampId id{entry.log, entry.seq}; id.index < entry.stamps.size(); ++id.index) {
      if (Judgement judgement = dossier.on(entry, id.index, signature); judgement.in_doubt)
        cautions.emplace(id, std::move(judgement.caution));
    }
  };
  for (const auto& [log, wanted] : places) {
    if (log.device == device && log.stream == Stream::stamps) volume.walk(log, wanted, {.on_entry = take});
  }
  return cautions;
}

}  // namespace

Doubts find_doubts(const Archive& archive, std::size_t threads) {
  const Judge judge(archive, threads);
  const std::vector<DeviceId> devices = archive.devices();
  std::vector<Doubts> shares(devices.size());
  run_jobs(threads, devices.size(), [&](std::size_t job) { shares[job] = doubts_on(devices[job], judge); });
  Doubts doubts;
  for (auto& share : shares) doubts.merge(share);
  return doubts;
}

}  // namespace meshtime::stream
