// Which devices were near which, according to the links in their trails.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/base/ids.h"

namespace meshtime::inquiry {

/// A device's own trails may say anything. But of two that have links to each other, one is sound.
class Nearness {
 public:
  /// The starts of each device that another's trails have links to.
  using Heard = std::map<DeviceId, std::set<BootId>>;

  void add(DeviceId device, Heard heard) { heard_[device] = std::move(heard); }

  /// The other devices that had a link to that start.
  [[nodiscard]] std::vector<DeviceId> hearers(DeviceId device, BootId boot) const;
  /// Whether `about` has trails, and they and all others put the witness more than two hops from it.
  [[nodiscard]] bool is_stranger(DeviceId witness, DeviceId about) const;
  /// Whether it and some other device have links to each other.
  [[nodiscard]] bool is_placed(DeviceId device) const;

 private:
  [[nodiscard]] const Heard& heard_by(DeviceId device) const;

  std::map<DeviceId, Heard> heard_;
};

}  // namespace meshtime::inquiry
