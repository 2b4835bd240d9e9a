// The part of an emulated radio that takes frames from the board and from the network.
#include <algorithm>
#include <utility>

#include "lab/device/air.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kMaxHeld = 4096;

}  // namespace

void Air::receive(bool quiet) {
  // After a pause the datagrams hold the oldest signals, which the antenna has since overwritten.
  const bool overwritten = board_->slot(device_).antenna.has_overwritten(cursor_);
  postbox_.receive(quiet, [this, overwritten](const Letter& letter) {
    if (!overwritten) read_antenna();
    take(letter);
  });
}

void Air::sense() {
  if (board_->slot(device_).antenna.has_overwritten(cursor_)) receive(true);
  read_antenna();
}

void Air::read_antenna() {
  const Antenna& antenna = board_->slot(device_).antenna;
  while (const std::optional<Signal> signal = antenna.read(cursor_)) hear(*signal);
}

void Air::take(const Letter& letter) {
  using Kind = Postbox::Kind;
  if (letter.kind == Kind::cable) {
    if (cabled_.size() < kMaxHeld)
      cabled_.emplace_back(now_, Bytes(letter.bytes.begin(), letter.bytes.end()));
    return;
  }
  const Signal& signal = letter.signal;
  const Transmission& sent = signal.transmission;
  if (letter.kind == Kind::passed) {
    std::erase_if(asked_, [&](const Query& query) {
      return query.other == sent.sender && query.serial == signal.serial;
    });
    return;
  }
  hear(signal);
  for (Held& frame : held_) {
    if (frame.transmission.sender == sent.sender && frame.transmission.start == sent.start)
      frame.bytes.emplace(letter.bytes.begin(), letter.bytes.end());
  }
}

Air::Sender& Air::sender(DeviceNumber device) {
  const auto known = std::ranges::find(senders_, device, &Sender::device);
  return known != senders_.end() ? *known : senders_.emplace_back(Sender{device});
}

void Air::hear(const Signal& signal) {
  const Transmission& sent = signal.transmission;
  Sender& from = sender(sent.sender);
  if (sent.start < started_ || signal.serial <= from.serial) return;
  from.serial = signal.serial;
  if (signal.awaited) owed_.push_back({sent.sender, signal.serial, arrival_of(sent)});
  if (!board_->route(sent.sender).local) remote_until_ = sent.start + kSenderMemory;
  if (sent.channel == last_handed_.channel && sent.start < last_handed_.end && last_handed_.start < sent.end)
    count(Count::misjudged, sent.start);
  const Arrivals arrivals = radio_.hear(sent, signal.link);
  for (std::size_t i = 0; signal.posted && i < arrivals.count; ++i) {
    const Nanos at = arrivals.at.at(i);
    hold({.due = std::min(at, sent.end + kJudgedWithin),
          .at = at,
          .sensed = now_,
          .leeway = lockstep_.leeway(signal),
          .transmission = sent});
  }
}

void Air::hold(Held frame) {
  const auto place = std::ranges::upper_bound(held_, frame.due, {}, &Held::due);
  if (held_.size() < kMaxHeld) held_.insert(place, std::move(frame));
}

void Air::hand_over_first(Listener& listener) {
  Held frame = std::move(held_.front());
  held_.erase(held_.begin());
  if (!frame.bytes || (!std::exchange(frame.judged, true) && !survives(frame))) return;
  if (std::exchange(frame.due, frame.at) < frame.at) return hold(std::move(frame));
  const auto pause = std::ranges::find_if(
      pauses_, [&](const Pause& each) { return each.from <= frame.at && frame.at < each.to; });
  if (pause != pauses_.end() && ++pause->waiting > kPausedFrames) return;
  if (pause == pauses_.end()) count(Count::late_ns, frame.at, static_cast<std::uint64_t>(now_ - frame.at));
  question_ = {frame.transmission, frame.at};
  listener.on_arrival(*frame.bytes, frame.at, frame.transmission.channel);
  question_.reset();
}

bool Air::survives(const Held& frame) {
  if (!radio_.awake_for(frame.transmission)) return false;
  count(Count::reached, frame.at);
  if (!radio_.clear(frame.transmission)) {
    count(Count::collided, frame.at);
    return false;
  }
  last_handed_ = frame.transmission;
  return true;
}

}  // namespace meshtime::lab::processes
