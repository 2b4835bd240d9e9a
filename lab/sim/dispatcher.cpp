#include "lab/sim/dispatcher.h"

#include <algorithm>
#include <utility>

#include "common/base/error.h"

namespace meshtime::lab {

void Dispatcher::open(Nanos last_instant, std::span<const Standing> standings) {
  last_instant_ = last_instant;
  soonest_ = 0;
  releases_ = 0;
  desks_.assign(standings.size(), {});
  earliest_frames_.resize(atlas_.borders.size());
  for (std::uint32_t region = 0; region < desks_.size(); ++region) adopt(region, standings[region]);
  for (std::uint32_t region = 0; region < desks_.size(); ++region) consider(region);
}

void Dispatcher::adopt(std::uint32_t region, const Standing& standing) {
  desks_[region].next = standing.next;
  const std::vector<std::uint32_t>& borders = atlas_.regions[region].borders;
  for (std::size_t i = 0; i < borders.size(); ++i) earliest_frames_[borders[i]] = standing.earliest_frames[i];
}

void Dispatcher::consider(std::uint32_t region) {
  Desk& desk = desks_[region];
  if (desk.state != State::waiting || desk.next > last_instant_) return;
  for (const Threat& threat : atlas_.regions[region].threats) {
    if (soonest_ + threat.lag >= desk.next) break;
    if (earliest_frames_[threat.border] + threat.lag >= desk.next) continue;
    std::vector<std::uint32_t>& waiters = desks_[atlas_.borders[threat.border].from].waiters;
    if (std::find(waiters.begin(), waiters.end(), region) == waiters.end()) waiters.push_back(region);
    return;
  }
  desk.state = State::ready;
  ready_.push_back(region);
}

Nanos Dispatcher::safe_until(std::uint32_t region) const {
  Nanos safe = last_instant_;
  for (const Threat& threat : atlas_.regions[region].threats) {
    if (soonest_ + threat.lag >= safe) break;
    safe = std::min(safe, earliest_frames_[threat.border] + threat.lag);
  }
  return safe;
}

std::optional<Shift> Dispatcher::claim(std::uint32_t first, std::uint32_t end,
                                       std::vector<Crossing>& letters) {
  if (ready_.empty()) return std::nullopt;
  auto choice =
      std::find_if(ready_.begin(), ready_.end(), [&](std::uint32_t r) { return r >= first && r < end; });
  if (choice == ready_.end()) choice = ready_.begin();
  const std::uint32_t region = *choice;
  ready_.erase(choice);
  desks_[region].state = State::running;
  letters.swap(desks_[region].letters);
  ++running_;
  return Shift{region, safe_until(region)};
}

void Dispatcher::post(const Crossing& letter) {
  const Address address = atlas_.addresses[letter.link.to];
  desks_[address.region].next = std::min(desks_[address.region].next, letter.start);
  if (letter.link.far) return;
  for (const std::uint32_t border : atlas_.regions[address.region].borders) {
    Nanos& earliest = earliest_frames_[border];
    earliest = std::min(earliest, letter.broadcast->first_reply + atlas_.borders[border].lead[address.seat]);
  }
}

void Dispatcher::release(std::uint32_t region, const Standing& standing, std::vector<Crossing>& outbox) {
  constexpr std::size_t kReleasesPerSurvey = 32;
  Desk& desk = desks_[region];
  desk.state = State::waiting;
  --running_;
  adopt(region, standing);
  for (const Crossing& letter : desk.letters) post(letter);
  recheck_.swap(desk.waiters);
  recheck_.push_back(region);
  for (Crossing& letter : outbox) {
    post(letter);
    const std::uint32_t receiver = atlas_.addresses[letter.link.to].region;
    if (recheck_.back() != receiver) recheck_.push_back(receiver);
    desks_[receiver].letters.push_back(std::move(letter));
  }
  outbox.clear();
  if (releases_++ % kReleasesPerSurvey == 0 && !earliest_frames_.empty()) {
    soonest_ = *std::min_element(earliest_frames_.begin(), earliest_frames_.end());
  }
  for (const std::uint32_t other : recheck_) consider(other);
  recheck_.clear();
  if (!finished()) return;
  for (const Desk& each : desks_) ensure(each.next > last_instant_, "the earliest step is always safe");
}

}  // namespace meshtime::lab
