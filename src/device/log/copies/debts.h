// Which copies are owed, given who is known to hold what. All of it is pure.
#pragma once

#include <array>
#include <functional>

#include "device/log/store/log_state.h"

namespace meshtime {

/// While a gateway is taking entries, it has this long to make a far copy needless.
inline constexpr Nanos kGatewaysChance = 28 * kSecond;

/// A way that still ends short must lead so many devices further to be worth another copy.
inline constexpr std::size_t kWorthAnotherCopy = 4;

/// What a device knows of where it is.
struct Terrain {
  bool on_battery = false;
  bool gateway_flows = false;  ///< New entries are reaching an archive.
  bool crowded = false;        ///< The air has none to spare.
  bool leads_on = true;        ///< A neighbour may hear somebody that this device does not.
  /// How far short the longest way to a far holder ends, if that is known.
  std::optional<std::size_t> best_short_by;
  /// Whether a way leads off on the other side from that of a far copy.
  std::function<bool(const Copy&)> has_other_side;
  /// Whether a way is known whose end is far enough from the holder of a copy.
  std::function<bool(const Copy&)> has_mate;
  /// Whether a way is known that leads well past the holder of a copy, on the same side.
  std::function<bool(const Copy&)> leads_past;

  /// Whether a copy that stopped short is worth making again.
  [[nodiscard]] bool outdoes(const Copy& copy) const;
};

/// What this device is to a log.
enum class Duty : std::uint8_t {
  issuer,
  heir,  ///< A witness, whose issuer is lost.
  holder,
};

/// What the rules go by.
struct LogStanding {
  const LogState& state;
  bool own = false;
  Stream stream = Stream::stamps;
  RangeSet archived;
  // A mere holder cannot tell these.
  /// One fall could take every copy. A gateway may lie, so one archive counts only for what is hemmed in.
  RangeSet exposed;
  RangeSet hemmed_in;  ///< They want a far copy, for which no way is long enough.
};

LogStanding standing(const LogState& state, Stream stream, Duty duty, const Terrain& terrain);

/// Each batch costs a dozen messages, whatever it holds, so entries wait for company.
struct Gathering {
  Nanos first = 0;     ///< The oldest waits this long,
  Nanos every = 0;     ///< and this long after the last that went.
  bool joins = false;  ///< Half-way through that, they go along with others that come by.
};

struct CopyRule {
  enum class To : std::uint8_t { far_holder, first_archive, second_archive };

  To to = To::far_holder;
  Priority priority = Priority::bulk;
  RangeSet (*owed)(const LogStanding&) = nullptr;
  Gathering (*gathering)(const Terrain&) = nullptr;
  /// If not 0, its batches go one at a time, and rest so many times as long as they queued: they take only
  /// air that is spare.
  Nanos rest_per_wait = 0;
  bool awaits_receipts = true;
};

inline constexpr std::size_t kCopyRuleCount = 9;
/// The most pressing first.
extern const std::array<CopyRule, kCopyRuleCount> kCopyRules;

/// For each rule, the places that are owed and can be sent.
using Debts = std::array<RangeSet, kCopyRuleCount>;
Debts debts(const LogStanding& log);

}  // namespace meshtime
