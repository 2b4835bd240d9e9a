// Gets each of the device's entries onto two neighbours' disks: at once if it can, and otherwise later.
#pragma once

#include "device/log/copies/backlog.h"
#include "device/log/copies/holder.h"
#include "device/log/copies/ledger.h"
#include "device/log/exchange/replicator.h"

namespace meshtime {

/// What an entry of one stamp takes on the air, about.
inline constexpr std::size_t kUsualEntryBytes = 220;

/// What became of an attempt to copy an entry.
struct Copied {
  std::vector<Receipt> receipts;
  /// Neighbours that might hold it are heard, but have not signed. Otherwise nobody is left to wait for.
  bool in_doubt = false;
};

/// It asks the two neighbours that are least likely to share an accident with this device, and turns to
/// others while those keep it waiting.
class NearCopies {
 public:
  /// If the air works and only one neighbour is left to ask, that one is waited for this long.
  static constexpr Nanos kMuteAfter = 8 * kSecond;
  /// The rest wait, so that a backlog adds no load to failing air.
  static constexpr std::size_t kMostActive = 4;

  using Settled = std::function<void(const OpenedEntry& open, const Copied& copied)>;

  NearCopies(Context& context, LogStore& store, Replicator& replicator, const net::Surroundings& surroundings,
             const Holder& holder, const Ledger& ledger)
      : context_(context),
        store_(store),
        replicator_(replicator),
        surroundings_(surroundings),
        holder_(holder),
        ledger_(ledger) {}

  /// For an entry that a client waits for. All who wait for one entry share one attempt. `done` is called
  /// once, and never from within this.
  void copy(const StoredEntry& entry, Settled done) { start(entry, {}, Priority::stamps, std::move(done)); }
  /// Entries may be short of copies.
  void wake();
  /// What it has signed for in attempts that are still open must be shown again.
  void on_shrunk(DeviceId neighbour);
  /// Takes a hail or its answer. False for any other message.
  bool on_hail(DeviceId from, ByteView message);
  void run();
  [[nodiscard]] Deadline next_timer() const { return std::min(look_at_, catch_up_at_); }

  [[nodiscard]] const Backlog& backlog() const { return backlog_; }
  /// A vehicle's entries of this start whose holders were each told that another leads, since the last call.
  RangeSet take_unled() { return std::exchange(unled_, {}); }
  [[nodiscard]] Uptime last_receipt_at() const { return last_receipt_at_; }
  /// Those in reach that had no room when they were last asked, unless that was long ago.
  [[nodiscard]] std::vector<DeviceId> full_neighbours() const;

 private:
  /// How a neighbour has lately answered.
  struct Record {
    bool full = false;
    Uptime left_alone_until;
    Uptime alarms_from;  ///< The same for alarms, for which it keeps a reserve.
    int strikes = 0;     ///< Entries in a row that did not wait for it.
    Uptime slow_until;
    Uptime mute_until;
    Uptime no_witness_until;  ///< It has failed to bear out an entry that another did.
    Uptime tight_until;       ///< It has no room to spare for archived entries.
    Nanos tight_for = 0;
    Seq told = 0;             ///< It has heard that this start's entries before this are clear.
    bool disk_fails = false;  ///< That is why it is as good as `full`.
  };
  struct Ask {
    DeviceId holder = 0;
    std::optional<Replicator::Ticket> ticket;  ///< While it is out.
    Uptime at;
    int failures = 0;
    bool leads = false;  ///< A vehicle has told it so.
  };
  struct Flight {
    [[nodiscard]] bool is_led_by(DeviceId holder) const;

    StoredEntry open;  ///< With the receipts that the disk had.
    std::vector<Receipt> receipts;
    Priority priority = Priority::stamps;
    std::vector<Settled> done;
    Uptime started;
    std::vector<Ask> asks;
    std::optional<Uptime> first_ask;
    bool archived = false;    ///< A holder has erased it, and only room to spare is asked for.
    bool air_failed = false;  ///< A neighbour that did sign was slow to.
    Uptime third_until;       ///< One of its two receipts is no witness, so a third is sought.
    bool has_hailed = false;
  };
  using Flights = std::list<Flight>;

  void start(const StoredEntry& open, std::vector<Receipt> receipts, Priority priority, Settled done);
  /// Whether it is an alarm within the ration.
  [[nodiscard]] bool goes_first(const Entry& entry) const;
  [[nodiscard]] std::vector<const RadioPeer*> willing(bool archived, bool is_alarm = false) const;
  /// How long a neighbour is waited for before another is asked too.
  [[nodiscard]] Nanos patience(const Flight& flight) const;
  [[nodiscard]] Nanos wait_for(const Flight& flight, const Ask& asked) const;
  [[nodiscard]] bool is_hurried(const Flight& flight) const;
  /// Until when it is worth listening for a neighbour that has been lost.
  [[nodiscard]] Uptime listen_until(const Flight& flight) const;
  /// A healed cut looks like a cut until the next beacon. A client that cannot wait for that has the device
  /// ask.
  void hail(Flight& flight);
  /// Whether a vehicle that has nobody left to ask should wait for those that it hears.
  bool awaits_a_meeting();
  /// False once the flight has nothing more to wait for.
  bool advance(Flights::iterator flight);
  /// Of asking this neighbour beside those that are hoped for.
  double cost_of(const Flight& flight, const RadioPeer& peer, const std::vector<DeviceId>& hoped);
  /// It grows with the neighbours that have been given less of a backlog that might fill them.
  [[nodiscard]] double cost_of_load(const RadioPeer& holder) const;
  bool is_mute(const Flight& flight, DeviceId holder);
  /// The last of those that are hoped for are `fresh`, and have yet to be asked.
  [[nodiscard]] DeviceId choose_lead(const Flight& flight, std::span<const DeviceId> hoped,
                                     std::span<const DeviceId> fresh) const;
  void ask(Flights::iterator flight, DeviceId holder, DeviceId lead);
  void on_outcome(Flight& flight, DeviceId holder, const Replicator::Outcome& outcome);
  /// A holder whose clock has failed still signs, and is flagged only later.
  void judge_witnesses(Flight& flight);
  void settle(Flights::iterator flight, bool in_doubt);
  /// The entries of a log that are short of copies, and that these neighbours could help.
  [[nodiscard]] RangeSet within_reach(const LogState& state,
                                      const std::vector<const RadioPeer*>& reach) const;
  /// The next entry that holders have erased, and that a neighbour may have room to spare for.
  [[nodiscard]] std::optional<Place> next_archived() const;
  /// The next entry for which a neighbour in reach has a receipt that this disk may lack.
  [[nodiscard]] std::optional<Place> next_unshown() const;
  [[nodiscard]] bool has_unshown(const Place& place, DeviceId neighbour) const;
  void catch_up();
  void catch_up_on(const Place& place);
  void rest();
  Record& record_of(DeviceId neighbour);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const net::Surroundings& surroundings_;
  const Holder& holder_;
  const Ledger& ledger_;
  Backlog backlog_{context_, store_};
  std::map<DeviceId, Record> records_;
  Flights flights_;  ///< Alarms first, then the oldest, and last one in the background.
  Deadline look_at_;
  std::vector<DeviceId> last_holders_;
  RangeSet unled_;
  Nanos round_trip_ = 0;
  Uptime last_receipt_at_;
  // A stamp is issued short only once a neighbour that has come back would have been heard:
  std::size_t peers_ = 0;
  std::size_t most_peers_ = 0;
  Uptime gained_at_;
  Uptime issued_short_at_;
  Deadline unmet_since_;
  Uptime hailed_at_ = kLongAgo;
  Uptime answers_at_;  ///< When it may next answer a hail.
  // Of the pass over entries that are short of copies:
  Place cursor_;
  bool catching_up_ = false;
  Deadline catch_up_at_;
  Nanos rest_ = 0;
};

}  // namespace meshtime
