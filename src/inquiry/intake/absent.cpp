#include "inquiry/intake/absent.h"

#include "inquiry/intake/retirement.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kRowBytes = 8 << 10;

Writer key_at(Table table, const LogId& log, std::uint64_t number) {
  Writer key;
  key.raw(log_key(table, log));
  key.word(number);
  return key;
}

/// Rows with other values have other keys, so that archives can be put together.
archive::Item item_in(Table table, const LogId& log, std::uint64_t number, Bytes value) {
  Writer key = key_at(table, log, number);
  key.word(Reader(sha256(value)).word<std::uint64_t>());
  return {key.take(), std::move(value)};
}

/// By the time that none of their stamps is later than.
std::map<MeshTime, archive::Places> noted_places(const Archive& archive) {
  std::map<MeshTime, archive::Places> noted;
  for (const DeviceId device : archive.devices()) {
    Volume(archive.snapshot(), device).scan(device_key(kAbsentTable, device), [&](const Row& row) {
      Reader in(row.value);
      RangeSet& places = noted[{static_cast<Nanos>(archive::number_in(row.key))}][archive::log_in(row.key)];
      places = places | archive::read_ranges(in);
    });
  }
  return noted;
}

}  // namespace

void write_try(Writer& out, DeviceId issuer, const KeyedStamp& stamp) {
  out.varint(issuer);
  out.raw(stamp.event);
  out.varint(stamp.id.log.device);
  out.word(stamp.id.log.boot);
  out.varint(stamp.id.seq);
  out.varint(stamp.id.index);
}

void read_tries(ByteView tries, const TryVisitor& visit) {
  for (Reader in(tries); in.ok() && !in.rest().empty();) {
    const auto issuer = static_cast<DeviceId>(in.varint(kMaxDevices));
    const KeyedStamp stamp{in.array<sizeof(EventName)>(),
                           {{static_cast<DeviceId>(in.varint(kMaxDevices)), in.word<BootId>()},
                            in.varint(kMaxSeq),
                            static_cast<std::size_t>(in.varint())}};
    if (in.ok()) visit(issuer, stamp);
  }
}

archive::Items absent_items(const Archive& archive, archive::Places lacked, MeshTime until) {
  for (const auto& [time, places] : noted_places(archive)) {
    for (const auto& [log, seqs] : places) {
      if (time <= until) lacked[log] = lacked[log] - seqs;
    }
  }
  archive::Items items;
  for (const auto& [log, seqs] : lacked) {
    if (seqs.empty() || !archive.roster()->entry(log.device)) continue;
    Writer value;
    archive::write_ranges(value, seqs);
    items.push_back(item_in(kAbsentTable, log, static_cast<std::uint64_t>(until.ns), value.take()));
  }
  return items;
}

archive::Items absent_try_items(const Archive& archive, ByteView tries) {
  archive::Places lacked;
  read_tries(tries, [&](DeviceId /*issuer*/, const KeyedStamp& each) {
    if (archive.roster()->entry(each.id.log.device)) lacked[each.id.log].add({each.id.seq, each.id.seq + 1});
  });
  if (!lacked.empty()) lacked = lacking(archive, std::move(lacked));
  std::map<LogId, std::vector<std::pair<Seq, Writer>>> rows;
  read_tries(tries, [&](DeviceId issuer, const KeyedStamp& each) {
    if (!lacked[each.id.log].contains(each.id.seq)) return;
    auto& its = rows[each.id.log];
    if (its.empty() || its.back().second.view().size() >= kRowBytes) its.emplace_back().first = each.id.seq;
    write_try(its.back().second, issuer, each);
  });
  archive::Items items;
  for (auto& [log, its] : rows) {
    for (auto& [first, value] : its) items.push_back(item_in(kAbsentTriesTable, log, first, value.take()));
  }
  return items;
}

Absences absences_of(const Archive& archive) {
  Absences absences;
  archive::Places dated;
  for (auto& [time, places] : noted_places(archive)) {
    absences.is_told = true;
    for (auto& [log, seqs] : places) seqs = seqs - std::exchange(dated[log], dated[log] | seqs);
    if (!lacking(archive, std::move(places)).empty()) absences.until = time;
  }
  return absences;
}

KeyRange absent_try_keys(const LogId& log, const RangeSet& places) {
  return {key_at(kAbsentTriesTable, log, places.empty() ? 0 : places.first()).take(),
          key_at(kAbsentTriesTable, log, places.end()).take()};
}

void each_absent_try(const Archive& archive, const TryVisitor& visit) {
  for (const DeviceId device : archive.devices()) {
    Volume volume(archive.snapshot(), device);
    each_absent_try(volume, keys_under(device_key(kAbsentTriesTable, device), 1), visit);
  }
}

void each_absent_try(Rows& volume, const KeyRange& keys, const TryVisitor& visit) {
  volume.scan(keys, [&](const Row& row) { read_tries(row.value, visit); });
}

}  // namespace meshtime::inquiry
