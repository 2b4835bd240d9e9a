// What the simulator notes about one device as it runs.
#pragma once

#include <optional>
#include <vector>

#include "common/base/outlook.h"
#include "common/crypto/crypto.h"
#include "device/timekeeper/report.h"
#include "lab/check/rows.h"
#include "lab/world/custody.h"

namespace meshtime::lab {

struct IssuedStamp {
  std::uint64_t ticket = 0;
  Nanos at = 0;
  std::string id;
  Answer answer;
  int copies = 0;
  Digest record{};  ///< The digest of the bytes that the client got.
};

struct FlagChange {
  Nanos at = 0;
  DeviceId accused = 0;
  Verdict verdict = Verdict::bad_clock;
  bool cleared = false;
};

/// Follows a mesh clock for promise 3: the slope of each ray, and any step from one outlook to the next.
class RateWatch {
 public:
  /// `oscillator_ppm` is how much faster than true time the counter runs.
  void see(const Outlook& outlook, Counter now, double oscillator_ppm, check::RateChange when);
  /// The same by the last outlook, as a new one is dear. False, and nothing is noted, unless that outlook
  /// still foresees this answer for a later reading.
  bool see_unchanged(const Answer& ahead, Counter now, double oscillator_ppm, check::RateChange when);
  /// The next outlook need not continue the last: the device restarted, or was faulty.
  void interrupt() { last_.reset(); }

  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] const check::RateChange& furthest() const { return furthest_; }

 private:
  void note(double against_counter, double oscillator_ppm, check::RateChange when);
  void follow(Counter now, double oscillator_ppm, check::RateChange when);

  struct Seen {
    Counter counter;
    MeshTime time;
    Nanos true_ns = 0;
  };
  std::optional<Seen> last_;
  Outlook outlook_;
  std::uint64_t count_ = 0;
  double furthest_ppb_ = -1;
  check::RateChange furthest_;
};

/// The lists are taken away at the end of each epoch.
struct Logbook {
  check::RadioTotals sent;  ///< From `settle_s` on.
  std::uint64_t receptions = 0;
  std::uint64_t collisions = 0;
  std::uint64_t dropped = 0;  ///< Frames that the transmit queue refused.
  RateWatch rates;
  std::vector<IssuedStamp> stamps;
  std::vector<FlagChange> flags;
  std::vector<Custody> custody;
  std::vector<Told> told;
};

}  // namespace meshtime::lab
