// What a device does because the roster makes it a gateway: it calls the mine, and keeps the health that
// comes back.
#pragma once

#include "device/net/gateway/cable_peers.h"
#include "device/net/gateway/missing_list.h"
#include "device/net/health/health_wave.h"

namespace meshtime::net {

class Gateway {
 public:
  explicit Gateway(Context& context);

  void set_archiving(bool archiving);
  /// The archive may have lost something, so every device should ask what it has.
  void on_archive_changed();
  /// One of an earlier start may be going round, with a higher number that hides this start's.
  void on_own_advert(const Advert& advert);
  void on_health(const Packet& packet);
  /// Returns the advert of a round that begins now. `own` is this device's health, and `date` its best guess
  /// at the time, in nanoseconds.
  std::optional<Advert> run(const std::function<Health()>& own, const std::function<Nanos()>& date);
  [[nodiscard]] Deadline next_timer() const { return std::min(round_at_, share_at_); }
  [[nodiscard]] MineReport report(Uptime now) const;

  CablePeers peers;
  MineTable table;
  bool archive_faulty = false;

 private:
  struct Round {
    std::uint64_t number = 0;
    Uptime began;
    Nanos date = 0;  ///< Then,
    Health own;      ///< as was this.
    int depth = 0;
  };

  void hurry_round();
  void tell_at_once();
  void greet_peers();
  Advert begin_round(Nanos date, const Health& own);
  /// Those that began before this gateway had the time.
  void date_rounds(Nanos date, const Health& own);
  [[nodiscard]] std::uint64_t last_number() const;
  /// The earliest that a report of this round can have been made.
  [[nodiscard]] Uptime made_at(const Health& health, const Round& round) const;

  Context& context_;
  MissingList missing_{context_, table};
  std::list<Round> rounds_;         ///< Those whose reports are still fresh, newest last.
  std::uint64_t outdone_ = 0;       ///< The highest number of an earlier start that it has heard.
  std::map<DeviceId, Uptime> met_;  ///< When each gateway that is in touch came to be.
  Uptime cloned_until_;
  bool has_told_of_failure_ = false;
  Uptime round_at_;
  Uptime share_at_;
  Uptime may_tell_at_;
  std::uint8_t side_ = 0;  ///< As its last advert said.
};

}  // namespace meshtime::net
