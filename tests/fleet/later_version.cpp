// Linked into the daemon, this makes it one of a later version. That adds a field to each frame, beacon and
// packet, and has a new kind of frame and of message. It logs each of those when it first hears one.
#include <spdlog/spdlog.h>

#include <set>

#include "device/mac/frames.h"
#include "device/net/packet.h"
#include "device/node/device.h"
#include "device/wire/beacon.h"
#include "host/linux/udp_radio.h"

namespace meshtime {

// The linker puts the later calls in the place of `UdpRadio::send` and `Device::on_frame`.
void todays_send(UdpRadio* radio, const OutgoingFrame& frame) asm("__real_" SEND_SYMBOL);
void later_send(UdpRadio* radio, const OutgoingFrame& frame) asm("__wrap_" SEND_SYMBOL);
void todays_on_frame(Device* device, ByteView frame, Counter arrived, Counter now,
                     std::uint8_t channel) asm("__real_" HEAR_SYMBOL);
void later_on_frame(Device* device, ByteView frame, Counter arrived, Counter now,
                    std::uint8_t channel) asm("__wrap_" HEAR_SYMBOL);

namespace {

constexpr std::uint8_t kNewFrame = 0x10;
constexpr std::uint8_t kNewExtra = 9;
constexpr std::uint8_t kValue = 42;

void note(const std::string& what) {
  static std::set<std::string> noted;
  if (noted.insert(what).second) spdlog::info("heard {}", what);
}

bool add_to_packets(Parcel& parcel) {
  if (parcel.kind != MessageKind::record) return true;
  Writer out;
  for (Reader in(parcel.body); !in.rest().empty();) {
    net::Packet packet = net::read_packet(in);
    packet.later.push_back(kValue);
    net::write_packet(out, packet, in.rest().empty());
  }
  parcel.body = out.take();
  return true;
}

bool look_at_packets(DeviceId from, MessageKind kind, ByteView body) {
  for (Reader in(body); kind == MessageKind::record && !in.rest().empty();) {
    if (const Bytes later = net::read_packet(in).later; later.size() % 8 == 1 && later.back() == kValue)
      note(fmt::format("a packet's field from device {}.", from));
  }
  return true;
}

}  // namespace

void later_send(UdpRadio* radio, const OutgoingFrame& frame) {
  OutgoingFrame longer = frame;
  longer.bytes = with_preface(Bytes{kValue}, longer.bytes);
  todays_send(radio, longer);
  if (frame.stamp_token != 0) todays_send(radio, {.bytes = {kNewFrame, kValue}});
}

void later_on_frame(Device* device, ByteView frame, Counter arrived, Counter now, std::uint8_t channel) {
  const auto add_to_beacon = [](Beacon& beacon, const Datum* /*followed*/) {
    beacon.extras.push_back({BeaconExtra::Kind{kNewExtra}, {kValue}});
  };
  device->set_taps({add_to_beacon, add_to_packets, look_at_packets});
  const Frame decoded = decode_frame(frame);
  if (std::ranges::equal(frame, Bytes{kNewFrame, kValue})) note("a new kind of frame");
  if (frame.size() > 3 && std::ranges::equal(frame.first(3), with_preface(Bytes{kValue}, {})))
    note("a frame's field");
  if (const auto* piece = std::get_if<PieceFrame>(&decoded); piece != nullptr && piece->kind == kLaterMessage)
    note("a new kind of message");
  todays_on_frame(device, frame, arrived, now, channel);

  static Counter next_message;
  if (const auto* answer = std::get_if<AnswerFrame>(&decoded); answer != nullptr && now >= next_message) {
    next_message = now + kSecond;
    for (const auto to : {std::optional(answer->from), std::optional<DeviceId>()})
      device->inject({.kind = kLaterMessage, .to = to, .body = {8, kValue}}, now);
  }
}

}  // namespace meshtime
