// What a roster costs to open, beside the designs that lost, and how its updates spread.
#include <fmt/core.h>
#include <malloc.h>

#include <functional>

#include "device/roster/test_mesh.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"

namespace meshtime {
namespace {

constexpr DeviceId kDevices = 20'000;

std::size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

/// The least time of five, and the heap that the result holds.
void measure(const char* what, const std::function<std::shared_ptr<const void>()>& open) {
  Nanos least = HostTime::never().ns;
  std::size_t held = 0;
  for (int run = 0; run < 5; ++run) {
    const std::size_t before = heap_bytes();
    const HostTime began = host_now();
    const auto result = open();
    least = std::min(least, host_now() - began);
    held = heap_bytes() - before;
  }
  fmt::print("{:<48} {:6.1f} ms {:6} KiB\n", what, static_cast<double>(least) / 1e6, held / 1024);
}

std::shared_ptr<const void> parse_into_memory(const std::filesystem::path& file) {
  const RosterPtr roster = load_roster(file);
  auto entries = std::make_shared<std::vector<RosterEntry>>();
  entries->reserve(roster->size());
  for (DeviceId device = 0; const auto entry = roster->entry(device); ++device) entries->push_back(*entry);
  return entries;
}

std::shared_ptr<const void> check_every_signature(const std::filesystem::path& file) {
  RosterPtr roster = load_roster(file);
  for (std::uint32_t version = 2; version < roster->version(); ++version) {
    const ByteView update = roster->section(version);
    const auto signature = Reader(update.last(sizeof(Signature))).array<sizeof(Signature)>();
    if (!ed25519().verify(roster->authority(), update.first(update.size() - sizeof signature), signature))
      return {};
  }
  return roster;
}

std::vector<RosterEntry> newcomers(DeviceId count) {
  std::vector<RosterEntry> entries;
  entries.reserve(count);
  for (DeviceId device = 0; device < count; ++device)
    entries.push_back({test_key(kDevices + device).public_key});
  return entries;
}

/// Drives of 50 devices, 30 m apart on a national grid, each of which hears four on either side.
RosterPtr with_sites_and_links(const TestMine& mine) {
  const DeviceId size = mine.roster->size();
  Sites sites;
  std::map<DeviceId, std::set<DeviceId>> links;
  Random random(1);
  for (DeviceId device = 0; device < size; ++device) {
    sites[device] = {
        {fmt::format("level-{}/drive-{}", device / 500, device / 50)},
        Coordinates{500'000'000 + device * 30'000, 7'000'000'000 + random.below(9'000), -850'000}};
    for (DeviceId other = device - std::min(device, 4U); other < std::min(device + 5, size); ++other) {
      if (other != device && random.below(10) > 0) links[device].insert(other);
    }
  }
  const RosterAuthority authority(mine.authority, {});
  return authority.survey(*authority.set_sites(*mine.roster, sites), links);
}

void opening(const std::filesystem::path& file) {
  save_roster(file, *TestMine(kDevices).roster);
  measure("20,000 founders, mapped", [&] { return load_roster(file); });
  measure("20,000 founders, parsed", [&] { return parse_into_memory(file); });
  const TestMine small(8);
  save_roster(file, *RosterAuthority(small.authority, {}).enrol(*small.roster, newcomers(kDevices - 8)));
  measure("20,000 by updates, last signature checked", [&] { return load_roster(file); });
  measure("20,000 by updates, every signature checked", [&] { return check_every_signature(file); });
  const RosterPtr full = with_sites_and_links(TestMine(kDevices));
  save_roster(file, *full);
  measure("20,000 founders, then zones, positions and links", [&] { return load_roster(file); });
  fmt::print("  which are {} updates of {} KiB in all\n", full->version() - 1,
             (file_size(file) - full->section(1).size()) / 1024);
  remove(file);
}

Nanos seconds_to_spread(TestMesh& mesh, std::uint32_t version) {
  const Counter began = mesh.now;
  while (mesh.holding(version) < mesh.nodes.size()) mesh.run(kSecond);
  return (mesh.now - began) / kSecond;
}

void spreading(double loss) {
  constexpr Nanos kHour = 3'600 * kSecond;
  TestMesh mesh(161, 4, loss);
  const RosterAuthority authority(mesh.mine.authority, {});
  mesh.run(kHour);
  mesh.take_sent();
  mesh.run(kHour);
  fmt::print("loss {}: idle {:.4f} messages/s a device", loss,
             static_cast<double>(mesh.take_sent()) / 161 / 3'600);
  RosterPtr roster = authority.revoke(*mesh.mine.roster, {{7}});
  mesh.offer(0, *roster);
  fmt::print("; one update {} s", seconds_to_spread(mesh, roster->version()));
  mesh.run(kHour);
  roster = authority.enrol(*roster, newcomers(1'000));
  mesh.offer(0, *roster);
  fmt::print("; 1,000 enrolments {} s", seconds_to_spread(mesh, roster->version()));
  mesh.cut_before = 157;
  roster = authority.revoke(*roster, {{8}});
  mesh.offer(0, *roster);
  mesh.run(kHour);
  mesh.cut_before = 0;
  fmt::print("; across a healed cut {} s", seconds_to_spread(mesh, roster->version()));

  mesh.cut_before = 140;
  const auto branch = [&](const char* place) {
    return authority.place(*roster, std::vector<NewPlace>(120, {1, place}));
  };
  mesh.offer(0, *branch("east"));
  mesh.offer(160, *branch("west"));
  mesh.run(kHour);
  mesh.cut_before = 0;
  const Counter called = mesh.now;
  (void)mesh.at(0).census(authority.call_census(*roster, 1), mesh.now);
  while (!mesh.at(0).rival()) mesh.run(kSecond);
  fmt::print("; a branch of ten fetched {} s", (mesh.now - called) / kSecond);
  roster = authority.merge(*branch("east"), *mesh.at(0).rival(), roster->voters());
  mesh.offer(0, *roster);
  fmt::print(", and merged {} s\n", seconds_to_spread(mesh, roster->version()));
}

}  // namespace
}  // namespace meshtime

int main() try {
  meshtime::opening("roster_costs.tmp");
  for (const double loss : {0.05, 0.3}) meshtime::spreading(loss);
} catch (const std::exception& error) {
  (void)std::fputs(error.what(), stderr);
  return 1;
}
