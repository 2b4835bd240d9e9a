// Which of the beacons' channels a device leaves out, as they have faded on one of its links or are jammed.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>

#include "device/mac/hopping.h"

namespace meshtime {

/// Of a device's beacons on one link, or at its own radio, for each place in the order of channels.
struct Failures {
  std::array<std::uint8_t, Hopping::kRoundsInCycle> runs{};  ///< How many in a row have failed there.
  std::uint8_t faded = 0;  ///< A bit for each place where a whole run has failed, and none has passed since.
};

class Shunning {
 public:
  /// Turns between two changes, so that neighbours have heard of the first.
  static constexpr int kRest = 12;

  /// What a run of failures counts for: on one link, and at this device's own radio, where all links lose.
  static constexpr int kOnLink = 1;
  static constexpr int kAtRadio = 32;

  explicit Shunning(std::int64_t beacon_channels) : places_(beacon_channels) {}

  /// Takes one beacon's fate.
  void note(std::int64_t place, bool failed, Failures& failures, int weight) {
    std::uint8_t& run = failures.runs.at(static_cast<std::size_t>(place));
    const auto bit = static_cast<std::uint8_t>(1U << place);
    if (!failed) failures.faded &= static_cast<std::uint8_t>(~bit);
    run = failed ? run + 1 : 0;
    if (run < (weight == kAtRadio ? 2 * kRun : kRun)) return;  // In a crowd the air is often busy.
    run = 0;
    failures.faded |= bit;
    int& marks = marks_.at(static_cast<std::size_t>(place));
    marks = std::min(marks + weight, kMostMarks);
    if (weight != kAtRadio) return;
    // A jam can move, so the latest is the worst.
    for (int& each : marks_) each -= each > kAtRadio ? 1 : 0;
    marks = kMostMarks;
  }

  /// The bit of the one place in use that has not faded on this link, if it has only one. Else 0.
  [[nodiscard]] std::uint8_t last_hope_of(const Failures& link) const {
    const unsigned left = ((1U << places_) - 1) & ~unsigned{shunned_} & ~unsigned{link.faded};
    return static_cast<std::uint8_t>(std::has_single_bit(left) ? left : 0);
  }

  /// Call once a turn. The channels with the fewest marks are used, so one that is shunned is tried again
  /// when another has done worse, or when its marks have faded. Those that are `needed` stay, unless jammed.
  void review(std::uint8_t needed = 0) {
    rested_ = std::min(rested_ + 1, kRest);
    std::optional<std::size_t> worst;  // Of those in use,
    std::optional<std::size_t> best;   // and of the others.
    for (std::size_t place = 0; std::cmp_less(place, places_); ++place) {
      const bool used = (shunned_ >> place & 1U) == 0;
      const bool stays = (needed >> place & 1U) != 0 && marks_[place] <= kAtRadio;
      // Other links go on failing there, which must not come to look like a jam.
      if (stays) marks_[place] = std::min(marks_[place], kAtRadio / 2);
      if (used && !stays && (!worst || marks_[place] > marks_[*worst])) worst = place;
      if (!used && (!best || marks_[place] < marks_[*best])) best = place;
    }
    if (rested_ == kRest && ++age_ >= kTurnsToHalve) return fade(best);
    const bool spare = places_ - std::popcount(shunned_) > kFewestInUse;
    if (rested_ < kRest || !worst || !(spare || best) || marks_[*worst] <= (spare ? 0 : marks_[*best]))
      return;
    shunned_ ^= static_cast<std::uint8_t>(1U << *worst | (spare ? 0U : 1U << *best));
    rested_ = 0;
    const int least = std::ranges::min(marks_);
    for (int& marks : marks_) marks -= least;
  }

  /// A channel that is jammed here would not bring a lost link back.
  void start_afresh() {
    rested_ = 0;
    for (std::size_t place = 0; place < marks_.size(); ++place) {
      if (marks_[place] > kAtRadio / 2) continue;
      shunned_ &= static_cast<std::uint8_t>(~(1U << place));
      marks_[place] /= 2;
    }
  }

  /// One bit for each place.
  [[nodiscard]] std::uint8_t shunned() const { return shunned_; }

 private:
  void fade(std::optional<std::size_t> best) {
    age_ = 0;
    for (int& marks : marks_) marks /= 2;
    if (!best || marks_[*best] > 0) return;
    shunned_ ^= static_cast<std::uint8_t>(1U << *best);
    rested_ = 0;
  }

  static constexpr int kMostMarks = 2 * kAtRadio;
  static constexpr int kTurnsToHalve = 1024;       // About as long as a fade lasts.
  static constexpr std::int64_t kFewestInUse = 2;  // A neighbour that has lost one learns of it on the other.
  static constexpr std::uint8_t kRun = 5;          // Shorter ones come of ordinary loss.

  std::int64_t places_;
  int rested_ = 0;
  int age_ = 0;
  std::uint8_t shunned_ = 0;
  std::array<int, Hopping::kRoundsInCycle> marks_{};
};

}  // namespace meshtime
