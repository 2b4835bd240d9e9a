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
/// Neighbours stop waiting for a device of which they are told nothing, as its host may be down.
constexpr Nanos kTellAgain = 100 * kMillisecond;

/// True time for which a host counts as having a neighbour of the device.
constexpr Nanos kNeighbourMemory = 5 * kSecond;

template <class T>
auto bytes_in(const T& plain) {
  return std::bit_cast<std::array<std::uint8_t, sizeof(T)>>(plain);
}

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
    if (board.route(device).host == service_.self) passengers_.push_back({device});
  }
}

void Ferry::tell_lag(Passenger& passenger, Nanos now) {
  Nanos until = lockstep_.limit_by(passenger.device, now, now) + lockstep_.slack();
  if (until >= now) until = kForever;
  const bool is_stale = until != kForever && now - passenger.told_at > board_->true_span(kTellAgain);
  if (std::exchange(passenger.told, until) == until && !is_stale) return;
  passenger.told_at = now;
  for (const auto& [host, began] : passenger.hosts)
    shores_[host].leashes.raw(bytes_in(Leash{passenger.device, until}));
}

void Ferry::cross(Nanos now) {
  const bool looks = now >= next_look_;
  if (looks) next_look_ = now + board_->true_span(kGathering);
  Consignment consignment;
  for (Passenger& passenger : passengers_) {
    if (looks && !passenger.hosts.empty()) tell_lag(passenger, now);
    board_->quay(passenger.device).take(waiting_);
    for (Reader in(waiting_); !in.rest().empty() && consignment.read(in);) load(passenger, consignment, now);
  }
  for (std::size_t host = 0; host < shores_.size(); ++host) {
    const Shore& shore = shores_[host];
    if (shore.pressing || (looks && !(shore.cargo.view().empty() && shore.leashes.view().empty())))
      cast_off(host, now);
  }
  for (; !crossings_.empty() && crossings_.front().at <= now; crossings_.pop_front()) {
    const auto& [at, host, datagram] = crossings_.front();
    sendto(socket_.get(), datagram.data(), datagram.size(), 0,
           reinterpret_cast<const sockaddr*>(&service_.ferries[host]), sizeof(sockaddr_in));
  }
}

void Ferry::load(Passenger& passenger, const Consignment& consignment, Nanos now) {
  const auto host_of = [this](const Link& link) { return board_->route(link.to).host; };
  std::erase_if(passenger.hosts,
                [&](const auto& each) { return each.second < consignment.label.serial - kNeighbourMemory; });
  Consignment share{consignment.label, {}, consignment.bytes};
  for (std::vector<Link> left = consignment.links; !left.empty();) {
    const std::size_t host = host_of(left.front());
    const auto there =
        std::partition(left.begin(), left.end(), [&](const Link& link) { return host_of(link) != host; });
    share.links.assign(there, left.end());
    left.erase(there, left.end());
    if (host != service_.self && lockstep_.in_force() && !share.label.passed)
      passenger.hosts[host] = share.label.serial;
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
  datagram.raw(bytes_in(Manifest{.from = service_.self, .run = board_->run()}));
  datagram.sized(std::exchange(shore.leashes, {}).view());
  datagram.raw(std::exchange(shore.cargo, {}).view());
  crossings_.push_back({now + service_.delay, host, datagram.take()});
  shore.pressing = false;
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
  for (Reader leashes(in.sized()); leashes.rest().size() >= sizeof(Leash);) {
    const auto [device, until] = std::bit_cast<Leash>(leashes.array<sizeof(Leash)>());
    const auto number = static_cast<DeviceNumber>(device);
    if (device < scenario_->devices() && !board_->route(number).local) lockstep_.promise(number, until, now);
  }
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
