// Asks far devices how they are, until all have answered lately or are given up. No I/O.
#pragma once

#include <functional>
#include <set>

#include "host/monitor/ways.h"

namespace meshtime::monitor {

/// An answer counts as old as its question.
inline constexpr Nanos kAnswerLasts = 10 * kSecond;

struct Response {
  enum class Lack : std::uint8_t { no_answer, no_way, rationed };

  std::optional<Checkup> answer;
  Nanos asked_at = 0;           ///< When the question of that answer was made.
  Lack lack = Lack::no_answer;  ///< Why there is no later one.
};
using Roll = std::map<DeviceId, Response>;

/// Devices that are all asked, though only some need answer.
struct Panel {
  std::vector<DeviceId> devices;
  std::size_t needed = 0;

  /// Whether enough have answered a question that was made at `since` or later.
  [[nodiscard]] bool is_met(const Roll& roll, Nanos since) const;
};

std::string_view describe(Response::Lack lack);
/// Puts each answer in place of its device's last report.
void take_answers(MineReport& report, const Roll& roll, Nanos now);

/// It checks every answer itself, so it takes no gateway's word. `now` is on any clock that never stops.
class RollCall {
 public:
  static constexpr int kTries = 8;
  static constexpr Nanos kPatience = 20 * kSecond;

  /// Nobody else may be able to foretell `nonces`. The roster must outlive this.
  RollCall(const MineReport& report, const Roster& roster, DeviceId asker, std::span<const DeviceId> devices,
           bool in_detail, std::function<std::uint64_t()> nonces, Nanos now, std::vector<Panel> panels = {});

  /// Returns the errands that should begin now.
  std::vector<Errand> run(Nanos now);
  void take(const Gathered& gathered, Nanos now);
  [[nodiscard]] bool finished() const { return wanted_.empty() && refreshes_left_ == 0; }
  [[nodiscard]] const Roll& roll() const { return roll_; }

 private:
  struct Sent {
    Nanos at = 0;
    std::vector<DeviceId> asked;
  };

  /// How long a try may go with no news.
  [[nodiscard]] Nanos longest_lull() const;
  void end_try(Nanos now);
  /// Gives up those that are only on panels which can do without them.
  void excuse();
  /// Early answers can grow old while the last is sought.
  void refresh(Nanos now);

  const Roster& roster_;
  Ways ways_;
  bool in_detail_;
  std::function<std::uint64_t()> nonces_;
  KeyPair key_;  ///< Of this call alone.
  Roll roll_;
  std::set<DeviceId> required_;
  std::vector<Panel> panels_;
  int tries_ = 0;
  std::map<DeviceId, int> wanted_;  ///< With the tries that each has missed.
  Nanos wanted_since_;              ///< An earlier question does not count for those.
  Nanos give_up_at_;
  int refreshes_left_ = 2;
  std::map<std::uint64_t, Sent> sent_;  ///< By nonce.
  // Of the present try:
  std::set<DeviceId> awaited_;
  bool rationed_ = false;
  int hops_ = 0;
  Nanos news_at_ = 0;
  Nanos hop_time_ = 0;
};

}  // namespace meshtime::monitor
