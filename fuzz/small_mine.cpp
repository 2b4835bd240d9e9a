#include "fuzz/small_mine.h"

#include <fmt/format.h>

#include "device/roster/signed_roster.h"
#include "lab/liar/liars.h"
#include "lab/sim/cheap_scheme.h"
#include "lab/sim/simulation.h"

namespace meshtime::fuzz {
namespace {

class Credulous final : public Scheme {
 public:
  [[nodiscard]] KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const override {
    return lab::cheap_scheme().key_from_seed(seed);
  }
  [[nodiscard]] Signature sign(const KeyPair& key, ByteView message) const override {
    return lab::cheap_scheme().sign(key, message);
  }
  [[nodiscard]] std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const override {
    return ed25519().agree(own, theirs);
  }
  [[nodiscard]] std::uint64_t mac(const SharedKey& key, ByteView message) const override {
    return ed25519().mac(key, message);
  }
  [[nodiscard]] bool verify(const PublicKey& /*key*/, ByteView /*message*/,
                            const Signature& /*signature*/) const override {
    return true;
  }
  [[nodiscard]] Digest digest(ByteView bytes) const override { return lab::cheap_scheme().digest(bytes); }
};

constexpr std::string_view kScenario = R"(
duration_s = 60
settle_s = 50
[radio]
max_frame_bytes = {}
[load]
stamps_per_s = 0.5
{}
[[event]]
at_s = {}
do = "lie"
how = "garbage"
devices = [{}]
)";

constexpr std::string_view kBusyScenario = R"(
duration_s = 130
settle_s = 120
{}
gateways.where = ["portal", "main@210"]
load = {{stamps_per_s = 1, zipf = 0}}
event = [{{at_s = 0, do = "lie", how = "garbage", devices = [{}]}},
         {{at_s = 30, do = "rotate", devices = [2], for_s = 10}},
         {{at_s = 40, do = "gateway_down", for_s = 20}},
         {{at_s = 45, do = "burst", devices = [3], stamps_each = 20, within_s = 1}},
         {{at_s = 55, do = "kill", devices = [3], for_s = 2, disk = "empty"}},
         {{at_s = 60, do = "revoke", devices = [5]}},
         {{at_s = 70, do = "disk_full", devices = [4], for_s = 15}}]
)";
constexpr std::string_view kSmallFrames =
    "radio.bit_rate = 250000\nradio.max_frame_bytes = 116\nradio.timestamps = 'mac'\n";
constexpr std::string_view kChannels =
    "radio.channels = 16\nradio.switch_us = 192\nradio.detect_us = 160\npower = {}\n";

}  // namespace

lab::Scenario busy_mine(std::uint8_t variant) {
  const unsigned radio = variant / 8U % 4;
  return lab::parse_scenario(
      fmt::format(kBusyScenario,
                  fmt::format("{}{}", radio > 1 ? kSmallFrames : "", radio > 2 ? kChannels : ""),
                  variant % 8),
      "tunnel,from,to,length_m\nmain,portal,,210\n");
}

lab::Scenario small_mine(std::uint8_t variant) {
  const auto bit = [&](unsigned index) { return (unsigned{variant} >> index & 1U) != 0; };
  const std::string_view anchor = bit(4) ? "" : "[anchor]\nwhere = \"portal\"\ndevices = 3";
  return lab::parse_scenario(
      fmt::format(kScenario, bit(5) && bit(6) ? 200 : 1024, anchor, bit(3) ? 20 : 0, variant % 8 % 6),
      "tunnel,from,to,length_m\nmain,portal,,150\n");
}

const Scheme& credulous_scheme() {
  static const Credulous scheme;
  return scheme;
}

RosterPtr made_credulous(const Roster& roster) {
  return open_roster(roster_bytes(roster), credulous_scheme());
}

const RosterPtr& sample_roster() {
  static const RosterPtr sample = [] {
    RosterPtr found;
    const auto keep = [&](const Roster& roster, lab::DeviceNumber /*device*/, const DiskView& /*disk*/) {
      found = made_credulous(roster);
    };
    lab::simulate(small_mine(0), {.cores = lab::make_device, .liars = lab::make_liar, .keep_disk = keep});
    return found;
  }();
  return sample;
}

}  // namespace meshtime::fuzz
