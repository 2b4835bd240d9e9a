#include "device/net/packet.h"

namespace meshtime::net {
namespace {

// The first byte: two bits each for the topic and the rule, three for the priority, and this.
constexpr unsigned kHasLength = 128;
// In place of the priority, which then follows with `Packet::later`.
constexpr unsigned kHasLater = 7;
static_assert(kPriorities <= kHasLater);
// Of the byte after a heading, above the lane. An answer is marked by a rule that there is not.
constexpr unsigned kCrowded = 64, kLeavesACopy = 128, kCrowdedAnswer = 3;

}  // namespace

Packet Packet::reply(Topic what, Bytes bytes) const {
  return {.topic = what,
          .priority = std::min(priority, Priority::health),
          .heading = {.ahead = {behind.rbegin(), behind.rend()}},
          .serial = serial,
          .crowded = crowded,
          .body = std::move(bytes)};
}

void write_packet(Writer& out, const Packet& packet, bool last) {
  const Heading& heading = packet.heading;
  const bool request = packet.topic == Packet::Topic::request;
  const unsigned rule = packet.crowded && !request ? kCrowdedAnswer : static_cast<unsigned>(heading.rule);
  const auto priority = static_cast<unsigned>(packet.priority);
  out.byte(static_cast<std::uint8_t>(static_cast<unsigned>(packet.topic) | rule << 2U |
                                     (packet.later.empty() ? priority : kHasLater) << 4U |
                                     (last ? 0 : kHasLength)));
  if (!packet.later.empty()) {
    out.varint(priority);
    out.sized(packet.later);
  }
  if (packet.topic != Packet::Topic::health) out.byte(packet.serial);
  if (heading.rule != Heading::Rule::along) {
    out.varint(heading.rule == Heading::Rule::inward ? heading.gateway : heading.onward);
    out.byte(static_cast<std::uint8_t>(2 * heading.lane.number + (heading.lane.sideways ? 1U : 0U) +
                                       (packet.crowded ? kCrowded : 0) +
                                       (packet.copy_serial ? kLeavesACopy : 0)));
  }
  if (packet.copy_serial) {
    out.byte(*packet.copy_serial);
    out.varint(heading.onward);
  }
  if (request && packet.priority == Priority::exposed)
    out.natural(std::min(packet.age, kOldestAge) / kSecond);
  if (packet.has_warrant()) out.sized(packet.warrant);
  if (heading.rule != Heading::Rule::inward) write_devices(out, heading.ahead);
  if (request) write_devices(out, packet.behind);
  last ? out.raw(packet.body) : out.sized(packet.body);
}

Packet read_packet(Reader& in) {
  const unsigned first = in.byte();
  Packet packet{.topic = static_cast<Packet::Topic>(first & 3U),
                .priority = static_cast<Priority>(first >> 4U & 7U),
                .heading = {.rule = static_cast<Heading::Rule>(first >> 2U & 3U)}};
  Heading& heading = packet.heading;
  if ((first >> 4U & 7U) == kHasLater) {
    packet.priority = static_cast<Priority>(in.varint(kPriorities - 1));
    const ByteView later = in.raw(in.varint(kMaxLaterBytes));
    packet.later.assign(later.begin(), later.end());
  }
  packet.crowded = (first >> 2U & 3U) == kCrowdedAnswer;
  if (packet.crowded) heading.rule = Heading::Rule::along;
  const bool request = packet.topic == Packet::Topic::request;
  const bool health = packet.topic == Packet::Topic::health;
  const Heading::Rule usual = health ? Heading::Rule::inward : Heading::Rule::along;
  if (packet.priority > Priority::bulk || (!request && heading.rule != usual)) in.fail();
  if (!health) packet.serial = in.byte();
  if (heading.rule == Heading::Rule::inward) heading.gateway = read_device(in);
  if (heading.rule == Heading::Rule::away) heading.onward = in.varint(kMaxOnward);
  if (heading.rule != Heading::Rule::along) {
    const unsigned lane = in.byte();
    heading.lane = {static_cast<std::uint8_t>(lane % kCrowded / 2), lane % 2 != 0};
    packet.crowded = (lane & kCrowded) != 0;
    if ((lane & kLeavesACopy) != 0) {
      packet.copy_serial = in.byte();
      heading.onward = in.varint(kMaxOnward);
      if (!request || heading.rule != Heading::Rule::inward) in.fail();
    }
    if (heading.lane.number >= Lane::kCount) in.fail();
  }
  if (request && packet.priority == Priority::exposed)
    packet.age = in.natural(kOldestAge / kSecond) * kSecond;
  if (packet.has_warrant()) {
    const ByteView warrant = in.raw(in.varint(kMaxWarrantBytes));
    packet.warrant.assign(warrant.begin(), warrant.end());
  }
  if (heading.rule != Heading::Rule::inward) heading.ahead = read_devices(in, kMaxPath);
  if (request) packet.behind = read_devices(in, kMaxPath - 1);
  const ByteView body = (first & kHasLength) != 0 ? in.sized() : in.raw(in.rest().size());
  packet.body.assign(body.begin(), body.end());
  return packet;
}

}  // namespace meshtime::net
