#include "lab/device/postbox.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "device/log/cable.h"
#include "lab/device/udp.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kReadAtOnce = 8;
constexpr std::size_t kMostRead = 4096;
constexpr int kCableRoom = 4 << 20;
/// 127.255.0.1: a loopback address with a whole range of ports to itself.
constexpr std::uint32_t kQuietAddress = 0x7FFF'0001;

}  // namespace

Postbox::Postbox(const Board& board, const Scenario& scenario, DeviceNumber device, bool in_lockstep)
    : board_(&board),
      scenario_(&scenario),
      device_(device),
      buffer_(kReadAtOnce *
              (sizeof(Envelope) +
               (scenario.is_gateway(device) ? kMaxCableBytes : scenario.radio.max_frame_bytes))) {
  Route& route = board.route(device);
  socket_ = bind_udp(board.bind_address(), route.fixed ? route.port.load() : 0);
  route.port = port_of(socket_);
  if (scenario.is_gateway(device)) ask_for_room(socket_, kCableRoom);
  if (!in_lockstep) return;
  quiet_socket_ = bind_udp(htonl(kQuietAddress), 0);
  route.quiet_port = port_of(quiet_socket_);
}

void Postbox::send(int socket, const Board& board, std::span<const Letter> letters) {
  struct Datagram {
    Envelope envelope;
    sockaddr_in to;
    std::array<iovec, 2> parts;
  };
  std::vector<Datagram> datagrams;
  datagrams.reserve(letters.size());
  std::vector<mmsghdr> messages;
  messages.reserve(letters.size());
  for (const Letter& letter : letters) {
    const Route& route = board.route(letter.signal.link.to);
    const bool quiet = route.quiet_port != 0 && letter.kind == Kind::frame;
    const std::uint16_t port = quiet ? route.quiet_port : route.port;
    if (port == 0) continue;
    Datagram& datagram = datagrams.emplace_back();
    datagram.envelope = {.run = board.run(), .kind = letter.kind, .signal = letter.signal};
    datagram.to = endpoint(quiet ? htonl(kQuietAddress) : route.address, port);
    datagram.parts = {iovec{&datagram.envelope, sizeof(Envelope)},
                      iovec{const_cast<std::uint8_t*>(letter.bytes.data()), letter.bytes.size()}};
    messages.push_back({.msg_hdr = {.msg_name = &datagram.to,
                                    .msg_namelen = sizeof datagram.to,
                                    .msg_iov = datagram.parts.data(),
                                    .msg_iovlen = datagram.parts.size()}});
  }
  // One that is refused must not hold back the rest.
  for (std::size_t done = 0; done < messages.size();) {
    const int sent = sendmmsg(socket, &messages[done], static_cast<unsigned>(messages.size() - done), 0);
    done += static_cast<std::size_t>(std::max(sent, 1));
  }
}

void Postbox::receive(bool quiet, const std::function<void(const Letter&)>& take) {
  const int socket = quiet && quiet_socket_ ? quiet_socket_.get() : fd();
  const std::size_t room = buffer_.size() / kReadAtOnce;
  std::array<iovec, kReadAtOnce> parts{};
  std::array<mmsghdr, kReadAtOnce> messages{};
  for (std::size_t i = 0; i < kReadAtOnce; ++i) {
    parts[i] = {&buffer_[i * room], room};
    messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  for (std::size_t got = kReadAtOnce, total = 0; got == kReadAtOnce && total < kMostRead; total += got) {
    got = static_cast<std::size_t>(std::max(recvmmsg(socket, messages.data(), kReadAtOnce, 0, nullptr), 0));
    for (std::size_t i = 0; i < got; ++i) {
      const ByteView datagram(&buffer_[i * room], messages[i].msg_len);
      Envelope envelope;
      if (datagram.size() < sizeof envelope) continue;
      std::memcpy(&envelope, datagram.data(), sizeof envelope);
      const Transmission& sent = envelope.signal.transmission;
      if (envelope.version == Envelope{}.version && envelope.run == board_->run() &&
          envelope.signal.link.to == device_ && sent.sender < scenario_->devices() &&
          sent.channel < scenario_->radio.channels) {
        take({envelope.kind, envelope.signal, datagram.subspan(sizeof envelope)});
      }
    }
  }
}

}  // namespace meshtime::lab::processes
