#include "mirror/seniority.h"

#include <fmt/core.h>

#include <sstream>

#include "archive/reserve.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/intake/retirement.h"
#include "mirror/messages.h"

namespace meshtime::mirror {
namespace {

using Known = Mirrors::Known;

/// A key cannot be revoked for one of its archives, so that one is taken to be finished after this long.
constexpr std::int64_t kFinishedAfterS = std::int64_t{90} * 86'400;
constexpr std::size_t kMostOfOneKey = 16;

bool has_same_key(const Known& a, const Known& b) {
  return a.id.key == b.id.key || (a.collector && a.collector == b.collector);
}

/// Whether `later` is the mirror that was known as `earlier`.
bool is_same(const Known& earlier, const Known& later) {
  return has_same_key(earlier, later) && ((earlier.id.place | kOwnPlace) == (later.id.place | kOwnPlace) ||
                                          (earlier.id.place == 0 && (later.id.place & kOwnPlace) == 0));
}

std::vector<Known> read_note(const std::filesystem::path& note) {
  std::vector<Known> all;
  std::istringstream file(archive::text_in(note));
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    std::string key;
    Known next;
    if (!(words >> key >> next.id.place >> next.stored.count >> next.heard_s)) continue;
    // Version 0.7 noted what it was about to send, and not of which archive.
    if (!(words >> next.stored.salt >> next.turn >> next.began_s)) next.stored = {};
    const Bytes bytes = from_hex(key).value_or(Bytes());
    next.id.key = Reader(bytes).array<sizeof(PublicKey)>();
    all.push_back(next);
  }
  return all;
}

}  // namespace

void Mirrors::merge(const Known& other) {
  const auto same = std::ranges::find_if(
      all_, [&](const Known& each) { return is_same(each, other) || is_same(other, each); });
  if (same == all_.end()) return all_.push_back(other);
  const std::uint64_t turn = std::min(same->turn, other.turn);
  if (!same->is_heard && (other.is_heard || other.heard_s > same->heard_s)) *same = other;
  same->turn = turn;
}

void Mirrors::follow(const Roster& roster) {
  const bool is_new = std::exchange(head_, roster.head()) != roster.head();
  // A rotation gives one mirror two keys.
  for (Known& each : std::exchange(all_, {})) {
    if (is_new || !each.collector) each.collector = roster.holder(each.id.key);
    merge(each);
  }
  // Room is made by whichever of a key's has been silent longest.
  for (auto each = all_.begin(); each != all_.end();) {
    const auto later = std::ranges::count_if(all_, [&](const Known& other) {
      return has_same_key(*each, other) &&
             std::pair(other.heard_s, other.turn) > std::pair(each->heard_s, each->turn);
    });
    each = std::cmp_greater_equal(later, kMostOfOneKey) ? all_.erase(each) : std::next(each);
  }
}

void Mirrors::load() {
  for (const std::filesystem::path& note : notes_) {
    const std::vector<Known> saved = read_note(note);
    const std::lock_guard lock(mutex_);
    for (const Known& each : saved) merge(each);
    std::ranges::stable_sort(all_, {}, &Known::turn);
  }
}

bool Mirrors::hear(const Roster& roster, const MirrorId& mirror, archive::Cursor stored) {
  const std::lock_guard lock(mutex_);
  const auto itself = std::ranges::find_if(
      all_, [&](const Known& each) { return each.id.key == mirror.key && each.id.place == mirror.place; });
  if (itself != all_.end()) {
    itself->heard_s = inquiry::date_now();
    itself->is_heard = true;
    return std::exchange(itself->stored, stored).count > stored.count;
  }
  follow(roster);
  Known now{mirror, stored, inquiry::date_now(), 0, inquiry::date_now(), roster.holder(mirror.key), true};
  const auto earlier = std::ranges::find_if(all_, [&](const Known& each) { return is_same(each, now); });
  if (earlier != all_.end()) {
    now.turn = earlier->turn;
    now.began_s = earlier->began_s;
    *earlier = now;
  } else {
    now.turn = std::max(archive::date_ns(), all_.empty() ? 0 : all_.back().turn + 1);
    all_.push_back(now);
  }
  return true;
}

bool Mirrors::knows(const PublicKey& key) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(all_, [&](const Known& each) { return each.id.key == key; });
}

void Mirrors::save() try {
  load();
  std::unique_lock lock(mutex_);
  std::string text;
  for (const Known& each : all_) {
    text += fmt::format("{} {} {} {} {} {} {}\n", to_hex(each.id.key), each.id.place, each.stored.count,
                        each.heard_s, each.stored.salt, each.turn, each.began_s);
  }
  lock.unlock();
  for (const std::filesystem::path& note : notes_) {
    try {
      const std::string old = archive::text_in(note);
      // A full disk has few spare files, and a count that is too low only delays.
      const bool is_needed = std::ranges::count(text, '\n') > std::ranges::count(old, '\n');
      if (old != text)
        is_needed ? archive::publish_note(note, bytes_of(text))
                  : publish_file(note, bytes_of(text), Publish::replace);
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is saved again later.
    }
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): nothing is given up meanwhile.
}

std::optional<Senior> Mirrors::slowest_senior(const archive::Snapshot& files, const Roster& roster,
                                              const MirrorId& mirror, std::int64_t its_date_s,
                                              const archive::Keeper& keeper,
                                              const std::vector<std::uint64_t>& forerunners) {
  load();
  const std::lock_guard lock(mutex_);
  follow(roster);
  const Known own{.id = mirror, .collector = roster.holder(mirror.key)};
  const std::int64_t now_s = inquiry::date_now();
  // By this host's date. The second allows for rounding.
  const std::int64_t confirmed_s =
      now_s + 1 -
      static_cast<std::int64_t>((keeper.found_ns - std::min(keeper.confirmed_ns, keeper.found_ns)) / kSecond);
  const auto itself = std::ranges::find_if(all_, [&](const Known& each) { return is_same(each, own); });
  const std::int64_t began_s = itself == all_.end() ? now_s : itself->began_s;
  const auto is_forerunner = [&](const Known& each) {
    return has_same_key(each, own) && std::ranges::any_of(forerunners, [&](std::uint64_t place) {
             return (place | kOwnPlace) == (each.id.place | kOwnPlace);
           });
  };
  // One that is restored or moved to a new disk keeps its rank.
  if (const auto first = std::ranges::find_if(all_, is_forerunner); itself != all_.end() && first < itself) {
    itself->turn = std::min(itself->turn, first->turn + 1);
    std::ranges::stable_sort(all_, {}, &Known::turn);
  }
  // A mirror of version 0.7 does not say when or how often, so it succeeds nobody.
  const bool is_confirmed = keeper.trust == archive::Trust::confirmed && keeper.found_ns != 0;
  // One that has been heard since then is still in use.
  const auto is_succeeded = [&](const Known& each) {
    if (is_forerunner(each)) return each.heard_s <= std::max(began_s, is_confirmed ? confirmed_s : 0);
    // A trial may be confirmed once, as that is what its refusal asks for.
    return is_confirmed && keeper.is_confirmed_again && each.heard_s <= confirmed_s;
  };
  const auto is_finished = [&](const Known& each) {
    if (has_same_key(each, own) && is_succeeded(each)) return true;
    return std::min(now_s, its_date_s) > each.heard_s + kFinishedAfterS &&
           std::ranges::any_of(all_, [&](const Known& other) {
             return has_same_key(each, other) && other.heard_s > each.heard_s;
           });
  };
  std::optional<Senior> slowest;
  for (const Known& each : all_) {
    if (is_same(each, own)) break;
    const auto entry = each.collector ? roster.entry(*each.collector) : std::nullopt;
    const std::uint64_t count = files.knows(each.stored) ? each.stored.count : 0;
    if (!entry || !entry->collector || entry->revoked || (slowest && slowest->count <= count) ||
        is_finished(each))
      continue;
    slowest = {entry->name.empty() ? to_hex(each.id.key) : std::string(entry->name), count,
               has_same_key(each, own)};
  }
  return slowest;
}

}  // namespace meshtime::mirror
