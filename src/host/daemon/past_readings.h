// Lets a daemon that restarts with no reboot answer for readings that were captured before it did.
#pragma once

#include <filesystem>
#include <optional>

#include "common/base/host_clocks.h"
#include "device/evidence/evidence.h"
#include "device/wire/claim.h"
#include "host/os/descriptor.h"

namespace meshtime {

/// Keeps the evidence of the last minutes in shared memory, which outlives the process but not the kernel.
/// Both starts count the same clock, so the next one only has to move that evidence below its own zero.
class PastReadings {
 public:
  /// A moment also has the evidence for this much later, as a page gives captures for some seconds after a
  /// kill.
  static constexpr Nanos kServes = 4 * kSecond;
  /// It has room for one moment in each.
  static constexpr Nanos kGap = kSecond / 4;

  struct Moment {
    BootId boot = 0;
    CounterBase clock;
    std::uint32_t era = 0;
    Counter at;
    std::optional<Interval<MeshTime>> times;  ///< Its clock then, and as it would be `kServes` later.
    std::optional<Nanos> chip_lead;           ///< As `Platform` gives it.
    std::vector<Bytes> parts;                 ///< For `kServes` later.
    std::vector<Bytes> present_parts;         ///< For `at`, if they are others.
  };

  /// A record is of the start that signs it, which is no member of the datum, even if the last one was. So
  /// only an answer can be as tight as it was. Its evidence and counter are then the last start's.
  enum class Use : std::uint8_t { record, answer };

  /// `clock` is the counter's, and must have a name. Throws std::system_error.
  PastReadings(const std::filesystem::path& file, CounterBase clock);

  /// Call as the device renews its evidence, with the answers for now and for `kServes` later. `evidence` is
  /// for the second.
  void keep(const Answer& now, const Answer& later, const Evidence& evidence,
            std::optional<Nanos> chip_lead = {}, const Evidence& present = {});
  /// For a device that has taken its answers back.
  void forget();
  /// The answer for a reading of an earlier start, as one of the start `self`, whose counter reads `now`.
  /// Of another era's, only the bounds on true time are left. There is none if its evidence cannot explain
  /// the `present` answer, or the chip shows a pause since.
  [[nodiscard]] std::optional<std::pair<Answer, Evidence>> recall(BootId boot, Counter reading, Member self,
                                                                  const Roster& roster, Counter now,
                                                                  const Answer& present = {},
                                                                  std::optional<Nanos> chip_lead = {},
                                                                  Use use = Use::record) const;

 private:
  Descriptor file_;
  CounterBase clock_;
  Nanos last_turn_ = -1;  ///< Of the last moment kept, in `kGap` of that clock.
  std::pair<BootId, Counter> last_kept_;
  bool last_had_time_ = false;
  bool last_was_first_ = false;  ///< Of its start, or since the time came or went.
  std::vector<Moment> earlier_;  ///< In order of boot and reading.
};

/// Where a device's are kept. It also removes those of this user's that no daemon has lately written to.
std::filesystem::path past_readings_of(const std::filesystem::path& folder);

}  // namespace meshtime
