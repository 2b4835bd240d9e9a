#include "device/lineage/router.h"

#include <algorithm>

namespace meshtime {
namespace {

using Holder = HolderTable::Holder;

template <class Eligible>
const Holder* furthest(const HolderTable& holders, HolderTable::Surroundings behind, std::uint8_t detour,
                       Eligible eligible) {
  const Holder* best = nullptr;
  double least = 0;
  for (const Holder* holder : holders.in_reach()) {
    if (!holder->hears || !eligible(*holder)) continue;
    const auto chance = static_cast<double>(detour == 0 ? 0 : mix(holder->device * 256ULL + detour) % 5);
    const double cost =
        holders.cost(*holder, behind) + holders.cost(*holder, HolderTable::kAllRound) / 2 + chance;
    if (best != nullptr && cost >= least) continue;
    best = holder;
    least = cost;
  }
  return best;
}

}  // namespace

const Holder* Router::first_hop(HolderTable::Surroundings others, std::uint8_t detour) const {
  return furthest(holders_, others, detour, [](const Holder& holder) { return holder.beyond > 0; });
}

const Holder* Router::next_hop(const Packet& packet) const {
  const Holder* last = holders_.find(packet.path[packet.path.size() - 2]);
  const auto is_new_ground = [&](const Holder& holder) {
    return std::none_of(packet.path.begin(), packet.path.end() - 1, [&](DeviceId earlier) {
      return holder.device == earlier ||
             (holder.hears && std::count(holder.hears->begin(), holder.hears->end(), earlier) > 0);
    });
  };
  return furthest(holders_, last == nullptr ? HolderTable::kAllRound : last->shared, packet.detour,
                  is_new_ground);
}

/// A relay could make a short way look long by adding names to it. But then some sound device on the path
/// finds a neighbour of its own several places off. Two places are allowed, as links at the edge of range
/// come and go.
bool Router::is_padded(const Packet& packet, std::size_t here) const {
  if (context_.is_vehicle(context_.self())) return false;
  const std::vector<const Holder*> reach = holders_.in_reach();
  for (std::size_t place = 0; place < packet.path.size(); ++place) {
    const DeviceId device = packet.path[place];
    const bool near = device == context_.self() || std::ranges::count(reach, device, &Holder::device) > 0;
    if (near && !context_.is_vehicle(device) && std::max(place, here) - std::min(place, here) > 2)
      return true;
  }
  return false;
}

void Router::request(const Heading& heading, ByteView request, Nanos patience, Replied done) {
  while (waiting_.contains(++last_id_)) {
  }
  waiting_[last_id_] = {context_.now + patience, std::move(done)};
  Packet packet{false, last_id_, heading.route, heading.onward, heading.detour, request};
  packet.path.insert(packet.path.begin(), context_.self());
  if (packet.path.size() > 1) forward(packet, packet.path[1]);
}

/// An empty reply from here, so that the origin need not wait out its patience.
std::optional<Router::Packet> Router::failure_of(const Packet& packet) const {
  if (packet.is_reply) return std::nullopt;
  const auto here = std::find(packet.path.rbegin(), packet.path.rend(), context_.self());
  return Packet{.is_reply = true, .id = packet.id, .path = {here, packet.path.rend()}};
}

void Router::forward(const Packet& packet, DeviceId to) {
  const std::size_t size = packet.body.size();
  if (relayed_ == kMaxRelayed || relayed_bytes_ + size > kMaxRelayedBytes) return;
  Writer out = start_message(TransferTopic::routed);
  out.varint(2 * packet.onward + (packet.is_reply ? 1 : 0));
  out.word(packet.id);
  out.byte(packet.detour);
  write_devices(out, packet.path);
  out.raw(packet.body);
  ++relayed_;
  relayed_bytes_ += size;
  transfers_.send(to, out.take(), [this, size, failure = failure_of(packet)](std::optional<ByteView> reply) {
    --relayed_;
    relayed_bytes_ -= size;
    if (reply || !failure) return;
    if (failure->path.size() == 1) return deliver(*failure);
    forward(*failure, failure->path[1]);
  });
}

void Router::on_message(ByteView message) {
  Reader in(message);
  const std::size_t state = in.varint(2 * kMaxOnward);
  Packet packet{state % 2 == 1, in.word<std::uint16_t>(), {}, state / 2, in.byte()};
  packet.path = read_devices(in, kMaxHops + 1);
  packet.body = in.rest();
  // The last place that names this device, so that no path can send a packet round in a circle.
  const auto here = std::find(packet.path.rbegin(), packet.path.rend(), context_.self());
  if (!in.ok() || here == packet.path.rend() || !context_.is_peer(packet.path[0])) return;
  if (is_padded(packet, static_cast<std::size_t>(packet.path.rend() - here) - 1)) return;
  if (here != packet.path.rbegin()) return forward(packet, *std::prev(here));
  if (packet.path.size() < 2) return;
  const Holder* next = packet.onward > 0 && packet.path.size() <= kMaxHops ? next_hop(packet) : nullptr;
  if (next == nullptr) {
    // It would be taken for the end of the tunnel.
    const auto failure =
        packet.onward > 0 && !holders_.knows_surroundings() ? failure_of(packet) : std::nullopt;
    return failure ? forward(*failure, failure->path[1]) : deliver(packet);
  }
  packet.onward -= std::min(packet.onward, holders_.distance(*next));
  packet.path.push_back(next->device);
  forward(packet, next->device);
}

void Router::deliver(const Packet& packet) {
  const std::vector<DeviceId> back(packet.path.rbegin(), packet.path.rend());
  if (!packet.is_reply) {
    return handler_(packet.path, packet.onward, packet.body,
                    [this, back, id = packet.id](const Bytes& reply) {
                      forward({.is_reply = true, .id = id, .path = back, .body = reply}, back[1]);
                    });
  }
  if (auto waiting = waiting_.extract(packet.id))
    waiting.mapped().done({back.begin() + 1, back.end()}, packet.body);
}

void Router::on_timer() {
  const auto overdue = [&](const auto& one) { return one.second.until <= context_.now; };
  for (auto late = std::find_if(waiting_.begin(), waiting_.end(), overdue); late != waiting_.end();
       late = std::find_if(waiting_.begin(), waiting_.end(), overdue)) {
    waiting_.extract(late).mapped().done({}, {});
  }
}

Counter Router::next_timer() const {
  Counter next = Counter::never();
  for (const auto& [id, waiting] : waiting_) next = std::min(next, waiting.until);
  return next;
}

}  // namespace meshtime
