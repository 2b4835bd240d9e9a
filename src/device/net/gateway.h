// What a device does because the roster makes it a gateway: it calls the mine, and takes what comes back.
#pragma once

#include <list>

#include "device/net/archiver.h"
#include "device/net/missing_list.h"

namespace meshtime::net {

class Gateway {
 public:
  /// `calendar` is what the calendar read when the counter was 0.
  Gateway(Context& context, CalendarTime calendar, std::function<void(Packet)> reply);

  void set_archiving(bool archiving);
  void on_roster() { peers_.refresh(); }
  /// For a packet that names this gateway.
  void on_packet(const Packet& packet);
  /// Returns the gateway that the message is from, if it is sound.
  std::optional<DeviceId> on_cable(ByteView bytes);
  /// Returns the advert of a round that begins now. `own` is this device's health.
  std::optional<Advert> run(const std::function<Health()>& own);

  [[nodiscard]] Counter next_timer() const;
  [[nodiscard]] MineReport report(Counter now) const;
  Archiver& archiver() { return archiver_; }

 private:
  struct Round {
    std::uint64_t number = 0;
    Counter began;
    int depth = 0;
  };

  Advert begin_round();

  Context& context_;
  CalendarTime calendar_;
  Peers peers_;
  MineTable table_;
  MissingList missing_{context_, table_};
  Archiver archiver_;
  std::list<Round> rounds_;  ///< Those whose reports are still fresh, newest last.
  Counter round_at_;
  Counter share_at_;
};

}  // namespace meshtime::net
