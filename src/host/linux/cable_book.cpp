#include "host/linux/cable_book.h"

namespace meshtime {

void CableBook::on_gateway(std::size_t address, DeviceId gateway, HostTime now) {
  for (Entry& entry : addresses_) {
    if (entry.gateway == gateway) entry.known_until = {};
  }
  addresses_.at(address).gateway = gateway;
  addresses_.at(address).known_until = now + kAddressLasts;
}

std::vector<std::size_t> CableBook::route(DeviceId gateway, std::size_t probes, HostTime now) {
  std::vector<std::size_t> found;
  for (std::size_t address = 0; address < addresses_.size(); ++address) {
    const Entry& entry = addresses_[address];
    if (now < entry.known_until && entry.gateway == gateway) return {address};
    if (now >= entry.known_until && now < entry.alive_until) found.push_back(address);
  }
  for (std::size_t left = addresses_.size(); left > 0 && probes > 0; --left) {
    const std::size_t address = next_probe_++ % addresses_.size();
    Entry& entry = addresses_[address];
    if (now < entry.alive_until || now < entry.probe_from) continue;
    entry.probe_from = now + kProbeGap;
    found.push_back(address);
    --probes;
  }
  return found;
}

}  // namespace meshtime
