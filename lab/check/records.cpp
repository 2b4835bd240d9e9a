#include <fmt/format.h>

#include <unordered_map>

#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

/// For each device that lost some or all of its disk, the last instant at which it did.
std::map<Device, Nanos> disk_losses(const Outcome& outcome) {
  std::map<Device, Nanos> losses;
  for (const Event& event : outcome.events) {
    if (!loses_disks(event)) continue;
    for (const Device device : event.devices) losses[device] = std::max(losses[device], event.from_ns);
  }
  return losses;
}

}  // namespace

void check_records(const Index& index, Violations& found) {
  const std::map<Device, Nanos> losses = disk_losses(index.outcome());
  std::unordered_map<std::string_view, const StampRow*> ids;
  for (const StampRow& stamp : index.outcome().stamps) {
    const Observation& seen = stamp.seen;
    if (seen.faulty || !stamp.issued_ns) continue;
    if (stamp.id.empty() || stamp.copies == 0 || *stamp.issued_ns < seen.true_ns) {
      found.add(kMalformed,
                {seen.true_ns, seen.device, "issued with no id, on no disk, or before its event"});
    } else if (const auto [kept, fresh] = ids.try_emplace(stamp.id, &stamp); !fresh) {
      found.add(kIdTwice,
                {seen.true_ns, seen.device,
                 fmt::format("{} was also given by device {} at {:.3f} s", stamp.id,
                             kept->second->seen.device, index.seconds(kept->second->seen.true_ns))});
    }
    if (stamp.recovered) continue;
    const auto loss = losses.find(seen.device);
    const bool disk_lost = loss != losses.end() && loss->second >= seen.true_ns;
    if (disk_lost && stamp.copies < 3) continue;  // The stamp said that it had too few copies for this.
    found.add(kLostRecord, {seen.true_ns, seen.device,
                            fmt::format("{}, issued with {} copies{}", stamp.id, stamp.copies,
                                        disk_lost ? "; its device lost its disk" : "")});
  }
}

}  // namespace meshtime::check
