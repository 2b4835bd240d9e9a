// When this device may start its next round of a transfer.
#pragma once

#include "device/lineage/context.h"
#include "device/lineage/transfer.h"

namespace meshtime {

/// It keeps out of the rounds that it overhears, and keeps each kind of transfer within its share of the air.
class TurnTaking {
 public:
  /// The most of the air that one device takes for stamps that clients wait for, and for all else.
  static constexpr double kUrgentShare = 0.4;
  static constexpr double kBackgroundShare = 0.15;

  explicit TurnTaking(Context& context) : context_(context) {}

  void overhear(const PieceItem& piece);
  void overhear(const AnswerItem& answer);
  /// A round of this device's own has taken this much air.
  void spend(Nanos air, bool urgent);
  /// A background transfer has failed this many rounds in a row. All of them wait, as the cause is shared.
  void back_off(int failures);
  [[nodiscard]] Counter free_at(bool urgent) const;
  /// Stamps that have waited for the sweep to pass have the air first. Background transfers wait until then.
  [[nodiscard]] Counter after_head_start() const;

 private:
  void defer(Nanos span);
  /// A client is waiting for somebody nearby.
  void give_way();
  /// The unit of the background's pauses: about one of its rounds.
  [[nodiscard]] Nanos background_round() const;

  Context& context_;
  Counter others_until_;
  Counter urgent_paid_at_;
  Counter background_paid_at_;
  Counter backed_off_until_;
  Counter background_at_;  ///< On crowded air, background transfers wait for a lull.
};

}  // namespace meshtime
