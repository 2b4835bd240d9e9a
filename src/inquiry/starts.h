// What one device's logs say about each of its starts: whether two ran at once, and which its disk covers.
#pragma once

#include "inquiry/archive.h"
#include "inquiry/counters.h"
#include "inquiry/findings.h"

namespace meshtime::inquiry {

class Starts {
 public:
  /// `own_disk` is what was read from the device's own disk. For `astray`, see `FlagBook::is_astray`.
  Starts(const Archive& archive, DeviceId device, std::vector<LogSpan> own_disk, const CounterBook& counters,
         bool astray);

  /// Takes each log's entries in order.
  void take(const Entry& entry);
  /// Somebody's signature shows that a log of stamps had this many entries.
  void attest(BootId boot, Seq size);

  /// Notes the readings of its starts at which others had links to them.
  void hear(const HeardReadings& readings);

  /// Whether the device's own disk had any of these places of a journal, which others get only in part.
  [[nodiscard]] bool was_on_own_disk(const LogSpan& span) const;

  void report_overlaps(Rows& volume, const Report& report) const;
  /// Reports each log that may have gone on unseen, as the device's own disk was not read after it.
  /// `horizon` is how far the logs of other devices go.
  void report_uncovered(MeshTime horizon, const Report& report) const;

 private:
  /// An instant that a start says it had reached, or had not yet passed.
  struct Mark {
    MeshTime time;
    LogId log;
    Seq seq = 0;
  };
  struct Start {
    EraId era;
    std::optional<Mark> running_by;
    std::optional<Mark> running_until;
    std::optional<Counter> first_stamp;
    std::optional<Counter> last_stamp;
    /// In version 1 a trail is kept only by its author, so it shows that the disk was read.
    std::optional<Counter> last_private_trail;
    std::optional<Seq> on_own_disk;  ///< How many entries of stamps its disk had when it was last read.
    std::optional<MeshTime> last_stamped;
    Seq entries = 0;
    Seq journal_on_own_disk = 0;  ///< Where it ended there,
    Seq journal = 0;              ///< and in the archive.
    std::optional<Counter> last_trail;
    std::optional<Interval<Counter>> heard;
    bool followed = false;  ///< A later start named its head.

    [[nodiscard]] bool outlived_its_disk() const;
    [[nodiscard]] bool covered() const;
  };

  [[nodiscard]] bool is_settled(BootId boot, Counter reading) const;

  const Archive& archive_;
  DeviceId device_;
  const CounterBook& counters_;
  std::vector<LogSpan> own_disk_;
  bool astray_;
  std::map<BootId, Start> starts_;
  std::optional<Answer> last_seen_;  ///< The latest in mesh time.
  std::int64_t trails_since_ = 0;    ///< Of that start, after it.
};

}  // namespace meshtime::inquiry
