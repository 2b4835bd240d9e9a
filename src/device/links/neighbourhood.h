// The two-way exchanges with every neighbour in reach, and the flags that they raise.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "device/bounds/survey.h"
#include "device/links/neighbour.h"
#include "device/links/pace.h"

namespace meshtime {

inline constexpr std::size_t kMaxNeighbours = 48;

/// The token under which a beacon's transmit timestamp comes back. Never 0.
constexpr std::uint32_t token_of(std::uint64_t sequence) {
  return static_cast<std::uint32_t>(sequence % UINT32_MAX) + 1;
}

class Neighbourhood {
 public:
  using List = std::vector<std::unique_ptr<Neighbour>>;

  Neighbourhood(Member self, bool vehicle, const MineRules& rules);

  /// Takes an untrusted beacon. Returns its sender if it was news. Sets `unverified` if its signature fails.
  Neighbour* receive(ByteView body, Arrival arrival, const Roster& roster, bool& unverified);
  /// Numbers the next beacon, and fills in its timestamps and echoes.
  void fill_exchange(Beacon& beacon, Counter now);
  void on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes);
  /// When the beacon `back` before the latest left, if that is known.
  [[nodiscard]] std::optional<Counter> sent(std::size_t back) const;

  /// The neighbours whose claims may be combined now, in order of device. Valid until the next `receive`.
  std::vector<Source> sources(Counter now);
  /// Flags the sources that a survey found impossible.
  void heed(std::span<const Source> sources, const Roster& roster, Counter now) const;
  /// Raises and clears flags, and forgets neighbours that are long gone. True if it is this
  /// device's own clock that has broken its ratings.
  bool review(Counter now);
  /// True if no neighbour bears its clock out and one contradicts it, so that either of the two may be
  /// broken.
  [[nodiscard]] bool disputed(Counter now) const;
  /// Forgets the unflagged neighbours that are not `live`, with their links.
  void forget_silent(Counter now);
  void drop_revoked(const Roster& roster);
  /// Drops every measurement, after a fault in this device's own clock. Until `trust_from`, links only show
  /// whether the fault goes on: a neighbour not heard since then is no source.
  void forget_links(Counter trust_from);
  std::vector<Accusation> take_accusations() { return std::exchange(accusations_, {}); }

  [[nodiscard]] const List& all() const { return neighbours_; }
  [[nodiscard]] Neighbour* find(DeviceId device) const;
  /// Fixed, confirmed, and heard lately.
  [[nodiscard]] bool live(const Neighbour& neighbour, Counter now) const;
  /// Live, unflagged, and heard often enough to be really in reach.
  [[nodiscard]] bool sound(const Neighbour& neighbour, Counter now) const;
  [[nodiscard]] std::size_t count_sound(Counter now) const;
  /// Whether a tag names one of this device's recent beacons.
  [[nodiscard]] bool is_own_tag(std::uint64_t tag) const;

 private:
  struct Sent {
    std::uint64_t sequence = 0;
    std::uint64_t tag = 0;
    std::optional<Counter> at;
    std::size_t frame_bytes = 0;
  };

  Neighbour* admit(const Roster& roster, Counter now, bool echoes_self);
  void exchange(Neighbour& neighbour, Arrival arrival, const Echo* echo, const Sent* echoed) const;
  [[nodiscard]] std::int64_t headroom_at(Counter when) const;
  /// Prolongs a flag, or notes the evidence for one.
  static void suspect(Neighbour& neighbour, Accusation accusation, ByteView statement);
  static bool contradicts(const Neighbour& neighbour, Nanos within, Counter now);
  void judge(Neighbour& neighbour, Nanos patience, Counter now);

  Member self_;
  bool vehicle_;
  MineRules rules_;
  Pace pace_;
  List neighbours_;  ///< In order of device.
  std::uint64_t sequence_ = 0;
  std::array<Sent, 8> sent_{};     ///< Indexed by sequence.
  std::int64_t headroom_ppb_ = 0;  ///< See `Passage`.
  Counter headroom_found_;
  Counter trust_from_{-kMaxCounter};
  Beacon scratch_;
  std::vector<Accusation> accusations_;
};

}  // namespace meshtime
