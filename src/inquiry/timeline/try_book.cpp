#include "inquiry/timeline/try_book.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/record/tries.h"
#include "inquiry/names.h"
#include "inquiry/order.h"
#include "inquiry/timeline/start_order.h"

namespace meshtime::inquiry {
namespace {

struct Try {
  BootId start = 0;  ///< That in which it was made, or that whose capture it signs.
  Answer answer;
};
using Group = std::map<StampId, Try>;

/// The logs under a number, and under any other that their issuers have had.
class Volumes {
 public:
  Volumes(const Judge& judge, DeviceId number) {
    for (const DeviceId each : judge.former_numbers().akin_to(number)) {
      for (const LogSpan& span :
           volumes_.try_emplace(each, judge.archive(), each).first->second.rows.logs(each)) {
        if (span.log.stream == Stream::stamps) logs_[span.log] = &of(span.log);
      }
    }
  }

  [[nodiscard]] const std::map<LogId, Rows*>& logs() const { return logs_; }
  Rows& of(const LogId& log) { return volumes_.at(log.device).rows; }

 private:
  struct Opened {
    Opened(const Archive& archive, DeviceId number) : rows(archive.volume(number)) {}
    Volume rows;
  };

  std::map<DeviceId, Opened> volumes_;
  std::map<LogId, Rows*> logs_;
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

/// The tries of one event that tell of one start.
struct Share {
  StartOrder::Start start;
  StampId best;
  StampId last;
};

/// A later try of the start's own may have the time of the retry. One with a capture never has.
std::vector<Share> by_start(const Group& tries) {
  std::map<BootId, Share> shares;
  std::set<BootId> with_their_own;
  const auto rank = [&](const StampId& id) {
    return std::tuple(!rough_interval(tries.at(id).answer), tries.at(id).start != id.log.boot, id);
  };
  for (const auto& [id, each] : tries) {
    Share& share = shares.try_emplace(each.start, Share{{each.start}, id}).first->second;
    share.start.answers.push_back(each.answer);
    share.last = id;
    if (each.start == id.log.boot) {
      if (!with_their_own.insert(each.start).second) continue;
      share.start.near = id.seq;
    }
    if (rank(id) < rank(share.best)) share.best = id;
  }
  std::vector<Share> all;
  all.reserve(shares.size());
  for (auto& [boot, share] : shares) all.push_back(std::move(share));
  return all;
}

Tries choose(const Group& tries, StartOrder& order, bool astray) {
  Tries chosen;
  const std::vector<Share> shares = by_start(tries);
  const auto is_before = [&](const Share& first, const Share& second) {
    return &first != &second && order.is_before(first.start, second.start, chosen.read);
  };
  const auto rank = [&](const Share& share) {
    const bool follows =
        std::ranges::any_of(shares, [&](const Share& each) { return is_before(each, share); });
    return std::tuple(follows, !order.is_dated(share.start, chosen.read), share.best);
  };
  const Share& first = *std::ranges::min_element(shares, {}, rank);
  chosen.first = first.best;
  std::optional<StampId> rival;
  for (const Share& share : shares) {
    if (&share == &first || is_before(first, share) || share.last < rival) continue;
    rival = share.last;
    chosen.caution = fmt::format(
        "its try {} {}, and may have come first", to_string(share.last),
        order.is_dated(share.start, chosen.read) ? "cannot be ordered against it" : "has no time");
  }
  for (const auto& [id, each] : tries) {
    chosen.read.insert(id);
    chosen.has_undated |= !is_dated(each.answer, astray);
    if (id != chosen.first) chosen.others.push_back(id);
  }
  return chosen;
}

}  // namespace

void Tries::add_to(Judgement& judgement, const StampId& stamp) const {
  judgement.add(
      stamp == first ? caution : "it is another try of the event that was stamped as " + to_string(first),
      !caution.empty());
}

TryBook::TryBook(const Judge& judge, DeviceId device) {
  const auto repeats = repeats_in(judge, device);
  if (repeats.empty()) return;
  Volumes volumes(judge, device);
  Verifier verifier(judge.archive().roster());
  // A stamp with two keys joins the tries of both.
  std::map<StampId, std::shared_ptr<Group>> groups;
  for (const auto& [event, ids] : repeats) {
    std::map<DeviceId, std::shared_ptr<Group>> by_issuer;
    for (const StampId& id : ids) {
      const std::optional<Entry> entry = volumes.of(id.log).entry(id.log, id.seq);
      if (!entry || !signs(*entry, {event, id}) || !is_sound(judge, verifier, *entry, id.index)) continue;
      auto& group = by_issuer[issuer_now(*entry, *judge.archive().roster())];
      if (!group) group = std::make_shared<Group>();
      const auto capture = capture_of(*entry, id.index);
      const Try made{capture ? capture->boot : id.log.boot, entry->stamps[id.index].answer};
      if (!group->emplace(id, made).second) continue;
      if (const auto joined = groups.find(id); joined != groups.end())
        group->insert(joined->second->begin(), joined->second->end());
    }
    for (const auto& [issuer, group] : by_issuer) {
      for (const auto& [id, answer] : *group) groups[id] = group;
    }
  }
  StartOrder order(volumes.logs(), [&](const Entry& entry, std::size_t index) {
    return is_sound(judge, verifier, entry, index);
  });
  for (const auto& [id, group] : groups) {
    if (group->size() < 2 || events_.contains(id)) continue;
    const auto tries = std::make_shared<const Tries>(choose(*group, order, judge.flags().is_astray()));
    for (const auto& [each, answer] : *group) events_[each] = tries;
  }
}

std::vector<StampId> TryBook::doubted() const {
  std::vector<StampId> firsts;
  for (const auto& [id, event] : events_) {
    if (id == event->first && !event->caution.empty()) firsts.push_back(id);
  }
  return firsts;
}

std::set<StampId> TryBook::read_for(const LogSpan& span) const {
  std::set<StampId> read;
  const auto end = events_.lower_bound({span.log, span.end});
  for (auto each = events_.lower_bound({span.log, span.first}); each != end; ++each)
    read.insert(each->second->read.begin(), each->second->read.end());
  return read;
}

std::set<StampId> TryBook::read_across_numbers() const {
  std::set<StampId> read;
  for (const auto& [id, event] : events_) {
    if (event->read.begin()->log.device != event->read.rbegin()->log.device)
      read.insert(event->read.begin(), event->read.end());
  }
  return read;
}

std::vector<std::set<StampId>> TryBook::with_undated(DeviceId number) const {
  std::vector<std::set<StampId>> all;
  for (const auto& [id, event] : events_) {
    if (id != event->first || !event->has_undated) continue;
    std::set<StampId> tries(event->others.begin(), event->others.end());
    tries.insert(id);
    std::erase_if(tries, [&](const StampId& each) { return each.log.device != number; });
    if (tries.size() > 1) all.push_back(std::move(tries));
  }
  return all;
}

const Tries* TryBook::of(const StampId& stamp) const {
  const auto found = events_.find(stamp);
  return found == events_.end() ? nullptr : found->second.get();
}

}  // namespace meshtime::inquiry
