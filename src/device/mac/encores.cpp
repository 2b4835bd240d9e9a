#include "device/mac/encores.h"

#include "device/mac/radio.h"

namespace meshtime {
namespace {

void mix_into(Bytes& sum, ByteView part) {
  for (std::size_t n = 0; n < part.size(); ++n) sum[n] ^= part[n];
}

}  // namespace

void Encores::begin_round(Uptime turn) {
  turn_ = turn;
  std::erase_if(waiting_, [](const Encore& each) { return each.number <= Pace::kEncores; });
  taken_ = 0;
  for (Encore& each : waiting_) each.number = ++taken_;
  sent_.reset();
}

void Encores::drop_vehicles_news() {
  std::erase_if(waiting_, [](const Encore& each) { return each.for_vehicles; });
}

std::int64_t Encores::parts_of(ByteView beacon) const {
  return divide_up(std::ssize(beacon), context_.ratings.max_frame_bytes -
                                           std::ssize(encode(EncoreFrame{.from = context_.device})));
}

void Encores::reword(ByteView beacon) {
  const std::int64_t parts = parts_of(beacon);
  if (parts > std::ssize(waiting_)) return;
  waiting_.erase(waiting_.end() - parts, waiting_.end());
  taken_ -= parts;
  add(beacon, turn_, false);
}

bool Encores::add(ByteView beacon, Uptime ready, bool with_spare, bool for_vehicles) {
  if (context_.pace.encore_gap == 0) return false;
  const std::int64_t first =
      std::max(taken_ + 1, std::min(divide_up(ready - turn_, context_.pace.encore_gap), Pace::kEncores + 1));
  const std::int64_t parts = parts_of(beacon);
  if (parts == 0 || parts > Pace::kEncores || first + parts > 2 * Pace::kEncores) return false;
  const std::size_t size = (beacon.size() - 1) / static_cast<std::size_t>(parts) + 1;
  serial_ = (serial_ + 1U) & 3U;
  const EncoreFrame::Name name{
      serial_, static_cast<std::uint8_t>(parts),
      static_cast<std::uint8_t>(size * static_cast<std::size_t>(parts) - beacon.size())};
  const auto queue = [&](std::uint8_t part, ByteView bytes) {
    taken_ = first + part;
    waiting_.push_back({encode(EncoreFrame{context_.device, name, part, bytes}), taken_, for_vehicles});
  };
  Bytes padded(beacon.size() + name.padding);
  std::ranges::copy(beacon, padded.begin());
  Bytes spare(size);
  for (std::uint8_t part = 0; part < static_cast<std::uint8_t>(parts); ++part) {
    const ByteView bytes = ByteView(padded).subspan(part * size, size);
    queue(part, bytes);
    mix_into(spare, bytes);
  }
  if (with_spare && first + parts < 2 * Pace::kEncores) queue(name.parts, spare);
  return true;
}

std::optional<Encores::Attempt> Encores::poll(Uptime now) {
  if (!next_timer().due(now)) return std::nullopt;
  const Pace& pace = context_.pace;
  Encore& encore = sent_.emplace(std::move(waiting_.front()));
  waiting_.erase(waiting_.begin());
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
  if (sent_) waiting_.insert(waiting_.begin(), *std::exchange(sent_, std::nullopt));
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
std::optional<Bytes> take_encore(const EncoreFrame& frame, EncoreParts& held, const Pace& pace, Uptime now) {
  const auto is_unlike = [&](const Bytes& part) {
    return !part.empty() && part.size() != frame.bytes.size();
  };
  if (!held.expires.is_set() || held.expires.due(now) || held.name != frame.name ||
      std::ranges::any_of(held.parts, is_unlike))
    held = {.name = frame.name, .expires = now + pace.period * 3 / 2};
  if (held.whole) return std::nullopt;
  held.parts.at(frame.part).assign(frame.bytes.begin(), frame.bytes.end());
  if (std::ssize(held.parts) - std::ranges::count_if(held.parts, &Bytes::empty) < frame.name.parts)
    return std::nullopt;
  Bytes lacking(frame.bytes.size());
  for (const Bytes& part : held.parts) mix_into(lacking, part);
  Bytes beacon;
  for (const Bytes& part : std::span(held.parts).first(frame.name.parts))
    std::ranges::copy(part.empty() ? lacking : part, std::back_inserter(beacon));
  beacon.resize(beacon.size() - frame.name.padding);
  held.parts = {};
  held.whole = true;
  return beacon;
}

}  // namespace meshtime
