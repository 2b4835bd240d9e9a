// A radio that carries whole messages with no frames, for tests of the layers above.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <list>
#include <vector>

#include "device/mac/air.h"

namespace meshtime {

/// Its owner takes the parcels from `waiting`, and says who is heard.
class WholeAir final : public Air {
 public:
  struct Waiting {
    Parcel parcel;
    Nanos since = -1;  ///< When it was first tried.
  };

  [[nodiscard]] bool send(Parcel parcel) override {
    if (room(parcel.priority) < parcel.body.size()) return false;
    if (parcel.to && !can_call(*parcel.to) && std::ranges::count(heard, *parcel.to, &RadioPeer::device) == 0)
      return false;
    const auto lower = std::ranges::find_if(
        waiting, [&](const Waiting& one) { return one.parcel.priority > parcel.priority; });
    waiting.insert(lower, {std::move(parcel)});
    return true;
  }
  void cancel(std::uint64_t token) override {
    waiting.remove_if([&](const Waiting& one) { return one.parcel.token == token; });
  }
  [[nodiscard]] std::size_t room(Priority priority) const override {
    std::size_t bytes = 0;
    for (const Waiting& one : waiting) bytes += one.parcel.priority == priority ? one.parcel.body.size() : 0;
    return bytes == 0 ? kMaxMessageBytes : 8192 - std::min<std::size_t>(bytes, 8192);
  }
  void seek(std::vector<DeviceId> devices) override { sought = std::move(devices); }
  [[nodiscard]] std::span<const RadioPeer> peers() const override { return heard; }
  [[nodiscard]] bool can_call(DeviceId gateway) const override { return gateway == overheard; }
  [[nodiscard]] bool hears_one_unmet() const override { return one_is_unmet; }
  [[nodiscard]] bool is_in_a_crowd() const override { return in_a_crowd; }
  [[nodiscard]] bool is_in_traffic() const override { return in_traffic; }
  [[nodiscard]] std::size_t frame_payload() const override { return payload; }
  [[nodiscard]] Nanos hop_time(std::size_t bytes) const override {
    return kMillisecond + static_cast<Nanos>(bytes) * byte_time;
  }
  [[nodiscard]] Nanos beacon_period() const override { return kSecond / 2; }
  [[nodiscard]] Nanos delay(Priority priority) const override {
    return delays.at(static_cast<std::size_t>(priority));
  }

  std::list<Waiting> waiting;  ///< The highest class first.
  std::vector<RadioPeer> heard;
  std::optional<DeviceId> overheard;
  std::vector<DeviceId> sought;
  std::array<Nanos, kPriorities> delays{};
  bool one_is_unmet = false;
  bool in_a_crowd = false;
  bool in_traffic = false;
  std::size_t payload = 1000;
  Nanos byte_time = kMicrosecond;
};

}  // namespace meshtime
