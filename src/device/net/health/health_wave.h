// Health on its way in. Each advert is answered by a wave that starts at the far end and gathers every
// device's report, so a device sends one packet a round, however many it carries.
#pragma once

#include <map>
#include <set>

#include "device/net/forwarder.h"

namespace meshtime::net {

/// The body of a packet of health.
struct ReportBundle {
  std::uint8_t round = 0;  ///< The low bits of the round that it answers.
  std::uint8_t depth = 0;  ///< The most hops that any of its reports has to go.
  Bytes reports;           ///< For `read_reports`.

  static ReportBundle decode(ByteView body);
};

class HealthWave {
 public:
  /// The whole reports of 5,000 devices, as at the last relay before a lone gateway.
  static constexpr std::size_t kMaxHeldBytes = 200'000;
  /// So much of what a neighbour brings in a round shares packets with the rest. More goes by itself and
  /// within that neighbour's ration, so a flood displaces only itself.
  static constexpr std::size_t kSharedBytes = 2'000;
  static constexpr std::size_t kMaxSeen = 8192;

  HealthWave(Context& context, Routes& routes, Forwarder& forwarder)
      : context_(context), routes_(routes), forwarder_(forwarder) {}

  void on_round(const Route& route);
  /// Takes reports to pass on, unless they are out of date. When too many are held, the neighbour that
  /// brought most loses some.
  void take(const Packet& packet);
  /// `own` is asked only when a report is due.
  void run(const std::function<Health()>& own);
  [[nodiscard]] Deadline next_timer() const;

 private:
  struct Held {
    DeviceId gateway = 0;
    Lane lane;
    ReportBundle bundle;
    Uptime send_at;
    Forwarder::Cause cause;
  };

  [[nodiscard]] Uptime turn_in(const Route& route) const;
  void plan_report(const Route& route);
  void hold(Held more);
  void shed_excess();
  void send(const Held& held);
  void report(const Route& route, Health health);

  Context& context_;
  Routes& routes_;
  Forwarder& forwarder_;
  std::list<Held> held_;
  std::size_t held_bytes_ = 0;
  std::set<std::uint64_t> seen_;             ///< Digests of the reports that have come this round.
  std::map<DeviceId, std::size_t> brought_;  ///< Their bytes, by neighbour.
  DeviceId report_to_ = 0;
  Deadline report_at_;
  Deadline overdue_at_;
};

}  // namespace meshtime::net
