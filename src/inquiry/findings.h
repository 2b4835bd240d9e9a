// What an audit finds.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <tuple>

#include "common/base/time.h"
#include "device/record/ids.h"
#include "device/roster/roster.h"

namespace meshtime::inquiry {

/// Those before `flagged` are faults. Those from `missing_gateway` on only say what the archive cannot know.
/// The rest are cautions: the records that they name still verify.
enum class FindingKind : std::uint8_t {
  damaged,          ///< An entry or stamp that cannot be read, or does not verify.
  gap,              ///< Entries are missing before the end of a log.
  lost_tail,        ///< A receipt, checkpoint or later log shows that the log went on.
  left_out,         ///< Something that the archive's root covers is not here.
  fork,             ///< The issuer signed two entries for one place.
  rewritten,        ///< A link, receipt or checkpoint shows that a place once held something else.
  backdated,        ///< Signed long after the instant that it names.
  postdated,        ///< Neighbours held it before the instant that it names.
  contradicted,     ///< Neighbours signed for another time at its counter reading.
  overlap,          ///< Two starts of one device ran at once.
  flagged,          ///< Its issuer was accused, at the time or just after.
  disowned,         ///< Its issuer was revoked, and no cover holds it, so a thief may have made it.
  disputed,         ///< Receipts contradict it, so the issuer or their holders were faulty.
  accused,          ///< Its issuer was accused, but another neighbour watched it and found no fault.
  unwitnessed,      ///< No neighbour's receipt dates it closely.
  key,              ///< Dated outside its key's term, or a revoked key has signed something against it.
  torn_tail,        ///< Unreadable, after the last entry that anybody vouches for.
  spoilt_copy,      ///< One copy or receipt was damaged, but the entry survives.
  unread,           ///< A source was not read in full. What that may have cost is in the gaps and open tails.
  missing_gateway,  ///< A gateway's archive was not read.
  awaited,          ///< Entries that are known to exist, and may still be on their way.
  missing_disk,     ///< An open tail of a device whose own disk is not here.
  uncovered,        ///< Any other open tail: nothing signed says that the log ended there.
  past_head,  ///< The time after a device stopped, or was read, if nothing suggests that it stamped then.
};
inline constexpr std::size_t kFindingKinds = static_cast<std::size_t>(FindingKind::past_head) + 1;

constexpr bool is_fault(FindingKind kind) { return kind < FindingKind::flagged; }
/// Something that existed is missing or damaged.
constexpr bool is_loss(FindingKind kind) { return kind < FindingKind::fork; }
/// The time of the stamps that it names may be false.
constexpr bool casts_doubt(FindingKind kind) { return !is_loss(kind) && kind <= FindingKind::disputed; }
/// A caution that is shown beside each stamp that it names.
constexpr bool is_remark(FindingKind kind) {
  return kind == FindingKind::accused || kind == FindingKind::unwitnessed;
}
constexpr bool is_blind_spot(FindingKind kind) { return kind >= FindingKind::missing_gateway; }
/// More is known to exist, so the archive is not sound until that is collected.
constexpr bool is_outstanding(FindingKind kind) {
  return is_blind_spot(kind) && kind <= FindingKind::awaited;
}
std::string_view name(FindingKind kind);
/// Ends the detail of entries that are `awaited` from the mine, and not from a retired segment.
inline constexpr std::string_view kStillInTheMine = "; they may still be in the mine";

/// Begins the detail of missing entries, if neighbours held the next within `kLongestCopying` of its time.
/// They were signed before it, so their events cannot be much later.
inline constexpr std::string_view kBeforeAPromptEntry =
    "no source had these entries, which precede one that was witnessed promptly";

/// In place of a log, for a finding about no one device.
inline constexpr LogId kWholeArchive{~DeviceId{0}};
inline constexpr Interval<MeshTime> kAllTime{MeshTime{0}, MeshTime::never()};

struct Finding {
  LogId log;  ///< Only its device is set if the finding is about a whole file.
  Seq first = 0;
  Seq last = 0;
  std::optional<std::size_t> stamp;  ///< Set if it is about one stamp of the entry.
  FindingKind kind = FindingKind::damaged;
  std::string detail;
  /// For what is missing: the time between the entries on either side of it.
  Interval<MeshTime> when = kAllTime;
  /// If the detail names the collector's files, the words to use in its place in what is handed on.
  std::string discreet;

  /// A stamp's id; DEVICE-BOOT-SEQ or DEVICE-BOOT-FIRST..LAST for entries; `device N`; or `the archive`.
  [[nodiscard]] std::string subject() const;
  /// The same with the device's name, if it has one.
  [[nodiscard]] std::string subject(const Roster& roster) const;
  auto kept() { return std::tie(log, first, last, stamp, kind, detail, when, discreet); }
  friend bool operator<(const Finding& a, const Finding& b);
};

/// Whether the findings of the same log that `counts` picks name, between them, every place that `wanted`
/// does.
bool names_every_place(const std::vector<Finding>& findings, const Finding& wanted,
                       const std::function<bool(const Finding&)>& counts);

using Report = std::function<void(Finding)>;

/// Joins findings of one kind and detail on neighbouring entries of a log.
class Runs {
 public:
  explicit Runs(const Report& report) : report_(report) {}
  void add(Finding finding);
  void flush();
  auto kept() { return std::tie(open_); }

 private:
  const Report& report_;
  std::optional<Finding> open_;
};

}  // namespace meshtime::inquiry
