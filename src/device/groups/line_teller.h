// Chooses which lines go in the next beacon: those that some neighbour's own beacon shows it to lack.
#pragma once

#include <vector>

#include "device/groups/peers.h"
#include "device/links/room.h"

namespace meshtime {

/// What a device has to tell of.
struct Holdings {
  const Datum* followed = nullptr;  ///< Only while they are live.
  const Datum* former = nullptr;
  const Datum* invitation = nullptr;  ///< A group that it has just drawn a first line for.
  bool urgent = false;                ///< Everything at once, even if that takes more frames.
};

class LineTeller {
 public:
  explicit LineTeller(Nanos period) : period_(period) {}

  /// Adds tellings to `news` while they fit.
  void fill(News& news, const Holdings& holdings, const Peers& peers, Room room, Counter now);
  /// Whether the last `fill` left out something that should not wait for the next turn.
  [[nodiscard]] bool held_back() const { return held_back_; }
  /// The neighbours that lack a line of the last `fill`.
  [[nodiscard]] const std::vector<DeviceId>& audience() const { return audience_; }

 private:
  /// Spaces out what a neighbour goes on lacking, so that one that never catches up costs little.
  struct Effort {
    std::uint64_t subject = 0;
    int tries = 0;
    Counter last;
  };

  /// One member's newest line, and the one that this device held before it.
  struct Succession {
    GroupId group = 0;
    std::optional<Line> last;
    std::optional<Line> newest;

    void note(const Datum& datum, std::size_t member);
  };

  static Bytes shortest_form(const Datum& datum, std::size_t member, const Succession& lines,
                             const Peers& peers);
  /// Whether to try again for a neighbour that last spoke at `heard`.
  [[nodiscard]] bool is_due(Effort& effort, std::uint64_t subject, Counter heard, Counter now) const;
  [[nodiscard]] bool lacks_line(const Datum& datum, std::size_t member, Effort& effort, const Peers& peers,
                                bool eager, Counter now) const;
  [[nodiscard]] bool should_invite(const Datum& datum, std::uint8_t rank, const Peers& peers, Counter now);

  Nanos period_;
  std::array<std::array<Effort, kMaxMembers>, 2> lines_;  ///< Of the followed group, and of the former.
  std::array<std::array<Succession, kMaxMembers>, 2> told_;
  std::vector<std::pair<DeviceId, Effort>> outsiders_;
  std::vector<DeviceId> audience_;
  bool held_back_ = false;
};

Serials serials_of(const Datum& datum);

}  // namespace meshtime
