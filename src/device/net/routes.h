// The ways from this device to its nearest gateways, learned from their adverts, which it passes on.
#pragma once

#include <functional>
#include <span>

#include "device/health/health.h"
#include "device/net/advert.h"
#include "device/net/trickle.h"

namespace meshtime::net {

/// Which relays a packet keeps away from, where it has the choice. Lane 0 avoids none. Lanes 2N + 1 and 2N +
/// 2 each avoid half of all devices, and between them everybody, so one of the two passes any single liar.
struct Lane {
  static constexpr std::uint8_t kCount = 17;
  std::uint8_t number = 0;
  bool sideways = false;  ///< Its last step brought it no nearer, so the next must.

  [[nodiscard]] bool avoids(DeviceId device) const;
};

struct Route {
  struct Neighbour {
    DeviceId device = 0;
    std::uint8_t hops = 0;
    std::uint8_t parents = 0;
    bool failed = false;
  };

  Advert advert;    ///< As this device would pass it on.
  PublicKey key{};  ///< The one that the gateway signed with.
  Uptime heard;     ///< When the round first arrived.
  Uptime began;     ///< About when the gateway began it.
  Uptime paid_at;   ///< When the gateway's ration will have covered its rounds so far.
  Trickle passing_on;
  std::vector<Neighbour> neighbours;  ///< Those no further from the gateway.
  int corrections = 0;                ///< Tellings for the sake of a count of hops that was too high.
  bool retracts = false;  ///< The last round said that the gateway takes records, and this one does not.
  bool stale = false;     ///< Its round was old when it came, so it may be a recording.
  bool withheld = false;  ///< Its last telling was left out, as others were better.
};

struct Step {
  DeviceId to = 0;
  bool sideways = false;
  bool avoided = false;  ///< The lane would keep away from it, but there is nobody better.
};

class Routes {
 public:
  static constexpr std::size_t kMaxRoutes = 4;
  /// While the cable is in pieces.
  static constexpr std::size_t kMaxRoutesToSides = 7;
  static constexpr std::size_t kMaxNeighbours = 16;
  /// Each device passes on its two best, so that everybody has a second gateway to turn to.
  static constexpr std::size_t kPassedOn = 2;
  /// A gateway that has begun no round for this long goes behind all others.
  static constexpr Nanos kOverdueAfter = kHealthPeriod + 8 * kSecond;

  explicit Routes(Context& context) : context_(context) {}

  /// Takes an untrusted advert. Returns its route if it begins a new round. One that `is_sought` finds room,
  /// however far off its gateway is.
  Route* hear(DeviceId sender, const Advert& advert, bool is_sought = false, bool is_stale = false);
  /// Takes this gateway's own advert, and sends it.
  void originate(const Advert& advert);
  /// A new neighbour may have missed the present rounds.
  void tell_again();
  /// Drops the ways to devices that are gateways no more.
  void follow_roster();
  void run();
  [[nodiscard]] Deadline next_timer() const;

  [[nodiscard]] const Route* find(DeviceId gateway) const;
  /// The best first. The pointers last until the next call that is not const.
  [[nodiscard]] std::vector<const Route*> ranked() const;
  /// Whether it is the best way to its piece of the cable, and works. Each such way is passed on too.
  [[nodiscard]] bool leads_its_side(const Route& route) const;
  /// The next relay towards a gateway, other than those in `not_to`. Given their `nearness`, it is the
  /// furthest of those that are equally good.
  [[nodiscard]] std::optional<Step> step(DeviceId gateway, Lane lane, std::span<const DeviceId> not_to,
                                         const std::function<double(DeviceId)>& nearness = {}) const;
  [[nodiscard]] bool is_sideways(DeviceId gateway, DeviceId neighbour) const;
  /// The neighbour did not take a packet, so others go first until the next round.
  void note_failure(DeviceId neighbour);

  std::optional<DeviceId> kept;  ///< No better way displaces the one to this gateway. See `Lifeline`.

 private:
  [[nodiscard]] bool is_better(const Route& a, const Route& b) const;
  [[nodiscard]] bool is_passed_on(const Route& route) const;
  Route* begin_round(DeviceId sender, const Advert& advert, bool is_sought, bool is_stale);
  void pass_on(Route& route);
  void correct(Route& route);
  void note_neighbour(Route& route, DeviceId sender, const Advert& advert);
  [[nodiscard]] std::optional<Step> step_from_vehicle(Lane lane, std::span<const DeviceId> not_to) const;

  Context& context_;
  std::vector<Route> routes_;
};

}  // namespace meshtime::net
