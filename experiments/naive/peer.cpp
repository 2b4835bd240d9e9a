#include "experiments/naive/peer.h"

#include <algorithm>

namespace meshtime::naive {
namespace {

constexpr Nanos kWindow = 24 * kSecond;
constexpr Nanos kSilence = 3 * kSecond;
constexpr std::size_t kFewestExchanges = 9;

}  // namespace

Peer::Exchange Peer::best(std::size_t from, std::size_t to) const {
  const auto round_trip = [&](const Exchange& e) {
    return static_cast<double>(e.here) * (1 + drift_) - static_cast<double>(e.there);
  };
  Exchange found = exchanges_[from];
  for (std::size_t i = from; i < to; ++i)
    found = round_trip(exchanges_[i]) < round_trip(found) ? exchanges_[i] : found;
  return found;
}

void Peer::add_echo(Counter sent, Counter received) {
  const Nanos here = heard - sent;
  const Nanos there = latest.sent - received;
  exchanges_.push_back({sent + here / 2, (received + there / 2) - (sent + here / 2), here, there});
  while (heard - exchanges_.front().middle > kWindow && exchanges_.size() > 1) exchanges_.pop_front();
  const std::size_t count = exchanges_.size();
  if (count < kFewestExchanges) return;
  const Exchange old = best(0, count / 3);
  anchor_ = best(count - count / 3, count);
  if (anchor_.middle > old.middle)
    drift_ =
        static_cast<double>(anchor_.offset - old.offset) / static_cast<double>(anchor_.middle - old.middle);
}

bool Peer::ready(Counter now) const {
  return exchanges_.size() >= kFewestExchanges && now - heard < kSilence;
}

MeshTime Peer::time_at(Counter now, bool face_value) const {
  const Exchange& base = face_value ? exchanges_.back() : anchor_;
  const Counter theirs =
      now + base.offset + static_cast<Nanos>(drift_ * static_cast<double>(now - base.middle));
  const Nanos elapsed = theirs - latest.sent;
  return latest.time + elapsed + static_cast<Nanos>(latest.rate * static_cast<double>(elapsed));
}

}  // namespace meshtime::naive
