// Where the neighbours lie, as far as can be told without a map.
#pragma once

#include "device/net/trickle.h"
#include "device/net/tunnel_map.h"

namespace meshtime::net {

/// The fewer of this device's neighbours another one hears, the further away it is, and two that hear
/// different ones lie on different sides. So each fixed device tells the others whom it hears.
class Surroundings {
 public:
  static constexpr std::size_t kLongestHop = 4;

  explicit Surroundings(Context& context) : context_(context), listening_since_(context.now) {}

  /// Called at least once for each beacon, which shows whether the device has been frozen.
  void on_awake();
  void on_list(DeviceId from, ByteView bytes);
  /// The signed lists of those that a neighbour hears by a way that the survey lacks.
  void on_strays(DeviceId from, ByteView bytes);
  void run();
  [[nodiscard]] Deadline next_timer() const { return trickle_.next_timer(); }

  /// How long the device has listened since it started, or was last frozen.
  [[nodiscard]] Nanos listened() const { return context_.now - listening_since_; }
  /// Any neighbour would have been heard by now.
  [[nodiscard]] bool knows_all() const;
  /// A neighbour has only just gone out of reach, perhaps in a fade.
  [[nodiscard]] bool has_just_lost_one() const;
  /// It has had time to learn where they lie.
  [[nodiscard]] bool knows_places() const;

  /// A stranger is a fixed device that no neighbour heard, as when a cut heals.
  enum class Meeting : std::uint8_t { none, restarted, stranger };
  /// The greatest since the last call.
  Meeting take_meeting() { return std::exchange(met_, Meeting::none); }

  /// Whom a neighbour last said that it hears.
  [[nodiscard]] std::span<const DeviceId> heard_by(DeviceId neighbour) const;
  /// The share of the neighbours that hear both of these, times eight. An accident that takes those is the
  /// least that could take this device and the two.
  [[nodiscard]] double overlap(DeviceId one, DeviceId other) const;
  /// That, and more for a neighbour that is unlikely to answer or to stay.
  [[nodiscard]] double cost(const RadioPeer& peer, DeviceId other) const;
  /// Within the reach of a far copy, devices hear each other by a way that the survey lacks.
  [[nodiscard]] bool doubts_survey() const { return doubt_ > 0; }
  /// It does not, and has listened for any doubt since its start or a long pause.
  [[nodiscard]] bool trusts_survey() const;
  /// Those that it, or a device beside it, has heard by such a way. They are saved, as the way outlasts them.
  [[nodiscard]] const Path& strays() const { return strays_; }
  void recall(const Path& strays);
  /// A way has opened nearby, which matters for so many hops further.
  void note_opening(std::uint8_t hops, Uptime at);
  /// When a way last opened nearby, or may have done so unheard.
  [[nodiscard]] Uptime unchanged_since() const { return std::max(opened_at_, listening_since_); }
  /// Its own list and its neighbours', lost ones included, as many as a usual message holds.
  [[nodiscard]] Bytes signed_lists(const Path& but_for) const;

  /// 0 if the survey does not join the two nearby.
  [[nodiscard]] int surveyed_hops(DeviceId to) const { return surveyed_from(to).hops; }
  /// By the survey: the neighbour's hops from a device nearby, less this device's. 1 if it does not say.
  [[nodiscard]] int rise(DeviceId neighbour, DeviceId from) const;
  /// Whether the two lie on different sides, as neither hears the other.
  [[nodiscard]] bool are_opposite(DeviceId one, DeviceId other) const;
  /// The furthest of those that lie opposite to this neighbour.
  [[nodiscard]] std::optional<DeviceId> behind(DeviceId neighbour) const;
  /// The relays that a vehicle's way must begin with. No list names a vehicle, so the first cannot tell which
  /// way is onward.
  [[nodiscard]] Path onward_from(DeviceId first_hop, std::uint8_t detour) const;
  /// About how many devices further from its start a hop to this neighbour takes a packet that has left those
  /// `behind`. A hop counts for at most `kLongestHop`, which limits what a liar can add.
  [[nodiscard]] std::size_t gain(DeviceId device, const Path& behind) const;
  /// The neighbour that lies furthest from here and from `away_from`, hears none of `behind`, and leads not
  /// back to them. With none behind, it must hear somebody new. Each `detour` but 0 leads through some others
  /// than the best.
  [[nodiscard]] std::optional<DeviceId> furthest(std::optional<DeviceId> away_from, const Path& behind,
                                                 std::uint8_t detour, const Path& not_to = {}) const;

 private:
  struct Known {
    DeviceId device = 0;
    Uptime in_reach;  ///< When it last was.
    std::optional<std::vector<DeviceId>> hears;
    std::uint64_t shared = 0;  ///< A bit for each neighbour that it hears too, and for itself.
    int beyond = 0;            ///< How many of its neighbours cannot be heard here.
    BootId boot = 0;
    std::uint64_t edition = 0;  ///< Of its list, if that is from this boot.
    mutable std::optional<std::size_t> distance;
    std::size_t doubt = 0;
    SignedList list;  ///< Its bytes are empty until one has come.
  };
  /// Hops from one device, by the survey.
  struct Surveyed {
    int hops = 0;
    std::vector<std::pair<DeviceId, int>> rises;  ///< Of this device's links.
  };

  [[nodiscard]] const Known* find(DeviceId device) const;
  /// The devices from here to that neighbour along the tunnels.
  [[nodiscard]] std::size_t distance(const Known& target) const;
  /// A way is taken to lead on, unless the survey says otherwise.
  [[nodiscard]] int rise(DeviceId neighbour, const Path& behind) const;
  [[nodiscard]] const Surveyed& surveyed_from(DeviceId start) const;
  void follow_survey() const;
  /// Whether its lists must say what the survey would.
  [[nodiscard]] bool is_unsurveyed() const {
    return !vehicle_ && (doubt_ > 0 || !survey_.is_surveyed(context_.self()));
  }
  [[nodiscard]] bool is_partial() const { return !knows_all() || context_.air.is_in_a_crowd(); }
  [[nodiscard]] NeighbourList own_list() const;
  void note_loss(SignedList last);
  void refresh();
  /// Those within so many times the longest surveyed link of a device, along the surveyed tunnels.
  [[nodiscard]] Path range_of(DeviceId device, int times) const;
  /// Those that it could hear along them, if it is the `anchor` or lies beside that.
  [[nodiscard]] const Path& in_range(DeviceId anchor) const;
  [[nodiscard]] bool is_off_the_survey(DeviceId other) const;
  void note_strays();
  void review_doubt();
  void locate_all();
  void tell();
  void tell_of_strays();
  void tell_soon();

  Context& context_;
  std::vector<Known> known_;      ///< The fixed neighbours.
  std::vector<SignedList> lost_;  ///< The last lists of those that it hears no more, the oldest first.
  bool was_partial_ = true;
  bool has_listened_ = false;
  Uptime opened_at_;
  std::uint8_t opening_hops_ = 0;
  Path surveyed_links_;                         ///< Its own, when the strays were last reviewed.
  Path strays_;                                 ///< Heard by a way that the survey lacks.
  std::size_t doubt_ = 0;                       ///< How many devices further the doubt of the survey reaches.
  std::optional<std::uint32_t> doubt_version_;  ///< Of the roster, unless a list has changed since.
  std::uint64_t edition_ = 1;                   ///< Grows as `known_` changes.
  TunnelMap survey_{context_};
  // What has been worked out from this version of the roster's survey:
  mutable std::uint32_t survey_version_ = 0;
  mutable std::map<DeviceId, Surveyed> surveyed_;
  mutable Path in_range_;  ///< The anchor first.
  Trickle trickle_;
  Uptime listening_since_;
  Uptime awake_at_ = context_.now;
  Uptime refresh_at_;
  Uptime remind_at_;  ///< No neighbour can have the list told again before this.
  Uptime strays_at_;  ///< Nor can any have its strays checked.
  Meeting met_ = Meeting::none;
  bool vehicle_ = context_.is_vehicle(context_.self());
};

}  // namespace meshtime::net
