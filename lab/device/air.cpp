#include "lab/device/air.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "device/log/cable.h"
#include "lab/device/udp.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kBatch = 8;
constexpr std::size_t kMaxHeld = 4096;
/// A delayed frame is judged this long after its end at the latest, while the air of that time is known.
constexpr Nanos kJudgedWithin = 100 * kMillisecond;
/// Host time after which a datagram that is still on its way counts as lost.
constexpr Nanos kHostPatience = 500 * kMillisecond;
/// Host time for which a frame waits for news of an overlapping one from another host.
constexpr Nanos kRemoteGrace = kMillisecond;
/// Host times for which the device's timer waits: for a frame that was sensed, and for an answer to begin.
constexpr Nanos kSensedPatience = 20 * kMillisecond;
/// It is no longer in true time either, or the waits after unanswered frames would add up.
constexpr Nanos kAnswerPatience = 4 * kMillisecond;
constexpr Nanos kRemoteMemory = 10 * kSecond;

}  // namespace

Air::Air(const Board& board, Mine& mine, DeviceNumber device, const Oscillator& oscillator, Nanos started)
    : board_(&board),
      mine_(&mine),
      device_(device),
      started_(started),
      radio_(mine.scenario(), device, oscillator),
      buffer_(kBatch * (sizeof(Envelope) + (mine.scenario().is_gateway(device)
                                                ? kMaxCableBytes
                                                : mine.scenario().radio.max_frame_bytes))) {
  radio_.power_on(started);
  Route& route = board.route(device);
  socket_ = bind_udp(board.bind_address(), route.fixed ? route.port.load() : 0);
  route.port = port_of(socket_);
}

void Air::apply(const Event& event) {
  radio_.apply(event);
  if (event.action == Action::pause) pauses_.push_back({event.from, event.to});
}

void Air::send(AirFrame frame, Nanos now) {
  transmit(now);
  sense();
  if (question_) question_->earliest = now - kJudgedWithin;
  radio_.enqueue(std::move(frame), now, question_ ? &*question_ : nullptr);
  transmit(now);
}

void Air::listen(std::vector<Listening> windows, Nanos now) {
  transmit(now);
  sense();
  radio_.listen(std::move(windows), now);
}

void Air::send_cable(DeviceNumber gateway, ByteView bytes) {
  const Route& route = board_->route(gateway);
  if (route.port == 0 || !mine_->scenario().is_gateway(gateway)) return;
  const Envelope envelope{
      .run = board_->run(), .signal = {{.sender = device_}, {.to = gateway}}, .by_cable = 1};
  Bytes datagram(sizeof envelope);
  std::memcpy(datagram.data(), &envelope, sizeof envelope);
  datagram.insert(datagram.end(), bytes.begin(), bytes.end());
  const sockaddr_in to = endpoint(route.address, route.port);
  sendto(fd(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

Nanos Air::arrival_of(const Leaving& leaving) const {
  const RadioSettings& radio = mine_->scenario().radio;
  return leaving.sending.transmission.end + radio.fixed_delay();
}

Nanos Air::next_due() const {
  Nanos due = cabled_.empty() && !radio_.has_reports() ? radio_.next_attempt() : 0;
  if (!leaving_.empty()) due = std::min(due, arrival_of(leaving_.front()));
  return held_.empty() ? due : std::min(due, held_.begin()->first);
}

Nanos Air::awaited_until(Nanos instant) {
  sense();
  Nanos until = answer_from_ <= instant ? answer_awaited_until_ : 0;
  for (const auto& [sent, arrivals] : expected_) {
    if (arrivals.count > 0 && arrivals.at[0] <= instant)
      until = std::max(until, arrivals.at[0] + board_->true_span(kSensedPatience));
  }
  const Nanos last = instant + board_->true_span(kRemoteGrace);
  for (auto held = held_.begin(); held != held_.end() && held->first <= last; ++held) {
    if (held->second.at <= instant) until = std::max(until, held->first);
  }
  return until;
}

void Air::advance(Nanos now, bool readable, Listener& listener) {
  if (readable || (!held_.empty() && held_.begin()->first <= now)) sense();
  for (;;) {
    const Nanos attempt = radio_.next_attempt();
    const Nanos due = held_.empty() ? attempt : std::min(attempt, held_.begin()->first);
    if (radio_.has_reports()) {
      for (const FrameReport& report : std::exchange(radio_.reports(), {})) listener.on_report(report);
    } else if (due > now ||
               (due == attempt ? due : std::min(due, held_.begin()->second.at)) > listener.timer()) {
      break;
    } else if (due == attempt) {
      listener.on_time(due);
      transmit(due);
    } else {
      hand_over_first(now, listener);
    }
  }
  for (; !leaving_.empty() && arrival_of(leaving_.front()) <= now; leaving_.pop_front()) {
    post(leaving_.front());
    if (leaving_.front().sending.frame.departure != Departure::timed) continue;
    answer_from_ = arrival_of(leaving_.front()) + mine_->scenario().radio.switch_ns + kAnswerGap;
    answer_awaited_until_ = now + std::min(kAnswerPatience, board_->true_span(kAnswerPatience));
  }
  if (!cabled_.empty()) listener.on_time(now);
  for (const Bytes& message : std::exchange(cabled_, {})) listener.on_cable(message);
  forget(now);
}

void Air::transmit(Nanos now) {
  while (radio_.next_attempt() <= now) {
    // The links come first, so that as little as possible lies between sensing the air and taking it.
    mine_->plan(now);
    const std::vector<Link> links = mine_->signals_from(device_, radio_.next_attempt());
    sense();
    std::optional<Sending> sending = radio_.attempt();
    if (!sending) continue;

    const Nanos start = sending->transmission.start;
    serial_ = std::max(serial_ + 1, start);
    Leaving leaving{std::move(*sending), serial_};
    std::vector<Link> local_links;
    for (const Link& link : links) {
      if (!board_->route(link.to).local) {
        leaving.links.push_back(link);
        continue;
      }
      board_->slot(link.to).antenna.post({leaving.sending.transmission, link, serial_});
      if (!link.far) local_links.push_back(link);
    }
    post(leaving);

    const AirFrame& frame = leaving.sending.frame;
    count(Count::all_frames, start);
    count(Count::all_bytes, start, frame.air_bytes());
    if (is_for_time(frame.kind)) {
      count(Count::time_frames, start);
      count(Count::time_bytes, start, frame.air_bytes());
    }
    leaving.links = std::move(local_links);
    leaving_.push_back(std::move(leaving));
  }
}

void Air::post(const Leaving& leaving) {
  struct Letter {
    Envelope envelope;
    sockaddr_in to;
    std::array<iovec, 2> parts;
  };
  const AirFrame& frame = leaving.sending.frame;
  const std::vector<Link>& links = leaving.links;
  if (!frame.faces.empty() && !cast_) cast_.emplace(mine_->scenario());
  std::vector<Letter> letters;
  letters.reserve(links.size());
  std::vector<mmsghdr> messages;
  messages.reserve(links.size());
  for (const Link& link : links) {
    const Route& route = board_->route(link.to);
    const std::uint16_t port = route.port;
    if (port == 0) continue;
    const Bytes& bytes = cast_ ? frame.bytes_for(cast_->id_of(link.to)) : frame.bytes;
    Letter& letter = letters.emplace_back();
    letter.envelope.run = board_->run();
    letter.envelope.signal = {leaving.sending.transmission, link, leaving.serial};
    letter.to = endpoint(route.address, port);
    letter.parts = {iovec{&letter.envelope, sizeof(Envelope)},
                    iovec{const_cast<std::uint8_t*>(bytes.data()), link.far ? 0 : bytes.size()}};
    messages.push_back({.msg_hdr = {.msg_name = &letter.to,
                                    .msg_namelen = sizeof letter.to,
                                    .msg_iov = letter.parts.data(),
                                    .msg_iovlen = letter.parts.size()}});
  }
  // A datagram that the host refuses is a lost frame, and must not hold back the rest.
  for (std::size_t done = 0; done < messages.size();) {
    const int sent = sendmmsg(fd(), &messages[done], static_cast<unsigned>(messages.size() - done), 0);
    done += static_cast<std::size_t>(std::max(sent, 1));
  }
}

void Air::sense() {
  const std::size_t room = buffer_.size() / kBatch;
  std::array<iovec, kBatch> parts{};
  std::array<mmsghdr, kBatch> messages{};
  for (std::size_t i = 0; i < kBatch; ++i) {
    parts[i] = {&buffer_[i * room], room};
    messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  // Datagrams first: after a pause they hold the oldest signals, which the antenna has since overwritten.
  for (std::size_t got = kBatch, total = 0; got == kBatch && total < kMaxHeld; total += got) {
    got = static_cast<std::size_t>(std::max(recvmmsg(fd(), messages.data(), kBatch, 0, nullptr), 0));
    for (std::size_t i = 0; i < got; ++i) take_datagram({&buffer_[i * room], messages[i].msg_len});
  }
  while (const std::optional<Signal> signal = board_->slot(device_).antenna.read(cursor_)) {
    if (const auto arrivals = hear(*signal); arrivals && !signal->link.far)
      expected_.push_back({signal->transmission, *arrivals});
  }
}

void Air::take_datagram(ByteView datagram) {
  Envelope envelope;
  if (datagram.size() < sizeof envelope) return;
  std::memcpy(&envelope, datagram.data(), sizeof envelope);
  const Transmission& sent = envelope.signal.transmission;
  if (envelope.version != Envelope{}.version || envelope.run != board_->run() ||
      envelope.signal.link.to != device_ || sent.sender >= mine_->scenario().devices() ||
      sent.channel >= mine_->scenario().radio.channels) {
    return;
  }
  if (envelope.by_cable != 0) {
    cabled_.emplace_back(datagram.begin() + sizeof envelope, datagram.end());
    return;
  }
  if (!board_->route(sent.sender).local) remote_until_ = sent.start + kRemoteMemory;

  const auto expected = std::find_if(expected_.begin(), expected_.end(), [&](const Expected& each) {
    return each.transmission.sender == sent.sender && each.transmission.start == sent.start;
  });
  const auto arrivals = expected == expected_.end() ? hear(envelope.signal) : expected->arrivals;
  if (expected != expected_.end()) expected_.erase(expected);
  if (!arrivals) return;

  const ByteView frame = datagram.subspan(sizeof envelope);
  const Nanos grace = sent.start < remote_until_ ? board_->true_span(kRemoteGrace) : 0;
  for (std::size_t i = 0; i < arrivals->count && held_.size() < kMaxHeld; ++i) {
    const Nanos at = arrivals->at.at(i);
    held_.emplace(std::min(at, sent.end + kJudgedWithin) + grace,
                  Held{sent, at, false, {frame.begin(), frame.end()}});
  }
}

std::optional<Arrivals> Air::hear(const Signal& signal) {
  const Transmission& sent = signal.transmission;
  Nanos& last = last_serial_.try_emplace(sent.sender, -1).first->second;
  if (sent.start < started_ || signal.serial <= last) return std::nullopt;
  last = signal.serial;
  if (sent.channel == last_handed_.channel && sent.start < last_handed_.end && last_handed_.start < sent.end)
    count(Count::misjudged, sent.start);
  return radio_.hear(sent, signal.link);
}

void Air::hand_over_first(Nanos now, Listener& listener) {
  auto node = held_.extract(held_.begin());
  Held& frame = node.mapped();
  if (!frame.judged) {
    listener.on_time(std::min(node.key(), frame.at));
    if (!survives(frame)) return;
  }
  if (frame.at > node.key()) {
    node.key() = frame.at;
    held_.insert(std::move(node));
    return;
  }
  const auto pause = std::find_if(pauses_.begin(), pauses_.end(), [&](const Pause& each) {
    return each.from <= frame.at && frame.at < each.to;
  });
  if (pause != pauses_.end() && ++pause->waiting > kPausedFrames) return;
  if (pause == pauses_.end()) count(Count::late_ns, frame.at, static_cast<std::uint64_t>(now - frame.at));
  if (frame.transmission.departure == Departure::answer) answer_from_ = kForever;
  listener.on_time(frame.at);
  question_ = {frame.transmission, frame.at};
  listener.on_arrival(frame.bytes, frame.at, frame.transmission.channel);
  question_.reset();
}

bool Air::survives(Held& frame) {
  frame.judged = true;
  if (!radio_.awake_for(frame.transmission)) return false;
  count(Count::reached, frame.at);
  if (!radio_.clear(frame.transmission)) {
    count(Count::collided, frame.at);
    return false;
  }
  last_handed_ = frame.transmission;
  return true;
}

void Air::forget(Nanos now) {
  if (now < next_forget_) return;
  next_forget_ = now + kSecond;
  const Nanos before = now - kJudgedWithin - board_->true_span(kHostPatience);
  radio_.forget_before(before);
  const AirCounts counted = std::exchange(radio_.counts(), {});
  for (std::size_t index = 0; index < AirCounts::kSize; ++index)
    board_->slot(device_).air.at(index).fetch_add(counted.all.at(index), std::memory_order_relaxed);
  std::erase_if(expected_, [&](const Expected& each) { return each.transmission.end < before; });
  std::erase_if(last_serial_, [&](const auto& each) { return each.second < before - kRemoteMemory; });
}

void Air::count(Count what, Nanos at, std::uint64_t amount) {
  const Scenario& scenario = mine_->scenario();
  if (at < scenario.settle || at >= scenario.duration) return;
  board_->slot(device_)
      .counts.at(static_cast<std::size_t>(what))
      .fetch_add(amount, std::memory_order_relaxed);
}

}  // namespace meshtime::lab::processes
