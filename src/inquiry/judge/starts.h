// What one device's logs say about each of its starts: whether two ran at once.
#pragma once

#include "inquiry/archive.h"
#include "inquiry/findings.h"
#include "inquiry/judge/counters.h"

namespace meshtime::inquiry {

/// How the finding of an overlap begins, whether it is a fault or a thief's doing.
inline constexpr std::string_view kRanBeside =
    "by its issuer's own signatures, this start ran at the same time as start";

class Starts {
 public:
  Starts(const Archive& archive, DeviceId device, const CounterBook& counters)
      : archive_(archive), device_(device), counters_(counters) {}

  /// Takes each log's entries in order.
  void take(const Entry& entry);
  /// Somebody's signature shows that a log of stamps had this many entries.
  void attest(BootId boot, Seq size);

  /// In place of taking the first entries of a log again: what `seen_of` gave after them.
  void take_again(BootId boot, ByteView seen);
  [[nodiscard]] Bytes seen_of(BootId boot) const;
  void report_overlaps(Rows& volume, const Report& report) const;

 private:
  /// An instant that a start says it had reached, or had not yet passed.
  struct Mark {
    MeshTime time;
    LogId log;
    Seq seq = 0;
    DeviceId issuer = 0;  ///< See `issuer_now`.
  };
  struct Start {
    EraId era;
    std::optional<Mark> running_by;
    std::optional<Mark> running_until;
    Seq entries = 0;
  };

  [[nodiscard]] bool is_settled(BootId boot, Counter reading) const;

  const Archive& archive_;
  DeviceId device_;
  const CounterBook& counters_;
  std::map<BootId, Start> starts_;
};

}  // namespace meshtime::inquiry
