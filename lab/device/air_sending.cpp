// The part of an emulated radio that puts frames on the board and on the network.
#include <algorithm>
#include <utility>

#include "device/mac/frames.h"
#include "lab/device/air.h"

namespace meshtime::lab::processes {
namespace {

/// Host time for which a question waits for word from another host, once that has had time to catch up.
constexpr Nanos kRemotePatience = 40 * kMillisecond;
/// A device whose process has sent nothing for this long is not waited for: its host may be down or cut off.
constexpr Nanos kRemoteSilence = 2 * kSecond;

}  // namespace

void Air::send(AirFrame frame, Nanos at) {
  transmit(at);
  if (question_) question_->earliest = at - kJudgedWithin;
  radio_.enqueue(std::move(frame), at, question_ ? &*question_ : nullptr);
  announce(at);
  transmit(at);
}

void Air::listen(std::vector<Listening> windows, Nanos at) {
  transmit(at);
  if (lockstep_.in_force()) {
    const auto tick = static_cast<Nanos>(scenario_->oscillator.tick_ns);
    board_->slot(device_).ear.plan(windows, oscillator_->counter(started_, at), at,
                                   lockstep_.notice() + tick);
  }
  radio_.listen(std::move(windows), at);
}

void Air::send_cable(DeviceNumber gateway, ByteView bytes) {
  if (!scenario_->is_gateway(gateway)) return;
  const Letter message{Postbox::Kind::cable, {{.sender = device_}, {.to = gateway}}, bytes};
  postbox_.send({&message, 1});
}

void Air::transmit(Nanos at) {
  for (sense(); radio_.next_attempt() <= at; sense()) {
    const std::optional<Sending> left = radio_.attempt();
    if (left && !std::exchange(announced_, false)) announce(*left, at);
    announce(at);
  }
}

void Air::announce(Nanos at) {
  if (const Sending* sending = radio_.leaving(); sending != nullptr && !std::exchange(announced_, true))
    announce(*sending, at);
}

void Air::announce(Sending sending, Nanos at) {
  Transmission& sent = sending.transmission;
  const std::vector<Link> links = surroundings_.signals(sent.start);
  lockstep_.set_neighbours(device_, links);
  serial_ = std::max(serial_ + 1, sent.start);
  const Concern concern = concern_of(sending);
  // An acknowledgement tells nothing of the time, so one that the host made late may arrive as in the model.
  if (sent.departure == Departure::answer && concern.who == Concern::Who::addressee)
    sent.extra_delay -= std::clamp<Nanos>(at - sent.start, 0, sent.extra_delay);
  std::vector<Signal> here;
  std::vector<Link> abroad;
  for (const Link& link : links) {
    const Route& route = board_->route(link.to);
    if (!route.local) {
      abroad.push_back(link);
      continue;
    }
    const bool posted = !link.far && lockstep_.may_hear(link.to, board_->promise(link.to).quiet_until, sent);
    const Signal signal{sent, link, serial_, posted, concern.is_for(route.id)};
    lockstep_.reach(signal, now_);
    if (posted) here.push_back(signal);
  }
  if (!abroad.empty())
    post_abroad(sending.frame, {{sent, serial_, concern}, std::move(abroad), sending.frame.bytes});
  if (!here.empty()) leaving_.push_back({sending, std::move(here)});

  count(Count::all_frames, sent.start);
  count(Count::all_bytes, sent.start, sending.frame.air_bytes());
  if (!is_for_time(sending.frame.kind)) return;
  count(Count::time_frames, sent.start);
  count(Count::time_bytes, sent.start, sending.frame.air_bytes());
}

// It spares wake-ups and waits. An answer from anybody else is still heard, though perhaps late.
Concern Air::concern_of(const Sending& sending) const {
  using Who = Concern::Who;
  if (!lockstep_.in_force()) return {.who = Who::all};
  const Frame frame = sending.frame.faces.empty() ? decode_frame(sending.frame.bytes) : Frame();
  if (const auto* piece = std::get_if<PieceFrame>(&frame); piece != nullptr && piece->to)
    return {*piece->to, Who::addressee, !piece->goes_on};
  if (const auto* answer = std::get_if<AnswerFrame>(&frame)) return {answer->to, Who::addressee};
  if (!std::holds_alternative<std::monostate>(frame)) return {};
  const Transmission& sent = sending.transmission;
  if (sent.departure == Departure::answer) return {.who = Who::all};
  const bool listens =
      board_->slot(device_).ear.may_hear(sent.channel, arrival_of(sent) + switch_ + kAnswerGap);
  return listens ? Concern{.who = Who::all, .asks = true} : Concern{};
}

ByteView Air::bytes_for(const AirFrame& frame, DeviceNumber receiver) const {
  return frame.bytes_for(board_->route(receiver).id);
}

void Air::post(const Leaving& leaving) {
  std::vector<Letter> letters;
  letters.reserve(leaving.signals.size());
  for (const Signal& signal : leaving.signals)
    letters.push_back({Postbox::Kind::frame, signal, bytes_for(leaving.sending.frame, signal.link.to)});
  postbox_.send(letters);
}

void Air::post_abroad(const AirFrame& frame, const Consignment& consignment) {
  const Consignment::Label& label = consignment.label;
  const Nanos arrives = arrival_of(label.transmission);
  const Nanos patience =
      std::min(lockstep_.patience(), board_->true_span(kRemotePatience) + 2 * lockstep_.slack());
  if (frame.faces.empty()) board_->quay(device_).put(consignment);
  for (const Link& link : consignment.links) {
    if (!frame.faces.empty()) board_->quay(device_).put({label, {link}, bytes_for(frame, link.to)});
    if (label.concern.asks && !link.far && label.concern.is_for(board_->route(link.to).id) &&
        label.serial < sender(link.to).serial + kRemoteSilence)
      asked_.push_back(
          {link.to, label.serial, arrives, std::max(arrives + lockstep_.delay(), now_) + patience});
  }
}

}  // namespace meshtime::lab::processes
