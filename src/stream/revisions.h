// Keeps a consumer's verdicts equal to the archive's. Whatever may have changed is judged as a new event
// would be, and compared with what the consumer was told.
#pragma once

#include <deque>

#include "stream/docket.h"
#include "stream/first_tries.h"
#include "stream/told.h"

namespace meshtime::stream {

/// A later verdict on an event.
struct Revision {
  std::string_view kind;
  Arrived event;
  std::uint64_t sum = 0;  ///< `Told::sum`, with this.
};

class Revisions {
 public:
  struct Wishes {
    bool only_new = false;  ///< Nothing of what stands against earlier events at the first judgement.
    bool news = false;      ///< Each doubt that stands once in each run, and cautions that may soon pass.
  };

  /// The first three must outlive it.
  Revisions(const inquiry::Archive& archive, FirstTries& tries, Told& told, Wishes wishes)
      : archive_(archive), tries_(tries), told_(told), wishes_(wishes) {}

  void take(Docket docket) { docket_ = std::move(docket); }
  [[nodiscard]] bool is_refilled() const { return docket_.is_refilled(*archive_.snapshot()); }
  /// Gives a stamp that has arrived its verdict.
  void judge(Arrived& stamp) { docket_.judge(stamp, archive_.roster()); }
  /// Adds what its other tries mean for an event that has been judged, and is about to be told.
  void tell(Arrived& event, const OtherTries& others, const inquiry::CoverBook& covers);
  /// What a later try that has arrived means for its event.
  std::optional<Revision> on_try(const Arrived& again, const StampId& event,
                                 const inquiry::CoverBook& covers);

  /// Lists what the last judgement may have changed. All events must have been told first, as for `next`.
  /// False if the consumer was told something that cannot be named, and so cannot be taken back.
  bool review(const inquiry::CoverBook& covers);
  [[nodiscard]] bool is_done() const { return suspects_.empty(); }
  /// Looks at only a few of those, so that no event waits long.
  std::vector<Revision> next(const inquiry::CoverBook& covers);

 private:
  /// The events that those stamps are tries of, with their verdicts.
  std::map<StampId, Arrived> events_of(const std::vector<StampId>& stamps, const inquiry::CoverBook& covers);
  void heed_other_tries(Arrived& event, const OtherTries& others, const inquiry::CoverBook& covers);
  [[nodiscard]] bool stands(const Mark& mark) const;
  [[nodiscard]] bool has_passing_news(const Mark& mark) const;
  /// The kind of line that is due, if any.
  std::string_view revise(Matter matter, const Arrived& event);

  const inquiry::Archive& archive_;
  FirstTries& tries_;
  Told& told_;
  Wishes wishes_;
  Docket docket_;
  std::deque<Mark> suspects_;
  int reviews_ = 0;
  archive::Places given_;  ///< With `only_new`, the entries told until the first review is done.
  std::set<Mark>
      in_this_run_;  ///< With `news`, the doubts that have had a line, and the cautions that stand.
};

}  // namespace meshtime::stream
