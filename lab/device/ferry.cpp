#include "lab/device/ferry.h"

#include <sys/socket.h>

#include <algorithm>
#include <bit>

#include "lab/device/udp.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kFullCargo = 16'000;
constexpr std::size_t kLongestDatagram = 65'507;
constexpr int kBufferBytes = 8 << 20;
constexpr int kLandedAtOnce = 128;

// Spans of host time.
/// Frames that nobody waits for gather this long.
constexpr Nanos kGathering = kMillisecond;
constexpr Nanos kLookEvery = 2 * kMillisecond;
/// The devices of one host run no further than this ahead of those of a host that is behind.
constexpr Nanos kHostsApart = 25 * kMillisecond;
/// A host that is cut off, or loses power, holds the others up no longer than this.
constexpr Nanos kLagMemory = 500 * kMillisecond;

}  // namespace

Ferry::Ferry(const Board& board, const Scenario& scenario, Descriptor socket, Service service)
    : board_(&board),
      scenario_(&scenario),
      socket_(std::move(socket)),
      service_(std::move(service)),
      lockstep_(board, scenario),
      shores_(service_.ferries.size()),
      buffer_(kLongestDatagram) {
  ask_for_room(socket_, kBufferBytes);
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    if (board.route(device).host == service_.self) devices_.push_back(device);
  }
}

void Ferry::keep_pace(Nanos now) {
  const Nanos apart = board_->true_span(kHostsApart);
  Nanos slowest = kForever;
  for (const Shore& shore : shores_) {
    if (now - shore.heard < board_->true_span(kLagMemory)) slowest = std::min(slowest, shore.reached);
  }
  if (board_->pace().held_to != slowest + apart) board_->pace().held_to = slowest + apart;
  if (now < next_look_) return;
  next_look_ = now + board_->true_span(kLookEvery);
  const Nanos behind = lockstep_.behind(devices_, now);
  reached_ = behind > apart ? now - behind : kForever;
  board_->pace().is_last = reached_ < slowest;
}

void Ferry::cross(Nanos now) {
  keep_pace(now);
  Consignment consignment;
  for (const DeviceNumber device : devices_) {
    board_->quay(device).take(waiting_);
    for (Reader in(waiting_); !in.rest().empty() && consignment.read(in);) load(consignment, now);
  }
  for (std::size_t host = 0; host < shores_.size(); ++host) {
    const Shore& shore = shores_[host];
    const bool has_news =
        !shore.cargo.view().empty() || (host != service_.self && std::min(reached_, shore.told) != kForever &&
                                        now - shore.sent >= board_->true_span(2 * kLookEvery));
    if (shore.pressing || (has_news && now - shore.sent >= board_->true_span(kGathering)))
      cast_off(host, now);
  }
  for (; !crossings_.empty() && crossings_.front().at <= now; crossings_.pop_front()) {
    const auto& [at, host, datagram] = crossings_.front();
    sendto(socket_.get(), datagram.data(), datagram.size(), 0,
           reinterpret_cast<const sockaddr*>(&service_.ferries[host]), sizeof(sockaddr_in));
  }
}

void Ferry::load(const Consignment& consignment, Nanos now) {
  const auto host_of = [this](const Link& link) { return board_->route(link.to).host; };
  Consignment share{consignment.label, {}, consignment.bytes};
  for (std::vector<Link> left = consignment.links; !left.empty();) {
    const std::size_t host = host_of(left.front());
    const auto there =
        std::partition(left.begin(), left.end(), [&](const Link& link) { return host_of(link) != host; });
    share.links.assign(there, left.end());
    left.erase(there, left.end());
    Shore& shore = shores_[host];
    if (shore.cargo.view().size() + share.bytes.size() > kFullCargo) cast_off(host, now);
    share.write(shore.cargo);
    shore.pressing =
        shore.pressing || share.label.passed || std::ranges::any_of(share.links, [&](const Link& link) {
          return share.label.concern.asks && share.label.concern.is_for(board_->route(link.to).id);
        });
  }
}

void Ferry::cast_off(std::size_t host, Nanos now) {
  Shore& shore = shores_[host];
  Writer datagram;
  datagram.raw(std::bit_cast<std::array<std::uint8_t, sizeof(Manifest)>>(
      Manifest{.from = service_.self, .run = board_->run(), .reached = reached_}));
  datagram.raw(std::exchange(shore.cargo, {}).view());
  crossings_.push_back({now + service_.delay, host, datagram.take()});
  shore.pressing = false;
  shore.sent = now;
  shore.told = reached_;
}

void Ferry::land(Nanos now) {
  for (int left = kLandedAtOnce; left > 0; --left) {
    const ssize_t size = recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0) return;
    land(ByteView(buffer_).first(static_cast<std::size_t>(size)), now);
  }
}

void Ferry::land(ByteView datagram, Nanos now) {
  Reader in(datagram);
  const auto manifest = std::bit_cast<Manifest>(in.array<sizeof(Manifest)>());
  if (!in.ok() || manifest.version != Manifest{}.version || manifest.run != board_->run() ||
      manifest.from >= shores_.size())
    return;
  shores_[manifest.from].heard = now;
  shores_[manifest.from].reached = manifest.reached;
  const auto is_here = [this](const Link& link) {
    return link.to < scenario_->devices() && board_->route(link.to).host == service_.self;
  };
  for (Consignment each; !in.rest().empty() && each.read(in);) {
    const Transmission& sent = each.label.transmission;
    if (sent.sender < scenario_->devices() && sent.channel < scenario_->radio.channels &&
        std::ranges::all_of(each.links, is_here))
      land(each, now);
  }
}

void Ferry::land(const Consignment& consignment, Nanos now) {
  const auto& [sent, serial, concern, passed] = consignment.label;
  std::vector<Signal> signals;
  std::vector<Postbox::Letter> letters;
  for (const Link& link : consignment.links) {
    const bool pressing = concern.is_for(board_->route(link.to).id);
    // A neighbour that is behind may yet send the device something that changes its plan.
    const bool posted =
        passed ||
        (!link.far &&
         (pressing ||
          lockstep_.may_hear(link.to, lockstep_.reachable(link.to, board_->promise(link.to).quiet_until, now),
                             sent)));
    const Signal& signal = signals.emplace_back(
        Signal{sent, link, serial, posted, pressing, posted && pressing && concern.asks});
    if (posted)
      letters.push_back({passed ? Postbox::Kind::passed : Postbox::Kind::frame, signal, consignment.bytes});
  }
  // Nobody waits for a sender on another host, so the bytes must be there before the frame is sensed.
  Postbox::send(socket_.get(), *board_, letters);
  if (passed) return;
  for (const Signal& signal : signals) lockstep_.reach(signal, now);
}

}  // namespace meshtime::lab::processes
