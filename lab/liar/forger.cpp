#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

template <class Change>
void for_each_ruler(Claim& claim, Change change) {
  for (auto* datum : {&claim.followed, &claim.former}) {
    if (!*datum) continue;
    for (auto& ruler : (*datum)->rulers) {
      if (ruler) change(*ruler);
    }
  }
  if (claim.truth) change(*claim.truth);
}

}  // namespace

void shift(Beacon& beacon, Nanos by) {
  beacon.statement.claim.at += by;
  beacon.composed += by;
  for (auto& sent : beacon.sent) {
    if (sent) *sent += by;
  }
  for (Echo& echo : beacon.echoes) echo.received += by;
  for_each_ruler(beacon.statement.claim, [&](RulerClaim& ruler) {
    ruler = {{ruler.bounds.earliest + by, ruler.bounds.latest + by}, ruler.origin + (by >> kOriginShift)};
  });
}

void sharpen(Beacon& beacon, bool upper_end) {
  for_each_ruler(beacon.statement.claim, [&](RulerClaim& ruler) {
    const Nanos point = upper_end ? ruler.bounds.latest : ruler.bounds.middle();
    ruler.bounds = {point, point};
  });
}

void Forger::on_outgoing(OutgoingFrame frame, Counter now) {
  if (frame.kind != MessageKind::beacon) {
    Liar::on_outgoing(std::move(frame), now);
    return;
  }
  if (frame.stamp_token != 0) stamp_token_ = frame.stamp_token;
  const auto whole = own_beacons_.add(frame.bytes, now);
  Beacon beacon;
  if (whole && open_beacon(whole->body, roster(), beacon) == Opened::sound)
    on_beacon(std::move(beacon), stamp_token_, now);
}

std::vector<Bytes> Forger::split(MessageKind kind, ByteView body) const {
  return split_message(kind, body, static_cast<std::size_t>(roster().rules().ratings.max_frame_bytes));
}

void Forger::send(MessageKind kind, ByteView body, std::uint32_t stamp_token) {
  for (Bytes& frame : split(kind, body))
    frames().push_back({std::move(frame), kind, std::exchange(stamp_token, 0), {}});
}

}  // namespace meshtime::lab
