// The record-keeping half of a device: its stamps, its copies of others', its journal, and their way through
// the mine to an archive. No I/O.
#pragma once

#include <memory>

#include "device/health/checkup.h"
#include "device/log/cable.h"
#include "device/log/context.h"
#include "device/log/log_report.h"
#include "device/log/requests.h"
#include "device/log/time_source.h"
#include "device/net/join_request.h"
#include "device/record/checkpoint.h"

namespace meshtime {
namespace net {
class Net;
}  // namespace net

/// What the log asks of its owner, who takes these after each call.
struct LogOutput {
  std::vector<DiskRequest> disk;
  std::vector<StampResult> stamps;
  std::vector<ArchiveBatch> archive;
  std::vector<CableMessage> cable;
  std::vector<Bulletin> bulletins;
};

/// Not thread-safe. What comes from other devices is untrusted. Disk tokens never have their top bit set.
class Log {
 public:
  struct Owner {
    const TimeSource& time;
    Air& air;
    /// The device's health, but for what the log knows.
    std::function<Health()> health;
    std::function<std::vector<NeighbourReport>()> neighbours;
    std::function<CalendarTime()> calendar;
    std::function<Checkup::Details()> details;
  };

  /// The owner's parts must outlive this.
  Log(Identity identity, Owner owner, Uptime now, CopyLimits limits = {});
  ~Log();
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  /// Requests made before the next `on_timer` share an entry.
  void stamp(const StampRequest& request, Uptime now);
  /// See `StampIssuer::note_refusal`.
  void note_refusal(Uptime now);
  /// An issuer first has the copies confirmed. `at_once`, it counts none but its own.
  void get(std::uint64_t ticket, const std::string& id, Uptime now, bool at_once = false);
  /// Frees what a collector has acknowledged, here and at its holders. It is refused unless a collector in
  /// the roster signed it, or if the last erasure failed. False if the device is too busy.
  Checked<bool> acknowledge(const Acknowledgement& acknowledgement, Uptime now);
  void set_credentials(RosterPtr roster, const KeyPair& key, Uptime now);

  /// Reads the timekeeper's saved state. `done` waits until the disk can be read. It gets no bytes if there
  /// is none, and one zero byte if that may have been lost.
  void load_state(std::function<void(ByteView state)> done, Uptime now);
  /// Writes whatever the timekeeper has put out, other than messages, with one sync. `saved` answers a save.
  void keep(KeeperOutput& output, std::function<void(bool durable)> saved, Uptime now);
  /// Writes what has been waiting in memory to share a sync, and a signed head. With `closing`, it stamps no
  /// more.
  void flush(Uptime now, bool closing = false);

  /// For the kinds `record` and `uplink`.
  void on_message(DeviceId from, MessageKind kind, ByteView body, Uptime now);
  void on_delivery(const Delivery& delivery, Uptime now);
  void on_room(Uptime now);
  void on_disk(DiskResult result, Uptime now);
  /// Must be called at least once for each beacon, even if it is not due.
  void on_timer(Uptime now);
  [[nodiscard]] Deadline next_timer() const { return next_timer_; }
  LogOutput& output() { return output_; }

  // These matter only on a gateway. See `Device`.
  void set_cable(bool up, Uptime now);
  /// The archive cannot take some devices' records, though it takes the rest.
  void set_archive_faulty(bool faulty);
  void set_collector(DeviceId collector, const KeyPair& key);
  /// Takes on what the driver told the log that this one replaces.
  void inherit(const Log& last, Uptime now);
  void on_archived(std::uint64_t token, const std::optional<LogHolding>& holding, Uptime now);
  void on_archive_changed(Uptime now);
  std::optional<DeviceId> on_cable(ByteView bytes, Uptime now);
  [[nodiscard]] std::optional<MineReport> mine_report(Uptime now) const;

  // See `net::JoinRelay`.
  bool ask_to_admit(std::span<const PublicKey> keys, Uptime now);
  std::vector<JoinRequest> take_join_requests();

  /// For what the network does that has nothing to do with records.
  void use_network(const std::function<void(net::Net&)>& use, Uptime now);
  [[nodiscard]] const net::Net& network() const;

  /// Until this is true the device must give no time: see `withheld`.
  [[nodiscard]] bool head_confirmed() const;
  [[nodiscard]] LogReport report(Uptime now) const;
  /// Whether an entry is the device's own, and is known to be beyond any one fall.
  [[nodiscard]] bool is_clear(const LogId& log, Seq seq) const;
  [[nodiscard]] UplinkReport uplink_report() const;

 private:
  struct Parts;

  Parts& begin(Uptime now);
  /// Ends every call: does what has fallen due, and collects the output.
  void finish();

  LogOutput output_;
  std::unique_ptr<Parts> parts_;
  Deadline next_timer_;
};

}  // namespace meshtime
