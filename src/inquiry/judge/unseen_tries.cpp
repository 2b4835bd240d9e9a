#include "inquiry/judge/unseen_tries.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "inquiry/intake/remains.h"
#include "inquiry/judge/judge.h"
#include "inquiry/names.h"
#include "inquiry/order.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

struct Try {
  Answer answer;
  bool has_capture = false;  ///< So its time is the event's, or it has none.
};
/// By event and issuer.
using Events = std::map<std::pair<EventName, DeviceId>, std::map<StampId, Try>>;

Events tries_here(const Judge& judge, bool of_all) {
  const Roster& roster = *judge.archive().roster();
  Events events;
  const auto take = [&](const Entry& entry) {
    for (const auto& [event, id] : keyed_stamps(entry))
      events[{event, issuer_now(entry, roster)}][id] = {entry.stamps[id.index].answer,
                                                        capture_of(entry, id.index).has_value()};
  };
  for (const DeviceId device : judge.archive().devices()) {
    if (of_all || is_revoked(roster, roster, device)) for_possible_tries(judge, device, take);
  }
  return events;
}

bool has_absent_tries(const Archive& archive) {
  return std::ranges::any_of(archive.devices(), [&](DeviceId each) {
    return !Volume(archive.snapshot(), each)
                .items(keys_under(device_key(kAbsentTriesTable, each), 1))
                .empty();
  });
}

/// Whether it is disowned, and a neighbour saw it. A thief can make any number that nobody saw.
bool is_disowned_but_seen(const Judge& judge, const StampId& id) try {
  Volume volume = judge.archive().volume(id.log.device);
  const std::optional<Entry> entry = volume.entry(id.log, id.seq);
  Verifier verifier(judge.archive().roster());
  if (!entry || !judge.covers().check_entry(verifier, *entry).disowned) return false;
  bool seen = false;
  volume.walk(LogSpan{id.log, id.seq, id.seq + 1},
              {.on_receipt = [&](const Receipt& /*any*/) { seen = true; }});
  return seen;
} catch (const NotProven&) {
  return false;
}

/// The tries of one start are in the order of its log.
bool is_surely_later(const std::pair<const StampId, Try>& one, const std::pair<const StampId, Try>& other) {
  if (one.first.log == other.first.log) return one.first > other.first;
  return compare({.device = 0, .answer = one.second.answer}, {.device = 1, .answer = other.second.answer})
             .order == Order::after;
}

}  // namespace

std::multimap<DeviceId, Finding> doubts_from_unseen_tries(const Judge& judge) {
  const archive::SnapshotPtr files = judge.archive().snapshot();
  const Events events = tries_here(judge, !files->retired().empty() || has_absent_tries(judge.archive()));
  std::map<StampId, std::string> doubts;
  const auto doubt = [&](const std::pair<const StampId, Try>& each, const StampId& rival, const char* state) {
    if (!each.second.has_capture)
      doubts[each.first] = fmt::format("its try {} is {}, and may have come first", to_string(rival), state);
  };
  for (const auto& [event, tries] : events) {
    for (const auto& rival : tries) {
      if (tries.size() < 2 || !is_disowned_but_seen(judge, rival.first)) continue;
      for (const auto& each : tries) {
        if (!is_surely_later(rival, each) && !is_disowned_but_seen(judge, each.first))
          doubt(each, rival.first, "disowned");
      }
    }
  }
  const char* whereabouts = "in a retired segment";
  const auto take_unseen = [&](DeviceId issuer, const KeyedStamp& rival) {
    const auto here = events.find({rival.event, issuer});
    if (here == events.end() || here->second.contains(rival.id)) return;
    for (const auto& each : here->second) {
      if (!is_surely_later({rival.id, {}}, each)) doubt(each, rival.id, whereabouts);
    }
  };
  for (const auto& segment : files->segments) {
    if (segment->is_retired() && !events.empty()) each_retired_try(*segment, take_unseen);
  }
  whereabouts = "among the retired records that this archive lacks";
  if (!events.empty()) each_absent_try(judge.archive(), take_unseen);
  std::multimap<DeviceId, Finding> findings;
  for (const auto& [id, detail] : doubts)
    findings.emplace(id.log.device, Finding{id.log, id.seq, id.seq, id.index, FindingKind::disputed, detail});
  return findings;
}

}  // namespace meshtime::inquiry
