#include "device/uplink/relay.h"

#include <algorithm>

#include "device/uplink/batch.h"

namespace meshtime::uplink {
namespace {

/// For each packet beyond this in the next relay, a sender rests as long as its last transfer took, up to a
/// limit.
constexpr int kEasyQueue = 2;
constexpr int kLongestPause = 8;
constexpr Nanos kLongestRest = 2 * kSecond;
/// Where receivers sleep, records share a few short windows with votes and stamps, and must leave most to
/// them.
constexpr int kRestsOnBattery = 1;

std::size_t size_of(const Packet& packet) {
  return sizeof(Packet) + packet.body.size() + packet.path.size() * sizeof(DeviceId);
}

}  // namespace

bool Relay::send(Packet packet) {
  const std::size_t index = packet.kind == Packet::Kind::records ? 0 : 1;
  Queue& queue = queues_[index];
  const bool fits =
      queue.packets.empty() || queue.bytes + size_of(packet) <=
                                   (index == 0 ? kMaxQueuedRecords * kUsualBatchBytes : kMaxQueuedOtherBytes);
  if (!fits || !next_step(packet, {})) return false;
  for (auto other = std::next(queue.packets.begin(), queue.busy ? 1 : 0); other != queue.packets.end();
       ++other) {
    if (!merge_reports(*other, packet, context_.transfer_bytes())) continue;
    queue.bytes += packet.body.size();
    return true;
  }
  queue.bytes += size_of(packet);
  queue.packets.push_back(std::move(packet));
  pump(index);
  return true;
}

std::optional<Step> Relay::next_step(const Packet& packet, std::vector<DeviceId> tried) const {
  if (tried.size() >= kMaxTries) return std::nullopt;
  if (packet.kind == Packet::Kind::reply) {
    // Anybody can write a path, so no time is spent on a device that is not there.
    const std::vector<NeighbourReport> heard = context_.state.neighbours(context_.now);
    const bool there =
        !packet.path.empty() && std::any_of(heard.begin(), heard.end(), [&](const NeighbourReport& each) {
          return each.device == packet.path.back();
        });
    return there && tried.size() < 2 ? std::optional(Step{packet.path.back()}) : std::nullopt;
  }
  tried.insert(tried.end(), packet.path.begin(), packet.path.end());
  return routes_.step(packet.gateway, packet.lane, tried);
}

void Relay::pump(std::size_t index) {
  Queue& queue = queues_[index];
  while (!queue.busy && !queue.packets.empty() && context_.now >= queue.resume_at) {
    if (index == 0 && context_.on_battery() && wave_.contains(context_.now)) {
      queue.resume_at = wave_.latest + 1;
      return;
    }
    const std::optional<Step> step = next_step(queue.packets.front(), queue.tried);
    if (!step) {
      pop(queue);
      continue;
    }
    Packet onward = queue.packets.front();
    onward.lane.sideways = step->sideways;
    if (onward.kind == Packet::Kind::reply) {
      onward.path.pop_back();
    } else {
      onward.path.push_back(context_.self());
    }
    queue.tried.push_back(step->to);
    queue.busy = true;
    queue.started = context_.now;
    context_.output.transfers.push_back({index, step->to, encode_packet(onward),
                                         context_.on_battery() && onward.kind == Packet::Kind::health});
  }
}

void Relay::on_transferred(std::uint64_t token, std::optional<std::uint8_t> waiting) {
  const bool taken = waiting.has_value();
  Queue& queue = queues_.at(token);
  if (!std::exchange(queue.busy, false)) return;
  taken ? pop(queue) : routes_.note_failure(queue.tried.back());
  if (token == 0) {
    const int rests = std::clamp(waiting.value_or(0) - kEasyQueue, 0, kLongestPause) +
                      (context_.on_battery() ? kRestsOnBattery : 0);
    queue.resume_at = context_.now + rests * std::min(context_.now - queue.started, kLongestRest);
  }
  pump(token);
}

Counter Relay::next_timer() const {
  return queues_[0].busy || queues_[0].packets.empty() ? Counter::never() : queues_[0].resume_at;
}

void Relay::pop(Queue& queue) {
  queue.bytes -= size_of(queue.packets.front());
  queue.packets.pop_front();
  queue.tried.clear();
}

}  // namespace meshtime::uplink
