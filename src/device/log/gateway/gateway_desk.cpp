#include "device/log/gateway/gateway_desk.h"

namespace meshtime {

void GatewayDesk::follow_roster() {
  if (!context_.is_gateway(context_.self())) archiver_.reset();
  network_.follow_roster();
  if (!network_.gateway) return;
  if (!archiver_)
    archiver_.emplace(context_, network_.gateway->peers, network_.forwarder, network_.lifeline, output_,
                      RadioPartners(context_, replicator_, network_.routes));
  network_.gateway->set_archiving(cable_up_);
  if (collector_) archiver_->set_collector(collector_->first, collector_->second);
}

void GatewayDesk::set_cable(bool up) {
  cable_up_ = up;
  if (!network_.gateway) return;
  network_.gateway->archive_faulty = faulty_;
  network_.gateway->set_archiving(up);
}

void GatewayDesk::set_collector(DeviceId collector, const KeyPair& key) {
  collector_.emplace(collector, key);
  follow_roster();
}

void GatewayDesk::inherit(const GatewayDesk& last) {
  collector_ = last.collector_;
  faulty_ = last.faulty_;
  cable_up_ = last.cable_up_;
  follow_roster();
}

void GatewayDesk::on_request(net::Packet packet) {
  if (archiver_) archiver_->on_request(std::move(packet));
}

std::optional<DeviceId> GatewayDesk::on_cable(ByteView bytes, std::vector<Bulletin>& bulletins) {
  using Topic = net::CablePeers::Topic;
  if (!network_.gateway || !archiver_) return std::nullopt;
  const std::optional<net::CablePeers::Heard> heard = network_.gateway->peers.hear(bytes);
  if (!heard) return std::nullopt;
  if (heard->topic == Topic::knocks) network_.joining.on_cable(heard->from, heard->body);
  if (heard->topic == Topic::health) network_.gateway->table.merge(heard->from, heard->body, heard->delay);
  if (heard->topic == Topic::request) archiver_->on_partner_request(heard->from, heard->body);
  if (heard->topic == Topic::answer) archiver_->on_partner_answer(heard->from, heard->body);
  if (heard->topic == Topic::bulletin)
    bulletins.push_back({heard->from, {heard->body.begin(), heard->body.end()}});
  if (network_.errands) network_.errands->on_cable(heard->from, heard->topic, heard->body);
  return heard->from;
}

void GatewayDesk::on_archived(std::uint64_t token, const std::optional<LogHolding>& holding) {
  if (archiver_) archiver_->on_archived(token, holding);
}

void GatewayDesk::on_archive_changed() {
  refilling_until_ = context_.now + kHealthPeriod * 5 / 2;
  if (network_.gateway) network_.gateway->on_archive_changed();
}

void GatewayDesk::run() {
  if (network_.gateway) network_.gateway->archive_faulty = faulty_;
  if (archiver_) archiver_->run();
}

bool GatewayDesk::is_failing() const {
  return archiver_ && (!cable_up_ || faulty_ || context_.now < refilling_until_ || archiver_->is_behind());
}

std::optional<MineReport> GatewayDesk::report(Uptime now) const {
  if (!network_.gateway || !archiver_) return std::nullopt;
  MineReport report = network_.gateway->report(now);
  report.archived = archiver_->archived();
  return report;
}

}  // namespace meshtime
