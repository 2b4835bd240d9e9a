// How much of one of this device's logs each gateway has signed for.
#pragma once

#include "device/uplink/context.h"

namespace meshtime::uplink {

class LogProgress {
 public:
  /// Keeps a verified acknowledgement. One that does not start at 0 must leave no gap that could be filled.
  void add(const Acknowledgement& acknowledgement, const Roster& roster);
  /// The place has been written again, so gateways may have passed over it.
  /// True if any has.
  bool reopen(Seq seq);

  /// Where sending to this gateway should go on from.
  [[nodiscard]] Seq resume(DeviceId gateway) const;
  /// Some gateway says that it has all before this.
  [[nodiscard]] Seq delivered() const;
  /// All before this may be erased.
  [[nodiscard]] Seq settled() const { return proof_.empty() ? 0 : proof_.back().end; }
  [[nodiscard]] const std::vector<Acknowledgement>& proof() const { return proof_; }
  /// What shows a gateway that all before `resume` is safe.
  [[nodiscard]] std::vector<Acknowledgement> credentials(DeviceId gateway) const;

  [[nodiscard]] Bytes encode() const;
  static LogProgress decode(ByteView bytes, const Roster& roster);

 private:
  std::vector<Acknowledgement> latest_;  ///< Of each signer, the longest from 0, and the longest from later.
  std::vector<Acknowledgement> proof_;
};

}  // namespace meshtime::uplink
