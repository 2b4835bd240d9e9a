#include "lab/liar/clone.h"

#include <algorithm>
#include <utility>

namespace meshtime::lab {
namespace {

/// Marks the transmit timestamps that belong to the second copy.
constexpr std::uint32_t kSecondToken = 1U << 30U;

Identity identity_of_second(const LiarSetup& setup) {
  Identity identity = setup.identity;
  if (setup.variant() % 2 == 1) identity.boot ^= setup.seed | 1U;
  identity.on_battery = false;
  return identity;
}

}  // namespace

Clone::Clone(const LiarSetup& setup)
    : setup_(setup), second_(identity_of_second(setup), skewed(setup.now), {}), due_(setup.now) {
  const std::uint64_t audience = setup.variant() / 2 % 3;
  for (std::size_t n = 0; audience > 0 && n < setup.neighbours.size(); ++n)
    deaf_.at(audience == 1 ? n % 2 : 2 * n / setup.neighbours.size()).push_back(setup.neighbours[n]);
}

Counter Clone::skewed(Counter reading) const {
  return std::max(reading + setup_.shift_at(reading), Counter{0});
}

bool Clone::on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) {
  second_.on_frame(frame, skewed(arrived), skewed(now), channel);
  drain(now);
  return true;
}

void Clone::on_outgoing(OutgoingFrame frame, Counter /*now*/) {
  const std::uint32_t token = frame.stamp_token;
  send(std::move(frame), token, deaf_[0]);
}

bool Clone::on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) {
  if ((stamp_token & kSecondToken) == 0) return true;
  second_.on_sent(stamp_token & ~kSecondToken, skewed(sent), frame_bytes);
  return false;
}

bool Clone::on_dropped(std::uint32_t stamp_token, Counter now) {
  if ((stamp_token & kSecondToken) == 0) return true;
  second_.on_dropped(stamp_token & ~kSecondToken, skewed(now));
  drain(now);
  return false;
}

void Clone::on_timer(Counter now) {
  if (skewed(now) >= second_.next_timer()) second_.on_timer(skewed(now));
  drain(now);
}

void Clone::send(OutgoingFrame frame, std::uint32_t stamp_token, const std::vector<DeviceId>& deaf) {
  frame.stamp_token = stamp_token;
  AirFrame& air = frames().emplace_back(AirFrame{std::move(frame)});
  if (!deaf.empty()) air.faces.push_back({deaf, Bytes{0}});
}

void Clone::drain(Counter now) {
  DeviceOutput& output = second_.output();
  while (!output.disk.empty()) {
    for (const DiskRequest& request : std::exchange(output.disk, {}))
      second_.on_disk({request.token, "", std::vector<std::vector<Row>>(request.reads.size())}, skewed(now));
  }
  for (OutgoingFrame& frame : std::exchange(output, {}).frames) {
    const std::uint32_t token = frame.stamp_token == 0 ? 0 : frame.stamp_token | kSecondToken;
    frame.at = frame.at - (skewed(now) - now);
    frame.not_before = frame.not_before - (skewed(now) - now);
    if (frame.not_after != Counter::never()) frame.not_after = frame.not_after - (skewed(now) - now);
    send(std::move(frame), token, deaf_[1]);
  }
  const Counter wanted = second_.next_timer();
  due_ = wanted == Counter::never() ? wanted : now + std::max(wanted - skewed(now), kMicrosecond);
}

}  // namespace meshtime::lab
