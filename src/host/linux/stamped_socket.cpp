#include "host/linux/stamped_socket.h"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "host/os/host_clock.h"

namespace meshtime {
namespace {

constexpr int kDatagramsPerTurn = 32;
constexpr std::size_t kMaxDatagramBytes = 65'536;

/// One call of recvmsg. A timestamp is zero if there was none.
class Received {
 public:
  bool read(int fd, int flags) {
    iovec into{.iov_base = buffer_.data(), .iov_len = buffer_.size()};
    alignas(cmsghdr) std::array<std::uint8_t, 256> control;
    msghdr header{.msg_name = &from.storage,
                  .msg_namelen = sizeof from.storage,
                  .msg_iov = &into,
                  .msg_iovlen = 1,
                  .msg_control = control.data(),
                  .msg_controllen = control.size()};
    const ssize_t count = recvmsg(fd, &header, flags | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (count < 0) return false;
    bytes = ByteView(buffer_).first(static_cast<std::size_t>(count));
    from.size = header.msg_namelen;
    scm_timestamping stamps{};
    for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
      if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPING &&
          item->cmsg_len >= CMSG_LEN(sizeof stamps)) {
        std::memcpy(&stamps, CMSG_DATA(item), sizeof stamps);
      }
    }
    software = to_nanos(stamps.ts[0]);
    hardware = to_nanos(stamps.ts[2]);
    return true;
  }

  ByteView bytes;
  Address from;
  Nanos software = 0;
  Nanos hardware = 0;

 private:
  std::array<std::uint8_t, kMaxDatagramBytes> buffer_;
};

bool ends_with(ByteView whole, ByteView end) {
  return whole.size() >= end.size() && std::equal(end.rbegin(), end.rend(), whole.rbegin());
}

}  // namespace

StampedSocket::StampedSocket(Descriptor socket, ForeignClock& wall, std::optional<ForeignClock> card)
    : socket_(std::move(socket)), wall_(wall), card_(std::move(card)) {
  int flags = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE;
  if (card_) flags |= SOF_TIMESTAMPING_RAW_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE;
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPING, flags);
}

void StampedSocket::receive(const std::function<void(const Datagram&)>& take) {
  Received in;
  int count = 0;
  for (; count < kDatagramsPerTurn; ++count) {
    const RawTime before = raw_now();
    if (!in.read(fd(), 0)) {
      if (errno == EAGAIN) drained_ = before;
      break;
    }
    RawTime arrived = latest_arrival(wall_, in.software);
    if (card_) arrived = std::min(arrived, latest_arrival(*card_, in.hardware));
    if (awaiting_stamp()) collect_departure();
    take({in.bytes, in.from, arrived});
  }
  if (count == 0) collect_departure();
}

RawTime StampedSocket::latest_arrival(ForeignClock& clock, Nanos stamp) const {
  const ClockPair& now = clock.sample();
  if (stamp == 0 || stamp > now.foreign || !steady(clock)) return now.raw.latest;
  const RawTime latest = clock.history().locate(stamp, now).latest;
  // A datagram cannot be much older than the moment when its socket was empty, so such a stamp is wild.
  return latest < drained_ - kSecond ? now.raw.latest : std::min(latest, now.raw.latest);
}

bool StampedSocket::send(ByteView bytes, const Address& to) const {
  return sendto(fd(), bytes.data(), bytes.size(), MSG_DONTWAIT, to.get(), to.size) >= 0;
}

bool StampedSocket::send_stamped(ByteView bytes, const Address& to) {
  awaited_.assign(bytes.begin(), bytes.end());
  Address name = to;
  iovec from{.iov_base = awaited_.data(), .iov_len = awaited_.size()};
  const std::uint32_t wanted = card_ ? SOF_TIMESTAMPING_TX_HARDWARE : SOF_TIMESTAMPING_TX_SOFTWARE;
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof wanted)> control{};
  msghdr header{.msg_name = &name.storage,
                .msg_namelen = name.size,
                .msg_iov = &from,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  cmsghdr* item = CMSG_FIRSTHDR(&header);
  item->cmsg_len = CMSG_LEN(sizeof wanted);
  item->cmsg_level = SOL_SOCKET;
  item->cmsg_type = SO_TIMESTAMPING;
  std::memcpy(CMSG_DATA(item), &wanted, sizeof wanted);

  before_send_ = sending_clock().sample();
  departure_ = raw_now();
  if (sendmsg(fd(), &header, MSG_DONTWAIT) < 0) {
    awaited_.clear();
    return false;
  }
  collect_departure();
  return true;
}

void StampedSocket::collect_departure() {
  Received in;
  // A timestamp comes with a copy of its packet. Matching on that, and not on the kernel's count of packets,
  // means that a failed send cannot shift one datagram's timestamp onto another.
  while (in.read(fd(), MSG_ERRQUEUE)) {
    const Nanos stamp = card_ ? in.hardware : in.software;
    if (!awaiting_stamp() || stamp == 0 || !ends_with(in.bytes, awaited_)) continue;
    awaited_.clear();
    const ClockPair& now = sending_clock().sample();
    const ClockHistory& history = sending_clock().history();
    if (stamp > now.foreign || !history.steady_since(before_send_.raw.earliest)) continue;
    departure_ = std::max(
        {departure_, history.locate(stamp, before_send_).earliest, history.locate(stamp, now).earliest});
  }
}

}  // namespace meshtime
