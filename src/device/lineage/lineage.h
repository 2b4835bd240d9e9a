// The record-keeping half of a device: its stamps, its copies of its neighbours', and its journal. No I/O.
#pragma once

#include <functional>
#include <memory>

#include "device/lineage/context.h"

namespace meshtime {

/// What the log asks of its owner, who takes these after each call.
struct LineageOutput {
  std::vector<Bytes> frames;  ///< Of the kind `record`.
  std::vector<DiskRequest> disk;
  std::vector<StampResult> stamps;
};

/// Not thread-safe. `now` is the counter at the call. Disk tokens never have their top bit set.
class Lineage {
 public:
  /// `time` must outlive this.
  Lineage(Identity identity, const TimeSource& time, Counter now, CopyLimits limits = {});
  ~Lineage();
  Lineage(const Lineage&) = delete;
  Lineage& operator=(const Lineage&) = delete;

  /// Requests made before the next `on_timer` share an entry.
  void stamp(const StampRequest& request, Counter now);
  void get(std::uint64_t ticket, const std::string& id, Counter now);
  /// Frees what an archive has acknowledged. Throws NotProven unless a collector in the roster signed it.
  void acknowledge(const Acknowledgement& acknowledgement, Counter now);
  void set_credentials(RosterPtr roster, const KeyPair& key);

  /// Reads the timekeeper's saved state. `done` gets no bytes if there is none, or if it is damaged.
  void load_state(std::function<void(ByteView state)> done, Counter now);
  /// Writes whatever the timekeeper has put out, other than messages, with one sync. `saved` answers a save.
  void keep(KeeperOutput& output, std::function<void(bool durable)> saved, Counter now);

  /// The body is untrusted.
  void on_message(ByteView body, Counter now);
  void on_disk(DiskResult result, Counter now);
  /// The timekeeper has sent a beacon.
  void on_beacon(Counter now);
  void on_timer(Counter now);

  [[nodiscard]] Counter next_timer() const { return next_timer_; }
  LineageOutput& output() { return output_; }
  /// Until this is true the device must give no time: see `withheld`.
  [[nodiscard]] bool head_confirmed() const;
  [[nodiscard]] LogReport report(Counter now) const;

 private:
  struct Parts;

  /// Ends every call: does what has fallen due, and collects the output.
  void finish();

  std::unique_ptr<Parts> parts_;
  LineageOutput output_;
  Counter next_timer_ = Counter::never();
};

}  // namespace meshtime
