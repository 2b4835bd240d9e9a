#include "host/daemon/alarm_board.h"

#include <algorithm>

#include "common/base/text.h"
#include "device/record/bit_coder.h"

namespace meshtime {
namespace {

enum Kind : std::uint8_t { kAlarms, kList };
constexpr std::size_t kDatagramBytes = 1000;
constexpr std::size_t kDatagramsForAList = 4;
constexpr Nanos kCostOfTelling = 2 * kSecond;

/// Nearly all entries are ordinary, so only the others' signatures are checked.
std::optional<Entry> urgent_entry(const Row& row, const ArchiveBatch& batch, const Roster& roster) {
  const std::optional<RowPlace> place = parse_place(row.key);
  const auto head = place && place->kind != RowPlace::Kind::receipt ? peek_packed(row.value) : std::nullopt;
  if (!head) return std::nullopt;
  std::vector<Blob> blobs;
  for (const Tag& tag : head->tags) {
    const auto blob = std::ranges::find(batch.rows, blob_key(head->log, head->seq, tag), &Row::key);
    if (blob == batch.rows.end()) return std::nullopt;
    blobs.push_back({tag, std::make_shared<const Bytes>(blob->value)});
  }
  const std::optional<Entry> entry = unpack_entry(row.value, blobs);
  if (!entry || !entry->is_urgent()) return std::nullopt;
  auto opened = open_entry(make_blob(row.value, roster.scheme()), std::move(blobs), roster);
  return opened ? std::optional(std::move(opened->entry)) : std::nullopt;
}

std::optional<Nanos> time_between(const Answer& then, const Answer& now) {
  if (then.time && now.time && then.era == now.era)
    return std::max<Nanos>(wrapped_difference(now.time->ns, then.time->ns), 0);
  if (!then.true_interval || !now.true_interval) return std::nullopt;
  return std::max<Nanos>(wrapped_difference(now.true_interval->earliest.ns, then.true_interval->latest.ns),
                         0);
}

}  // namespace

void AlarmBoard::write(Writer& out, const Posted& alarm, HostTime now) {
  out.sized(bytes_of(to_string(alarm.id)));
  out.sized(bytes_of(alarm.label));
  out.varint(alarm.data ? alarm.data->size() + 1 : 0);
  if (alarm.data) out.raw(*alarm.data);
  out.natural((now - alarm.arrived) / kMillisecond);
  out.natural(alarm.delay ? *alarm.delay / kMillisecond + 1 : 0);
}

std::size_t AlarmBoard::read_all(Reader in, HostTime written, HostTime now) {
  std::size_t added = 0;
  while (!in.rest().empty()) {
    const std::optional<StampId> id = parse_stamp_id(as_text(in.sized()));
    Posted alarm{id.value_or(StampId{}), std::string(as_text(in.sized()))};
    if (const std::size_t size = in.varint(kMaxDataBytes + 1); size > 0) {
      const ByteView data = in.raw(size - 1);
      alarm.data.emplace(data.begin(), data.end());
    }
    alarm.arrived = written - in.natural(INT32_MAX) * kMillisecond;
    if (const Nanos delay = in.natural(INT32_MAX); delay > 0) alarm.delay = (delay - 1) * kMillisecond;
    if (in.ok() && id && label_problem(alarm.label).empty() && post(alarm, now)) ++added;
  }
  return added;
}

std::optional<AlarmBoard::Key> AlarmBoard::post(const Posted& alarm, HostTime now) {
  // Old ones come again whenever an archive is filled anew.
  if (now - alarm.arrived >= kKeptFor || alarm.delay >= kKeptFor) return std::nullopt;
  Writer named;
  write(named, {alarm.id, alarm.label, alarm.data}, {});
  const auto key = Reader(sha256(named.view())).word<Key>();
  if (!alarms_.try_emplace(key, alarm).second) return std::nullopt;
  shed_excess();
  return alarms_.contains(key) ? std::optional(key) : std::nullopt;
}

void AlarmBoard::shed_excess() {
  std::unordered_map<DeviceId, std::size_t> counts;
  for (const auto& [key, alarm] : alarms_) ++counts[alarm.id.log.device];
  const auto first = std::ranges::min_element(alarms_, {}, [&](const auto& each) {
    return std::tuple(kMaxAlarms - counts[each.second.id.log.device], each.second.arrived, each.second.id);
  });
  if (alarms_.size() > kMaxAlarms || counts[first->second.id.log.device] > kMaxOfOne) alarms_.erase(first);
}

void AlarmBoard::take(const ArchiveBatch& batch, const Roster& roster, const std::function<Answer()>& present,
                      HostTime now) {
  if (batch.log.stream != Stream::stamps) return;
  for (const Row& row : batch.rows) {
    const std::optional<Entry> entry = urgent_entry(row, batch, roster);
    for (std::size_t index = 0; entry && index < entry->stamps.size(); ++index) {
      const Stamp& stamp = entry->stamps[index];
      if (!stamp.urgent) continue;
      const auto key = post({{entry->log, entry->seq, index},
                             stamp.label,
                             stamp.data,
                             now,
                             time_between(stamp.answer, present())},
                            now);
      if (!key) continue;
      ++arrived_;
      HostTime& paid_at = paid_at_[entry->log.device];
      if (paid_at - now >= kCostOfTelling * Nanos{kMaxOfOne}) continue;
      paid_at = std::max(paid_at, now) + kCostOfTelling;
      untold_.push_back(*key);
    }
  }
}

void AlarmBoard::take(const Bulletin& bulletin, HostTime now) {
  Reader in(bulletin.bytes);
  const std::uint8_t kind = in.byte();
  if (kind == kAlarms) arrived_ += read_all(in, now, now);
  if (kind == kList) answer_list(bulletin.gateway, in, now);
}

void AlarmBoard::answer_list(DeviceId to, Reader in, HostTime now) {
  const auto first = in.word<Key>();
  const auto last = in.word<Key>();
  std::set<Key> held;
  while (!in.rest().empty()) held.insert(in.word<Key>());
  std::vector<const Posted*> lacking;
  for (auto each = alarms_.lower_bound(first); in.ok() && each != alarms_.end() && each->first <= last;
       ++each) {
    if (!held.contains(each->first)) lacking.push_back(&each->second);
  }
  std::ranges::sort(lacking, {}, &Posted::arrived);
  for (std::size_t sent = 0; sent < kDatagramsForAList && !lacking.empty(); ++sent) {
    Writer out;
    for (out.byte(kAlarms); !lacking.empty() && out.view().size() < kDatagramBytes; lacking.pop_back())
      write(out, *lacking.back(), now);
    replies_.push_back({to, out.take()});
  }
}

void AlarmBoard::add_lists(DeviceId to, std::vector<Bulletin>& bulletins) const {
  auto next = alarms_.begin();
  for (Key first = 0;; first = next->first) {
    Writer keys;
    for (; next != alarms_.end() && keys.view().size() < kDatagramBytes; ++next) keys.word(next->first);
    Writer out;
    out.byte(kList);
    out.word(first);
    out.word<Key>(next == alarms_.end() ? UINT64_MAX : next->first - 1);
    out.raw(keys.view());
    bulletins.push_back({to, out.take()});
    if (next == alarms_.end()) return;
  }
}

std::vector<Bulletin> AlarmBoard::run(const std::vector<DeviceId>& in_touch, HostTime now) {
  std::vector<Bulletin> bulletins = std::exchange(replies_, {});
  for (const Key key : std::exchange(untold_, {})) {
    if (!alarms_.contains(key)) continue;
    Writer out;
    out.byte(kAlarms);
    write(out, alarms_.at(key), now);
    const Bytes bytes = out.take();
    for (const DeviceId gateway : in_touch) bulletins.push_back({gateway, bytes});
  }
  if (now < list_at_) return bulletins;
  list_at_ = now + kListEvery;
  std::erase_if(alarms_, [&](const auto& each) { return now - each.second.arrived >= kKeptFor; });
  std::erase_if(paid_at_, [&](const auto& each) { return each.second <= now; });
  if (!in_touch.empty()) add_lists(in_touch[random_.next() % in_touch.size()], bulletins);
  return bulletins;
}

ipc::Alarms AlarmBoard::list(const Roster& roster, HostTime now) const {
  ipc::Alarms all{.arrived = arrived_};
  std::vector<const Posted*> newest_first;
  newest_first.reserve(alarms_.size());
  for (const auto& [key, alarm] : alarms_) newest_first.push_back(&alarm);
  std::ranges::sort(newest_first, std::greater(),
                    [](const Posted* each) { return std::tie(each->arrived, each->id); });
  for (const Posted* alarm : newest_first) {
    const DeviceId device = alarm->id.log.device;
    const RosterEntry entry = roster.entry(device).value_or(RosterEntry{});
    all.alarms.push_back({to_string(alarm->id), device,
                          entry.name.empty() ? std::to_string(device) : entry.name, entry.place, alarm->label,
                          alarm->data, now - alarm->arrived, alarm->delay});
  }
  return all;
}

Bytes AlarmBoard::save(HostTime now, Nanos date) const {
  Writer out;
  out.zigzag(date / kMillisecond);
  for (const auto& [key, alarm] : alarms_) write(out, alarm, now);
  return out.take();
}

void AlarmBoard::restore(ByteView saved, HostTime now, Nanos date) {
  Reader in(saved);
  const std::int64_t since_ms = date / kMillisecond - in.zigzag(INT64_MAX / kMillisecond);
  read_all(in, now - std::clamp<Nanos>(since_ms, 0, kKeptFor / kMillisecond) * kMillisecond, now);
}

}  // namespace meshtime
