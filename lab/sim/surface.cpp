#include "lab/sim/surface.h"

#include <algorithm>

namespace meshtime::lab {

void Surface::exchange(const Surroundings& world, std::span<const std::unique_ptr<Station>> stations) {
  std::vector<Timed<CableMessage>> messages;
  for (const DeviceNumber gateway : world.scenario.gateways) {
    Cable& cable = stations[gateway]->cable();
    std::move(cable.sent.begin(), cable.sent.end(), std::back_inserter(messages));
    cable.sent.clear();
    for (auto& [at, batch] : cable.archived) {
      for (Row& row : batch.rows) archive_.try_emplace(memory_key(row.key), std::move(row.value));
    }
    cable.archived.clear();
  }
  std::stable_sort(messages.begin(), messages.end(),
                   [](const auto& a, const auto& b) { return a.at < b.at; });
  for (auto& [at, message] : messages) {
    if (message.to < stations.size())
      stations[world.cast.number_of(message.to)]->hear_cable(at + kCableDelay, std::move(message.bytes));
  }
}

}  // namespace meshtime::lab
