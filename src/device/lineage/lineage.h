// The record-keeping half of a device: its stamps, its copies of its neighbours', and its journal. No I/O.
#pragma once

#include <functional>
#include <memory>

#include "device/lineage/context.h"
#include "device/record/disk_reader.h"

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
  /// Frees what a collector has acknowledged, here and at its holders. Throws NotProven unless a collector in
  /// the roster signed it, or if the last erasure failed, and BadInput if the device is too busy.
  void acknowledge(const Acknowledgement& acknowledgement, Counter now);
  /// The entries of an own log before `end` are archived, as the caller has verified. They and their copies
  /// are erased when the space is needed.
  void release(const LogId& log, Seq end, ByteView proof, Counter now);
  /// Own entries that are as safe from a fall as a far copy would make them.
  void spare_far_copy(const LogId& log, Seq first, Seq end, Counter now);
  void delay_far_copies(Counter until);
  /// Of each of the issuer's logs that is held here, the newest first, what is not known to be archived.
  [[nodiscard]] std::vector<LogSpan> copies_of(DeviceId issuer) const;
  void set_credentials(RosterPtr roster, const KeyPair& key);

  /// These three start at the next `on_timer`, so they may be called from within any callback of the log's.
  /// A read sees the rows that have yet to be written, too.
  void read(std::vector<KeyRange> ranges, std::function<void(DiskResult& result)> done, Counter now);
  /// Writes a row when convenient. It is lost if the power fails first.
  void write_lazily(Row row, Counter now);
  /// Takes up to 60,000 bytes to a neighbour's uplink handler, in the background unless `urgent`. `done` gets
  /// its reply, or nothing if it did not answer. Neither the message nor the reply is authenticated.
  void send(DeviceId neighbour, ByteView body, bool urgent,
            std::function<void(std::optional<ByteView> reply)> done, Counter now);
  /// A reply should fit in one frame, less 10 bytes.
  using UplinkHandler = std::function<Bytes(DeviceId from, ByteView body)>;
  void on_uplink(UplinkHandler handler);

  /// Reads the timekeeper's saved state. `done` gets no bytes if there is none, or if it is damaged.
  void load_state(std::function<void(ByteView state)> done, Counter now);
  /// Writes whatever the timekeeper has put out, other than messages, with one sync. `saved` answers a save.
  void keep(KeeperOutput& output, std::function<void(bool durable)> saved, Counter now);
  /// Writes what has been waiting in memory to share a sync.
  void flush(Counter now);

  /// The body is untrusted.
  void on_message(ByteView body, Counter now);
  void on_disk(DiskResult result, Counter now);
  /// Must be called at least once for each beacon, even if it is not due.
  void on_timer(Counter now);

  [[nodiscard]] Counter next_timer() const { return next_timer_; }
  /// The receiver must stay on until then.
  [[nodiscard]] Counter awake_until() const;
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
