#include "device/net/windows.h"

namespace meshtime::net {

std::size_t Windows::out_on(Way way) const {
  std::size_t parts = 0;
  for (const auto& [serial, out] : out_) parts += out.way == way ? out.parts : 0;
  return parts / kPartsOfABatch;
}

void Windows::on_sent(const Packet& request, Uptime now, bool is_full, std::size_t parts) {
  if (!is_paced(request.priority)) return;
  const Way way{request.heading.rule, request.priority};
  windows_.try_emplace(way);
  out_.try_emplace(request.serial, Out{way, now, is_full, std::min(parts, kPartsOfABatch)});
}

void Windows::on_ended(std::uint8_t serial, bool crowded, Uptime now) {
  const auto found = out_.find(serial);
  if (found == out_.end()) return;
  const auto [way, sent, is_full, parts] = found->second;
  Window& window = windows_[way];
  const bool was_shut = out_on(way) >= window.width;
  out_.erase(found);
  if (!crowded) {
    window.rest = 0;
    if (was_shut) window.width = std::min(window.width + 1, kWidest);
    return;
  }
  if (is_full && now - sent < kBearableTrip) {
    window.width = std::min(window.width + (was_shut ? 1 : 0), kOfABusySender);
    return;
  }
  // Those that left before it last narrowed say nothing new.
  if (sent < window.narrowed) return;
  window.narrowed = now;
  if (window.width == 1 && was_shut) {
    window.rest = std::min(window.rest + (now - sent),
                           way.second == Priority::bulk ? kLongestRest : kLongestExposedRest);
    window.rests_until = now + window.rest;
  }
  window.width = std::max<std::size_t>(window.width * 2 / 3, 1);
}

Deadline Windows::opens_at(Heading::Rule rule, Priority priority) const {
  Uptime opens;
  for (const auto& [way, window] : windows_) {
    if (way == Way{rule, priority} && out_on(way) >= window.width) return {};
    if (way == Way{rule, priority} || way.second < priority) opens = std::max(opens, window.rests_until);
  }
  return opens;
}

}  // namespace meshtime::net
