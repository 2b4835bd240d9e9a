// What the entries of a log need, given what their holders have said. It is pure.
#pragma once

#include "device/log/store/log_state.h"

namespace meshtime {

/// What this device is to a log.
enum class Duty : std::uint8_t {
  issuer,
  vehicle,  ///< An issuer whose witnesses send its entries on.
  heir,     ///< A witness, whose issuer is lost or a vehicle.
  holder,
};

/// Where the copies inside the mine lie. Each lies within the next.
struct Spread {
  RangeSet fresh;   ///< No fall could take all those whose holders have spoken lately enough.
  RangeSet proven;  ///< The same, for holders that have not been doubted since they last spoke.
  RangeSet enough;  ///< They have gone as far as is reckoned to do, and are owed no more.
};

struct Facts {
  const LogState& state;
  Stream stream = Stream::stamps;
  Duty duty = Duty::holder;
  Spread spread;
  Uptime recent_from;  ///< An archive's statement from before this proves nothing.
  /// The mine has neither a second gateway nor room for a far copy, so no more is owed than one archive's.
  bool has_one_outlet = false;
  bool has_gateways = false;
  RangeSet deferred;
};

/// Reports, clients, holders and the sender all go by this. What is not proven clear is exposed.
struct Assessment {
  const LogState& state;
  Stream stream = Stream::stamps;
  bool own = false;
  RangeSet archived;  ///< An archive has said that it has these, and has not been found wanting since.
  RangeSet clear;     ///< Fresh words prove that these would outlast a fall, and one liar.
  // A mere holder cannot tell the rest. Each of the next three lies within the one before.
  RangeSet exposed;   ///< They are on this disk, and are not clear.
  RangeSet unproven;  ///< No old word speaks for them either. That is asked for before it is given up.
  RangeSet unspread;  ///< They are owed another copy. The rest await a proof of where theirs lie.
  RangeSet alarms;
  RangeSet deferred;   ///< Another device owes these first, and has not had its chance.
  Seq first_owed = 0;  ///< Its holders answer for the log from here on, should this device be lost.

  /// Absent if the entry may be, and nothing fresh proves it.
  [[nodiscard]] std::optional<bool> is_clear(Seq seq) const;
};

Assessment assess(const Facts& facts);

/// The places that a visiting collector has, or that two archives or a collector's have vouched for `since`.
RangeSet at_the_surface(const LogState& state, Uptime since);

/// The places for which no copy inside the mine is owed, however old the archives' words are.
RangeSet out_of_the_mine(const LogState& state, bool has_one_outlet);

/// What a vehicle has been told by one device: that its archive has these, or that it has far copies of them.
struct Word {
  DeviceId speaker = 0;
  RangeSet places;
};
/// The places that two devices speak for, as one may lie.
RangeSet on_two_words(std::vector<Word> words);

/// The collected places that holders may erase. A collector may have put them in a gateway's archive and
/// nowhere else, so a gateway that had them must have vouched for them `since`. Once the collector has left,
/// some gateway must.
RangeSet freeable_at_holders(const LogState& state, Uptime since, bool collector_is_here);

}  // namespace meshtime
