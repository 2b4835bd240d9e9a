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

/// Clients repeat a request until it is answered, so retries are among a start's first stamps.
constexpr Nanos kRetriesWithin = 3600 * kSecond;
constexpr Seq kMostEarlyEntries = 65'536;
constexpr const char* kMayBeARetry =
    "its issuer had lost its disk, and an earlier try may be in a segment that is not attached, whose keys "
    "are unknown";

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

/// Those of a segment that is retired. False if it is not here and they are not all known.
bool visit_tries_of(const Judge& judge, const archive::Segment& segment, const TryVisitor& visit) {
  if (!segment.is_retired()) return segment.bytes() > 0;
  const std::string memo = "whole tries of " + stamp_of_files({segment.file(archive::kRetiredEnding)});
  const bool is_known = judge.catalogue() != nullptr && judge.catalogue()->file().recall(memo);
  if (is_known && !visit) return true;
  if (!each_retired_try(
          segment, visit ? visit : [](DeviceId, const KeyedStamp&) {}))
    return false;
  if (!is_known && judge.catalogue() != nullptr) judge.catalogue()->file().remember(memo, true);
  return true;
}

/// By its log's first entry: whether a start began on an empty disk, or one that lacked some of those places.
bool had_forgotten(const Entry& first, const archive::Places& places) {
  return first.follows.empty() || std::ranges::any_of(first.follows, [&](const Head& head) {
           const auto known = places.find({first.log.device, head.boot});
           return known != places.end() && known->second.end() > head.size;
         });
}

/// Whether any other of those logs may have entries from before this one, by the `retired` ones' signed
/// times.
bool may_follow(const Entry& first, const std::set<LogId>& logs, const std::vector<Finding>& retired) {
  const auto began = dated_span(first, false);
  return std::ranges::any_of(logs, [&](const LogId& log) {
    const auto may_precede = [&](const Finding& each) {
      return each.log == log && (!began || each.when.earliest <= began->latest);
    };
    return log != first.log && (std::ranges::count(retired, log, &Finding::log) == 0 ||
                                std::ranges::any_of(retired, may_precede));
  });
}

/// Where the keys of some entries are unknown, any keyed stamp may be a retry if its issuer had just lost
/// them.
std::multimap<DeviceId, Finding> doubts_from_unlisted(const Archive& archive, archive::Places unlisted) {
  std::erase_if(unlisted, [](const auto& each) { return each.first.stream != Stream::stamps; });
  std::map<DeviceId, std::set<LogId>> logs;
  for (const auto& [log, places] : unlisted) logs[log.device].insert(log);
  std::multimap<DeviceId, Finding> findings;
  for (const auto& [device, its] : logs) {
    Volume volume = archive.volume(device);
    for (const LogSpan& span : volume.logs(device)) {
      if (span.log.stream != Stream::stamps || its.size() == its.count(span.log)) continue;
      const auto first = volume.entry(span.log, 0);
      if (!first || first->stamps.empty() || !had_forgotten(*first, unlisted)) continue;
      if (!may_follow(*first, its, findings_on_retired(archive, volume, device))) continue;
      const Counter began{std::clamp<Nanos>(first->stamps[0].answer.counter.ns, 0, kMaxCounter)};
      bool is_early = true;
      const auto take = [&](const Entry& entry) {
        is_early =
            is_early && (entry.stamps.empty() || entry.stamps[0].answer.counter < began + kRetriesWithin);
        for (const auto& [event, id] : is_early ? keyed_stamps(entry) : std::vector<KeyedStamp>()) {
          if (!capture_of(entry, id.index))
            findings.emplace(id.log.device,
                             Finding{id.log, id.seq, id.seq, id.index, FindingKind::disputed, kMayBeARetry});
        }
      };
      for (Seq seq = 0; is_early && seq < std::min(span.end, kMostEarlyEntries); seq += kBlockPlaces)
        volume.walk(LogSpan{span.log, seq, seq + kBlockPlaces}, {.on_entry = take});
    }
  }
  return findings;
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
  archive::Places unlisted;
  for (const auto& segment : files->segments) {
    if (!visit_tries_of(judge, *segment, events.empty() ? TryVisitor() : take_unseen))
      segment->add_entries_to(unlisted);
  }
  whereabouts = "among the retired records that this archive lacks";
  if (!events.empty()) each_absent_try(judge.archive(), take_unseen);
  std::multimap<DeviceId, Finding> findings = doubts_from_unlisted(judge.archive(), unlisted);
  for (const auto& [id, detail] : doubts)
    findings.emplace(id.log.device, Finding{id.log, id.seq, id.seq, id.index, FindingKind::disputed, detail});
  return findings;
}

}  // namespace meshtime::inquiry
