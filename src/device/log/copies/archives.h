// Chooses the gateway and the way for each request, and notes what the archives say that they have.
#pragma once

#include "device/log/exchange/replicator.h"

namespace meshtime {

class Archives {
 public:
  /// What a request may spend in queues, and at a gateway that waits for its partner.
  static constexpr Nanos kLeastPatience = 16 * kSecond;

  struct Result {
    bool answered = false;  ///< And the gateway has all that was sent.
    RangeSet sent;
    Nanos round_trip = 0;
    Nanos queued = 0;         ///< What that took beyond the way itself.
    bool crowded = false;     ///< A relay says so, or it was slow.
    std::vector<Copy> fresh;  ///< What each archive has now, of the places that it spoke of.
    bool refused = false;     ///< The gateway answered, and has not taken what was sent.
    bool is_spare = false;    ///< Some archive had all of it before.
    Seq until = kMaxSeq + 1;  ///< Some archive said nothing from here on, for want of room.
    RangeSet unsent;          ///< Some archive has these, and may lack receipts that are here.
  };
  using Done = std::function<void(Result result)>;

  Archives(Context& context, LogStore& store, Replicator& replicator, const net::Routes& routes)
      : context_(context), store_(store), replicator_(replicator), routes_(routes) {}

  /// The nearest gateways that can take records, at most two. The one to try next comes first.
  [[nodiscard]] std::vector<const net::Route*> usable() const;
  /// Fills in the job's heading and patience. Neither of these calls `done` from within itself.
  void send(Replicator::Job job, const net::Route& route, Done done);
  /// Asks every archive within reach, by cable or by radio, what it has of a log now. They read `span` again
  /// first. False if there is no gateway to ask.
  bool survey(const LogId& log, RangeSet::Range span, Done done);

  [[nodiscard]] int failures() const { return failures_; }

 private:
  void note(const LogId& log, const Replicator::Outcome& outcome, bool replace, Result& result);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const net::Routes& routes_;
  unsigned attempt_ = 0;  ///< Picks the lane and the gateway. It stays while it works.
  Uptime calm_at_;        ///< When it may go back to the shortest way.
  int failures_ = 0;      ///< In a row.
  Nanos round_trip_ = 0;
  std::uint64_t answers_ = 0;
};

}  // namespace meshtime
