// The order of an emulated radio's steps, and what each must wait for.
#include "lab/device/air.h"

#include <algorithm>
#include <utility>

namespace meshtime::lab::processes {
namespace {

/// Host time for which a frame waits for news of an overlapping one from another host.
constexpr Nanos kRemoteGrace = kMillisecond;
/// Host time after which a process looks again for a datagram.
constexpr Nanos kLookAgain = kMillisecond;
/// Host time for which the air is remembered, to judge a frame that is heard of late.
constexpr Nanos kLateNews = 100 * kMillisecond;
constexpr Nanos kForgetPeriod = 200 * kMillisecond;

}  // namespace

Air::Air(const Board& board, Mine& mine, DeviceNumber device, const Oscillator& oscillator, Nanos started)
    : board_(&board),
      scenario_(&mine.scenario()),
      oscillator_(&oscillator),
      device_(device),
      fixed_delay_(scenario_->radio.fixed_delay()),
      switch_(scenario_->radio.switch_ns),
      started_(started),
      now_(started),
      lockstep_(board, *scenario_),
      postbox_(board, *scenario_, device, lockstep_.in_force()),
      surroundings_(board, mine, device),
      radio_(*scenario_, device, oscillator) {
  radio_.power_on(started);
  const Listening always{{Counter{}, Counter::never()}};
  board.slot(device).ear.plan({&always, 1}, Counter{}, started, 0);
  lockstep_.set_neighbours(device, surroundings_.signals(started));
  lockstep_.promise(device, started, started);
}

void Air::apply(const Event& event) {
  radio_.apply(event);
  if (event.action == Action::pause) pauses_.push_back({event.from, event.to});
  faulty_counter_ = faulty_counter_ || event.action == Action::clock_fault;
}

Nanos Air::next_input() const {
  return std::min(held_.empty() ? kForever : held_.front().due,
                  cabled_.empty() ? kForever : cabled_.front().first);
}

Nanos Air::quiet_until(Nanos timer) const {
  Nanos step = std::min(timer, cabled_.empty() ? kForever : cabled_.front().first);
  for (auto frame = held_.begin(); frame != held_.end() && frame->due < step; ++frame)
    step = std::min(step, frame->due + frame->leeway);
  return std::min(radio_.next_start(), step + switch_);
}

Nanos Air::awaited_until(Nanos at) const {
  Nanos until = 0;
  for (const Query& query : asked_) {
    if (query.arrives + switch_ < at) until = std::max(until, query.awaited_until);
  }
  if (held_.empty() || held_.front().due > at) return until;
  const Held& frame = held_.front();
  if (frame.due < remote_until_)
    until = std::max(until, frame.due + lockstep_.delay() + board_->true_span(kRemoteGrace));
  if (lockstep_.in_force() && !frame.looked_for) return until;
  if (frame.bytes || !lockstep_.keeps_up(frame.transmission.sender, now_)) return until;
  return std::max(until, std::min(std::max(frame.due, frame.sensed) + lockstep_.patience(),
                                  std::max(frame.due, now_) +
                                      board_->true_span(kLookAgain) * (lockstep_.in_force() ? 1 : 20)));
}

void Air::waive(Nanos at) const {
  if (std::ranges::none_of(asked_, [&](const Query& query) { return query.arrives + switch_ < at; })) return;
  Nanos until = at + lockstep_.slack();
  for (const Held& frame : held_) {
    if (frame.transmission.departure != Departure::answer && board_->route(frame.transmission.sender).local)
      until = std::min(until, frame.due + frame.leeway + switch_);
  }
  lockstep_.waive(device_, until);
}

Nanos Air::horizon() const {
  return lockstep_.reachable(device_, now_ < remote_until_ ? now_ - lockstep_.delay() : now_, now_);
}

Nanos Air::reachable(Nanos now, Nanos timer) {
  now_ = now;
  Nanos at = std::min({horizon(), timer, radio_.next_attempt()});
  sense();
  for (const Query& query : asked_) {
    if (query.awaited_until > now) at = std::min(at, query.arrives + switch_);
  }
  return std::min(at, next_input());
}

void Air::advance(Nanos now, bool readable, Listener& listener) {
  now_ = now;
  lockstep_.woke(device_);
  if (readable) receive(false);
  for (Nanos timer = listener.timer();;) {
    while (radio_.has_reports()) {
      for (const FrameReport& report : std::exchange(radio_.reports(), {})) listener.on_report(report);
      timer = listener.timer();
    }
    // A neighbour marks its frame before it promises more, so the promises are read first.
    const Nanos reached = horizon();
    sense();
    const Nanos at = std::min({radio_.next_attempt(), next_input(), timer});
    const Sending* leaving = radio_.leaving();
    const bool leaves =
        leaving != nullptr && at == leaving->transmission.start && at == radio_.next_attempt();
    if (at > (leaves ? now : reached)) break;
    if (!held_.empty() && at == held_.front().due && !held_.front().bytes) {
      const std::size_t held = held_.size();
      held_.front().looked_for = true;
      receive(true);
      if (held_.size() > held) continue;
    }
    if (awaited_until(at) > now) break;
    listener.on_time(at);
    if (at == radio_.next_attempt()) {
      transmit(at);
      continue;
    }
    if (!held_.empty() && at == held_.front().due) {
      hand_over_first(listener);
    } else if (at == timer) {
      listener.on_timer();
    } else {
      const Bytes message = std::move(cabled_.front().second);
      cabled_.erase(cabled_.begin());
      listener.on_cable(message);
    }
    timer = listener.timer();
  }
}

Nanos Air::rest(Nanos now, Nanos timer) {
  now_ = now;
  timer_ = timer;
  while (!leaving_.empty() && arrival_of(leaving_.front().sending.transmission) <= now) {
    post(leaving_.front());
    leaving_.erase(leaving_.begin());
  }
  Ear& ear = board_->slot(device_).ear;
  ear.hold_open(faulty_counter_ || radio_.has_queued());
  if (held_.empty()) ear.expect_nothing();
  lockstep_.promise(device_, quiet_until(timer), now);
  const std::size_t held = held_.size();
  sense();
  if (held_.size() > held) {
    for (const Held& frame : held_) ear.expect(frame.transmission.channel);
    lockstep_.rouse(device_, quiet_until(timer), now);
  }

  std::erase_if(asked_, [&](const Query& query) { return query.awaited_until <= now; });
  std::erase_if(owed_, [&](const Query& query) {
    const auto is_its_frame = [&](const Held& frame) {
      return frame.transmission.sender == query.other && arrival_of(frame.transmission) == query.arrives;
    };
    if (std::ranges::any_of(held_, is_its_frame)) return false;
    board_->quay(device_).put({{.transmission = {.sender = device_}, .serial = query.serial, .passed = true},
                               {{.to = query.other}}});
    return true;
  });
  forget();

  const Nanos post_at = leaving_.empty() ? kForever : arrival_of(leaving_.front().sending.transmission);
  if (!lockstep_.in_force()) {
    const Nanos due = std::min({radio_.next_attempt(), next_input(), timer});
    return radio_.has_reports() ? now : std::min(std::max(due, awaited_until(due)), post_at);
  }
  const Nanos due = quiet_until(timer) - switch_;
  waive(due);
  const bool sleeps = !radio_.has_reports() && lockstep_.sleep(device_, awaited_until(due), now);
  lockstep_.wake_neighbours(device_, now);
  // It shows that it is not stuck. A deadline that seldom moves saves setting the timer.
  const Nanos beat = lockstep_.patience() / 3;
  return sleeps ? std::min((std::max(due, now) / beat + 2) * beat, post_at) : now;
}

void Air::forget() {
  if (std::min(now_, timer_) < next_forget_) return;
  const Nanos reached = std::min({horizon(), timer_, next_input(), radio_.next_attempt()});
  if (reached < next_forget_) return;
  next_forget_ = reached + kForgetPeriod;
  const Nanos before = reached - kJudgedWithin - board_->true_span(kLateNews);
  radio_.forget_before(before);
  const AirCounts counted = std::exchange(radio_.counts(), {});
  for (std::size_t index = 0; index < AirCounts::kSize; ++index)
    count_up(board_->slot(device_).air.at(index), counted.all.at(index));
  std::erase_if(senders_, [&](const Sender& each) { return each.serial < before - kSenderMemory; });
}

void Air::count(Count what, Nanos at, std::uint64_t amount) {
  if (at < scenario_->settle || at >= scenario_->duration) return;
  count_up(board_->slot(device_).counts.at(static_cast<std::size_t>(what)), amount);
}

}  // namespace meshtime::lab::processes
