// Which dense trails a device logs. It makes one every two seconds and forgets nearly all, as each that is
// kept must be uploaded. Those around an event are kept, by the device that saw it and by all within some
// hops.
#pragma once

#include "device/evidence/dense_trail.h"
#include "device/links/neighbourhood.h"

namespace meshtime {

/// "Keep the dense trails of these rounds, and pass this on."
struct TrailCall {
  static constexpr std::int64_t kMostHops = 15;
  static constexpr std::int64_t kMostRounds = 32;

  std::int64_t hops = 0;  ///< That it may still go, this one included.
  Interval<std::int64_t> rounds;

  [[nodiscard]] BeaconExtra extra() const;
  /// `round` is about the present one.
  static std::optional<TrailCall> from(const BeaconExtra& extra, std::int64_t round);
};

/// Tells a burst of stamps from a device's usual traffic, however heavy that is.
class BurstWatch {
 public:
  /// The start of the burst, if this stamp is part of one.
  std::optional<Counter> on_stamp(Counter at);

 private:
  Counter run_from_{-kMaxCounter};
  int run_ = 0;
  float usual_ = 0;  ///< Stamps in `kDenseGap`.
};

class DenseTrails {
 public:
  /// What a round goes by.
  struct View {
    const Neighbourhood& neighbourhood;
    std::optional<Trend> course;  ///< Its group's time.
    bool at_home = false;         ///< It has long followed that group.
    bool orphan = false;
    Counter now;
  };

  DenseTrails(BootId boot, bool vehicle, const Pace& pace);

  void on_stamp(Counter at, bool urgent);
  /// Asks for the trails around a reading. False if nothing is left of that instant.
  bool keep_around(Counter at);
  /// Call before each turn. Returns what the beacon should say.
  std::optional<TrailCall> on_turn(const View& view);
  /// Moves out the trails that are to be logged. True if they are the last for now.
  bool take(std::vector<Bytes>& out);
  /// After a fault in this device's counter.
  void forget();

 private:
  /// How much of the ration a reason may use up. What others ask for always leaves some for what it sees
  /// itself.
  enum class Cause : std::uint8_t { asked, seen };
  struct Made {
    std::int64_t round = 0;
    Bytes body;
  };

  [[nodiscard]] bool remembers(Counter at) const;
  void make(const View& view);
  void heed_events(const View& view);
  void heed_calls(const View& view);
  void want(TrailCall call, Cause cause);
  [[nodiscard]] std::int64_t round_at(Counter at) const { return divide_down(course_.at(at.ns), kDenseGap); }
  [[nodiscard]] Interval<std::int64_t> rounds_around(Interval<Counter> span) const;

  BootId boot_;
  bool vehicle_;
  Nanos period_;
  Nanos silence_;
  Trend course_;
  std::optional<Counter> last_turn_;  ///< Absent until it has a course.
  bool was_at_home_ = false;
  BurstWatch bursts_;
  std::optional<Interval<Counter>> stamped_;  ///< Since the last turn.
  Cause stamped_cause_ = Cause::asked;

  std::int64_t last_made_ = 0;
  std::vector<Made> recent_;  ///< Those that have not been logged.
  std::optional<Interval<std::int64_t>> wanted_;
  Cause cause_ = Cause::asked;
  // NOLINTNEXTLINE(modernize-use-default-member-init): its first value is private to the source file.
  Nanos ration_;  ///< The time that it has saved up. Each trail costs some.
  TrailCall told_;
  int turns_to_tell_ = 0;
};

}  // namespace meshtime
