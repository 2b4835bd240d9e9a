// How the alarms of one log are faring at each gateway.
#pragma once

#include "device/log/copies/archives.h"

namespace meshtime {

/// Alarms wait for no failure: once a turn has passed in silence they go again, by the next way. The gateways
/// in reach take turns. One that a call has found, or whose archive has failed, is tried beside them, so that
/// a false one delays nothing. What does not fit a batch follows as soon as its gateway answers.
class AlarmTurns {
 public:
  /// To a gateway that answers. An alarm that has yet to be offered goes whatever is out.
  static constexpr std::size_t kBatchesOut = 4;

  enum class Way : std::uint8_t { in_turn, by_lifeline, only_to_show };
  struct Turn {
    const net::Route* route = nullptr;
    Way way = Way::in_turn;
    RangeSet places;
    Seq from = 0;  ///< Those before this have been tried in vain, and must not keep the rest from a try.
  };
  /// Names a batch.
  struct Ticket {
    DeviceId gateway = 0;
    std::uint64_t number = 0;
  };

  /// Ends the turns and rests that are over. Returns when the next is.
  Deadline review(const LogState& state, Uptime now);
  /// See `got_out_since`.
  void note_stranded(const LogState& state, const Archives& archives, Uptime now);
  /// All but these may go again at once.
  void wait_only_for(const RangeSet& places);
  /// Every gateway in reach that can archive them has.
  void on_all_taken();
  /// Absent if none of the places can go now.
  [[nodiscard]] std::optional<Turn> next(const LogState& state, const RangeSet& places,
                                         const Archives& archives) const;
  /// A batch is being read from the turn's places. If silence follows it, they rest until `again_at`.
  void on_begun(const Ticket& ticket, const Turn& turn, Uptime again_at);
  /// It has taken these, and left.
  void on_sent(const Ticket& ticket, const RangeSet& places, const LogState& state, Uptime now, Nanos wait);
  void on_ended(const Ticket& ticket, const Archives::Result& result, Uptime now);

  [[nodiscard]] std::size_t batches_out(DeviceId gateway) const { return at(gateway).batches.size(); }
  /// How many turns the gateway has let pass in all.
  [[nodiscard]] unsigned missed_by(DeviceId gateway) const { return at(gateway).missed; }
  /// Whether it has let two turns pass since it last answered, the later while another gateway had the alarm.
  /// Silence before that may have been a cut that kept the device from both.
  [[nodiscard]] bool is_silent_on(DeviceId gateway, Seq alarm) const {
    return at(gateway).silences > 1 && at(gateway).elsewhere.contains(alarm);
  }
  /// The alarms that had found no way out, and reached their first gateway no earlier than this. The ways to
  /// others may have opened too, and not be known yet.
  [[nodiscard]] RangeSet got_out_since(Uptime then) const {
    return got_out_at_ < then ? RangeSet() : got_out_;
  }
  /// Whether the gateways that are known will not do, so that another should be sought.
  [[nodiscard]] bool have_failed(const Archives& archives) const;

 private:
  struct Batch {
    std::uint64_t number = 0;
    RangeSet places;
    Uptime again_at;
    Uptime sent_at;
    Deadline answer_by;  ///< Unset while it is being read.
    RangeSet archived;   ///< The alarms that some gateway had when it left.
  };
  struct Gateway {
    Way way = Way::in_turn;
    std::vector<Batch> batches;
    RangeSet behind;  ///< These did not fit, and wait for an answer.
    Seq from = 0;
    RangeSet resting;
    Deadline rests_until;
    unsigned missed = 0;
    unsigned silences = 0;  ///< The turns that it has missed since it last answered.
    Uptime missed_at;       ///< The last of those.
    Uptime answered_at = kLongAgo;
    RangeSet elsewhere;  ///< The `archived` of the last of those.
    RangeSet shown;
    std::uint16_t edition = 0;  ///< Its own at that time. On a full disk, a restart loses what was shown.

    /// The places in its present turn.
    [[nodiscard]] RangeSet taken_up() const;
    void rest(const RangeSet& places, Uptime until);
    void miss(const Batch& batch, Uptime now);
  };

  [[nodiscard]] const Gateway& at(DeviceId gateway) const;
  /// Null if its turn is over.
  Batch* find(const Ticket& ticket);
  [[nodiscard]] std::optional<Turn> turn_at(const net::Route* route, Way way, const LogState& state,
                                            const RangeSet& places) const;

  std::map<DeviceId, Gateway> gateways_;
  RangeSet stranded_;
  RangeSet got_out_;
  Uptime got_out_at_ = kLongAgo;
};

}  // namespace meshtime
