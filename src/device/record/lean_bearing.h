// A bearing in a third of its size: rounded outward to a grid, and sent as its distance from what its datum
// and its stamp foretell. Its format in a record is unchanged.
#pragma once

#include "device/bounds/windows.h"
#include "device/evidence/part.h"
#include "device/record/bit_coder.h"

namespace meshtime {

/// The part, on a grid that costs an interval of this width a fifth of a percent. Any part but a bearing is
/// returned as it is.
SharedBytes lean_part(const SharedBytes& part, Nanos width, const Roster& roster);

/// Codes the bearings of a log in order, and learns from each what to expect of the next.
class BearingCoder {
 public:
  explicit BearingCoder(const Roster& roster) : roster_(roster) {}

  /// The parts that follow were made for this answer.
  void turn_to(const Answer& answer);
  /// Learns from a part that both ends have.
  void note(ByteView part);
  /// Any part at all; one that is no lean bearing takes its full size. Null if it cannot be read.
  SharedBytes code(BitCoder& coder, const SharedBytes& part);

 private:
  /// What the last ruler showed.
  struct Guess {
    Nanos early = 0;  ///< Its lower edge, less what the stamp's time foretold.
    Nanos width = 0;
    Nanos age = kOneFaultWindow * 7 / 8;
    std::int64_t gain_ppb = 0;  ///< Of group time, on the issuer's counter.
  };

  void code_bearing(BitCoder& coder, BearingPart& part, unsigned grain);
  void code_ruler(BitCoder& coder, BearingPart& part, std::size_t ruler, Guess& guess) const;
  void code_neighbours(BitCoder& coder, Bearing& bearing, Nanos width);
  DeviceId code_device(BitCoder& coder, DeviceId device);

  const Roster& roster_;
  Nanos counter_ = 0;
  Nanos time_ = 0;
  unsigned grain_ = 7;
  std::array<std::shared_ptr<const Datum>, 3> datums_;  ///< These two by role.
  std::array<std::optional<Guess>, 3> guesses_;
  Guess last_;
  std::vector<DeviceId> named_;
};

}  // namespace meshtime
