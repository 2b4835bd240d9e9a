#include "host/ntp/packet.h"

#include <chrono>

#include "common/base/codec.h"
#include "common/utc/utc.h"

namespace meshtime::ntp {
namespace {

constexpr std::int64_t kSecondsFrom1900To1970 = 2'208'988'800;
constexpr Nanos kDay = 86'400 * kSecond;

Leap leap_before(Nanos midnight) {
  const Nanos added = tai_from_posix(midnight) - tai_from_posix(midnight - 1) - 1;
  return added == 0 ? Leap::none : added > 0 ? Leap::insert : Leap::remove;
}

}  // namespace

Bytes encode(const Packet& packet) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(static_cast<int>(packet.leap) << 6 | packet.version << 3 | packet.mode));
  out.byte(packet.stratum);
  out.byte(packet.poll);
  out.byte(static_cast<std::uint8_t>(packet.precision));
  for (const std::uint32_t word : {packet.root_delay, packet.root_dispersion, packet.reference_id})
    out.word(word);
  for (const std::uint64_t word : {packet.reference, packet.origin, packet.receive, packet.transmit})
    out.word(word);
  return out.take();
}

std::optional<Packet> decode(ByteView bytes) {
  Reader in(bytes);
  const std::uint8_t first = in.byte();
  const Packet packet{.leap = static_cast<Leap>(first >> 6U),
                      .version = static_cast<std::uint8_t>(first >> 3U & 7U),
                      .mode = static_cast<std::uint8_t>(first & 7U),
                      .stratum = in.byte(),
                      .poll = in.byte(),
                      .precision = static_cast<std::int8_t>(in.byte()),
                      .root_delay = in.word<std::uint32_t>(),
                      .root_dispersion = in.word<std::uint32_t>(),
                      .reference_id = in.word<std::uint32_t>(),
                      .reference = in.word<std::uint64_t>(),
                      .origin = in.word<std::uint64_t>(),
                      .receive = in.word<std::uint64_t>(),
                      .transmit = in.word<std::uint64_t>()};
  if (!in.ok() || packet.version < 1 || packet.version > 4) return std::nullopt;
  return packet;
}

std::uint64_t timestamp_from_posix(Nanos posix_ns) {
  const std::int64_t seconds = divide_down(posix_ns, kSecond);
  const auto fraction = static_cast<std::uint64_t>(((posix_ns - seconds * kSecond) << 32U) / kSecond);
  return static_cast<std::uint64_t>(seconds + kSecondsFrom1900To1970) << 32U | fraction;
}

Nanos posix_from_timestamp(std::uint64_t timestamp, Nanos near_posix_ns) {
  const auto later_s =
      static_cast<std::int32_t>((timestamp >> 32U) - (timestamp_from_posix(near_posix_ns) >> 32U));
  return (divide_down(near_posix_ns, kSecond) + later_s) * kSecond +
         (static_cast<Nanos>(timestamp & 0xFFFF'FFFFU) * kSecond >> 32U);
}

Nanos end_of_month(Nanos posix_ns) {
  const std::chrono::year_month_day date{
      std::chrono::sys_days{std::chrono::days{divide_down(posix_ns, kDay)}}};
  const std::chrono::sys_days last{date.year() / date.month() / std::chrono::last};
  return (last.time_since_epoch().count() + 1) * kDay;
}

Leap leap_ending_day(Nanos posix_ns) { return leap_before((divide_down(posix_ns, kDay) + 1) * kDay); }
Leap leap_ending_month(Nanos posix_ns) { return leap_before(end_of_month(posix_ns)); }
bool near_month_end(Nanos posix_ns) {
  return end_of_month(posix_ns - 3 * kSecond) != end_of_month(posix_ns + 3 * kSecond);
}

}  // namespace meshtime::ntp
