// What a device makes of each neighbour.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/time.h"

namespace meshtime {

enum class Verdict : std::uint8_t {
  vouches,      ///< Its claim sets or backs an edge of the bound.
  agrees,       ///< Consistent, but others are tighter.
  unconfirmed,  ///< Heard, but no two-way exchange yet.
  silent,       ///< Not heard lately.
  vehicle,      ///< Never vouches.
  bad_clock,    ///< Flagged: its timestamps break the ratings.
  bad_claim,    ///< Flagged: its claim about the datum cannot be true.
  bad_feed,     ///< Flagged: its claim about true time cannot be true.
  bad_frame,    ///< Flagged: it sent something absurd.
};

constexpr bool is_flag(Verdict verdict) { return verdict >= Verdict::bad_clock; }
std::string_view name(Verdict verdict);

/// A flag that has been raised, or cleared.
struct Accusation {
  DeviceId accused = 0;
  Verdict verdict = Verdict::bad_clock;
  bool cleared = false;
  Counter at;
  Nanos excess = 0;  ///< By how much the statement missed what is possible.
  Bytes statement;   ///< The accused's beacon, as the accuser heard it.
};

}  // namespace meshtime
