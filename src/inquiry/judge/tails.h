// How far one device's logs are known to be complete. A log is complete up to its issuer's last signed head.
// Unless that closes it, it has an open tail up to the device's next start. See
// journal/archive/signed-heads.md.
#pragma once

#include "device/record/signed_head.h"
#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// Going by the ends of some logs.
struct Activity {
  /// From the first stamp to the last sign that the mine was at work. Absent if none has a time.
  std::optional<Interval<MeshTime>> stamping;
  MeshTime reached;  ///< Some stamp or trail was surely this late.

  auto kept() { return std::tie(stamping, reached); }
};
Activity activity_of(Rows& volume, DeviceId device);

class Tails {
 public:
  struct Start {
    std::optional<Interval<MeshTime>> began;  ///< From before its first entry to its first time.
    MeshTime ran_until;
    MeshTime stamped_until;
    MeshTime signed_until;  ///< The date of its last head that has one,
    Seq dated_at = 0;       ///< and where that is in the journal.
    std::optional<SignedHead> head;
    Seq head_at = 0;
    Counter first_reading = Counter::never();
    Seq entries = 0;
    std::set<BootId> followers;

    auto kept() {
      return std::tie(began, ran_until, stamped_until, signed_until, dated_at, head, head_at, first_reading,
                      entries, followers);
    }
    [[nodiscard]] bool has(SignedHead::Occasion occasion) const {
      return head && head->occasion == occasion && head->size == entries;
    }
  };

  /// `own_disk` is what was read from the device's own disk. For `astray`, see `FlagBook::is_astray`.
  Tails(RosterPtr roster, DeviceId device, std::vector<LogSpan> own_disk, bool astray);

  /// Takes each log's entries in order.
  void take(const Entry& entry);
  /// What the entries so far have shown of a start.
  [[nodiscard]] Start seen_of(BootId boot) const {
    return starts_.contains(boot) ? starts_.at(boot) : Start();
  }
  /// In place of taking the first entries of a log again: what had been seen after them, and the heads that
  /// they follow.
  void take_again(const LogId& log, const Start& seen, const std::vector<Head>& follows);
  /// A trail of version 1 shows that the device's own disk was read, as no other kept one.
  static bool shows_own_disk(const Entry& entry) { return entry.version() == 1 && !trails_in(entry).empty(); }
  auto kept() { return std::tie(has_disk_, starts_); }
  /// Once all are taken, checks the signatures of the last heads. Returns how long they say each log was.
  std::map<BootId, Seq> settle(Rows& volume);
  /// Somebody's signature shows that there was such a start, with at least this many entries of stamps.
  void attest(BootId boot, Seq size);

  /// Whether the device's own disk had any of these places.
  [[nodiscard]] bool was_on_own_disk(const LogSpan& span) const;
  /// How far it had the log.
  [[nodiscard]] Seq end_on_own_disk(const LogId& log) const;

  /// Whether the start is known to have ended with no warning.
  [[nodiscard]] bool was_cut_short(BootId boot) const;

  /// Reports each time in which it may have made stamps that nothing attests.
  void report(const std::optional<Interval<MeshTime>>& stamping, const Report& report) const;

 private:
  /// Returns how late the answer shows it to be. Zero if it has no date.
  MeshTime note(const Answer& answer, Start& start) const;
  /// By when the next start was running.
  [[nodiscard]] MeshTime end_of(const Start& start) const;
  [[nodiscard]] Finding tail_of(BootId boot, const Start& start, MeshTime last_stamp) const;

  RosterPtr roster_;
  DeviceId device_;
  std::vector<LogSpan> own_disk_;
  bool has_disk_ = !own_disk_.empty();
  bool astray_;
  std::map<BootId, Start> starts_;
};

}  // namespace meshtime::inquiry
