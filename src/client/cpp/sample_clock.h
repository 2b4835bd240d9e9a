// A digitizer's clock, tied to mesh time at some of its samples. No I/O.
#pragma once

#include <vector>

#include "client/cpp/timestamps.h"
#include "common/base/answer.h"

namespace meshtime::client {

/// Every bound assumes that the rate kept its rating, and that no sample went uncounted. Each tie narrows the
/// others, so the digitizer's crystal carries good time across a stretch in which the device had none.
class SampleClock {
 public:
  /// Past this many, the older ties are thinned, which only widens their samples' bounds.
  static constexpr std::size_t kMaxTies = 1U << 16U;

  /// Throws BadInput.
  SampleClock(double rate_hz, double ppm);

  /// `answer` holds for all of `span`. Throws BadInput unless it is later than the last and fits the rating.
  /// After one that does not fit, samples past the last tie have no answer until another does. Those between
  /// the two never have one, unless the next tie shows that the refused one alone was wrong.
  void tie(std::int64_t sample, const Span& span, const Answer& answer);
  /// For a tie that got no time. Its number and its span can still show a loss or a reset, and it then throws
  /// as `tie` does. If it can be compared with no other, samples past the last tie have no answer until one
  /// can. It ends no doubt, and may be tried again.
  void check(std::int64_t sample, const Span& span);
  /// The host has been suspended since the last tie, and the digitizer may have stood still with it. Samples
  /// past that tie have no answer until the next.
  void interrupt() { is_interrupted_ = true; }
  /// These throw std::runtime_error if nothing is known of it. The answer has no counter.
  [[nodiscard]] Answer answer(std::int64_t sample) const;
  [[nodiscard]] Span span(std::int64_t sample) const;

 private:
  struct Tie {
    std::int64_t sample = 0;
    Span span;
    Answer answer;
    std::uint64_t stretch = 0;  ///< Samples may have been lost between two, so nothing is carried across.

    /// Keeps what both allow, of the same sample. False if they contradict each other.
    bool narrow(const Tie& other);
    /// Whether the two are on any one clock, so that they could contradict each other.
    [[nodiscard]] bool compares_with(const Tie& other) const;
  };
  /// A tie that was about as tight as any near it. Only these shape `time`, which proves nothing.
  struct Guide {
    std::int64_t sample = 0;
    MeshTime time;
    Nanos doubt = 0;
  };
  /// The ties that have not fitted since the last that did.
  struct Doubt {
    Tie last;
    bool is_alone = false;
    bool is_recount = false;  ///< The count may have begun again, so that a number stands for two samples.

    /// Whether `tie` may be from before whatever `last` showed, as one that is tried again may be.
    [[nodiscard]] bool outlasts(const Tie& tie) const;
  };

  /// Bounds on the true time from one sample to another.
  [[nodiscard]] Interval<Nanos> elapsed(std::int64_t from, std::int64_t to) const;
  [[nodiscard]] Tie carry(const Tie& tie, std::int64_t sample) const;
  [[nodiscard]] bool fit(Tie tie, const Tie& other) const;
  void refuse_unless_it_follows(const Tie& tie);
  /// Whether a chain of comparisons leads to it from the last tie, or else from the first that had no time.
  [[nodiscard]] bool is_linked(const Tie& tie) const;
  [[nodiscard]] Tie at(std::int64_t sample) const;
  void guide_by(std::int64_t sample, const Answer& answer);
  [[nodiscard]] MeshTime guess(std::int64_t sample) const;

  double period_ns_;
  double tolerance_;
  std::vector<Tie> ties_;
  std::optional<Tie> untimed_;  ///< The furthest past those that had no time, and fitted.
  bool untimed_is_linked_ = true;
  bool is_interrupted_ = false;
  std::vector<Guide> guides_;
  EraId era_;  ///< Of the guides.
  std::optional<Doubt> doubt_;
};

}  // namespace meshtime::client
