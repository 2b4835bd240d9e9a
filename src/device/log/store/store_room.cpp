#include "device/log/store/store_room.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Copies leave this much of the disk free, or as much as they take.
constexpr std::uint64_t kRoomForOwnStamps = 16 << 20;
/// Only alarms take this last part of each limit.
constexpr std::uint64_t kPartForAlarms = 32;
/// The same of the disk, within these bounds. With less, journals would take it within hours.
constexpr std::uint64_t kLeastForAlarms = 1 << 20;
constexpr std::uint64_t kMostForAlarms = 8 << 20;
/// But never more than this part of a disk that has little room for the store.
constexpr std::uint64_t kLargestPartForAlarms = 16;
constexpr Nanos kFirstRateAfter = 60 * kSecond;
constexpr Nanos kLongestForecast = kSecond * 3600 * 100'000;

bool is_near(std::uint64_t used, std::uint64_t limit) { return used >= limit - limit / 8; }

std::uint64_t left_of(std::uint64_t limit, std::uint64_t used) { return limit - std::min(limit, used); }

}  // namespace

void StoreRoom::count(DeviceId issuer, const LogState& log, bool in) {
  const auto count = [&](Usage& usage) {
    usage.bytes = in ? usage.bytes + log.bytes : usage.bytes - log.bytes;
    usage.squeezed_in = in ? usage.squeezed_in + log.squeezed_in : usage.squeezed_in - log.squeezed_in;
    usage.logs = in ? usage.logs + 1 : usage.logs - 1;
  };
  count(usage_[issuer]);
  if (issuer != context_.self()) count(lent_);
}

void StoreRoom::note_new(DeviceId issuer, std::uint64_t bytes) {
  for (const auto field : {&Usage::came, &Usage::came_lately}) {
    usage_[issuer].*field += bytes;
    if (issuer != context_.self()) lent_.*field += bytes;
  }
}

void StoreRoom::run() {
  was_crowded_out_ = is_crowded_out();
  if (context_.now - lately_from_ < kRateSpan) return;
  counted_from_ = std::exchange(lately_from_, context_.now);
  for (auto& [issuer, usage] : usage_) usage.came = std::exchange(usage.came_lately, 0);
  lent_.came = std::exchange(lent_.came_lately, 0);
}

StoreRoom::Usage StoreRoom::usage_of(DeviceId device) const {
  const auto found = usage_.find(device);
  return found == usage_.end() ? Usage{} : found->second;
}

bool StoreRoom::has_less_free_than(std::uint64_t bytes) const {
  return context_.disk.free_bytes().value_or(bytes) < bytes;
}

std::uint64_t StoreRoom::size() const {
  return own_bytes() + lent_.bytes + context_.disk.free_bytes().value_or(0);
}

std::uint64_t StoreRoom::for_alarms() const {
  // Whatever else has filled the disk around so small a store would take that room too.
  if ((own_bytes() + lent_.bytes) / kLargestPartForAlarms < kSomeRoom) return 0;
  return std::min(std::clamp(size() / kPartForAlarms, kLeastForAlarms, kMostForAlarms),
                  size() / kLargestPartForAlarms);
}

std::uint64_t StoreRoom::for_own_stamps() const {
  return std::max(std::min(kRoomForOwnStamps, lent_.bytes), for_alarms());
}

bool StoreRoom::is_crowded_out() const {
  return has_less_free_than(std::max(for_own_stamps() * 3 / 4, for_alarms()));
}

bool StoreRoom::has_recovered() const {
  return lent_.squeezed_in > 0 && context_.disk.free_bytes() && !has_less_free_than(for_own_stamps());
}

// A stuck or lying neighbour must leave room for the device's own readings, and for others' alarms.
bool StoreRoom::has_room_for_an_alarm_of(DeviceId issuer) const {
  return !is_crowded_out() ||
         (!has_less_free_than(for_alarms() / 2) && usage_of(issuer).squeezed_in < for_alarms() / 4);
}

bool StoreRoom::takes(const OpenedEntry& open, bool archived, bool is_new_log) const {
  const PackedEntry& entry = open.parcel;
  std::uint64_t bytes = entry.packed.bytes->size();
  for (const Blob& blob : entry.blobs) bytes += blob.bytes->size();
  const Usage usage = usage_of(entry.log.device);
  const CopyLimits limits = archived ? limits_.in_calm() : grown();
  const bool is_alarm = open.entry.is_urgent();
  const auto fits = [&](std::uint64_t used, std::uint64_t limit) {
    return used <= limit - (archived ? limit / 4 : is_alarm ? 0 : limit / kPartForAlarms);
  };
  const bool fits_index =
      !is_new_log || (fits(usage.logs + 1, kMaxLogsPerIssuer) && fits(lent_.logs + 1, kMaxLogs));
  return fits_index && fits(usage.bytes + bytes, limits.bytes_per_issuer) &&
         fits(lent_.bytes + bytes, limits.bytes) &&
         (is_alarm && !archived
              ? has_room_for_an_alarm_of(entry.log.device)
              : !has_less_free_than(archived ? reserve() * 3 / 2 + kSomeRoom : for_own_stamps()));
}

bool StoreRoom::is_nearly_full(DeviceId issuer) const {
  const Usage usage = usage_of(issuer);
  const CopyLimits limits = limits_.in_calm();
  if (has_less_free_than(reserve() * 5 / 4)) return true;
  if (issuer == context_.self()) return is_near(usage.bytes, limits.own_bytes);
  return is_near(usage.bytes, limits.bytes_per_issuer) || is_near(usage.logs, kMaxLogsPerIssuer) ||
         is_near(lent_.bytes, limits.bytes) || is_near(lent_.logs, kMaxLogs);
}

std::optional<Nanos> StoreRoom::lasts() const {
  const Nanos span = context_.now - counted_from_;
  std::optional<Nanos> least;
  const auto consider = [&](std::uint64_t left, std::uint64_t came) {
    if (came == 0 || span < kFirstRateAfter) return;
    const double lasts = static_cast<double>(span) * static_cast<double>(left) / static_cast<double>(came);
    least = static_cast<Nanos>(std::min(lasts, static_cast<double>(least.value_or(kLongestForecast))));
  };
  const auto consider_loan = [&](const Usage& usage, std::uint64_t limit) {
    consider(left_of(limit - limit / kPartForAlarms, usage.bytes), usage.came);
  };
  const CopyLimits limits = grown();
  for (const auto& [issuer, usage] : usage_) {
    if (issuer != context_.self()) consider_loan(usage, limits.bytes_per_issuer);
  }
  consider_loan(lent_, limits.bytes);
  if (const std::optional<std::uint64_t> free = context_.disk.free_bytes()) {
    // By the time that the disk is full, these are kept.
    const std::uint64_t kept =
        std::max(for_alarms(), lent_.came > 0 ? std::min(kRoomForOwnStamps, (*free + lent_.bytes) / 2) : 0);
    consider(left_of(*free, kept), lent_.came + usage_of(context_.self()).came);
  }
  return least;
}

}  // namespace meshtime
