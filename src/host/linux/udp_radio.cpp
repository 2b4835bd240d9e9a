#include "host/linux/udp_radio.h"

#include <fmt/core.h>

#include <random>

#include "common/base/text.h"
#include "device/mac/frames.h"

namespace meshtime {
namespace {

constexpr Nanos kStampPatience = 20 * kMillisecond;
constexpr Nanos kNoticePeriod = 5 * kSecond;
constexpr std::string_view kNotice = "meshtime sends from ";
constexpr std::size_t kMaxUnheard = 256;
constexpr Nanos kOtherVersionMemory = 30 * kSecond;

/// The link-local IPv6 group that ends in the IPv4 one. Linux filters no reverse paths in IPv6.
Address spare_group(const Address& group) {
  const std::string text = group.text();
  const std::size_t colon = text.find(':');
  return Address::parse(fmt::format("[ff12::{}]{}", text.substr(0, colon), text.substr(colon)), 0);
}

}  // namespace

UdpRadio::UdpRadio(const RadioConfig& config, const Oscillator& oscillator, ForeignClock& wall)
    : oscillator_(oscillator),
      local_group_(config.group.text().starts_with("224.0.0.")),
      name_(fmt::format("{:08x} ", std::random_device()())) {
  for (const std::string& interface : config.interfaces) {
    links_.emplace_back(UdpLink::Route{config.group, interface, {}, config.hardware_timestamps}, wall);
    links_.emplace_back(UdpLink::Route{spare_group(config.group), interface}, wall, true);
  }
  // The peers' sockets share a port, so first make sure that nothing else has it.
  if (config.listen && !config.listen->lacks_interface()) udp_listener(*config.listen);
  for (const Address& peer : config.peers) links_.emplace_back(UdpLink::Route{peer, "", config.listen}, wall);
}

void UdpRadio::attach(RadioPort& port) {
  port_ = &port;
  for (UdpLink& link : links_) {
    link.start(port, [this, &link] {
      link.receive([&](const Datagram& datagram) { take(datagram, link); });
      if (sending_ && !sending_->first->awaiting_departure()) report_sent();
    });
  }
}

void UdpRadio::take(const Datagram& datagram, UdpLink& link) {
  if (const std::string_view text = as_text(datagram.bytes); link.is_spare() && text.starts_with(kNotice)) {
    const std::string_view said = text.substr(kNotice.size());
    if (said.size() > name_.size() && !said.starts_with(name_))
      take_notice(said.substr(0, name_.size()), said.substr(name_.size(), INET_ADDRSTRLEN), link);
    return;
  }
  std::erase_if(unheard_, [&](const auto& each) { return each.first == datagram.from.host(); });
  if (!is_other_version(datagram.bytes))
    return port_->on_frame(datagram.bytes, oscillator_.at(datagram.arrived), 0);
  ++other_version_frames_;
  if (host_now() < other_version_until_ - kOtherVersionMemory / 2) return;
  other_version_until_ = host_now() + kOtherVersionMemory;
  versions_.note(fmt::format(
      "{} speaks another version of the radio protocol, on the link {}. Upgrade whichever is older",
      datagram.from.text(), link.name()));
}

void UdpRadio::send(const OutgoingFrame& frame) {
  if (frame.stamp_token != 0) return send_stamped(frame);
  for (UdpLink& link : links_) {
    if (link.sends()) link.send(frame.bytes);
  }
}

void UdpRadio::send_stamped(const OutgoingFrame& frame) {
  report_sent();
  tend_links();
  std::vector<UdpLink*> order;
  for (UdpLink& link : links_) {
    if (link.sends()) order.push_back(&link);
  }
  if (order.empty()) return port_->on_sent(frame.stamp_token, oscillator_.at(raw_now()), frame.bytes.size());
  // Only the first copy is tight, so each link takes a turn at being first.
  std::swap(order.front(), order[++turn_ % order.size()]);
  order.front()->send(frame.bytes, true);
  sending_ = {frame.stamp_token, frame.bytes.size(), order.front(),
              order.size() > 1 ? raw_now() : RawTime::never(), host_now() + kStampPatience};
  for (UdpLink* link : std::span(order).subspan(1)) link->send(frame.bytes);
  if (!order.front()->awaiting_departure()) report_sent();
}

void UdpRadio::report_sent() {
  const auto sending = std::exchange(sending_, std::nullopt);
  if (!sending) return;
  const RawTime left =
      std::min(sending->first->departure(interfaces_.may_have_changed()), sending->others_from);
  port_->on_sent(sending->token, oscillator_.at(left), sending->bytes);
}

void UdpRadio::tend_links() {
  const bool changed = interfaces_.take_changes();
  for (UdpLink& link : links_) link.tend(changed);
  silence_.note(
      std::ranges::all_of(links_, &UdpLink::hears_nobody)
          ? "it hears nobody. Check the cable or aerial, the firewall, and that neighbours are running"
          : "");
  if (host_now() > other_version_until_) versions_.note("");
  if (host_now() > dropping_until_) dropping_.note("");
  if (host_now() >= next_notice_) send_notices();
}

// Linux drops IPv4 from an address that it has itself, or has no route back to. From 0.0.0.0 it takes
// only the groups in 224.0.0.0/24. Nothing tells the receiver, so each device says over IPv6 which address to
// expect.
void UdpRadio::send_notices() {
  next_notice_ = host_now() + kNoticePeriod;
  for (std::size_t i = 1; i < links_.size(); ++i) {
    const std::string source = links_[i].is_spare() ? links_[i - 1].source() : "";
    if (!source.empty() && (source != "0.0.0.0" || !local_group_))
      links_[i].send(bytes_of(std::string(kNotice) + name_ + source));
  }
}

void UdpRadio::take_notice(std::string_view name, std::string_view source, UdpLink& spare) {
  if (unheard_.size() >= kMaxUnheard) unheard_.clear();
  if (source.find_first_not_of("0123456789.") != std::string_view::npos ||
      unheard_.emplace(source, name).second)
    return;
  spare.send({});
  dropping_until_ = host_now() + 3 * kNoticePeriod;
  dropping_.note(fmt::format(
      "frames from {} do not arrive, so neighbours are asked to send over IPv6 as well. The cause may be "
      "reverse-path filtering, a firewall, or that this host has that address too",
      source));
}

void UdpRadio::report(ipc::Report& report) const {
  for (const UdpLink& link : links_) link.report(report);
  silence_.report(report);
  versions_.report(report);
  dropping_.report(report);
  report.counters.other_version_frames = other_version_frames_;
}

}  // namespace meshtime
