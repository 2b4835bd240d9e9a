#include "host/linux/chrony_feed.h"

#include "common/utc/utc.h"
#include "host/linux/feed_gate.h"
#include "host/ntp/packet.h"
#include "host/os/folder.h"

namespace meshtime {
namespace {

/// A sample cannot state its error. These are half the `delay` that packaging/chrony.conf gives each source,
/// so that chrony's own bound holds.
constexpr Nanos kWidestUtc = kMillisecond;
constexpr Nanos kWidestMesh = kSecond;

/// A datagram for chrony's SOCK driver, in the host's own layout.
struct SocketSample {
  timeval taken{};      ///< By the host's clock.
  double offset_s = 0;  ///< The reference less the host's clock.
  int pulse = 0;
  int leap = 0;
  int padding = 0;
  int magic = 0x534F434B;
};

}  // namespace

ChronyFeed::ChronyFeed(ChronyConfig config, Oscillator& oscillator, ForeignClock& wall)
    : config_(std::move(config)), oscillator_(oscillator), wall_(wall) {}

void ChronyFeed::on_wake() {
  next_sample_ = host_now() + kSecond;
  const ClockPair clocks = wall_.sample();
  oscillator_.now();  // Throws if the host has slept.
  const Answer answer = port_->answer(oscillator_.at(clocks.raw.middle()));
  if (!answer.time || !answer.interval) return;
  const Nanos doubt = answer.interval->width() + clocks.raw.width();
  if (doubt > kWidestMesh) return trouble_.note("it gets no samples while the bound is over a second wide");
  const bool utc =
      answer.anchored && doubt <= kWidestUtc && doubt_about({answer.time->ns}, true, port_->roster()).empty();
  const auto& path = utc && config_.utc_socket ? config_.utc_socket : config_.mesh_socket;
  const Nanos posix = posix_from_tai(answer.time->ns);
  if (!path || ntp::near_month_end(posix)) return;

  const SocketSample sample{.taken = {clocks.foreign / kSecond, clocks.foreign % kSecond / kMicrosecond},
                            .offset_s = static_cast<double>(posix - clocks.foreign) / kSecond,
                            .leap = static_cast<int>(ntp::leap_ending_day(posix))};
  try {
    if (send(connect_local(*path, SOCK_DGRAM).get(), &sample, sizeof sample, 0) < 0)
      throw_errno("cannot write to " + path->string());
    trouble_.note("");
  } catch (const std::runtime_error& error) {
    trouble_.note(error.what());
  }
}

}  // namespace meshtime
