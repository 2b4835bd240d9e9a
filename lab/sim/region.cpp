#include "lab/sim/region.h"

#include <algorithm>

#include "common/base/error.h"

namespace meshtime::lab {

void Region::reseat() {
  stations_.clear();
  for (const DeviceNumber device : atlas_.regions[number_].seats)
    stations_.push_back(all_stations_[device].get());
  const std::size_t seats = stations_.size();
  turns_.resize(2 * seats);
  for (std::uint32_t seat = 0; seat < seats; ++seat) turns_[seats + seat] = {stations_[seat]->next(), seat};
  for (std::size_t node = seats - 1; node > 0; --node) {
    turns_[node] = turns_[2 * node + (turns_[2 * node + 1].at < turns_[2 * node].at ? 1 : 0)];
  }
}

void Region::update(std::uint32_t seat) {
  std::size_t node = stations_.size() + seat;
  Turn winner{stations_[seat]->next(), seat};
  if (turns_[node].at == winner.at) return;
  for (; node > 1; node /= 2) {
    turns_[node] = winner;
    const Turn rival = turns_[node ^ 1U];
    const bool beaten = rival.at < winner.at;
    winner = {beaten ? rival.at : winner.at, beaten ? rival.seat : winner.seat};
  }
  turns_[1] = winner;
}

void Region::admit(std::vector<Crossing>& crossings) {
  if (crossings.empty()) return;
  std::move(crossings.begin(), crossings.end(), std::back_inserter(inbox_));
  crossings.clear();
  std::sort(inbox_.begin(), inbox_.end(),
            [](const Crossing& a, const Crossing& b) { return a.start > b.start; });
  ensure(inbox_.back().start >= reached_, "no frame reaches a region that has run past its start");
}

Nanos Region::next() const { return std::min(turns_[1].at, inbox_.empty() ? kForever : inbox_.back().start); }

void Region::deliver(const std::shared_ptr<const Broadcast>& broadcast, const Link& link) {
  const std::uint32_t seat = atlas_.addresses[link.to].seat;
  if (stations_[seat]->hear(broadcast, link)) update(seat);
}

std::size_t Region::run(Nanos safe) {
  std::size_t steps = 0;
  for (Nanos now = next(); now <= safe; now = next(), ++steps) {
    reached_ = now;
    if (!inbox_.empty() && inbox_.back().start == now) {
      deliver(inbox_.back().broadcast, inbox_.back().link);
      inbox_.pop_back();
      continue;
    }
    const std::uint32_t seat = turns_[1].seat;
    const std::shared_ptr<const Broadcast> broadcast = stations_[seat]->step();
    update(seat);
    if (!broadcast) continue;
    const auto links = airwaves_.links_from(broadcast->departure.transmission.sender, now, scratch_);
    const auto is_here = [this](const Link& link) { return atlas_.addresses[link.to].region == number_; };
    for (const Link& link : links) {
      if (is_here(link)) all_stations_[link.to]->prefetch_radio();
    }
    for (const Link& link : links) {
      if (is_here(link)) all_stations_[link.to]->prefetch_air();
    }
    for (const Link& link : links) {
      if (is_here(link)) {
        deliver(broadcast, link);
      } else {
        outbox_.push_back({now, link, broadcast});
        if (!link.far) safe = std::min(safe, broadcast->first_reply);
      }
    }
  }
  return steps;
}

Nanos Region::earliest_frame(const Border& border) const {
  Nanos earliest = kForever;
  const std::size_t seats = stations_.size();
  for (const std::uint32_t seat : border.nearest_first) {
    if (turns_[1].at + border.lead[seat] >= earliest) break;
    earliest = std::min(earliest, turns_[seats + seat].at + border.lead[seat]);
  }
  for (const Crossing& crossing : inbox_) {
    if (crossing.link.far) continue;
    earliest = std::min(
        earliest, crossing.broadcast->first_reply + border.lead[atlas_.addresses[crossing.link.to].seat]);
  }
  return earliest;
}

}  // namespace meshtime::lab
