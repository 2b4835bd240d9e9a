#include "inquiry/try_book.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/record/tries.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

using Answers = std::map<StampId, Answer>;

/// The stamps under each name that has several.
std::map<EventName, std::set<StampId>> repeats_in(Rows& volume, DeviceId device) {
  std::map<EventName, StampId> firsts;
  std::map<EventName, std::set<StampId>> repeats;
  const auto take = [&](const Entry& entry) {
    for (const auto& [event, id] : keyed_stamps(entry)) {
      if (const StampId first = firsts.emplace(event, id).first->second; first != id)
        repeats[event].insert({first, id});
    }
  };
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::stamps) volume.walk(span.log, {.on_entry = take});
  }
  return repeats;
}

bool is_sound(const Judge& judge, Verifier& verifier, const Entry& entry, std::size_t index) try {
  if (judge.check_entry(verifier, entry).disowned) return false;
  verifier.check_stamp(entry, index);
  return true;
} catch (const NotProven&) {
  return false;
}

/// A name that was found at its place may be that of a fork.
bool signs(const Entry& entry, const KeyedStamp& stamp) {
  return std::ranges::any_of(keyed_stamps(entry), [&](const KeyedStamp& each) {
    return each.id == stamp.id && each.event == stamp.event;
  });
}

/// When each start was, going by its first sound stamp with a time. A device's starts do not overlap, and its
/// time does not fall from one to the next, even across eras.
class StartDates {
 public:
  StartDates(const Judge& judge, Verifier& verifier, Rows& volume)
      : judge_(judge), verifier_(verifier), volume_(volume) {}

  std::optional<MeshTime> of(const LogId& log) {
    const auto [known, is_new] = dates_.try_emplace(log);
    std::optional<MeshTime>& date = known->second;
    if (is_new)
      volume_.walk(log, {.on_entry = [&](const Entry& entry) { date = date ? date : date_of(entry); }});
    return date;
  }

 private:
  std::optional<MeshTime> date_of(const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      const Answer& answer = entry.stamps[index].answer;
      const auto when = rough_interval(answer);
      if (when && is_dated(answer, false) && is_sound(judge_, verifier_, entry, index)) return when->middle();
    }
    return std::nullopt;
  }

  const Judge& judge_;
  Verifier& verifier_;
  Rows& volume_;
  std::map<LogId, std::optional<MeshTime>> dates_;
};

Tries choose(const Answers& tries, StartDates& dates) {
  std::map<LogId, StampId> candidates;
  for (const auto& [id, answer] : tries) candidates.emplace(id.log, id);
  const auto is_late_capture = [&](const StampId& id) {
    return tries.at(id).reason == Reason::earlier_capture;
  };
  const auto rank = [&](const auto& candidate) {
    const std::optional<MeshTime> date = dates.of(candidate.first);
    return std::tuple(!date, date.value_or(MeshTime{}), is_late_capture(candidate.second));
  };
  Tries chosen{std::ranges::min_element(candidates, {}, rank)->second};
  for (const auto& [id, answer] : tries) {
    if (id == chosen.first) continue;
    chosen.others.push_back(id);
    if (id.log != chosen.first.log && !is_late_capture(id) && !dates.of(id.log))
      chosen.caution = fmt::format("its try {} has no time, and may have come first", to_string(id));
  }
  return chosen;
}

}  // namespace

TryBook::TryBook(const Judge& judge, DeviceId device) {
  StoredRows volume = judge.archive().volume(device);
  Verifier verifier(judge.archive().roster());
  // A stamp with two keys joins the tries of both.
  std::map<StampId, std::shared_ptr<Answers>> groups;
  for (const auto& [event, ids] : repeats_in(volume, device)) {
    const auto group = std::make_shared<Answers>();
    for (const StampId& id : ids) {
      const std::optional<Entry> entry = volume.entry(id.log, id.seq);
      if (!entry || !signs(*entry, {event, id}) || !is_sound(judge, verifier, *entry, id.index)) continue;
      if (!group->emplace(id, entry->stamps[id.index].answer).second) continue;
      if (const auto joined = groups.find(id); joined != groups.end())
        group->insert(joined->second->begin(), joined->second->end());
    }
    for (const auto& [id, answer] : *group) groups[id] = group;
  }
  StartDates dates(judge, verifier, volume);
  for (const auto& [id, group] : groups) {
    if (group->size() < 2 || events_.contains(id)) continue;
    const auto tries = std::make_shared<const Tries>(choose(*group, dates));
    for (const auto& [each, answer] : *group) events_[each] = tries;
  }
}

const Tries* TryBook::of(const StampId& stamp) const {
  const auto found = events_.find(stamp);
  return found == events_.end() ? nullptr : found->second.get();
}

}  // namespace meshtime::inquiry
