#include "inquiry/timeline/try_book.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/record/tries.h"
#include "inquiry/names.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

/// With each try, the earlier start whose capture it was given, if any.
using Captures = std::map<StampId, std::optional<BootId>>;

/// The logs under a number, and under any other that their issuers have had.
class Volumes {
 public:
  Volumes(const Judge& judge, DeviceId number) {
    for (const DeviceId each : judge.former_numbers().akin_to(number)) {
      for (const LogSpan& span :
           volumes_.try_emplace(each, judge.archive(), each).first->second.rows.logs(each)) {
        if (span.log.stream == Stream::stamps) logs_.push_back(span.log);
      }
    }
  }

  [[nodiscard]] const std::vector<LogId>& logs() const { return logs_; }
  Rows& of(const LogId& log) { return volumes_.at(log.device).rows; }

 private:
  struct Opened {
    Opened(const Archive& archive, DeviceId number) : rows(archive.volume(number)) {}
    Volume rows;
  };

  std::map<DeviceId, Opened> volumes_;
  std::vector<LogId> logs_;
};

/// The stamps under each name that has several.
std::map<EventName, std::set<StampId>> repeats_in(const Judge& judge, DeviceId device) {
  std::map<EventName, StampId> firsts;
  std::map<EventName, std::set<StampId>> repeats;
  const auto take = [&](const Entry& entry) {
    for (const auto& [event, id] : keyed_stamps(entry)) {
      if (const StampId first = firsts.emplace(event, id).first->second; first != id)
        repeats[event].insert({first, id});
    }
  };
  for_possible_tries(judge, device, take);
  return repeats;
}

bool is_sound(const Judge& judge, Verifier& verifier, const Entry& entry, std::size_t index) try {
  if (judge.covers().check_entry(verifier, entry).disowned) return false;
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
  StartDates(const Judge& judge, Verifier& verifier, Volumes& volumes)
      : judge_(judge), verifier_(verifier), volumes_(volumes) {}

  std::optional<MeshTime> of(BootId boot) {
    const auto [known, is_new] = dates_.try_emplace(boot);
    std::optional<MeshTime>& date = known->second;
    if (!is_new) return date;
    for (const LogId& log : volumes_.logs()) {
      // It is nearly always among the first.
      for (Seq first = 0; log.boot == boot && !date && first <= kMaxSeq; first = 2 * first + kBlockPlaces) {
        volumes_.of(log).walk({log, first, 2 * first + kBlockPlaces},
                              {.on_entry = [&](const Entry& entry) { date = date ? date : date_of(entry); }});
      }
    }
    return date;
  }

 private:
  std::optional<MeshTime> date_of(const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      const Answer& answer = entry.stamps[index].answer;
      if (answer.counter < Counter{}) continue;  // It was captured before this start.
      const auto when = rough_interval(answer);
      if (when && is_dated(answer, false) && is_sound(judge_, verifier_, entry, index)) return when->middle();
    }
    return std::nullopt;
  }

  const Judge& judge_;
  Verifier& verifier_;
  Volumes& volumes_;
  std::map<BootId, std::optional<MeshTime>> dates_;
};

/// A try with the capture of an earlier start counts as the last of that start, as the event was then.
Tries choose(const Captures& tries, StartDates& dates) {
  const auto start_of = [&](const StampId& id) { return tries.at(id).value_or(id.log.boot); };
  const auto rank = [&](const auto& each) {
    const auto& [id, captured] = each;
    const std::optional<MeshTime> date = dates.of(start_of(id));
    return std::tuple(!date, date.value_or(MeshTime{}), captured.has_value());
  };
  Tries chosen{std::ranges::min_element(tries, {}, rank)->first};
  for (const auto& [id, captured] : tries) {
    if (id == chosen.first) continue;
    chosen.others.push_back(id);
    if (start_of(id) != start_of(chosen.first) && !dates.of(start_of(id)))
      chosen.caution = fmt::format("its try {} has no time, and may have come first", to_string(id));
  }
  return chosen;
}

}  // namespace

TryBook::TryBook(const Judge& judge, DeviceId device) {
  const auto repeats = repeats_in(judge, device);
  if (repeats.empty()) return;
  Volumes volumes(judge, device);
  Verifier verifier(judge.archive().roster());
  // A stamp with two keys joins the tries of both.
  std::map<StampId, std::shared_ptr<Captures>> groups;
  for (const auto& [event, ids] : repeats) {
    std::map<DeviceId, std::shared_ptr<Captures>> by_issuer;
    for (const StampId& id : ids) {
      const std::optional<Entry> entry = volumes.of(id.log).entry(id.log, id.seq);
      if (!entry || !signs(*entry, {event, id}) || !is_sound(judge, verifier, *entry, id.index)) continue;
      auto& group = by_issuer[issuer_now(*entry, *judge.archive().roster())];
      if (!group) group = std::make_shared<Captures>();
      const auto capture = capture_of(*entry, id.index);
      const bool is_late = capture && entry->stamps[id.index].answer.reason == Reason::earlier_capture;
      if (!group->emplace(id, is_late ? std::optional(capture->boot) : std::nullopt).second) continue;
      if (const auto joined = groups.find(id); joined != groups.end())
        group->insert(joined->second->begin(), joined->second->end());
    }
    for (const auto& [issuer, group] : by_issuer) {
      for (const auto& [id, answer] : *group) groups[id] = group;
    }
  }
  StartDates dates(judge, verifier, volumes);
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
