// Sends the device's entries, in batches, to a holder so far away that one fall cannot bury every copy.
#pragma once

#include "device/log/copies/holder_watch.h"
#include "device/log/copies/uploader.h"

namespace meshtime {

/// If the way ends short of `kDistance`, the batch also goes the other way. An entry that has reached the
/// surface needs none, so while a gateway is taking them entries make that one journey.
class FarCopies {
 public:
  /// In quarters of the range: five hops, of which two may be short. A first holder lies one more the other
  /// way, and where the tunnel ends sooner than that, the batch goes a little further.
  static constexpr std::size_t kDistance = 18;

  FarCopies(Context& context, LogStore& store, Replicator& replicator, const net::Surroundings& surroundings,
            const Uploader& uploader, const HolderWatch& watch, std::function<Checkpoint()> sign_checkpoint)
      : context_(context),
        store_(store),
        replicator_(replicator),
        surroundings_(surroundings),
        uploader_(uploader),
        watch_(watch),
        sign_checkpoint_(std::move(sign_checkpoint)) {}

  /// There may be new entries to send.
  void wake();
  void run();
  [[nodiscard]] Deadline next_timer() const {
    return out_ < window_ ? std::max<Deadline>(std::min(due_, probe_at_), context_.background_at)
                          : Deadline();
  }
  /// How many entries are owed a far copy; none where every device in reach hears the same ones.
  [[nodiscard]] std::uint64_t backlog() const;

 private:
  [[nodiscard]] RangeSet owed(const LogId& log, const LogState& state) const;
  [[nodiscard]] bool is_near_a_gateway() const;
  /// Whether all the copies that went to that side stopped short, by so much or more.
  [[nodiscard]] bool ends_short(const LogState& state, DeviceId first_hop, std::size_t by) const;
  /// The first hop for the first of these. Those that must go another way are taken out.
  std::optional<DeviceId> choose_way(const LogState& state, RangeSet& places);
  [[nodiscard]] bool is_lopsided(const LogState& state, Seq seq) const;
  /// The entries that count as copied, though no copy has come within `short_by` of the whole way.
  [[nodiscard]] static RangeSet stopped_short(const LogState& state, std::size_t short_by);
  /// Sees whether a way that ended short now leads further.
  void probe();
  /// With no places, it only learns where the way ends.
  void send(const LogId& log, const RangeSet& places, DeviceId first_hop);
  void on_outcome(const LogId& log, DeviceId first_hop, const Replicator::Outcome& outcome);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const net::Surroundings& surroundings_;
  const Uploader& uploader_;
  const HolderWatch& watch_;
  std::function<Checkpoint()> sign_checkpoint_;
  Deadline due_;
  Deadline probe_at_;
  Uptime rest_until_;
  Uptime archived_at_;               ///< When the next batch of archived entries may go.
  Seq ripe_ = 0;                     ///< Of this start's log: entries before this go now,
  Seq ripening_ = 0;                 ///< and those before this once a gateway has had its chance.
  std::optional<DeviceId> avoided_;  ///< The first hop of a way that led nowhere.
  std::optional<Checkpoint> checkpoint_;
  std::uint8_t detour_ = 0;
  std::size_t out_ = 0;
  std::size_t window_ = 1;
  Nanos round_trip_ = 0;
  int failures_ = 0;  ///< In a row.
};

}  // namespace meshtime
