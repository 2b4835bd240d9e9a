#include "host/linux/gateway_service.h"

#include <algorithm>

#include "common/base/error.h"
#include "host/provision/folder.h"

namespace meshtime {
namespace {

/// A gateway that has been silent for this long may have moved.
constexpr Nanos kAddressLasts = 10 * kSecond;

}  // namespace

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

HostTime GatewayService::next_wake() const {
  return port_->device().roster()->version() != roster_version_ ? HostTime{} : std::min(retry_at_, look_at_);
}

void GatewayService::on_wake() {
  if (port_->device().roster()->version() != roster_version_ || retry_at_ <= host_now()) follow_roster();
  if (!writer_) return;
  writer_->look_for_stall();
  look_at_ = host_now() + kRetryPeriod;
}

void GatewayService::follow_roster() {
  const Roster& roster = *port_->device().roster();
  roster_version_ = roster.version();
  retry_at_ = HostTime::never();
  if (writer_) writer_->follow_roster();
  if (!roster.entry(port_->report().device).value_or(RosterEntry{}).gateway) {
    if (config_.stated)
      spdlog::warn("[gateway] has no effect until the roster lists this device as a gateway");
    return;
  }
  if (!writer_)
    writer_ = std::make_unique<ArchiveWriter>(config_.archive, config_.mount_note, *port_, platform_);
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
  if (config_.listen && !socket_) keep_trying(trouble_, &GatewayService::open_cable);
  if (config_.collector_key) keep_trying(collector_trouble_, &GatewayService::renew_collector);
}

void GatewayService::open_cable() {
  Descriptor opened = udp_listener(config_.listen.value());
  set_option(opened, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  socket_ = std::move(opened);
  port_->watch(socket_.get(), [this] { receive(); });
}

void GatewayService::renew_collector() {
  const Roster& roster = port_->roster();
  const auto [device, key] = read_live_key(config_.collector_key.value(), roster);
  if (!roster.entry(device).value_or(RosterEntry{}).collector)
    throw BadInput(fmt::format("{} is not the key of a collector", config_.collector_key.value().string()));
  port_->device().set_collector(device, key, platform_.now());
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
  if (!socket_) return;
  std::erase_if(addresses_, [](const auto& each) { return host_now() - each.second.at > kAddressLasts; });
  const auto known = addresses_.find(message.to);
  for (const Address& peer : config_.peers) {
    // Until it has been heard from, a gateway may be at any address that is not known to be another's.
    const auto is_here = [&](const auto& gateway) { return gateway.second.from == peer; };
    if (known != addresses_.end() ? !is_here(*known)
                                  : std::any_of(addresses_.begin(), addresses_.end(), is_here))
      continue;
    const bool sent =
        sendto(socket_.get(), message.bytes.data(), message.bytes.size(), 0, peer.get(), peer.size) >= 0;
    trouble_.note(sent ? "" : errno_text());
  }
}

void GatewayService::receive() {
  Bytes bytes(kMaxCableBytes);
  Address from{.size = sizeof(sockaddr_storage)};
  const ssize_t size = recvfrom(socket_.get(), bytes.data(), bytes.size(), 0,
                                reinterpret_cast<sockaddr*>(&from.storage), &from.size);
  if (size < 0 || std::find(config_.peers.begin(), config_.peers.end(), from) == config_.peers.end()) return;
  bytes.resize(static_cast<std::size_t>(size));
  if (const auto sender = port_->device().on_cable(bytes, platform_.now()))
    addresses_[*sender] = {from, host_now()};
}

}  // namespace meshtime
