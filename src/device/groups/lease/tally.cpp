#include "device/groups/lease/tally.h"

#include <utility>

#include "common/base/sorting.h"

namespace meshtime {
namespace {

// The end of the longest lease that a quorum of these grants.
std::optional<MeshTime> quorum_until(std::vector<Grant>& grants, std::size_t quorum) {
  if (grants.size() < quorum) return std::nullopt;
  sort_all(grants, [](const Grant& a, const Grant& b) { return a.until > b.until; });
  return grants[quorum - 1].until;
}

Count count_grants(std::vector<Grant> grants, std::size_t quorum, MeshTime time) {
  std::vector<Grant> exact;
  std::copy_if(grants.begin(), grants.end(), std::back_inserter(exact),
               [&](const Grant& grant) { return grant.exact_from <= time; });
  Count count{.exact_until = quorum_until(exact, quorum)};
  const auto until = quorum_until(grants, quorum);
  if (!until || until <= count.exact_until) return count;
  std::erase_if(grants, [&](const Grant& grant) { return grant.until < *until; });
  sort_all(grants, [](const Grant& a, const Grant& b) {
    return std::tuple(a.exact_from, a.margin) < std::tuple(b.exact_from, b.margin);
  });
  Grant all = grants[0];
  for (std::size_t g = 1; g < quorum; ++g) all = stricter(all, grants[g]);
  // Any quorum will do for this, so a faulty voter among the best terms cannot take it away.
  all.after_parent = std::cmp_greater_equal(std::ranges::count(grants, true, &Grant::after_parent), quorum);
  count.grant = all;
  return count;
}

}  // namespace

const Seats* countable_seats(const Roster& roster, std::uint32_t seating) {
  const Seats* seats = seating + 1 >= roster.seating() ? roster.seats(seating) : nullptr;
  return seats != nullptr && seats->era == roster.era().number ? seats : nullptr;
}

void Tally::add(const Vote& vote, Counter now) {
  std::erase_if(seats_, [&](const Seat& seat) { return seat.latest.seating + 1 < vote.seating; });
  auto seat = std::find_if(seats_.begin(), seats_.end(), [&](const Seat& each) {
    return each.latest.seating == vote.seating && each.latest.seat == vote.seat;
  });
  if (seat == seats_.end()) seat = seats_.emplace(seat);
  seat->latest = vote;
  seat->heard = now;
  if (vote.grant) seat->granting = vote;
}

std::optional<MeshTime> Tally::parent_until(const Roster& roster) const {
  std::vector<MeshTime> ends;
  for (const Seat& seat : seats_) {
    if (seat.granting && seat.granting->parent_until) ends.push_back(*seat.granting->parent_until);
  }
  if (ends.empty()) return std::nullopt;
  sort_all(ends);
  return ends[std::min(ends.size(), roster.quorum()) - 1];
}

std::optional<MeshTime> Tally::joined_until(std::uint32_t seating, std::size_t faulty) const {
  std::vector<MeshTime> ends;
  for (const Seat& seat : seats_) {
    const auto& vote = seat.granting;
    if (vote && vote->seating == seating && vote->earlier.joined_until)
      ends.push_back(*vote->earlier.joined_until);
  }
  sort_all(ends);
  return ends.size() > faulty ? std::optional(ends[ends.size() - 1 - faulty]) : std::nullopt;
}

Count Tally::count(const Roster& roster, MeshTime time, const std::optional<Grant>& heir) const {
  Count best{roster.seating()};
  const auto worth = [](const Count& count) {
    return std::pair(count.exact_until, count.grant ? count.grant->until : MeshTime{});
  };
  for (const std::uint32_t seating : {roster.seating(), roster.seating() - 1}) {
    const Seats* seats = countable_seats(roster, seating);
    if (seats == nullptr) continue;
    const auto joined = joined_until(seating, seats->faulty);
    std::vector<Grant> grants;
    for (const Seat& seat : seats_) {
      const auto& vote = seat.granting;
      if (!vote || !vote->grant || vote->seating != seating || vote->grant->until <= time) continue;
      Grant grant = *vote->grant;
      if (heir && vote->parent_until && *vote->parent_until <= heir->until &&
          std::pair(heir->exact_from, heir->margin) < std::pair(grant.exact_from, grant.margin)) {
        grant = {grant.until, heir->margin, heir->exact_from, heir->unanchored || grant.unanchored};
      }
      grant.after_parent = vote->parent_until || vote->grant->exact_from == MeshTime{};
      if (vote->earlier.bind_until && vote->earlier.bind_until <= joined)
        grant = {.until = grant.until, .exact_from = {}, .after_parent = true};
      grants.push_back(grant);
    }
    Count count = count_grants(std::move(grants), seats->quorum(), time);
    count.seating = seating;
    if (worth(count) > worth(best)) best = count;
  }
  return best;
}

template <class Test>
std::uint32_t Tally::seats(std::uint32_t seating, Counter since, Test test) const {
  std::uint32_t mask = 0;
  for (const Seat& seat : seats_) {
    if (seat.latest.seating == seating && seat.heard >= since && test(seat.latest.obstacle))
      mask |= 1U << seat.latest.seat;
  }
  return mask;
}

std::uint32_t Tally::heard(std::uint32_t seating, Counter since) const {
  return seats(seating, since, [](Obstacle said) { return said != Obstacle::other_time; });
}

std::uint32_t Tally::refusing(Obstacle reason, std::uint32_t seating, Counter since) const {
  return seats(seating, since, [&](Obstacle said) { return said == reason; });
}

Obstacle Tally::refusal(Counter since) const {
  std::array<int, static_cast<std::size_t>(Obstacle::other_time) + 1> counts{};
  for (const Seat& seat : seats_) {
    if (seat.heard >= since && seat.latest.obstacle != Obstacle::none)
      ++counts[static_cast<std::size_t>(seat.latest.obstacle)];
  }
  return static_cast<Obstacle>(std::max_element(counts.begin(), counts.end()) - counts.begin());
}

std::vector<double> Tally::regions(bool plain, Counter since) const {
  std::vector<double> means;
  for (const Seat& seat : seats_) {
    const Vote& vote = seat.latest;
    if (seat.heard >= since && vote.regional_ppb && vote.plain_rate == plain)
      means.push_back(static_cast<double>(*vote.regional_ppb));
  }
  return means;
}

}  // namespace meshtime
