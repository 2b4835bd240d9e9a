#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "lab/check/capacity.h"
#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

/// A holder that lost its disk longer than this before the issuer did was not destroyed with it: there was
/// time to make another copy.
constexpr Nanos kTogether = 120 * kSecond;

/// Decides from the world's events whether a record had to survive.
class Fates {
 public:
  explicit Fates(const Index& index) : index_(index), events_(index.setup().sites.size()) {
    for (const Event& event : index.outcome().events) {
      for (const Device device : event.devices) events_[device].push_back(&event);
    }
    for (const Loss& loss : index.outcome().losses) losses_[loss.id] = &loss;
  }

  /// Why the loss of an issued stamp breaks the promise. Empty if it does not.
  [[nodiscard]] std::string blame(const StampRow& stamp) {
    const Device issuer = stamp.seen.device;
    if (stamp.archived_ns) return "the archive had taken it";
    const std::optional<Nanos> destroyed = disk_lost(issuer, stamp.seen.true_ns);
    if (!destroyed) return "its device kept its disk";
    const auto found = losses_.find(stamp.id);
    if (found == losses_.end()) return "its device lost its disk";
    const Loss& loss = *found->second;
    for (const Device eraser : loss.erasers) {
      if (!faulty_since(eraser, stamp)) return fmt::format("device {} erased it", eraser);
    }
    for (const Device holder : loss.holders) {
      if (!disk_lost(holder, stamp.seen.true_ns) && !faulty_since(holder, stamp))
        return fmt::format("device {} saved it, and kept its disk", holder);
    }
    if (overdue(stamp)) return "it should have been beyond the fall by then";
    return blame_neighbours(stamp, loss, *destroyed);
  }

 private:
  [[nodiscard]] bool overdue(const StampRow& stamp) {
    if (stamp.clear_ns || !stamp.way_out_ns) return false;
    if (!load_) load_.emplace(index_);
    return load_->within_capacity(stamp.seen.device, *stamp.way_out_ns, *stamp.way_out_ns + kClearAfter);
  }

  /// With two sound neighbours in reach, it needed two holders, and they had to go with its device.
  [[nodiscard]] std::string blame_neighbours(const StampRow& stamp, const Loss& loss, Nanos destroyed) const {
    const Nanos issued = stamp.issued_ns.value_or(0);
    if (hit(stamp.seen.device, issued, drowns)) return {};
    const auto in_reach =
        std::ranges::count_if(loss.in_range, [&](Device other) { return willing(other, issued); });
    std::set<Device> gone;
    for (const Device holder : loss.holders) {
      if (disk_lost(holder, std::max(stamp.seen.true_ns, destroyed - kTogether)) ||
          faulty_since(holder, stamp))
        gone.insert(holder);
    }
    // A liar may have signed for a copy that it never kept.
    for (const Device other : loss.in_range) {
      if (index_.exempt(other, stamp.seen.true_ns, issued)) gone.insert(other);
    }
    if (in_reach < 2 || (gone.size() >= 2 && stamp.copies >= 3)) return {};
    return fmt::format("{} sound neighbours were in reach, and {} holders were lost with its device",
                       in_reach, gone.size());
  }

  [[nodiscard]] bool faulty_since(Device device, const StampRow& stamp) const {
    return index_.exempt(device, stamp.seen.true_ns, index_.end_ns());
  }

  /// The first time from `from` on that the device lost some or all of its disk.
  [[nodiscard]] std::optional<Nanos> disk_lost(Device device, Nanos from) const {
    const auto found = std::ranges::find_if(
        events_[device], [&](const Event* event) { return loses_disks(*event) && event->from_ns >= from; });
    return found == events_[device].end() ? std::nullopt : std::optional((*found)->from_ns);
  }

  [[nodiscard]] bool hit(Device device, Nanos issued, bool (*counts)(const Event&)) const {
    return std::ranges::any_of(events_[device], [&](const Event* event) {
      return counts(*event) && lasts_into(*event, issued - kKnownFor, issued);
    });
  }

  [[nodiscard]] bool willing(Device device, Nanos issued) const {
    return !index_.exempt(device, issued - kKnownFor, issued) && !hit(device, issued, stops_stamps) &&
           !hit(device, issued, drowns);
  }

  const Index& index_;
  std::vector<std::vector<const Event*>> events_;
  std::unordered_map<std::string_view, const Loss*> losses_;
  std::optional<Load> load_;
};

/// Each liar in the issuer's reach may add one to a count. A vehicle may be anywhere.
bool count_is_false(const Index& index, const StampRow& stamp) {
  if (!stamp.disks || stamp.copies <= *stamp.disks) return false;
  const std::vector<Site>& sites = index.setup().sites;
  const Site& issuer = sites[stamp.seen.device];
  std::set<Device> liars;
  for (const FaultRow& fault : index.outcome().faults) {
    const bool in_reach = issuer.vehicle || sites[fault.device].vehicle ||
                          std::ranges::count(issuer.neighbours, fault.device) > 0;
    if (in_reach && fault.from_ns <= stamp.issued_ns && (!fault.to_ns || *fault.to_ns >= stamp.seen.true_ns))
      liars.insert(fault.device);
  }
  return stamp.copies - *stamp.disks > liars.size();
}

}  // namespace

void check_records(const Index& index, Violations& found) {
  Fates fates(index);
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
    if (count_is_false(index, stamp)) {
      found.add(kFalseCount, {seen.true_ns, seen.device,
                              fmt::format("{} was issued with {} copies, and was on {} disks", stamp.id,
                                          stamp.copies, stamp.disks.value_or(0))});
    }
    if (!stamp.lost()) continue;
    if (const std::string blame = fates.blame(stamp); !blame.empty()) {
      found.add(kLostRecord, {seen.true_ns, seen.device,
                              fmt::format("{}, issued with {} copies; {}", stamp.id, stamp.copies, blame)});
    }
  }
}

}  // namespace meshtime::check
