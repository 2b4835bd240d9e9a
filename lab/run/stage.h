// Decides each event ahead of its instant, publishes it to the devices, and does what they cannot: kills,
// pauses and bursts.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "lab/run/clients.h"
#include "lab/run/fleet.h"
#include "lab/world/cast.h"
#include "lab/world/director.h"
#include "lab/world/stop_rota.h"

namespace meshtime::lab::processes {

/// Every host decides the scenario's events alike, from the seed. The first host alone decides those that
/// depend on answers, and injects others; these *shared* cues reach the other hosts through `take_shared`.
class Stage {
 public:
  struct Parts {
    Mine* mine = nullptr;
    Board* board = nullptr;
    Logbook* logbook = nullptr;
    Fleet* fleet = nullptr;
    Clients* clients = nullptr;
    StampSchedule* stamps = nullptr;
    const MineFolder* folder = nullptr;
  };

  /// How far a `stop` event has come. Hosts tell each other, since only a device's own knows when it stopped.
  struct Turn {
    std::uint32_t cue = 0;
    std::uint32_t turn = 0;
    Nanos due = 0;
    static void fields(auto& io, auto& v) { io(v.cue, v.turn, v.due); }
  };

  /// `decided` and `shared` are the cues in the logbook of an earlier start.
  Stage(Parts parts, bool first_host, const std::vector<Cue>& decided, std::vector<Cue> shared);

  /// Publishes the past, and leaves the processes as it has left them. Call it before the board opens.
  void catch_up(Nanos now);
  /// Call it often.
  void decide(Nanos now);
  [[nodiscard]] Nanos next_action() const { return actions_.empty() ? kForever : actions_.begin()->first; }
  void act();

  /// Starts an event shortly, from the keys of an `[[event]]` table without `at_s`. Throws BadInput.
  std::uint32_t inject(const std::string& toml);
  /// Ends an injected `cut` or `lie` shortly.
  void end(std::uint32_t number);
  [[nodiscard]] const EventMap& events() const { return events_; }
  [[nodiscard]] const Cue& cue(std::uint32_t number) const { return known_.at(number); }

  [[nodiscard]] const std::vector<Cue>& shared() const { return shared_; }
  void take_shared(const Cue& cue);
  [[nodiscard]] std::vector<Turn> turns() const;
  void take_turn(const Turn& turn);
  /// True shortly before the first host needs every device's answer.
  [[nodiscard]] bool wants_answers(Nanos now) const;

 private:
  [[nodiscard]] Nanos soon() const;
  bool decide_next(Nanos now);
  Cue choose_aside(Cue cue);
  void publish(Cue cue);
  void schedule(const Cue& cue, const Event& event);
  void begin_era(DeviceNumber device, Nanos at);
  void change_keys(const Happening& event, std::vector<DeviceNumber> chosen, Nanos at);
  void follow_rotas(Nanos now);

  Parts parts_;
  const Scenario* scenario_;
  bool first_host_;
  bool open_ = false;
  Nanos joined_ = 0;
  Cast cast_;
  Director director_;
  std::vector<Nanos> decide_at_;
  std::uint32_t next_ = 0;
  std::map<std::uint32_t, Cue> known_;  ///< Published, shared, or logged by an earlier start.
  std::vector<Cue> shared_;
  EventMap events_;
  std::map<std::uint32_t, StopRota> rotas_;  ///< By cue.
  std::multimap<Nanos, std::function<void()>> actions_;
};

}  // namespace meshtime::lab::processes
