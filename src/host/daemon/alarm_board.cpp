#include "host/daemon/alarm_board.h"

#include <algorithm>

#include "common/base/text.h"
#include "device/record/bit_coder.h"

namespace meshtime {
namespace {

enum Kind : std::uint8_t { kPiece, kList };
constexpr std::size_t kDatagramBytes = 1000;
constexpr std::size_t kDatagramsForAList = 48;
constexpr std::size_t kMostPieces = 128;
constexpr Nanos kCostOfTelling = 2 * kSecond;

/// Empty unless the row is an urgent entry. Nearly all are ordinary, so no signature is checked yet.
Bytes proof_in(const Row& row, const ArchiveBatch& batch) {
  const std::optional<RowPlace> place = parse_place(row.key);
  const auto head = place && place->kind != RowPlace::Kind::receipt ? peek_packed(row.value) : std::nullopt;
  if (!head) return {};
  std::vector<Blob> blobs;
  for (const Tag& tag : head->tags) {
    const auto blob = std::ranges::find(batch.rows, blob_key(head->log, head->seq, tag), &Row::key);
    if (blob == batch.rows.end()) return {};
    blobs.push_back({tag, std::make_shared<const Bytes>(blob->value)});
  }
  const std::optional<Entry> entry = unpack_entry(row.value, blobs);
  if (!entry || !entry->is_urgent()) return {};
  Writer out;
  out.sized(row.value);
  for (const Blob& blob : blobs) out.sized(*blob.bytes);
  return out.take();
}

/// Takes untrusted bytes.
std::optional<Entry> open_proof(ByteView proof, const Roster& roster) {
  Reader in(proof);
  const auto next = [&] {
    const ByteView bytes = in.sized();
    return make_blob(Bytes(bytes.begin(), bytes.end()), roster.scheme());
  };
  Blob packed = next();
  std::vector<Blob> blobs;
  while (!in.rest().empty() && blobs.size() <= kMaxParts) blobs.push_back(next());
  auto opened = in.done() ? open_entry(std::move(packed), std::move(blobs), roster) : std::nullopt;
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

void AlarmBoard::read_all(Reader in, HostTime written, HostTime now) {
  while (!in.rest().empty()) {
    const std::optional<StampId> id = parse_stamp_id(as_text(in.sized()));
    Posted alarm{id.value_or(StampId{}), std::string(as_text(in.sized()))};
    if (const std::size_t size = in.varint(kMaxDataBytes + 1); size > 0) {
      const ByteView data = in.raw(size - 1);
      alarm.data.emplace(data.begin(), data.end());
    }
    alarm.arrived = written - in.natural(INT32_MAX) * kMillisecond;
    if (const Nanos delay = in.natural(INT32_MAX); delay > 0) alarm.delay = (delay - 1) * kMillisecond;
    if (const ByteView proof = in.sized(); !proof.empty())
      alarm.proof = std::make_shared<const Bytes>(proof.begin(), proof.end());
    if (in.ok() && id && label_problem(alarm.label).empty()) post(alarm, now);
  }
}

AlarmBoard::Key AlarmBoard::key_of(const Posted& alarm) {
  Writer named;
  write(named, {alarm.id, alarm.label, alarm.data}, {});
  return Reader(sha256(named.view())).word<Key>();
}

std::vector<Bytes> AlarmBoard::pieces_of(const Posted& alarm, HostTime now) {
  const ByteView proof = *alarm.proof;
  std::vector<Bytes> pieces;
  for (std::size_t first = 0; first < proof.size(); first += kDatagramBytes) {
    Writer out;
    out.byte(kPiece);
    out.word(key_of(alarm));
    out.varint(alarm.id.index);
    out.natural((now - alarm.arrived) / kMillisecond);
    out.varint((proof.size() - 1) / kDatagramBytes);
    out.varint(pieces.size());
    out.raw(proof.subspan(first, std::min(kDatagramBytes, proof.size() - first)));
    pieces.push_back(out.take());
  }
  return pieces;
}

void AlarmBoard::take_piece(DeviceId from, Reader in, const Roster& roster,
                            const std::function<Answer()>& present, HostTime now) {
  const auto key = in.word<Key>();
  const std::size_t index = in.varint();
  Nanos age = in.natural(INT32_MAX) * kMillisecond;
  const std::size_t count = in.varint(kMostPieces - 1) + 1;
  const std::size_t place = in.varint(count - 1);
  const auto known = alarms_.find(key);
  if (!in.ok() || in.rest().size() > kDatagramBytes || (known != alarms_.end() && known->second.proof))
    return;
  Partial& partial = partial_[from];
  if (partial.key != key || partial.pieces.size() != count) partial = {key, std::vector<Bytes>(count)};
  partial.pieces[place].assign(in.rest().begin(), in.rest().end());
  if (std::ranges::any_of(partial.pieces, [](const Bytes& piece) { return piece.empty(); })) return;
  Writer proof;
  for (const Bytes& piece : partial.pieces) proof.raw(piece);
  partial_.erase(from);
  const std::optional<Entry> entry = open_proof(proof.view(), roster);
  if (!entry || index >= entry->stamps.size() || !entry->stamps[index].urgent) return;
  const Stamp& stamp = entry->stamps[index];
  // When it arrived is only the sender's word, but when it was raised is signed.
  const std::optional<Nanos> since = time_between(stamp.answer, present());
  age = std::min(age, since.value_or(age));
  if (post({{entry->log, entry->seq, index},
            stamp.label,
            stamp.data,
            now - age,
            since ? std::optional(*since - age) : std::nullopt,
            std::make_shared<const Bytes>(proof.take())},
           now))
    ++arrived_;
}

std::optional<AlarmBoard::Key> AlarmBoard::post(const Posted& alarm, HostTime now) {
  // Old ones come again whenever an archive is filled anew.
  if (now - alarm.arrived >= kKeptFor || alarm.delay >= kKeptFor) return std::nullopt;
  const Key key = key_of(alarm);
  const auto [posted, is_new] = alarms_.try_emplace(key, alarm);
  if (!posted->second.proof) posted->second.proof = alarm.proof;
  if (!is_new) return std::nullopt;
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
    Bytes found = proof_in(row, batch);
    if (found.empty()) continue;
    const SharedBytes proof = std::make_shared<const Bytes>(std::move(found));
    const std::optional<Entry> entry = open_proof(*proof, roster);
    for (std::size_t index = 0; entry && index < entry->stamps.size(); ++index) {
      const Stamp& stamp = entry->stamps[index];
      if (!stamp.urgent) continue;
      const auto key = post({{entry->log, entry->seq, index},
                             stamp.label,
                             stamp.data,
                             now,
                             time_between(stamp.answer, present()),
                             proof},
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

void AlarmBoard::take(const Bulletin& bulletin, const Roster& roster, const std::function<Answer()>& present,
                      HostTime now) {
  Reader in(bulletin.bytes);
  const std::uint8_t kind = in.byte();
  if (kind == kPiece) take_piece(bulletin.gateway, in, roster, present, now);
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
    if (each->second.proof && !held.contains(each->first)) lacking.push_back(&each->second);
  }
  std::ranges::sort(lacking, {}, &Posted::arrived);
  // One that the other cannot check, as its roster is behind, must not keep the rest from it.
  if (!lacking.empty() && random_.below(4) == 0)
    std::rotate(lacking.begin(), lacking.begin() + random_.below(std::ssize(lacking)), lacking.end());
  for (; replies_.size() < kDatagramsForAList && !lacking.empty(); lacking.pop_back()) {
    for (Bytes& piece : pieces_of(*lacking.back(), now)) replies_.push_back({to, std::move(piece)});
  }
}

void AlarmBoard::add_lists(DeviceId to, std::vector<Bulletin>& bulletins) const {
  auto next = alarms_.begin();
  for (Key first = 0;; first = next->first) {
    Writer keys;
    for (; next != alarms_.end() && keys.view().size() < kDatagramBytes; ++next) {
      if (next->second.proof) keys.word(next->first);
    }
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
    for (const Bytes& piece : pieces_of(alarms_.at(key), now)) {
      for (const DeviceId gateway : in_touch) bulletins.push_back({gateway, piece});
    }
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
  for (const auto& [key, alarm] : alarms_) {
    write(out, alarm, now);
    const bool fits = alarm.proof && alarm.proof->size() + kDatagramBytes <= kMaxSavedBytes / alarms_.size();
    out.sized(fits ? ByteView(*alarm.proof) : ByteView());
  }
  return out.take();
}

void AlarmBoard::restore(ByteView saved, HostTime now, Nanos date) {
  Reader in(saved);
  const std::int64_t since_ms = date / kMillisecond - in.zigzag(INT64_MAX / kMillisecond);
  read_all(in, now - std::clamp<Nanos>(since_ms, 0, kKeptFor / kMillisecond) * kMillisecond, now);
}

}  // namespace meshtime
