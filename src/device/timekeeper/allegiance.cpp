#include "device/timekeeper/allegiance.h"

#include <cstdlib>

#include "device/bounds/timeline.h"

namespace meshtime {
namespace {

constexpr std::size_t kRememberedGroups = 16;
constexpr std::int64_t kPatientDepth = 120 * kDepthPerHop;
constexpr Nanos kOffItsLine = 100 * kMicrosecond;
constexpr Nanos kOtherCourse = 500 * kMicrosecond;

std::optional<std::size_t> index_in(const Charter& charter, const Member& member) {
  const auto found = std::find(charter.members.begin(), charter.members.end(), member);
  if (found == charter.members.end()) return std::nullopt;
  return static_cast<std::size_t>(found - charter.members.begin());
}

bool lapsed(const KeeperState& state, const Filing& newest, Counter now) {
  const auto course = group_course(state, newest.group, now.ns);
  return !course || course->y > newest.certificate.until.ns + state.pace.silence;
}

// A quick test, before the cost of a survey.
bool might_survey(const KeeperState& state, const Filing& entry, Counter now) {
  const Charter& charter = entry.certificate.charter;
  if (index_in(charter, state.self())) return true;
  int followers = 0;
  for (const auto& neighbour : state.links.neighbourhood().all()) {
    if (!state.links.neighbourhood().live(*neighbour, now) || neighbour->flag) continue;
    followers += neighbour->group() == entry.group && !decode_standing(neighbour->payload()).orphan ? 1 : 0;
  }
  return followers > state.rules.tolerated_faults;
}

// A group that was left is joined again only on fresh news from its datum.
bool may_return(const Allegiance& allegiance, const Survey& survey) {
  const Viewpoint& view = survey.view();
  return std::none_of(allegiance.left.begin(), allegiance.left.end(), [&](const LeftGroup& left) {
    std::size_t silent = 0;
    for (std::size_t r = 0; r < view.rulers(); ++r)
      silent += survey.origins()[r] <= left.origins[r] ? 1U : 0U;
    return left.group == view.subject && silent > members_trimmed(view.rulers(), view.rules.tolerated_faults);
  });
}

void join(KeeperState& state, Filing& entry, Counter now) {
  Allegiance& allegiance = state.allegiance;
  const auto before = group_course(state, allegiance.group, now.ns);
  const auto after = group_course(state, entry.group, now.ns);
  // Coming from another course, it enters the ensemble as a newcomer, and leaves the mean where it is.
  if (before && after && std::abs(after->y - before->y) > kOtherCourse) state.ensemble.enrol_afresh();

  std::erase_if(allegiance.left, [&](const LeftGroup& left) { return left.group == entry.group; });
  if (allegiance.group != 0) {
    const Watch* watch = state.surveyor.find(allegiance.group);
    allegiance.left.push_back({allegiance.group, watch != nullptr ? watch->survey.origins() : Origins{}});
    if (allegiance.left.size() > kRememberedGroups) allegiance.left.pop_front();
  }
  allegiance.group = entry.group;
  allegiance.member = index_in(entry.certificate.charter, state.self());
  allegiance.joined = now;
  allegiance.orphaned.reset();
  allegiance.failing.reset();

  state.ledger.follow(entry.group);
  state.courier.announce(entry, now);
}

// A member that is silent, flagged, or far from the others' time.
std::optional<DeviceId> failing_member(const KeeperState& state, const Watch& watch, const Filing& newest,
                                       Counter now) {
  const Certificate& certificate = newest.certificate;
  const RulerTrends rulers = watch.consensus.trends();
  const auto course = course_of(certificate, rulers, now.ns);
  for (std::size_t m = 0; m < certificate.lines.size(); ++m) {
    const DeviceId device = certificate.charter.members[m].device;
    const Neighbour* neighbour = state.links.neighbourhood().find(device);
    const auto& ruler = rulers[m];
    const auto& bounds = watch.survey.fix()->bounds[m];
    if (!ruler || !bounds || !course || watch.survey.silence(m, now) > state.pace.silence) return device;
    if (neighbour != nullptr && neighbour->flag) return device;
    const Nanos off = course_of(certificate, certificate.lines[m], *ruler, now.ns).y - course->y;
    if (std::abs(off) > kOffItsLine + bounds->width()) return device;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Trend> group_course(const KeeperState& state, GroupId group, Nanos x) {
  const Watch* watch = state.surveyor.find(group);
  const Filing* entry = state.ledger.newest(group);
  if (watch == nullptr || entry == nullptr) return std::nullopt;
  const RulerTrends rulers = watch->consensus.trends();
  const auto course = course_of(entry->certificate, rulers, x);
  if (!course || course->y >= entry->certificate.from.ns) return course;
  const Filing* before = state.ledger.find(group, entry->certificate.number - 1);
  return before != nullptr ? course_of(before->certificate, rulers, x) : course;
}

Place place_of(const KeeperState& state, Counter now) {
  const Allegiance& allegiance = state.allegiance;
  const auto course = group_course(state, allegiance.group, now.ns);
  return {.group = allegiance.group,
          .orphan = allegiance.orphaned.has_value(),
          .depth = state.links.depth(),
          .member = allegiance.member,
          .time = course ? std::optional(MeshTime{course->y}) : std::nullopt};
}

bool join_better_group(KeeperState& state, Counter now) {
  if (state.distrusts_own_clock(now)) return false;
  const Filing* own = state.allegiance.orphaned ? nullptr : state.ledger.newest(state.allegiance.group);
  std::vector<Filing*> better;
  for (const auto& entry : state.ledger.all()) {
    if (entry->group == state.allegiance.group || (own != nullptr && rank(*entry) < rank(*own))) continue;
    if (entry.get() == state.ledger.newest(entry->group) && might_survey(state, *entry, now))
      better.push_back(entry.get());
  }
  if (better.empty()) return false;

  std::sort(better.begin(), better.end(),
            [](const Filing* a, const Filing* b) { return rank(*a) > rank(*b); });
  std::vector<Source> sources = state.links.neighbourhood().sources(now);
  const auto usable = std::find_if(better.begin(), better.end(), [&](const Filing* entry) {
    Watch& watch = state.surveyor.watch(entry->group, entry->certificate.charter);
    watch.update(sources, {}, now.ns, now);
    return watch.survey.silence(now) < state.pace.silence && !lapsed(state, *entry, now) &&
           may_return(state.allegiance, watch.survey);
  });
  const bool joined = usable != better.end();
  if (joined) join(state, **usable, now);
  choose_surveys(state, now);
  return joined;
}

void review_group(KeeperState& state, Counter now) {
  Allegiance& allegiance = state.allegiance;
  const Watch* watch = state.surveyor.find(allegiance.group);
  const Filing* newest = state.ledger.newest(allegiance.group);
  const bool surveyed = watch != nullptr && newest != nullptr;
  // News comes less evenly the further it has come.
  const Nanos patience = state.pace.silence + state.pace.period *
                                                  std::min(state.links.depth(), kPatientDepth) /
                                                  (8 * kDepthPerHop);
  if (surveyed && watch->survey.silence(now) < patience && !lapsed(state, *newest, now)) {
    allegiance.orphaned.reset();
  } else if (!allegiance.orphaned) {
    allegiance.orphaned = now;
  }

  const bool near_datum = surveyed && state.links.depth() <= 4 * kDepthPerHop;
  const auto failing = near_datum ? failing_member(state, *watch, *newest, now) : std::nullopt;
  if (!failing) {
    allegiance.failing.reset();
  } else {
    allegiance.failing = {*failing, allegiance.failing ? allegiance.failing->second : now};
  }
}

void choose_surveys(KeeperState& state, Counter now) {
  const Filing* newest = state.ledger.newest_mine_wide();
  // The latest certificate that it can bound mesh time by, until a later one has begun.
  const Filing* usable = newest;
  while (usable != nullptr) {
    const Filing* before = state.ledger.newest_mine_wide(usable->certificate.until);
    const auto course = group_course(state, usable->group, now.ns);
    if (before == nullptr || (course && course->y > usable->certificate.from.ns + kSecond)) break;
    usable = before;
  }
  std::vector<GroupId> wanted;
  const auto want = [&](const Filing* entry) {
    if (entry == nullptr) return;
    state.surveyor.watch(entry->group, entry->certificate.charter);
    wanted.push_back(entry->group);
  };
  want(state.ledger.newest(state.allegiance.group));
  for (const auto& entry : state.ledger.all()) {
    if (usable != nullptr && entry->mine_wide() && entry->certificate.until >= usable->certificate.until)
      want(entry.get());
  }
  state.surveyor.keep_only(wanted);
}

}  // namespace meshtime
