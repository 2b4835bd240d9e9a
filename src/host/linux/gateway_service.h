// A gateway's cable on a real host: an archive in a folder, and UDP to the other gateways.
#pragma once

#include "host/gateway/archive_writer.h"
#include "host/linux/cable.h"
#include "host/linux/config.h"
#include "host/linux/service.h"

namespace meshtime {

/// It opens the archive only once the roster makes this device a gateway.
class GatewayService final : public Service {
 public:
  GatewayService(const GatewayConfig& config, Platform& platform);
  ~GatewayService() override;
  GatewayService(const GatewayService&) = delete;
  GatewayService& operator=(const GatewayService&) = delete;

  void start(Port& port) override;
  [[nodiscard]] HostTime next_wake() const override;
  void on_wake() override;
  void report(ipc::Report& report) const override;

  void archive(ArchiveBatch batch);
  void send(const CableMessage& message);

 private:
  [[nodiscard]] bool is_behind() const;
  void follow_roster();
  // These throw std::runtime_error.
  void open_cable();
  void renew_collector();

  GatewayConfig config_;
  Platform& platform_;
  Port* port_ = nullptr;
  std::optional<Cable> cable_;
  HostTime retry_at_ = HostTime::never();
  std::uint64_t edition_ = 0;  ///< Of the rosters that it last looked at.
  DeviceId number_ = 0;
  HostTime look_at_ = HostTime::never();
  std::unique_ptr<ArchiveWriter> writer_;
  Trouble trouble_{"the cable to other gateways"};
  Trouble collector_trouble_{"the collector's key"};
};

}  // namespace meshtime
