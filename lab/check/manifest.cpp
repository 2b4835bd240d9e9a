#include "lab/check/manifest.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "lab/check/table_writer.h"

template <>
struct nlohmann::adl_serializer<std::optional<meshtime::Nanos>> {
  static void to_json(json& out, const std::optional<meshtime::Nanos>& value) {
    out = value ? json(*value) : json(nullptr);
  }
  static void from_json(const json& in, std::optional<meshtime::Nanos>& value) {
    value = in.is_null() ? std::nullopt : std::optional(in.get<meshtime::Nanos>());
  }
};

namespace meshtime::check {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Event, action, from_ns, to_ns, devices, detail, values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Site, tunnel, metres, vehicle, anchor, gateway, depth,
                                                limit_ns, terms, neighbours)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tunnel, name, from, to, length_m)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Setup, scenario, mode, seed, start_ns, duration_ns, settle_ns,
                                                tolerated_faults, tick_ns, frames_per_s, max_frame_bytes,
                                                bit_rate, channels, loss, within_capacity, batteries,
                                                calendar, calendar_error_ns, roster_date_ns, start_within_ns,
                                                tunnels, sites)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Seating, era, voters, quorum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sighting, true_ns, device, tunnel, metres)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Loss, id, in_range, holders, erasers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Exposure, true_ns, device, oldest_ns, said_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Claim, true_ns, device, id, copies, clear, disks, was_clear)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Worry, true_ns, device, said_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BrokenForecast, made_ns, true_ns, device, of_group, forecast_ns,
                                   half_width_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PowerRow, device, listening_ma, sending_ma, cryptography_ma, calls_ma,
                                   flash_ma, base_ma, busy_share, battery_mah)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RadioTotals, device_seconds, time_frames, time_bytes, all_frames,
                                   all_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessCost, device, cpu_s, true_s, private_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RateChange, true_ns, device, against_counter_ppb, against_true_ppb)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RateExtremes, count, furthest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Outcome, setup, losses, exposures, broken_forecasts, seatings,
                                                vehicles, events, radio, rates, processes, power, untimed,
                                                notes, extra, claims, worries)

constexpr int kManifestVersion = 1;

void write_manifest(const Outcome& outcome, const std::filesystem::path& folder) {
  nlohmann::json manifest = outcome;
  manifest["version"] = kManifestVersion;
  write_file(folder / "run.json",
             manifest.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

Outcome read_manifest(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / "run.json";
  if (!std::filesystem::is_regular_file(path)) {
    throw BadInput(
        fmt::format("{} is not the output of a finished run: it has no run.json", folder.string()));
  }
  try {
    std::ifstream file(path);
    const nlohmann::json manifest = nlohmann::json::parse(file);
    if (manifest.at("version") != kManifestVersion) {
      throw BadInput(fmt::format("{}: only version {} can be read", path.string(), kManifestVersion));
    }
    if (!manifest.at("setup").contains("sites")) throw BadInput(path.string() + " lists no devices");
    return manifest.get<Outcome>();
  } catch (const nlohmann::json::exception& error) {
    throw BadInput(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace meshtime::check
