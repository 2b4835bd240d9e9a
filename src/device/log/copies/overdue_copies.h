// Finds the device's entries that have been short of their copies for too long.
#pragma once

#include "device/log/store/log_store.h"

namespace meshtime {

class OverdueCopies {
 public:
  static constexpr Nanos kLookEvery = 60 * kSecond;

  OverdueCopies(Context& context, const LogStore& store) : context_(context), store_(store) {}

  void run();
  /// Those that were short at each of the last three looks, and still are.
  [[nodiscard]] std::uint64_t count() const;

 private:
  /// For each log, the places that have been short for one look, two, and three or more.
  using Spells = std::map<LogId, std::array<RangeSet, 3>>;

  /// Whether the mine has two other devices that could take copies.
  [[nodiscard]] bool can_be_copied() const;

  Context& context_;
  const LogStore& store_;
  Uptime look_at_;
  Spells spells_;
};

}  // namespace meshtime
