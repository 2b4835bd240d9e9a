#include "host/gateway/rations.h"

#include "archive/volume.h"
#include "device/log/store/thinness.h"

namespace meshtime {
namespace {

/// Of those that date the entry, and again of those that do not.
constexpr std::size_t kMostReceipts = 3;
constexpr Nanos kForAByte = kSecond / 20;
constexpr Nanos kSavedUp = 3600 * kSecond;

}  // namespace

void drop_spare_receipts(archive::Items& items, const archive::SnapshotPtr& archive) {
  using Alike = std::map<std::tuple<DeviceId, bool>, std::set<std::string>>;
  std::map<std::pair<LogId, Seq>, Alike> places;
  std::map<DeviceId, archive::Volume> volumes;
  const auto receipt_in = [](const archive::Item& item) {
    return parse_place(item.key) && item.blobs.empty() ? decode_receipt(item.value) : std::nullopt;
  };
  std::set<std::pair<LogId, Seq>> with_entries;
  const auto note_entry = [&](const archive::Item& item) {
    if (const auto place = parse_place(item.key); place && place->kind != RowPlace::Kind::receipt)
      with_entries.emplace(place->log, place->seq);
  };
  std::ranges::for_each(items, note_entry);
  std::erase_if(items, [&](const archive::Item& item) {
    const auto receipt = receipt_in(item);
    if (!receipt) return false;
    const LogId& log = receipt->log;
    const auto [place, is_new] = places.try_emplace({log, receipt->seq});
    archive::Volume& volume = volumes.try_emplace(log.device, archive, log.device).first->second;
    for (const archive::Item& old :
         is_new ? volume.items(keys_under(place_key(log, receipt->seq), SIZE_MAX)) : archive::Items()) {
      note_entry(old);
      if (const auto held = receipt_in(old))
        place->second[{held->holder, dates_its_entry(*held)}].insert(to_hex(old.key));
    }
    if (!with_entries.contains(place->first)) return true;
    std::set<std::string>& keys = place->second[{receipt->holder, dates_its_entry(*receipt)}];
    if (keys.size() < kMostReceipts) keys.insert(to_hex(item.key));
    return !keys.contains(to_hex(item.key));
  });
}

void AlarmAllowance::sift(archive::Items& items, HostTime now) {
  std::set<Seq> alarms;
  std::erase_if(items, [&](const archive::Item& item) {
    const auto place = parse_place(item.key);
    if (!place) return true;
    const auto entry = item.blobs.empty() ? std::nullopt : archive::entry_of(item);
    HostTime& spent = spent_until_.try_emplace(place->log.device, now - kSavedUp).first->second;
    if (spent > now || !(entry ? entry->is_urgent() : alarms.contains(place->seq))) return true;
    alarms.insert(place->seq);
    spent = std::max(spent, now - kSavedUp) + std::ssize(archive::encode_pack({&item, 1})) * kForAByte;
    return false;
  });
}

}  // namespace meshtime
