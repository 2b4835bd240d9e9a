#include "device/mac/burst.h"

#include <utility>

#include "common/base/error.h"

namespace meshtime {
namespace {

constexpr int kTriesOnceAnswered = 3;

}  // namespace

void Burst::turn_round(Uptime until) {
  state_ = State::open;
  open_until_ = until;
  frames_ = 1;
}

void Burst::on_sent(const Sent& frame) {
  ensure(state_ != State::awaiting, "a frame was sent while an answer was awaited");
  state_ = frame.goes_on ? State::in_train : State::awaiting;
  last_ = frame;
  was_open_until_ = std::exchange(open_until_, frame.open_until);
  if (frame.goes_on) unsent_ = frame.index + 1;
  ++frames_;
}

void Burst::on_answer(std::optional<Uptime> stays_until) {
  state_ = stays_until ? State::open : State::closed;
  stays_until_ = stays_until.value_or(Uptime{});
  answered_ = true;
  silences_ = 0;
  unsent_ = 0;
}

// A receiver that has answered is still there, and would be dear to find again. One that has not
// is away, or others are calling it too.
void Burst::on_silence() {
  state_ = !to || (answered_ && ++silences_ < kTriesOnceAnswered) ? State::open : State::closed;
  open_until_ = std::max(open_until_, to ? was_open_until_ : Uptime{});
  unsent_ = 0;
}

void Burst::on_dropped(Uptime call_until) {
  state_ = State::open;
  open_until_ = was_open_until_ == Uptime{} ? call_until : was_open_until_;
  unsent_ = std::min(unsent_, last_.index);
  --frames_;
}

}  // namespace meshtime
