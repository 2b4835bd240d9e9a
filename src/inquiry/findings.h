// What an audit finds.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "device/record/ids.h"

namespace meshtime::inquiry {

/// Those before `flagged` are faults. The rest are cautions: the records that they name still verify.
enum class FindingKind : std::uint8_t {
  damaged,      ///< An entry or stamp that cannot be read, or does not verify.
  gap,          ///< Entries are missing before the end of a log.
  lost_tail,    ///< A receipt, checkpoint or later log shows that the log went on.
  fork,         ///< The issuer signed two entries for one place.
  rewritten,    ///< A link, receipt or checkpoint shows that a place once held something else.
  backdated,    ///< Signed long after the instant that it names.
  postdated,    ///< Neighbours held it before the instant that it names.
  flagged,      ///< Its issuer stood accused at the time.
  unwitnessed,  ///< No neighbour's receipt dates it closely.
  disputed,     ///< One receipt contradicts it, so the issuer or that holder was faulty.
  key,          ///< Signed with a key that has since been revoked, or was already retired.
  torn_tail,    ///< Unreadable, after the last entry that anybody vouches for.
  spoilt_copy,  ///< One copy or receipt was damaged, but the entry survives.
};
inline constexpr std::size_t kFindingKinds = 13;

constexpr bool is_fault(FindingKind kind) { return kind < FindingKind::flagged; }
std::string_view name(FindingKind kind);

struct Finding {
  LogId log;  ///< Only its device is set if the finding is about a whole file.
  Seq first = 0;
  Seq last = 0;
  std::optional<std::size_t> stamp;  ///< Set if it is about one stamp of the entry.
  FindingKind kind = FindingKind::damaged;
  std::string detail;

  /// A stamp's id; DEVICE-BOOT-SEQ or DEVICE-BOOT-FIRST..LAST for entries; or `device N`.
  [[nodiscard]] std::string subject() const;
  friend bool operator<(const Finding& a, const Finding& b);
};

using Report = std::function<void(Finding)>;

/// Joins findings of one kind and detail on neighbouring entries of a log.
class Runs {
 public:
  explicit Runs(const Report& report) : report_(report) {}
  void add(Finding finding);
  void flush();

 private:
  const Report& report_;
  std::optional<Finding> open_;
};

}  // namespace meshtime::inquiry
