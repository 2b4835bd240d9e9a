// A pause that chips have shown, which part of the mine may have missed. That part goes on with the time that
// stood still, and is the tighter for it. So the finding is passed on, and kept until evidence ends it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/base/host_clocks.h"
#include "device/bounds/footing.h"
#include "device/links/neighbourhood.h"
#include "device/wire/news.h"

namespace meshtime {

class PauseDoubt {
 public:
  /// What else a device knows in this round.
  struct Known {
    std::optional<Mark> mark;
    std::optional<Mark> carried;
    /// By its tie, if feeds are heard.
    std::optional<Interval<MeshTime>> by_feeds;
    bool has_chip = false;
    Nanos last_leap = 0;  ///< The most that it is known to have leapt, in this start or before.
    bool awaits_ruling = false;
  };

  PauseDoubt(const MineRules& rules, bool vehicle, EraId era)
      : ratings_(rules.ratings), liars_(liars_in_reach(rules, vehicle)), era_(tag_of(era)) {}

  /// Its chip has leapt, and the device has not yet ruled on that.
  void on_leap(Counter now);
  /// It has ruled that it may have been paused. That is one word.
  void on_ruling(CalendarLeap leap, Counter now);
  /// The same for a pause before this start. `before` has been carried by the counter that stood still.
  void on_pause(const Mark& before, CalendarLeap leap, Counter now);
  /// Call each round. If more words than can be false show a pause that it has not allowed for, how long.
  std::optional<Nanos> review(const Neighbourhood& neighbourhood, const Known& known, Counter now);
  /// What it holds was carried by the counter. Its neighbours will tell it again.
  void on_clock_fault();

  /// Whether those bounds are of the time that stood still.
  [[nodiscard]] bool is_left_out(Interval<MeshTime> time_line, Counter at) const;
  /// It has been offered such bounds, so somebody has yet to hear.
  void tell_again(Counter now) { told_from_ = now; }
  [[nodiscard]] std::optional<BeaconExtra> extra(Counter now) const;

 private:
  enum class Kind : std::uint8_t {
    denied,
    possible,  ///< The chips may have been set.
    shown,     ///< They have left their dates, so a chip that stood still says nothing against it.
  };
  struct Word {
    Kind kind = Kind::denied;
    Counter at;
    MeshTime reached;  ///< By then, if the pause was one.
    Nanos length = 0;
    DeviceId device = 0;
  };

  [[nodiscard]] MeshTime reached(const Word& word, Counter now) const;
  [[nodiscard]] std::optional<Mark> lately(Counter now) const;
  void hear(const Neighbourhood& neighbourhood, Counter now);
  /// The most that more than the liars say, of the words that go beyond `past`.
  [[nodiscard]] std::optional<Word> seconded(std::optional<MeshTime> past, Counter now) const;
  [[nodiscard]] bool is_denied(const Word& word, Counter now) const;

  Ratings ratings_;
  std::size_t liars_;
  EraTag era_;
  std::array<std::optional<Mark>, 2> marks_;  ///< The older is from before any leap that has yet to be read.
  std::optional<Mark> before_leap_;
  std::vector<Word> heard_;
  std::optional<Word> own_;
  std::optional<Word> held_;
  std::optional<Word> denied_;
  std::optional<Counter> seconded_from_;
  Counter told_from_;
  Counter held_from_;
};

}  // namespace meshtime
