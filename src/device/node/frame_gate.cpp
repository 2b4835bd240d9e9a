#include "device/node/frame_gate.h"

#include "device/transport/transport.h"

namespace meshtime {
namespace {

constexpr std::uint32_t kToken = kFirstOtherToken;
constexpr int kMostTries = 3;

}  // namespace

void FrameGate::add(MessageKind kind, std::vector<Bytes> frames) {
  const bool urgent = kind == MessageKind::votes;
  if (held_.size() + frames.size() > kMaxHeld + (urgent ? kLongestTrain : 0)) return;
  auto place =
      std::find_if(held_.begin(), held_.end(), [&](const Held& each) { return urgent && each.kind != kind; });
  for (Bytes& frame : frames) place = held_.insert(place, {kind, std::move(frame)}) + 1;
}

void FrameGate::release(std::size_t count, Counter now, std::vector<OutgoingFrame>& out) {
  const auto end = held_.begin() + static_cast<std::ptrdiff_t>(count);
  train_.assign(std::make_move_iterator(held_.begin()), std::make_move_iterator(end));
  held_.erase(held_.begin(), end);
  for (std::size_t n = 0; n < count; ++n) {
    OutgoingFrame& frame =
        out.emplace_back(OutgoingFrame{train_[n].bytes, train_[n].kind, n == 0 ? kToken : 0});
    set_more_follow(frame.bytes, n + 1 < count);
  }
  released_ = now;
}

void FrameGate::poll(const Links& links, Counter now, std::vector<OutgoingFrame>& out) {
  if (held_.empty() || (due_ != Counter::never() && now < due_)) return;
  const std::size_t count = std::min(held_.size(), kLongestTrain);
  Nanos air = 0;
  for (std::size_t n = 0; n < count; ++n) air += ratings_.floor(held_[n].bytes.size()) + kMillisecond / 2;
  const auto when = links.send_time(std::max(now, clear_at_), air, Way::early_in_window);
  if (!when) {
    for (Held& frame : held_) out.push_back({std::move(frame.bytes), frame.kind});
    held_.clear();
  } else if (*when <= now) {
    release(count, now, out);
    in_window_ = links.among_sleepers(now);
    clear_at_ = now + air + Windows::kOpen;
  }
  due_ = held_.empty() || !when ? Counter::never() : std::max(*when, clear_at_);
}

bool FrameGate::on_sent(std::uint32_t token, Counter sent) {
  if (token != kToken) return false;
  if (in_window_ && sent - released_ > Windows::kOpen - Windows::kSpread && !train_.empty() &&
      ++train_.front().tries < kMostTries)
    held_.insert(held_.begin(), std::make_move_iterator(train_.begin()),
                 std::make_move_iterator(train_.end()));
  train_.clear();
  return true;
}

}  // namespace meshtime
