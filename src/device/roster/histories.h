// A device's roster, and any other branch of it that the device has been shown. No I/O.
#pragma once

#include "common/base/deadline.h"
#include "device/roster/roster.h"

namespace meshtime {

/// Two copies of an authority can sign different updates. A device follows a rival branch without obeying
/// it, and changes to it only when that has merged all of its own, so it never loses a revocation.
class Histories {
 public:
  static constexpr std::size_t kMaxRivals = 3;
  /// Of a branch that began under a key which has since been replaced, as a thief may hold that.
  static constexpr std::uint32_t kMaxStaleUpdates = 256;
  static constexpr Nanos kRivalKept = 1'280 * kSecond;

  struct Held {
    RosterPtr roster;
    Uptime until;
    bool whole = false;  ///< Some device is said to go by exactly this version.
  };

  explicit Histories(RosterPtr own) : held_{{std::move(own)}} {}

  [[nodiscard]] const RosterPtr& own() const { return held_.front().roster; }
  /// Its own, then the rivals. None includes another.
  [[nodiscard]] std::span<const Held> all() const { return held_; }
  [[nodiscard]] std::span<const Held> rivals() const { return all().subspan(1); }
  /// The version with that `head_tag`, if any has it or has merged it; else null.
  [[nodiscard]] RosterPtr with_tag(std::uint32_t version, std::uint32_t tag) const;

  /// Takes signed updates of one branch, laid end to end. Gives what they lead to, or null if it had them.
  Checked<RosterPtr> take(ByteView updates, Uptime now);
  /// Notes that a device goes by that version, and keeps it for longer if that is a neighbour.
  void on_whole(std::uint32_t version, std::uint32_t tag, std::optional<Uptime> heard);
  void forget_unheard(Uptime now);

 private:
  [[nodiscard]] RosterPtr find(std::uint32_t version, const Digest& head) const;
  [[nodiscard]] bool has_room_after(const Roster& before) const;

  std::vector<Held> held_;
};

/// Whether that version of the roster's own file has that `head_tag`.
bool has_tag(const Roster& roster, std::uint32_t version, std::uint32_t tag);

}  // namespace meshtime
