// How many of its own requests a device may have out.
#pragma once

#include <map>

#include "device/net/packet.h"

namespace meshtime::net {

struct Allowance {
  std::size_t bytes = 0;  ///< One request of about this size may start now, unless it is 0.
  Deadline ask_again;     ///< If it is, ask again then, and whenever a request ends.
};

/// Each rule and class has a window. Clean answers widen it, and marked or missing ones narrow it. Below one
/// request it becomes a rest between requests, so any number of senders can share one relay. The rest is
/// bounded, as a mark is only a relay's word. Small batches take only their part of a window, so one whose
/// answer is late holds up no others.
class Windows {
 public:
  static constexpr std::size_t kWidest = 4;
  static constexpr Nanos kLongestRest = 40 * kSecond;
  static constexpr Nanos kLongestExposedRest = 8 * kSecond;
  /// Equal shares would starve a busy device. It keeps this many out, while their answers come this soon.
  static constexpr std::size_t kOfABusySender = 3;
  static constexpr Nanos kBearableTrip = 20 * kSecond;

  static constexpr std::size_t kPartsOfABatch = 4;

  /// One that `is_full` has more waiting behind it.
  void on_sent(const Packet& request, Uptime now, bool is_full = false, std::size_t parts = kPartsOfABatch);
  /// It does nothing unless the request is still out.
  void on_ended(std::uint8_t serial, bool crowded, Uptime now);
  /// Not set while the window is full. Bulk also waits out the rests of exposed records.
  [[nodiscard]] Deadline opens_at(Heading::Rule rule, Priority priority) const;

 private:
  using Way = std::pair<Heading::Rule, Priority>;
  struct Window {
    std::size_t width = 1;
    Nanos rest = 0;
    Uptime narrowed;
    Uptime rests_until;
  };
  struct Out {
    Way way;
    Uptime sent;
    bool is_full = false;
    std::size_t parts = 0;
  };

  /// In whole batches.
  [[nodiscard]] std::size_t out_on(Way way) const;

  std::map<Way, Window> windows_;
  std::map<std::uint8_t, Out> out_;
};

}  // namespace meshtime::net
