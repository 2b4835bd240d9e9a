// Health on its way in. Each advert is answered by a wave that starts at the far end and gathers every
// device's report, so a device sends one packet a round, however many it carries.
#pragma once

#include <functional>
#include <set>

#include "device/net/relay.h"
#include "device/net/reports.h"

namespace meshtime::net {

class HealthWave {
 public:
  static constexpr std::size_t kMaxHeldBytes = 96'000;
  static constexpr std::size_t kMaxSeen = 8192;

  HealthWave(Context& context, Routes& routes, Relay& relay)
      : context_(context), routes_(routes), relay_(relay) {}

  void on_round(const Route& route);
  /// Takes reports to pass on. False if they are out of date, or there is no room.
  bool take(Packet packet);
  /// `own` is asked only when a report is due.
  void run(const std::function<Health()>& own);
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Held {
    Packet packet;
    Counter send_at;
  };

  [[nodiscard]] Counter turn_in(const Route& route) const;
  void plan_report(const Route& route);
  void send(Packet packet);
  void hold(Packet packet, Counter send_at);
  void report(const Route& route, const Health& health);

  Context& context_;
  Routes& routes_;
  Relay& relay_;
  std::vector<Held> held_;
  std::size_t held_bytes_ = 0;
  std::set<std::uint64_t> seen_;  ///< Digests of the reports that have come this round.
  DeviceId report_to_ = 0;
  Counter report_at_ = Counter::never();
  Counter overdue_at_ = Counter::never();
};

}  // namespace meshtime::net
