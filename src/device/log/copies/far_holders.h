// Finds the way to a holder so far off that one fall cannot bury every copy, and notes what it has taken.
#pragma once

#include "device/log/copies/debts.h"
#include "device/log/copies/holder_watch.h"
#include "device/log/copies/progress.h"

namespace meshtime {

/// A batch takes the longest way that is known. If that ends short, the batch also goes the other way, and
/// other ways are tried from then on with empty batches.
class FarHolders {
 public:
  /// How many devices off a far holder lies.
  static constexpr std::size_t kDistance = 20;

  struct Way {
    DeviceId first_hop = 0;
    std::uint8_t detour = 0;
    std::size_t onward = 0;
    bool completes = false;  ///< It need go only as far as a copy on the other side fell short.
  };

  /// `on_ended` is called after each request.
  FarHolders(Context& context, LogStore& store, Replicator& replicator, const net::Surroundings& surroundings,
             const HolderWatch& watch, std::function<void()> on_ended)
      : context_(context),
        store_(store),
        replicator_(replicator),
        surroundings_(surroundings),
        watch_(watch),
        on_ended_(std::move(on_ended)) {}

  /// For the first of these places. Those that must go another way are taken out. The way to a gateway, which
  /// begins at `inward`, is the busiest, and is tried last.
  [[nodiscard]] std::optional<Way> way_for(const LogState& state, RangeSet& places, const Terrain& terrain,
                                           std::optional<DeviceId> inward) const;
  /// Fills in the job's heading and patience.
  void send(Replicator::Job job, const Way& way, std::function<void()> done = {});
  /// Learns where some other way ends. Returns how long to leave it until the next.
  Nanos explore(const LogId& log);
  /// From then on, ways are tried as if none had failed.
  void reopen(Uptime then) {
    explored_ = 0;
    ring_end_.reset();
    progress_.forgive(then);
  }
  /// Has an upload leave a copy with the relay that is far enough along.
  void ride_on(Replicator::Job& upload, DeviceId inward);

  /// But for what it says of gateways.
  [[nodiscard]] Terrain terrain() const;
  /// About how long batches have lately stood in queues.
  [[nodiscard]] Nanos queued() const;
  [[nodiscard]] const Progress& progress() const { return progress_; }

 private:
  struct Known {
    Way way;
    Copy end;
  };

  /// The first hop of a way that leads off on the other side, if there is one.
  [[nodiscard]] std::optional<DeviceId> opposite(DeviceId first_hop, std::uint8_t detour = 0) const;
  /// With a margin for errors of reckoning. It is `backed` if a first holder lies the other way.
  [[nodiscard]] std::size_t distance(bool backed) const;
  [[nodiscard]] Way whole_way(DeviceId first_hop, std::uint8_t detour) const;
  [[nodiscard]] bool leads_past(const Copy& copy) const;
  [[nodiscard]] bool lead_apart(const net::Path& one, const net::Path& other) const;
  /// Whether the survey puts two holders at the ends of short ways further apart than a fall reaches.
  [[nodiscard]] bool are_mates(const Copy& one, const Copy& other) const;
  /// Null if no way is known to a mate of this copy's holder.
  [[nodiscard]] const Way* way_to_mate(const Copy& copy) const;
  /// Returns where the way ended; absent unless a holder there has all that was sent.
  std::optional<Copy> note(const LogId& log, const Replicator::Outcome& outcome, const Way& way);
  [[nodiscard]] bool moves() const { return context_.is_vehicle(context_.self()); }
  void send_along(Replicator::Job job, const Way& way, std::function<void()> done);
  void conclude(const Way& way, const std::optional<Copy>& end, const std::function<void()>& done);
  void learn(const Way& way, const std::optional<Copy>& end);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const net::Surroundings& surroundings_;
  const HolderWatch& watch_;
  std::function<void()> on_ended_;
  Progress progress_;
  std::vector<Known> known_;          ///< Ways to different holders, the longest first.
  std::optional<DeviceId> avoided_;   ///< The first hop of the last way that failed or ended short.
  std::optional<DeviceId> ring_end_;  ///< The ways to both sides have ended at this holder.
  std::uint8_t detour_ = 0;
  int explored_ = 0;  ///< Ways tried since one last went the whole distance.
};

}  // namespace meshtime
