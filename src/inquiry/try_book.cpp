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

std::optional<Answer> sound_answer(const Judge& judge, Verifier& verifier, const Entry& entry,
                                   const KeyedStamp& stamp) try {
  // The name may be that of a fork of this entry.
  const auto is_it = [&](const KeyedStamp& each) { return each.id == stamp.id && each.event == stamp.event; };
  if (std::ranges::none_of(keyed_stamps(entry), is_it) || judge.check_entry(verifier, entry).disowned)
    return std::nullopt;
  verifier.check_stamp(entry, stamp.id.index);
  return entry.stamps[stamp.id.index].answer;
} catch (const NotProven&) {
  return std::nullopt;
}

/// It goes only by what the stamps state, so that an excerpt chooses as its archive does.
Tries choose(const Answers& tries) {
  std::map<LogId, StampId> candidates;
  for (const auto& [id, answer] : tries) candidates.emplace(id.log, id);
  const auto rank = [&](const auto& candidate) {
    const Answer& answer = tries.at(candidate.second);
    const auto when = rough_interval(answer);
    return std::tuple(answer.reason == Reason::earlier_capture, !is_dated(answer, false), !when,
                      when ? when->earliest : MeshTime{});
  };
  Tries chosen{std::ranges::min_element(candidates, {}, rank)->second};
  for (const auto& [id, answer] : tries) {
    if (id == chosen.first) continue;
    chosen.others.push_back(id);
    if (id.log != chosen.first.log && answer.reason != Reason::earlier_capture && !is_dated(answer, false))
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
      const auto answer = entry ? sound_answer(judge, verifier, *entry, {event, id}) : std::nullopt;
      if (!answer || !group->emplace(id, *answer).second) continue;
      if (const auto joined = groups.find(id); joined != groups.end())
        group->insert(joined->second->begin(), joined->second->end());
    }
    for (const auto& [id, answer] : *group) groups[id] = group;
  }
  for (const auto& [id, group] : groups) {
    if (group->size() < 2 || events_.contains(id)) continue;
    const auto tries = std::make_shared<const Tries>(choose(*group));
    for (const auto& [each, answer] : *group) events_[each] = tries;
  }
}

const Tries* TryBook::of(const StampId& stamp) const {
  const auto found = events_.find(stamp);
  return found == events_.end() ? nullptr : found->second.get();
}

}  // namespace meshtime::inquiry
