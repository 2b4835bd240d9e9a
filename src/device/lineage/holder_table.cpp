#include "device/lineage/holder_table.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr double kUnknownSuccess = 0.7;
constexpr double kCostOfHidden = 0.2;
/// Anybody can forge a list, so it may only put a holder so far back.
constexpr int kMostHidden = 6;
constexpr int kMostMisses = 24;

double worth(const HolderTable::Holder& holder) { return holder.success - kCostOfHidden * holder.hidden; }

}  // namespace

bool HolderTable::is_silent(const Holder& holder) const {
  const Nanos beacon_period =
      1000 * kSecond / std::max<std::int64_t>(1, context_.roster().rules().frames_per_ks);
  return context_.now - holder.heard > std::max(4 * kSecond, 6 * beacon_period);
}

HolderTable::Holder* HolderTable::find(DeviceId device) {
  const auto found = std::find_if(known_.begin(), known_.end(),
                                  [&](const Holder& holder) { return holder.device == device; });
  return found == known_.end() ? nullptr : &*found;
}

HolderTable::Holder* HolderTable::admit(DeviceId device, double success) {
  if (Holder* known = find(device)) return known;
  if (known_.size() >= kMaxKnown) std::erase_if(known_, [&](const Holder& old) { return is_silent(old); });
  if (known_.size() >= kMaxKnown || !context_.is_peer(device)) return nullptr;
  const bool vehicle = context_.is_vehicle(device);
  return &known_.emplace_back(Holder{device, vehicle, Counter{-3600 * kSecond}, Counter{}, success});
}

void HolderTable::refresh() {
  refresh_at_ = context_.now + kSecond / 2;
  for (const NeighbourReport& report : context_.time.neighbours(context_.now)) {
    const double exchanged = report.heard_share * report.echoed_share;
    Holder* holder = admit(report.device, (exchanged + kUnknownSuccess) / 2);
    if (holder == nullptr) continue;
    holder->boot = report.boot;
    holder->heard = std::max(holder->heard, context_.now - report.silent_for);
    holder->poor = is_flag(report.verdict) || context_.is_vehicle(report.device);
  }
}

std::vector<HolderTable::Holder> HolderTable::in_reach() {
  if (context_.now >= refresh_at_) refresh();
  std::vector<Holder> reach;
  std::copy_if(known_.begin(), known_.end(), std::back_inserter(reach), [&](const Holder& holder) {
    return !is_silent(holder) && context_.now >= holder.excused_until;
  });
  std::stable_sort(reach.begin(), reach.end(), [](const Holder& a, const Holder& b) {
    return a.poor != b.poor ? b.poor : worth(a) > worth(b);
  });
  return reach;
}

bool HolderTable::has_lost_any() const {
  return std::any_of(known_.begin(), known_.end(), [&](const Holder& holder) {
    return is_silent(holder) || context_.now < holder.excused_until;
  });
}

std::vector<DeviceId> HolderTable::earshot() const {
  std::vector<DeviceId> devices;
  for (const Holder& holder : known_) {
    if (!is_silent(holder) && !context_.is_vehicle(holder.device)) devices.push_back(holder.device);
  }
  std::sort(devices.begin(), devices.end());
  return devices;
}

void HolderTable::on_neighbour_list(const NeighbourListItem& item) {
  if (context_.now >= refresh_at_) refresh();
  Holder* holder = find(item.device);
  if (holder == nullptr) return;
  const auto hidden = std::count_if(item.hears.begin(), item.hears.end(), [&](DeviceId device) {
    const Holder* known = find(device);
    return device != context_.self() && (known == nullptr || is_silent(*known));
  });
  holder->hidden = std::min(static_cast<int>(hidden), kMostHidden);
}

void HolderTable::heard(DeviceId device, BootId boot) {
  Holder* holder = admit(device, kUnknownSuccess);
  if (holder == nullptr) return;
  holder->heard = context_.now;
  if (holder->boot == 0) holder->boot = boot;
}

BootId HolderTable::boot_of(DeviceId device) {
  const Holder* holder = find(device);
  return holder == nullptr ? 0 : holder->boot;
}

void HolderTable::rate(DeviceId device, bool answered) {
  if (answered) heard(device);
  Holder* holder = find(device);
  if (holder == nullptr) return;
  holder->success += ((answered ? 1 : 0) - holder->success) / 8;
  holder->misses = answered ? 0 : std::min(holder->misses + 1, kMostMisses);
  if (answered) holder->excused_until = Counter{};
}

void HolderTable::excuse(DeviceId device, Nanos span) {
  if (Holder* holder = find(device)) holder->excused_until = context_.now + span;
}

}  // namespace meshtime
