// Where copies lie, and where the next must go to be beyond a fall. It sends nothing.
#pragma once

#include "device/log/context.h"
#include "device/log/store/log_state.h"
#include "device/net/packet.h"
#include "device/net/surroundings.h"

namespace meshtime {

/// All of it follows from one map, and from the obstacles that routes have met. Where the map shows too
/// little, relays find the way by themselves, and the map is filled in afterwards. Nothing is proven until it
/// is.
class Topology {
 public:
  /// How two devices lie. Each implies those before it, but for the first. Lists of neighbours show only the
  /// ways that are open, so to them a loop with a fall in it is a plain tunnel. The survey knows better.
  enum class Apart : std::uint8_t { no, unknown, probably, surely, surveyed };

  /// The places to send next, and how.
  struct Leg {
    net::Heading heading;
    RangeSet places;
  };

  Topology(Context& context, const net::Surroundings& surroundings)
      : context_(context), surroundings_(surroundings) {}

  /// Whether they lie further apart than one fall reaches.
  [[nodiscard]] Apart apart(DeviceId one, DeviceId other) const;
  /// The places that two fixed devices have which lie at least so far apart. It counts this device, and those
  /// of the copies that `counts`.
  [[nodiscard]] RangeSet spread(const LogState& state, Apart least,
                                const std::function<bool(const Copy&)>& counts = {}) const;

  /// Whether the map or the neighbours have changed since the last call, so that places may be owed again.
  bool take_change();

  /// Those of the places that are at the furthest ends already, which one fall could still take.
  [[nodiscard]] RangeSet hemmed_in(const LogState& state, const RangeSet& places) const;
  /// The cheapest way that does some of the places good. Absent if all are hemmed in. Uploads begin at
  /// `inward`, so that side costs more.
  std::optional<Leg> next_leg(const LogState& state, const RangeSet& places, std::optional<DeviceId> inward);
  /// Absent if the map shows none.
  [[nodiscard]] std::optional<net::Heading> route_to(DeviceId device) const;
  /// How far relays are to reckon, on a way that they find. It allows for their errors.
  [[nodiscard]] std::size_t onward(DeviceId first_hop) const;
  /// For the `Copy` at the end of a way, whose relays `reckoned` that it should have led so much further.
  [[nodiscard]] std::size_t short_by(const net::Heading& heading, DeviceId end, std::size_t reckoned) const;

  /// Where a request has ended, and how much further the relays should have taken it.
  void note_end(const net::Heading& heading, DeviceId end, std::size_t short_by);
  void note_failure(const net::Heading& heading);
  /// The device at its end would not keep the entries.
  void pass_over(const net::Heading& heading, DeviceId end, Nanos span);
  /// It is no use as a holder for now.
  void shun(DeviceId device, Nanos span);
  /// A way has opened, so any obstacle may be gone.
  void reopen();

  /// Whether a proof needs lists of neighbours that the map lacks, or has had for too long.
  [[nodiscard]] bool wants_lists() const;
  /// How long after they were learned they are asked for again.
  [[nodiscard]] Nanos lists_last() const;
  /// To a device that can give some of those. `at_random` spreads the tries, after one has brought nothing.
  std::optional<net::Heading> way_to_lists(bool at_random);
  /// Those near a device whose lists need not be fetched from it.
  [[nodiscard]] net::Path known_around(DeviceId device) const;
  /// Takes the untrusted lists of an answer. True if they were news.
  bool learn(ByteView lists);
  /// A route through each gap in turn, or else to one of the furthest ends, whose lists would show more.
  std::optional<net::Heading> way_to_explore();
  [[nodiscard]] std::size_t gaps() const { return gaps_.size(); }
  /// Whether the ends in reach are known to lie a fall apart, or probably do.
  [[nodiscard]] bool has_room() const { return reach().span >= kDevicesInAFall; }

 private:
  using Walk = net::TunnelMap::Walk;

  /// A route has ended early.
  struct Gap {
    DeviceId last = 0;
    net::Path beyond;
    Uptime since;
  };
  /// What can be reached from here, up to the gaps.
  struct Reach {
    std::uint64_t edition = 0;  ///< Of the map.
    Deadline until;
    Walk walk;
    /// The devices that lie furthest apart, but for this one. There are more than two if that is in doubt.
    net::Path poles;
    std::size_t span = 0;
    bool is_enough = false;  ///< Then the one pole is any device that has another a fall away.
  };
  struct Fall {
    std::uint64_t edition = 0;
    Walk walk;  ///< To all that one fall could take together with its start.
    bool leaves_the_survey = false;
  };

  [[nodiscard]] bool hears(DeviceId device) const;
  [[nodiscard]] bool is_there(const Copy& copy, Apart least) const;
  [[nodiscard]] bool lacks_list_of(DeviceId device) const;
  [[nodiscard]] bool may_pair(const Copy& copy, DeviceId far) const;
  [[nodiscard]] const net::TunnelMap::Lists& lists_of(const Walk& walk) const;
  /// Lists that were learned before this prove nothing.
  [[nodiscard]] Uptime lists_count_from() const;
  [[nodiscard]] Uptime lists_are_renewed_from() const;
  [[nodiscard]] Walk fall_around(DeviceId device) const { return map_.fall_around(device, kDevicesInAFall); }
  /// The same, kept for the next question. It lasts until the next call.
  [[nodiscard]] const Fall& known_fall_around(DeviceId device) const;
  /// This device, or if the map does not place it a neighbour.
  [[nodiscard]] DeviceId start() const;
  [[nodiscard]] bool can_hold(DeviceId device) const;
  [[nodiscard]] const Reach& reach() const;
  void choose_poles(Reach& reach) const;
  void add_rivals(Reach& reach) const;
  /// Whether the map is all that is needed to choose holders.
  [[nodiscard]] bool is_mapped() const { return reach().is_enough || lists_of(reach().walk).are_known; }
  /// The first hops of the ways that relays could find, each with the places that have gone that way.
  [[nodiscard]] std::vector<std::pair<DeviceId, RangeSet>> sides(const LogState& state,
                                                                 std::optional<DeviceId> inward) const;
  /// The fixed devices that have the places, each with those that it has.
  [[nodiscard]] std::vector<Copy> holders(const LogState& state, const RangeSet& places) const;
  [[nodiscard]] std::vector<double> costs(const LogState& state, std::optional<DeviceId> inward) const;
  /// To the one holder that would get the oldest of the places clear, if there is one.
  [[nodiscard]] std::optional<std::pair<DeviceId, RangeSet>> cheapest(const LogState& state,
                                                                      const RangeSet& places,
                                                                      std::optional<DeviceId> inward) const;
  [[nodiscard]] std::optional<Leg> unmapped_leg(const LogState& state, const RangeSet& places,
                                                std::optional<DeviceId> inward) const;
  [[nodiscard]] net::Heading route(const Walk& walk, const net::TunnelMap::Stop& to) const;
  void note_gap(const net::Path& path, DeviceId last);

  Context& context_;
  const net::Surroundings& surroundings_;
  net::TunnelMap map_{context_};
  mutable std::vector<Gap> gaps_;  ///< These two lapse as the reach is worked out.
  mutable std::map<DeviceId, Uptime> shunned_;
  mutable std::optional<Reach> reach_;
  mutable std::vector<Fall> falls_;
  std::vector<std::pair<DeviceId, DeviceId>>
      ends_;                         ///< Of the ways that relays have lately found, by first hop.
  std::optional<DeviceId> avoided_;  ///< The first step of the last way that failed or ended short.
  std::uint64_t seen_ = 0;           ///< A digest of what `take_change` last saw.
  int failures_ = 0;                 ///< In a row.
  std::uint8_t lane_ = 0;
};

}  // namespace meshtime
