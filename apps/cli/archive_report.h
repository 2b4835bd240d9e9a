// What the commands on a whole archive say about it in the same words: its span, its verdict and its losses.
#pragma once

#include "inquiry/custody/excerpt.h"
#include "inquiry/judge/audit.h"
#include "inquiry/timeline/timeline.h"
#include "json.h"

namespace meshtime::cli {

using Facts = std::vector<std::pair<std::string, std::string>>;

std::string finding_line(const inquiry::Finding& finding, const Roster& roster);
Json to_json(const inquiry::Finding& finding, const Roster& roster);
/// Warns of each loss, and sums up the blind spots. `quietly` is for JSON that has them in its `missing`.
/// Returns the exit code: no, if there is a loss.
int warn_of_missing(const std::vector<inquiry::Finding>& missing, const Roster& roster, bool quietly);
Json to_json(const std::vector<inquiry::Finding>& findings, const Roster& roster);

/// Its id, label, device, place and time.
std::string describe_event(const inquiry::Event& event);
std::string describe_witnessing(const inquiry::Witnessing& witnessing);
/// Sets `witnesses` and `witnessed_within_ns`.
Json with_witnessing(Json json, const inquiry::Witnessing& witnessing);
/// Its span and its devices.
Facts selection_facts(const inquiry::Selection& selection, const Roster& roster);
/// The root that it was cut from, and whether anybody can have recorded that.
std::string describe_origin(const inquiry::Excerpted& excerpt);
void warn_if_guessable(const inquiry::Excerpted& excerpt);
/// Its authority, and its root or seals with their countersignatures.
Facts custody_facts(const inquiry::Archive& archive);

struct AuditVerdict {
  std::uint64_t faults = 0;
  std::uint64_t cautions = 0;
  std::uint64_t missing_gateways = 0;
  std::uint64_t awaited = 0;       ///< Entries.
  std::uint64_t overdue = 0;       ///< See `count_overdue`.
  bool doubts = false;             ///< The time of some stamp is in doubt.
  std::uint64_t unread_bytes = 0;  ///< Taken on the word of earlier audits.

  void count(const inquiry::Finding& finding);
  [[nodiscard]] bool is_sound() const { return faults + missing_gateways + awaited + unread_bytes == 0; }
  [[nodiscard]] std::string sentence() const;
};

/// How many of the gateways' archives were read, and whether its root knows of signed heads.
std::string describe_reading(const inquiry::Archive& archive, const AuditVerdict& verdict);

/// Audits it, and hands the report to `write` piece by piece, in bounded memory.
AuditVerdict write_audit(const inquiry::Archive& archive, const inquiry::AuditOptions& options, bool json,
                         const std::function<void(const std::string&)>& write);

/// The top of a timeline's page. `name` is what to call the archive.
inquiry::Heading heading_of(const inquiry::Archive& archive, const std::string& name,
                            const inquiry::EventQuery& query, const inquiry::Events& events,
                            const AuditVerdict& verdict);
/// What a timeline leaves out or could not check, other than findings.
std::vector<std::string> reservations(const inquiry::Archive& archive, const inquiry::EventQuery& query,
                                      const inquiry::Events& events);

}  // namespace meshtime::cli
