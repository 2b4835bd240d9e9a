#include "host/linux/gateway_service.h"

#include <algorithm>

#include "common/base/error.h"
#include "host/provision/folder.h"

namespace meshtime {

GatewayService::GatewayService(const GatewayConfig& config, Platform& platform)
    : config_(config), platform_(platform) {}

GatewayService::~GatewayService() {
  // Nothing can end a thread that waits for a disk, and the device must stop or start again without it.
  if (writer_ && !writer_->stop()) std::ignore = writer_.release();
}

void GatewayService::start(Port& port) {
  port_ = &port;
  follow_roster();
}

bool GatewayService::is_behind() const {
  return port_->known_rosters().edition() != edition_ || port_->device().number() != number_;
}

HostTime GatewayService::next_wake() const {
  if (is_behind()) return {};
  return std::min({retry_at_, look_at_, cable_ ? cable_->next_wake() : HostTime::never()});
}

void GatewayService::on_wake() {
  if (config_.listen && config_.listen->follow_interface() && cable_) {
    cable_->close();
    cable_.reset();
    retry_at_ = {};
  }
  if (is_behind() || retry_at_ <= host_now()) follow_roster();
  if (cable_) cable_->on_wake();
  if (!writer_) return;
  writer_->look_for_stall();
  look_at_ = host_now() + kRetryPeriod;
}

void GatewayService::follow_roster() {
  const Roster& roster = *port_->device().roster();
  edition_ = port_->known_rosters().edition();
  retry_at_ = HostTime::never();
  // The cable speaks for one number, and a merge may have given it another.
  if (std::exchange(number_, port_->device().number()) != port_->device().number() && cable_) {
    cable_->close();
    cable_.reset();
  }
  if (writer_) writer_->follow_roster();
  if (!roster.entry(number_).value_or(RosterEntry{}).gateway) {
    if (config_.stated)
      spdlog::warn("[gateway] has no effect until the roster lists this device as a gateway");
    return;
  }
  if (!writer_) {
    std::optional<inquiry::Retention> keep;
    if (config_.keep_days) keep = {*config_.keep_days, config_.relieved_by};
    writer_ =
        std::make_unique<ArchiveWriter>(config_.archive, config_.note, *port_, platform_, nullptr, keep);
  }
  port_->device().bar_gateways(port_->known_rosters().barred_gateways(), platform_.now());
  look_at_ = host_now() + kRetryPeriod;
  const auto keep_trying = [this](Trouble& trouble, void (GatewayService::*step)()) {
    try {
      (this->*step)();
      trouble.note("");
    } catch (const CounterBroken&) {
      throw;
    } catch (const std::runtime_error& error) {
      trouble.note(error.what());
      retry_at_ = host_now() + kRetryPeriod;
    }
  };
  if (config_.listen && !cable_) keep_trying(trouble_, &GatewayService::open_cable);
  if (config_.collector_key) keep_trying(collector_trouble_, &GatewayService::renew_collector);
}

void GatewayService::open_cable() {
  cable_.emplace(
      config_.listen.value(), config_.peers, config_.folder, *port_, trouble_,
      [this](ByteView bytes) { return port_->device().on_cable(bytes, platform_.now()); },
      [this](ByteView update) -> const Roster& {
        (void)port_->device().offer_roster(update, platform_.now());
        return port_->roster();
      },
      [this](DeviceId guest, const PublicKey& key) {
        port_->device().introduce_gateway(guest, key, platform_.now());
      });
}

void GatewayService::renew_collector() {
  const auto [device, key] = read_collector_key(config_.collector_key.value(), port_->roster());
  const bool has_ended = !port_->known_rosters().admit(key.public_key, &RosterEntry::collector);
  // No roster has the empty key, so the gateway then speaks only for itself.
  port_->device().set_collector(device, has_ended ? KeyPair{} : key, platform_.now());
  if (has_ended) throw BadInput("a later roster has ended it");
}

void GatewayService::report(ipc::Report& report) const {
  trouble_.report(report);
  collector_trouble_.report(report);
  if (writer_ && !writer_->trouble().empty()) report.warnings.push_back(writer_->trouble());
}

void GatewayService::archive(ArchiveBatch batch) {
  if (writer_) writer_->add(std::move(batch));
}

void GatewayService::send(const CableMessage& message) {
  if (cable_) cable_->send(message);
}

}  // namespace meshtime
