// The part of an emulated radio that puts frames on the board and on the network.
#include <algorithm>
#include <utility>

#include "lab/device/air.h"

namespace meshtime::lab::processes {
namespace {

/// Host time for which a question waits for word from another host.
constexpr Nanos kRemotePatience = 40 * kMillisecond;
/// A device whose process has sent nothing for this long is not waited for: its host may be down or cut off.
constexpr Nanos kRemoteSilence = 2 * kSecond;
/// For flight, ticks and rounding.
constexpr Nanos kSlack = 50 * kMicrosecond;

}  // namespace

void Air::send(AirFrame frame, Nanos at) {
  transmit(at);
  if (question_) question_->earliest = at - kJudgedWithin;
  radio_.enqueue(std::move(frame), at, question_ ? &*question_ : nullptr);
  announce();
  transmit(at);
}

void Air::listen(std::vector<Listening> windows, Nanos at) {
  transmit(at);
  if (lockstep_.in_force()) {
    const auto tick = static_cast<Nanos>(scenario_->oscillator.tick_ns);
    board_->slot(device_).ear.plan(windows, oscillator_->counter(started_, at), at,
                                   radio_.notice() + tick + kSlack);
  }
  radio_.listen(std::move(windows), at);
}

void Air::send_cable(DeviceNumber gateway, ByteView bytes) {
  if (!scenario_->is_gateway(gateway)) return;
  Letter message = letter(Postbox::Kind::cable, gateway);
  message.bytes = bytes;
  postbox_.send({&message, 1});
}

void Air::transmit(Nanos at) {
  for (sense(); radio_.next_attempt() <= at; sense()) {
    const std::optional<Sending> left = radio_.attempt();
    if (left && !std::exchange(announced_, false)) announce(*left);
    announce();
  }
}

void Air::announce() {
  if (const Sending* sending = radio_.leaving(); sending != nullptr && !std::exchange(announced_, true))
    announce(*sending);
}

void Air::announce(const Sending& sending) {
  const Transmission& sent = sending.transmission;
  const std::vector<Link> links = surroundings_.signals(sent.start);
  lockstep_.set_neighbours(device_, links);
  serial_ = std::max(serial_ + 1, sent.start);
  const bool pressing =
      sent.departure == Departure::answer ||
      board_->slot(device_).ear.may_hear(sent.channel, arrival_of(sent) + switch_ + kAnswerGap);
  std::vector<Link> here;
  std::vector<Link> abroad;
  for (const Link& link : links) {
    if (!board_->route(link.to).local) {
      abroad.push_back(link);
      continue;
    }
    const bool posted = !link.far && may_hear(link.to, board_->promise(link.to).quiet_until, sent);
    const Signal signal{sent, link, serial_, posted, pressing};
    board_->slot(link.to).antenna.post(signal);
    if (!posted) continue;
    board_->slot(link.to).ear.expect(sent.channel);
    lockstep_.rouse(link.to, arrival_of(sent) + leeway(signal) + switch_, now_);
    here.push_back(link);
  }
  if (!abroad.empty()) post_abroad({sending, serial_, pressing, std::move(abroad)});
  if (!here.empty()) leaving_.push_back({sending, serial_, pressing, std::move(here)});

  count(Count::all_frames, sent.start);
  count(Count::all_bytes, sent.start, sending.frame.air_bytes());
  if (!is_for_time(sending.frame.kind)) return;
  count(Count::time_frames, sent.start);
  count(Count::time_bytes, sent.start, sending.frame.air_bytes());
}

bool Air::may_hear(DeviceNumber device, Nanos quiet_until, const Transmission& sent) const {
  // A device with a step to take first may change its plan, or tune for a frame of its own.
  return !lockstep_.in_force() || quiet_until <= sent.start + radio_.notice() + kSlack ||
         board_->slot(device).ear.may_hear(sent.channel, sent.start);
}

void Air::post(const Leaving& leaving, Postbox::Kind kind) {
  const AirFrame& frame = leaving.sending.frame;
  if (!frame.faces.empty() && !cast_) cast_.emplace(*scenario_);
  std::vector<Letter> letters;
  letters.reserve(leaving.links.size());
  for (const Link& link : leaving.links) {
    const ByteView bytes = cast_ ? frame.bytes_for(cast_->id_of(link.to)) : frame.bytes;
    letters.push_back({link.far ? Postbox::Kind::frame : kind,
                       {leaving.sending.transmission, link, leaving.serial, !link.far, leaving.pressing},
                       link.far ? ByteView() : bytes});
  }
  postbox_.send(letters);
}

void Air::post_abroad(const Leaving& leaving) {
  const Transmission& sent = leaving.sending.transmission;
  const Nanos arrives = arrival_of(sent);
  const bool asks = lockstep_.in_force() && sent.departure != Departure::answer && leaving.pressing;
  post(leaving, asks ? Postbox::Kind::question : Postbox::Kind::frame);
  if (!asks) return;
  const Nanos patience = std::min(lockstep_.patience(), board_->true_span(kRemotePatience));
  for (const Link& link : leaving.links) {
    if (!link.far && now_ < sender(link.to).heard + kRemoteSilence)
      asked_.push_back(
          {link.to, leaving.serial, arrives, std::max(arrives + lockstep_.delay(), now_) + patience});
  }
}

}  // namespace meshtime::lab::processes
