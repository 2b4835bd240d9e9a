// Devices as people know them.
#pragma once

#include <functional>
#include <string>

#include "device/record/entry.h"
#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime::inquiry {

/// With the update that ended it, unless it is the newest.
using VersionVisitor = std::function<void(const Roster&, const std::optional<roster_format::Update>&)>;
/// Visits the roster as it was before each update of that kind, in order, and then the newest.
void for_each_version(const Roster& newest, roster_format::Change change, const VersionVisitor& visit);

/// From numbers and names, past or present, with commas between them. Throws BadInput for one that the roster
/// lacks.
std::vector<DeviceId> parse_devices(std::string_view text, const Roster& roster);

/// The number that the entry's issuer has now. A merge of two branches may have given it another.
DeviceId issuer_now(const Entry& entry, const Roster& newest);
/// Likewise for the device that has this number in an earlier version, or on a merged branch.
DeviceId number_now(DeviceId number, const Roster& then, const Roster& newest);

/// Its name now, marked if the entry was signed under another.
std::string issuer_name(const Entry& entry, const Roster& newest);
/// From `issuer_now` and `issuer_name`.
std::string describe_issuer(DeviceId issuer, const std::string& name);

/// Where the issuers of one number's logs have been. The roster must outlive it.
class Whereabouts {
 public:
  Whereabouts(const Roster& newest, DeviceId device);

  /// Where it made a stamp: by the version of the roster that it signed under, or by a later one that was in
  /// effect by then, though the device had not heard of it. A place from a later version is marked so.
  [[nodiscard]] std::string of(const Entry& entry, const Answer& answer) const;
  /// Not empty if the place turns on the date of a move, and the stamp has no true time to hold against that.
  [[nodiscard]] std::string caution(const Entry& entry, const Answer& answer) const;

 private:
  struct Placing {
    DeviceId device = 0;
    std::uint32_t version = 0;
    TrueTime since;
    bool moved = false;        ///< It says when the device came there, so before then it was elsewhere.
    bool with_a_site = false;  ///< It came with other zones or coordinates, so it tells nothing of before.
    std::string place;
  };

  /// Its issuer's, from versions above the entry's.
  [[nodiscard]] std::vector<Placing> placings_after(const Entry& entry) const;

  const Roster& newest_;
  std::vector<Placing> placings_;
};

/// `answer` is the stamp's, narrowed by any notes.
inline std::string place_of(const Entry& entry, const Answer& answer, const Roster& newest) {
  return Whereabouts(newest, entry.log.device).of(entry, answer);
}

}  // namespace meshtime::inquiry
