#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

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
    for (const Loss& loss : index.outcome().losses) in_range_[loss.id] = loss.in_range;
  }

  /// Why the loss of an issued stamp breaks the promise. Empty if it does not.
  [[nodiscard]] std::string blame(const StampRow& stamp) const {
    const Device issuer = stamp.seen.device;
    const std::optional<Nanos> destroyed = disk_lost(issuer, stamp.seen.true_ns);
    if (!destroyed) return "its device kept its disk";
    const auto in_range = in_range_.find(stamp.id);
    if (in_range == in_range_.end()) return "its device lost its disk";
    const Nanos issued = stamp.issued_ns.value_or(0);
    if (hit(issuer, issued, drowns)) return {};

    int in_reach = 0;
    int gone = 0;
    for (const Device other : in_range->second) {
      in_reach += willing(other, issued) ? 1 : 0;
      const bool failed = disk_lost(other, std::max(stamp.seen.true_ns, *destroyed - kTogether)) ||
                          index_.exempt(other, stamp.seen.true_ns, index_.end_ns());
      gone += failed ? 1 : 0;
    }
    if (in_reach < 2 || (gone >= 2 && stamp.copies >= 3)) return {};
    return fmt::format("{} sound neighbours were in reach, and {} neighbours were lost with its device",
                       in_reach, gone);
  }

 private:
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
  std::unordered_map<std::string_view, std::span<const Device>> in_range_;
};

}  // namespace

void check_records(const Index& index, Violations& found) {
  const Fates fates(index);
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
    if (const std::string blame = fates.blame(stamp); !blame.empty()) {
      found.add(kLostRecord, {seen.true_ns, seen.device,
                              fmt::format("{}, issued with {} copies; {}", stamp.id, stamp.copies, blame)});
    }
  }
}

}  // namespace meshtime::check
