#include "device/mac/encores.h"

#include "device/mac/radio.h"

namespace meshtime {

void Encores::begin_round(Uptime turn) {
  turn_ = turn;
  std::erase_if(waiting_, [](const Encore& each) { return each.number <= Pace::kEncores; });
  taken_ = 0;
  for (Encore& each : waiting_) each.number = ++taken_;
  sent_.reset();
}

std::size_t Encores::room() const {
  return static_cast<std::size_t>(context_.ratings.max_frame_bytes) -
         encode(EncoreFrame{.from = context_.device}).size();
}

void Encores::reword(ByteView beacon) {
  for (auto encore = waiting_.rbegin(); encore != waiting_.rend() && !beacon.empty(); ++encore) {
    const ByteView part = beacon.last((beacon.size() - 1) % room() + 1);
    if (part.size() > encore->frame.size()) return;
    std::ranges::copy_backward(part, encore->frame.end());
    beacon = beacon.first(beacon.size() - part.size());
  }
}

bool Encores::add(ByteView beacon, Uptime ready) {
  const std::size_t room = this->room();
  const std::int64_t first =
      std::max(taken_ + 1, std::min(divide_up(ready - turn_, context_.pace.encore_gap), Pace::kEncores + 1));
  const std::int64_t parts = divide_up(std::ssize(beacon), static_cast<std::int64_t>(room));
  if (parts > Pace::kEncores || first + parts > 2 * Pace::kEncores) return false;
  for (std::uint8_t part = 0; part < parts; ++part) {
    const ByteView bytes = beacon.first(std::min(beacon.size(), room));
    beacon = beacon.subspan(bytes.size());
    taken_ = first + part;
    waiting_.push_back({encode(EncoreFrame{context_.device, part, beacon.empty(), bytes}), taken_});
  }
  return true;
}

std::optional<Encores::Attempt> Encores::poll(Uptime now) {
  if (!next_timer().due(now)) return std::nullopt;
  const Pace& pace = context_.pace;
  Encore& encore = sent_.emplace(std::move(waiting_.front()));
  waiting_.pop_front();
  while (encore.attempt < pace.attempts) {
    const std::int64_t attempt = encore.attempt++;
    const Uptime at = time_of(encore.number) + pace.notice + attempt * pace.attempt_gap;
    if (at < now + kTimedNotice + pace.retuning) continue;
    return Attempt{encore.frame, at,
                   context_.hopping.beacon_channel(context_.device, turn_.ns, encore.number + attempt,
                                                   context_.shunned)};
  }
  return poll(now);
}

void Encores::on_dropped() {
  if (sent_) waiting_.push_front(*std::exchange(sent_, std::nullopt));
}

Deadline Encores::next_timer() const {
  return waiting_.empty() || waiting_.front().number > Pace::kEncores
             ? Deadline{}
             : Deadline(time_of(waiting_.front().number));
}

std::vector<Uptime> Encores::in_use() const {
  std::vector<Uptime> times;
  if (sent_) times.push_back(time_of(sent_->number));
  for (const Encore& each : waiting_) {
    if (each.number <= Pace::kEncores) times.push_back(time_of(each.number));
  }
  return times;
}

// Parts of two beacons that are joined by mistake only fail their MACs.
bool take_encore(const EncoreFrame& frame, Station& sender) {
  if (frame.part != 0 && frame.part != sender.encore_parts) return false;
  if (frame.part == 0) sender.encore.clear();
  sender.encore.insert(sender.encore.end(), frame.bytes.begin(), frame.bytes.end());
  sender.encore_parts = frame.last ? 0 : frame.part + 1;
  return frame.last;
}

}  // namespace meshtime
