// Serves a device's logs, and its copies of its neighbours', to the collectors in its roster.
#pragma once

#include <map>

#include "device/node/device.h"
#include "host/daemon/client_server.h"
#include "host/daemon/disk_thread.h"
#include "host/provision/known_rosters.h"

namespace meshtime {

class LogDesk {
 public:
  LogDesk(ClientServer& clients, Device& device, DeviceId self, DiskThread& disk,
          const KnownRosters& rosters);

  void handle(const ReplyTo& to, const ipc::AskChallenge& request, Counter now);
  void handle(const ReplyTo& to, const ipc::ReadLogs& request, Counter now);
  void handle(const ReplyTo& to, const ipc::FreeLogs& request, Counter now);
  /// Takes the result if it is this desk's, and says whether it was.
  bool finish(DiskResult& result);

 private:
  /// Every token of this desk's has this bit, and none of the device's.
  static constexpr std::uint64_t kDiskToken = std::uint64_t{1} << 62U;

  [[nodiscard]] ipc::Challenge challenge(std::uint64_t client) const;
  /// Whether a roster that the device does not go by has ended a key that it takes for that collector's.
  [[nodiscard]] bool is_barred(DeviceId collector) const;
  /// Why the read may not be served; empty if it may.
  [[nodiscard]] std::string objection(const ReplyTo& to, const ipc::ReadLogs& request) const;

  ClientServer& clients_;
  Device& device_;
  DeviceId self_;
  DiskThread& disk_;
  const KnownRosters& rosters_;
  std::array<std::uint64_t, 2> secret_;
  std::map<std::uint64_t, ReplyTo> reading_;
  std::uint64_t last_token_ = kDiskToken;
};

}  // namespace meshtime
