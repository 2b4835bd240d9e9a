// How often a cut leaves no side with a quorum, over many rosters and cuts. Nothing is simulated.
// Usage: bench_seats ROSTERS SCENARIO...
#include <fmt/core.h>

#include <numeric>

#include "device/roster/draw.h"
#include "device/roster/rules.h"
#include "lab/world/chance.h"
#include "lab/world/mine.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kCutsInABand = 100;
/// The bands, by the least share of the mine that is on the largest side.
constexpr std::array kLeastShares{0.5, 0.6, 0.68, 0.72, 0.76, 0.8, 0.9};

/// Whether each fixed device is on the largest side.
using Side = std::vector<bool>;

Side largest_side(const Layout& layout, std::span<const Place> falls) {
  Side seen(layout.fixed_devices());
  std::vector<Nearby> largest;
  for (DeviceNumber device = 0; device < seen.size(); ++device) {
    if (seen[device]) continue;
    const auto part = layout.devices_in(layout.reach(layout.place_of(device), 1e9, falls));
    for (const Nearby& each : part) seen[each.device] = true;
    if (part.size() > largest.size()) largest = part;
  }
  Side side(seen.size());
  for (const Nearby& each : largest) side[each.device] = true;
  return side;
}

/// For each band, cuts of one to three falls at random. Last comes the scenario's own.
std::vector<std::vector<Side>> draw_cuts(const Mine& mine) {
  const Layout& layout = mine.scenario().layout;
  std::vector<std::vector<Side>> bands(kLeastShares.size() + 1);
  Random random(1);
  for (int tries = 0; tries < 30'000; ++tries) {
    std::vector<Place> falls(static_cast<std::size_t>(1 + tries % 3));
    for (Place& fall : falls) {
      const auto device = static_cast<DeviceNumber>(random.below(layout.fixed_devices()));
      fall = Layout::blockage_at(layout.place_of(device));
    }
    Side side = largest_side(layout, falls);
    const double share = static_cast<double>(std::ranges::count(side, true)) / layout.fixed_devices();
    const auto band =
        static_cast<std::size_t>(std::ranges::upper_bound(kLeastShares, share) - kLeastShares.begin());
    if (band > 0 && share < 1 && bands[band - 1].size() < kCutsInABand)
      bands[band - 1].push_back(std::move(side));
  }
  if (const Nanos cut = mine.next_cut_change(0); cut != kForever)
    bands.back().push_back(largest_side(layout, mine.blockages(cut)));
  return bands;
}

enum class Way : std::uint8_t { at_random, shuffled, as_dug, surveyed };

std::vector<DeviceNumber> draw(const Mine& mine, Way way, std::uint64_t seed) {
  std::vector<DeviceNumber> numbers(mine.scenario().layout.fixed_devices());
  std::iota(numbers.begin(), numbers.end(), 0);
  Random random(seed);
  if (way != Way::as_dug) shuffle(numbers, random);
  if (way == Way::at_random) return {numbers.begin(), numbers.begin() + kMaxVoters};
  std::vector<DeviceId> ids(numbers.size());
  for (DeviceId id = 0; id < ids.size(); ++id) ids[numbers[id]] = id;
  std::vector<Lot> lots(ids.size(), {.eligible = true});
  for (DeviceId id = 0; way == Way::surveyed && id < ids.size(); ++id) {
    for (const Nearby& other : mine.neighbourhood(numbers[id])) lots[id].links.push_back(ids[other.device]);
  }
  std::vector<DeviceNumber> voters;
  for (const DeviceId id : draw_evenly(lots, bytes_of(std::to_string(seed)), ed25519()))
    voters.push_back(numbers[id]);
  return voters;
}

void measure(const Scenario& scenario, std::size_t rosters) {
  const Mine mine(scenario);
  const auto bands = draw_cuts(mine);
  for (const auto& [way, name] : {std::pair(Way::at_random, "at random"),
                                  {Way::shuffled, "no survey, shuffled"},
                                  {Way::as_dug, "no survey, as dug"},
                                  {Way::surveyed, "surveyed"}}) {
    std::vector<double> lost(bands.size());
    for (std::size_t seed = 0; seed < rosters; ++seed) {
      const Seats seats = seats_of(draw(mine, way, seed), {});
      const auto has_none = [&](const Side& side) {
        return std::ranges::count_if(seats.voters, [&](DeviceNumber each) { return side[each]; }) <
               static_cast<std::ptrdiff_t>(seats.quorum());
      };
      for (std::size_t band = 0; band < bands.size(); ++band)
        lost[band] += static_cast<double>(std::ranges::count_if(bands[band], has_none));
    }
    fmt::print("{:>20}", name);
    for (std::size_t band = 0; band < bands.size(); ++band)
      if (!bands[band].empty() || band < kLeastShares.size())
        fmt::print("{:8.2f}", 100 * lost[band] / static_cast<double>(rosters * bands[band].size()));
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace meshtime::lab

int main(int argc, char** argv) {
  using namespace meshtime::lab;
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  fmt::print("{:>20}", "% with no quorum");
  for (const double share : kLeastShares) fmt::print("{:7.0f}+", 100 * share);
  fmt::print(" its cut\n");
  for (std::size_t each = 1; each < arguments.size(); ++each) {
    fmt::print("{}\n", arguments[each]);
    measure(load_scenario(arguments[each]), std::stoul(arguments[0]));
  }
}
