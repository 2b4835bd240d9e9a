#include "device/health/health.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kKiB = 1024;
constexpr Nanos kMinute = 60 * kSecond;
constexpr unsigned kAnchored = 4;
constexpr unsigned kTooThin = 8;
constexpr unsigned kDiskFailing = 16;
constexpr unsigned kShortOfCopies = 32;
constexpr unsigned kHasReason = 64;
constexpr unsigned kAccuses = 128;
constexpr unsigned kNoSpareVoter = 1;
constexpr unsigned kArchiveFailing = 2;
constexpr unsigned kCloned = 4;
constexpr unsigned kHasLost = 8;
constexpr unsigned kBehind = 16;
constexpr unsigned kOverdueCopies = 32;
constexpr unsigned kHearsFork = 64;
constexpr unsigned kHearsTwins = 128;
constexpr unsigned kHasLater = 256;
constexpr unsigned kOverloaded = 512;
constexpr std::uint8_t kAbsent = 255;
constexpr unsigned kFirstLevel = 4;

/// A byte holds 0 to 15 exactly, and then eight steps to each doubling.
std::uint64_t expand(std::uint8_t code) {
  return code < 8 ? code : std::uint64_t{8U + code % 8U} << (code / 8U - 1);
}

std::uint8_t squeeze(std::uint64_t value) {
  std::uint8_t code = 0;
  while (code < kAbsent - 1 && expand(code) < value) ++code;
  return code;
}

std::uint8_t squeeze(const std::optional<Nanos>& span) {
  return span ? squeeze(static_cast<std::uint64_t>((*span + kMicrosecond - 1) / kMicrosecond)) : kAbsent;
}

std::optional<Nanos> read_span(Reader& in) {
  const std::uint8_t code = in.byte();
  return code == kAbsent ? std::nullopt : std::optional(static_cast<Nanos>(expand(code)) * kMicrosecond);
}

void write_devices(Writer& out, const std::vector<DeviceId>& devices, std::size_t most) {
  const std::size_t count = std::min(devices.size(), most);
  out.varint(count);
  for (std::size_t i = 0; i < count; ++i) out.varint(devices[i]);
}

std::vector<DeviceId> read_devices(Reader& in, std::size_t most) {
  std::vector<DeviceId> devices(in.varint(most));
  for (DeviceId& device : devices) device = static_cast<DeviceId>(in.varint(kMaxDevices));
  return devices;
}

Bytes encode_forecasts(const Health& health) {
  const auto minutes = [](Nanos span) { return static_cast<std::uint64_t>(span / kMinute); };
  return {
      health.room_lasts ? static_cast<std::uint8_t>(squeeze(minutes(*health.room_lasts) + 1) - 1) : kAbsent,
      health.drains_in ? squeeze(minutes(*health.drains_in + kMinute - 1)) : kAbsent};
}

void take_forecasts(ByteView later, Health& health) {
  const auto span_at = [&](std::size_t at) -> std::optional<Nanos> {
    if (at >= later.size() || later[at] == kAbsent) return std::nullopt;
    return static_cast<Nanos>(std::min<std::uint64_t>(expand(later[at]), INT32_MAX / 60)) * kMinute;
  };
  health.room_lasts = span_at(0);
  health.drains_in = span_at(1);
}

}  // namespace

std::optional<EraId> era_of(const Health& health, const Roster& roster) {
  const RosterPtr held = roster.at_version(health.roster_version);
  return held && head_tag(*held) == health.roster_head ? std::optional(held->era().id()) : std::nullopt;
}

void write_battery(Writer& out, const Battery& battery) {
  if (!battery.percent) return out.byte(static_cast<std::uint8_t>(battery.supply));
  out.byte(static_cast<std::uint8_t>(kFirstLevel + 2 * std::min<unsigned>(*battery.percent, 100) +
                                     (battery.supply == Battery::Supply::low ? 1 : 0)));
  out.byte(battery.hours_left ? static_cast<std::uint8_t>(squeeze(*battery.hours_left + 1) - 1) : kAbsent);
}

Battery read_battery(Reader& in) {
  const unsigned code = in.byte();
  if (code < kFirstLevel) return {static_cast<Battery::Supply>(code)};
  const std::uint8_t hours = in.byte();
  return {code % 2 != 0 ? Battery::Supply::low : Battery::Supply::battery,
          std::min((code - kFirstLevel) / 2, 100U),
          hours == kAbsent ? std::nullopt : std::optional(expand(hours))};
}

void write_health(Writer& out, const Health& health) {
  out.byte(health.boot);
  for (const auto& neighbour : {health.beside[0], health.beside[1], health.via})
    out.varint(neighbour ? *neighbour + 1 : 0);
  write_battery(out, health.battery);
  out.byte(static_cast<std::uint8_t>(
      static_cast<unsigned>(health.status) | (health.anchored ? kAnchored : 0) |
      (health.too_thin ? kTooThin : 0) | (health.disk_failing ? kDiskFailing : 0) |
      (health.short_of_copies ? kShortOfCopies : 0) | (health.reason != Reason::none ? kHasReason : 0) |
      (health.accuses.empty() ? 0 : kAccuses)));
  out.byte(health.made);
  out.byte(squeeze(health.half_width));
  out.byte(squeeze(health.group_half_width));
  out.byte(squeeze(health.backlog));
  out.byte(squeeze((health.disk_bytes + kKiB - 1) / kKiB));
  write_name(out, health.group_half_width ? health.group : 0);
  out.varint(health.software);
  out.varint(health.roster_version);
  out.word(health.roster_head);
  const bool behind = health.backlog_age >= kSecond || health.unrefillable > 0 || health.exposed_for > 0;
  const bool forecasts = health.room_lasts || health.drains_in;
  out.varint((health.no_spare_voter ? kNoSpareVoter : 0) | (health.archive_failing ? kArchiveFailing : 0) |
             (health.cloned ? kCloned : 0) | (health.lost.empty() ? 0 : kHasLost) | (behind ? kBehind : 0) |
             (health.overdue_copies ? kOverdueCopies : 0) | (health.hears_fork ? kHearsFork : 0) |
             (health.twins.empty() ? 0 : kHearsTwins) | (health.overloaded ? kOverloaded : 0) |
             (forecasts ? kHasLater : 0));
  if (health.reason != Reason::none) out.byte(static_cast<std::uint8_t>(health.reason));
  if (!health.accuses.empty()) write_devices(out, health.accuses, kMaxAccusedInHealth);
  if (!health.lost.empty()) write_devices(out, health.lost, kMaxLostInHealth);
  if (!health.twins.empty()) write_devices(out, health.twins, kMaxTwinsInHealth);
  if (behind) {
    out.natural(health.backlog_age / kSecond);
    out.byte(squeeze(health.unrefillable));
    out.natural((health.exposed_for + kSecond - 1) / kSecond);
  }
  if (forecasts) out.sized(encode_forecasts(health));
}

Health read_health(Reader& in) {
  const std::uint8_t boot = in.byte();
  std::array<std::optional<DeviceId>, 3> named;
  for (std::optional<DeviceId>& neighbour : named) {
    if (const auto number = static_cast<DeviceId>(in.varint(kMaxDevices)); number > 0) neighbour = number - 1;
  }
  const Battery battery = read_battery(in);
  const unsigned flags = in.byte();
  if ((flags & 3U) > static_cast<unsigned>(Status::synchronized)) in.fail();
  const std::uint8_t made = in.byte();
  Health health{.status = static_cast<Status>(flags & 3U),
                .anchored = (flags & kAnchored) != 0,
                .too_thin = (flags & kTooThin) != 0,
                .disk_failing = (flags & kDiskFailing) != 0,
                .short_of_copies = (flags & kShortOfCopies) != 0,
                .half_width = read_span(in),
                .group_half_width = read_span(in),
                .beside = {named[0], named[1]},
                .boot = boot,
                .made = made,
                .via = named[2],
                .battery = battery};
  health.backlog = expand(in.byte());
  health.disk_bytes = expand(in.byte()) * kKiB;
  health.group = read_name(in);
  health.software = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  health.roster_version = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  health.roster_head = in.word<std::uint32_t>();
  const std::uint64_t more = in.varint();
  health.overdue_copies = (more & kOverdueCopies) != 0;
  health.hears_fork = (more & kHearsFork) != 0;
  health.no_spare_voter = (more & kNoSpareVoter) != 0;
  health.archive_failing = (more & kArchiveFailing) != 0;
  health.overloaded = (more & kOverloaded) != 0;
  health.cloned = (more & kCloned) != 0;
  health.reason = (flags & kHasReason) != 0 ? static_cast<Reason>(in.byte()) : Reason::none;
  if (describe(health.reason).empty()) health.reason = Reason::none;  // A later version may know more.
  if ((flags & kAccuses) != 0) health.accuses = read_devices(in, kMaxAccusedInHealth);
  if ((more & kHasLost) != 0) health.lost = read_devices(in, kMaxLostInHealth);
  if ((more & kHearsTwins) != 0) health.twins = read_devices(in, kMaxTwinsInHealth);
  if ((more & kBehind) != 0) {
    health.backlog_age = in.natural(INT32_MAX) * kSecond;
    health.unrefillable = expand(in.byte());
    health.exposed_for = in.natural(INT32_MAX) * kSecond;
  }
  if ((more & kHasLater) != 0) take_forecasts(in.sized(), health);
  return health;
}

}  // namespace meshtime
