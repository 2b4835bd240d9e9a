#include "host/linux/stamped_socket.h"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "host/linux/interfaces.h"
#include "host/linux/packet_count.h"
#include "host/os/host_clock.h"

namespace meshtime {
namespace {

constexpr int kDatagramsPerTurn = 32;
constexpr std::size_t kMaxDatagramBytes = 65'536;

/// Copies the item's value, if it is of this kind.
template <class Value>
bool extract(const cmsghdr* item, int level, int type, Value& value) {
  if (item->cmsg_level != level || item->cmsg_type != type || item->cmsg_len < CMSG_LEN(sizeof value))
    return false;
  std::memcpy(&value, CMSG_DATA(item), sizeof value);
  return true;
}

template <class Value>
bool send_with(int fd, ByteView bytes, Address to, int level, int type, const Value& value) {
  iovec from{.iov_base = const_cast<std::uint8_t*>(bytes.data()), .iov_len = bytes.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof value)> control{};
  msghdr header{.msg_name = &to.storage,
                .msg_namelen = to.size,
                .msg_iov = &from,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  cmsghdr* item = CMSG_FIRSTHDR(&header);
  item->cmsg_len = CMSG_LEN(sizeof value);
  item->cmsg_level = level;
  item->cmsg_type = type;
  std::memcpy(CMSG_DATA(item), &value, sizeof value);
  return sendmsg(fd, &header, MSG_DONTWAIT) >= 0;
}

/// One call of recvmsg. A timestamp is zero if there was none.
class Received {
 public:
  bool read(int fd, int flags) {
    iovec into{.iov_base = buffer_.data(), .iov_len = buffer_.size()};
    alignas(cmsghdr) std::array<std::uint8_t, 512> control;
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
    sock_extended_err report{};
    for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
      extract(item, SOL_SOCKET, SCM_TIMESTAMPING, stamps);
      if (!extract(item, SOL_IP, IP_RECVERR, report)) extract(item, SOL_IPV6, IPV6_RECVERR, report);
      if (in_pktinfo to{}; extract(item, SOL_IP, IP_PKTINFO, to)) asked = to;
      if (in6_pktinfo to{}; extract(item, SOL_IPV6, IPV6_PKTINFO, to)) asked = to;
    }
    taken_at = report.ee_origin == SO_EE_ORIGIN_TIMESTAMPING ? std::optional(report.ee_info) : std::nullopt;
    software = to_nanos(stamps.ts[0]);
    hardware = to_nanos(stamps.ts[2]);
    return true;
  }

  ByteView bytes;
  Address from;
  Nanos software = 0;
  Nanos hardware = 0;
  decltype(Datagram::asked) asked;
  std::optional<std::uint32_t> taken_at;  ///< For a transmit timestamp: SCM_TSTAMP_SCHED or SCM_TSTAMP_SND.

 private:
  std::array<std::uint8_t, kMaxDatagramBytes> buffer_;
};

bool ends_with(ByteView whole, ByteView end) {
  return whole.size() >= end.size() && std::equal(end.rbegin(), end.rend(), whole.rbegin());
}

bool leaves_past_no_hook(int fd) {
  int index = 0;
  socklen_t size = sizeof index;
  return getsockopt(fd, SOL_SOCKET, SO_BINDTOIFINDEX, &index, &size) == 0 && index != 0 &&
         Interfaces::has_no_hooks(index);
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
    if (awaiting_driver_) collect_departure(false);
    take({in.bytes, in.from, arrived, in.asked});
  }
  if (count == 0) collect_departure(false);
}

RawTime StampedSocket::latest_arrival(ForeignClock& clock, Nanos stamp) const {
  const ClockPair& now = clock.sample();
  if (stamp == 0 || stamp > now.foreign || !steady(clock)) return now.raw.latest;
  const RawTime latest = clock.history().locate(stamp).latest;
  // A datagram cannot be much older than the moment when its socket was empty, so such a stamp is wild.
  return latest < drained_ - kSecond ? now.raw.latest : std::min(latest, now.raw.latest);
}

bool StampedSocket::send(ByteView bytes, const Address& to) const {
  return sendto(fd(), bytes.data(), bytes.size(), MSG_DONTWAIT, to.get(), to.size) >= 0;
}

bool StampedSocket::reply(ByteView bytes, const Datagram& request) const {
  if (const auto* to = std::get_if<in_pktinfo>(&request.asked))
    return send_with(fd(), bytes, request.from, SOL_IP, IP_PKTINFO,
                     in_pktinfo{.ipi_spec_dst = to->ipi_spec_dst});
  if (const auto* to = std::get_if<in6_pktinfo>(&request.asked))
    return send_with(fd(), bytes, request.from, SOL_IPV6, IPV6_PKTINFO, *to);
  return send(bytes, request.from);
}

bool StampedSocket::send_stamped(ByteView bytes, const Address& to, bool ask_driver) {
  ask_driver = ask_driver && leaves_past_no_hook(fd());
  int wanted = SOF_TIMESTAMPING_TX_SCHED;
  if (ask_driver) wanted |= card_ ? SOF_TIMESTAMPING_TX_HARDWARE : SOF_TIMESTAMPING_TX_SOFTWARE;
  sent_.assign(bytes.begin(), bytes.end());
  const auto packets = packets_sent(to.storage.ss_family);
  if (card_) card_->sample();
  before_send_ = wall_.sample().raw.latest;
  departure_ = {before_send_, before_send_};
  const bool sent = send_with(fd(), bytes, to, SOL_SOCKET, SO_TIMESTAMPING, wanted);
  // A hook may have come meanwhile.
  awaiting_driver_ = sent && ask_driver && leaves_past_no_hook(fd());
  if (!sent) return false;
  collect_departure(true);
  // A firewall sends its copy within the call, before any timestamp is taken.
  if (!packets || packets_sent(to.storage.ss_family) != *packets + 1) {
    departure_ = {before_send_, before_send_};
    awaiting_driver_ = false;
  }
  return true;
}

RawTime StampedSocket::earliest_departure(ForeignClock& clock, Nanos stamp) const {
  const Nanos now = clock.sample().foreign;
  if (stamp == 0 || stamp > now || !clock.history().steady_since(before_send_)) return before_send_;
  return std::max(before_send_, clock.history().locate(stamp).earliest);
}

void StampedSocket::collect_departure(bool just_sent) {
  // Each layer of a stack of interfaces stamps the packet as it takes it, and only the top one is before
  // every copy. One that comes later might be a lower layer's, whose top stamp found the queue full.
  bool awaiting_top = just_sent;
  Received in;
  while (in.read(fd(), MSG_ERRQUEUE)) {
    // Matching on the copy of the packet, and not on the kernel's count of packets, means that a failed send
    // cannot shift one datagram's timestamp onto another.
    if (!ends_with(in.bytes, sent_)) continue;
    if (in.taken_at == SCM_TSTAMP_SCHED && std::exchange(awaiting_top, false)) {
      departure_.one_driver = departure_.any_copy = earliest_departure(wall_, in.software);
    } else if (in.taken_at == SCM_TSTAMP_SND && std::exchange(awaiting_driver_, false)) {
      departure_.one_driver = std::max(departure_.any_copy, card_ ? earliest_departure(*card_, in.hardware)
                                                                  : earliest_departure(wall_, in.software));
    }
  }
}

}  // namespace meshtime
