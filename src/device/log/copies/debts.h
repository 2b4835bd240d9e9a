// Which copies are owed, given who is known to hold what. All of it is pure.
#pragma once

#include <array>

#include "device/log/copies/assess.h"

namespace meshtime {

/// While a gateway is taking entries, it has this long to make a far copy needless.
inline constexpr Nanos kGatewaysChance = 28 * kSecond;

/// What a device knows of where it is.
struct Terrain {
  bool on_battery = false;
  bool gateway_flows = false;  ///< New entries are reaching an archive.
  bool crowded = false;        ///< Hops are slow.
  bool spare = false;          ///< They have not been for a while, nor has the time been sought.
};

/// What the rules go by.
struct LogStanding : Assessment {
  RangeSet hemmed_in;  ///< They want a far copy, for which no way is long enough.
  RangeSet pressing;   ///< Those of the unspread for which more can be done.

  LogStanding(Assessment need, RangeSet no_way)
      : Assessment(std::move(need)),
        hemmed_in(std::move(no_way)),
        pressing(unspread - (hemmed_in & archived)) {}
};

/// Each batch costs a dozen messages, whatever it holds, so entries wait for company.
struct Gathering {
  Nanos first = 0;     ///< The oldest waits this long,
  Nanos every = 0;     ///< and this long after the last that went.
  bool joins = false;  ///< Half-way through that, they go along with others that come by.
  bool fills = false;  ///< They go as soon as they fill a batch.
  bool halts = false;  ///< None go until the air has had nothing to spare for `first`.
};

struct CopyRule {
  enum class To : std::uint8_t { far_holder, first_archive, second_archive, each_gateway };

  To to = To::far_holder;
  Priority priority = Priority::bulk;
  RangeSet (*owed)(const LogStanding&) = nullptr;
  Gathering (*gathering)(const Terrain&) = nullptr;
  /// If not 0, its batches go one at a time, and rest so many times as long as they queued: they take only
  /// air that is spare.
  Nanos rest_per_wait = 0;
  bool awaits_receipts = true;
};

inline constexpr std::size_t kCopyRuleCount = 10;
/// The most pressing first. The last is the one for a second archive.
extern const std::array<CopyRule, kCopyRuleCount> kCopyRules;

/// For each rule, the places that are owed and can be sent.
using Debts = std::array<RangeSet, kCopyRuleCount>;
Debts debts(const LogStanding& log);

}  // namespace meshtime
