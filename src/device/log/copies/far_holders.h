// Sends entries to holders so far off that one fall cannot bury every copy, and notes what they have taken.
#pragma once

#include "device/log/copies/far_ways.h"
#include "device/log/copies/holder_watch.h"
#include "device/log/copies/progress.h"

namespace meshtime {

class FarHolders {
 public:
  using Way = FarWays::Way;

  /// `on_ended` is called after each request.
  FarHolders(Context& context, LogStore& store, Replicator& replicator, const net::Surroundings& surroundings,
             HolderWatch& watch, std::function<void()> on_ended)
      : context_(context),
        store_(store),
        replicator_(replicator),
        surroundings_(surroundings),
        watch_(watch),
        on_ended_(std::move(on_ended)),
        poles_(context),
        ways_(context, surroundings, poles_) {}

  /// Those of the places whose far copies have gone as far as the mine allows.
  [[nodiscard]] RangeSet hemmed_in(const LogId& log, const RangeSet& places) const;
  /// The places that went far by an earlier reckoning, and whose copies today's survey puts within one fall.
  [[nodiscard]] RangeSet refuted(const LogState& state) const;
  /// Sends some of what the job owes, unless all is hemmed in by now. Uploads begin at `inward`.
  void send(Replicator::Job job, std::optional<DeviceId> inward, std::function<void()> done);
  /// Has an upload leave a copy with the relay that is far enough along.
  void ride_on(Replicator::Job& upload, DeviceId inward);
  /// Now and then learns where some way ends, for a log that is hemmed in. It is `pressing` if no archive has
  /// those entries. Returns when to call again.
  Uptime explore(const LogId& log, bool pressing);
  /// From then on, ways are tried as if none had failed.
  void reopen(Uptime then);

  /// About how long batches have lately stood in queues.
  [[nodiscard]] Nanos queued() const;
  [[nodiscard]] const Progress& progress() const { return progress_; }

 private:
  [[nodiscard]] bool moves() const { return context_.is_vehicle(context_.self()); }
  /// Where the survey measures a way from: this device, or its first relay if the survey does not place it.
  [[nodiscard]] DeviceId start_of(const net::Path& way) const;
  void send_along(Replicator::Job job, Way way, std::function<void()> done);
  /// With no pole, it is a probe.
  void send_on_route(Replicator::Job job, const Poles::Route& route, std::optional<DeviceId> pole,
                     std::function<void()> done);
  /// Follows whatever may have changed the poles.
  void review_poles(std::size_t gaps_before, bool had_poles, const std::function<void()>& done);
  /// Returns where the way ended; absent unless a holder there has all that was sent. A route has no
  /// `onward`.
  std::optional<Copy> note(const LogId& log, const Replicator::Outcome& outcome, std::size_t onward);
  [[nodiscard]] std::size_t short_by(const Statement& said, std::size_t onward) const;
  void conclude(Way way, const std::optional<Copy>& end, const std::function<void()>& done);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const net::Surroundings& surroundings_;
  HolderWatch& watch_;
  std::function<void()> on_ended_;
  Poles poles_;
  FarWays ways_;
  Progress progress_;
  std::map<DeviceId, Uptime> answered_;  ///< The holders that have lately taken a batch.
  int explored_ = 0;  ///< Ways tried since the last opening, or since entries last got clear.
  Uptime explored_at_;
};

}  // namespace meshtime
