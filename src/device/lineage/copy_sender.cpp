#include "device/lineage/copy_sender.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

constexpr std::uint32_t kEntryBit = 1;
/// Poor holders are left alone for this many rounds, if there are enough good ones.
constexpr int kChoosyRounds = 8;
/// When too few neighbours are known, anybody is asked this many times, in case the device has lost track.
constexpr int kOpenCalls = 4;
constexpr Nanos kOpenCallGap = 2 * kSecond;
/// A holder that is asked this often for one entry, and never answers, is no longer waited for.
constexpr int kAsksBeforeExcuse = 8;
constexpr Nanos kSilenceExcuse = 30 * kSecond;
constexpr Nanos kNoRoomExcuse = 5 * kSecond;
constexpr int kAsksPerHidden = 3;
constexpr double kPatiencePerLoad = 20 * kMillisecond;
constexpr double kPatiencePerRival = kMillisecond;
constexpr Nanos kLongestPatience = 400 * kMillisecond;

std::uint32_t bit_of(std::size_t blob) { return 2U << blob; }

bool has_receipt(const std::vector<Receipt>& receipts, DeviceId holder) {
  return std::any_of(receipts.begin(), receipts.end(),
                     [&](const Receipt& one) { return one.holder == holder; });
}

}  // namespace

void CopySender::start(PackedEntry parcel, std::vector<Receipt> receipts, Settled done) {
  flights_.push_back({std::move(parcel), std::move(receipts), std::move(done), context_.now, context_.now});
}

void CopySender::on_timer() {
  for (auto flight = flights_.begin(); flight != flights_.end();) {
    const auto current = flight++;
    if (current->due <= context_.now) advance(current);
  }
}

Counter CopySender::next_timer() const {
  Counter next = Counter::never();
  for (const Flight& flight : flights_) next = std::min(next, flight.due);
  return next;
}

CopySender::Asked& CopySender::asked_of(Flight& flight, DeviceId device) {
  const auto found = std::find_if(flight.asked.begin(), flight.asked.end(),
                                  [&](const Asked& asked) { return asked.device == device; });
  return found != flight.asked.end() ? *found : flight.asked.emplace_back(Asked{device});
}

void CopySender::advance(Flights::iterator flight) {
  for (Asked& asked : flight->asked) {
    if (std::exchange(asked.awaited, false)) holders_.rate(asked.device, false);
  }
  // Both limits, because a device that was paused has not really waited.
  if (context_.now - flight->started > kGiveUpAfter && flight->round >= 2 * kAsksBeforeExcuse) {
    for (const Asked& asked : flight->asked) {
      if (asked.times >= kAsksBeforeExcuse && !has_receipt(flight->receipts, asked.device)) {
        holders_.excuse(asked.device, kSilenceExcuse);
      }
    }
    return settle(flight);
  }
  if (flight->receipts.size() >= kWantedReceipts) return settle(flight);
  const std::vector<DeviceId> chosen = choose(*flight);
  if (chosen.empty()) {
    if (flight->open_calls == kOpenCalls) next_open_call_ = context_.now + kOpenCallGap;
    const bool knows_all = context_.head_confirmed && !holders_.has_lost_any();
    if (knows_all || context_.now < next_open_call_) return settle(flight);
    ++flight->open_calls;
  }
  if (flight->round > 0 && !chosen.empty()) context_.air_load.on_round(true, context_.now);
  ask(*flight, chosen);
}

std::vector<DeviceId> CopySender::choose(Flight& flight) {
  std::vector<HolderTable::Holder> reach = holders_.in_reach();
  std::erase_if(
      reach, [&](const HolderTable::Holder& holder) { return has_receipt(flight.receipts, holder.device); });
  const std::size_t missing = kWantedReceipts - flight.receipts.size();
  if (flight.round < kChoosyRounds && reach.size() > missing && !reach[missing - 1].poor) {
    std::erase_if(reach, [](const HolderTable::Holder& holder) { return holder.poor; });
  }
  // Near holders are asked again before far ones are asked at all, until the near ones seem to be gone.
  for (const HolderTable::Holder& holder : reach) asked_of(flight, holder.device);
  const auto turn = [&](const HolderTable::Holder& holder) {
    return std::max(asked_of(flight, holder.device).times, holder.misses / 2) +
           kAsksPerHidden * holder.hidden;
  };
  std::stable_sort(reach.begin(), reach.end(),
                   [&](const auto& a, const auto& b) { return turn(a) < turn(b); });
  // A spare holder saves a round, but costs air that a busy neighbourhood lacks.
  const std::size_t first_spare = context_.air_load.quiet(context_.now) ? 1 : 0;
  const std::size_t spare = flight.round > 0 ? 2 : first_spare;
  std::vector<DeviceId> chosen(std::min(reach.size(), missing + spare));
  for (std::size_t i = 0; i < chosen.size(); ++i) chosen[i] = reach[i].device;
  return chosen;
}

std::uint32_t CopySender::first_blobs(const PackedEntry& parcel) {
  std::uint32_t fresh = kEntryBit;
  for (std::size_t i = 0; i < parcel.blobs.size(); ++i) {
    const Blob& blob = parcel.blobs[i];
    const bool common = i == 0 || context_.time.is_common(*blob.bytes);
    if (!common && find_blob(last_sent_, blob.tag) == nullptr) fresh |= bit_of(i);
  }
  last_sent_ = parcel.blobs;
  return fresh;
}

void CopySender::ask(Flight& flight, const std::vector<DeviceId>& chosen) {
  const PackedEntry& parcel = flight.parcel;
  if (flight.round == 0) flight.fresh = first_blobs(parcel);
  std::uint32_t lacking = 0;
  for (const Asked& asked : flight.asked) lacking |= asked.lacking;
  if (flight.round == 0 || (lacking & kEntryBit) != 0) lacking |= flight.fresh;

  std::vector<DeviceId> named;
  for (Asked& asked : flight.asked) {
    const bool served = lacking != 0 && std::exchange(asked.lacking, 0) != 0;
    if (served && asked.times > 0 && named.size() < chosen.size()) named.push_back(asked.device);
  }
  for (const DeviceId device : chosen) {
    if (named.size() < chosen.size() && std::count(named.begin(), named.end(), device) == 0)
      named.push_back(device);
  }

  std::vector<Item> items;
  for (std::size_t i = 0; i < parcel.blobs.size(); ++i) {
    if ((lacking & bit_of(i)) != 0)
      items.emplace_back(BlobItem{context_.self(), false, *parcel.blobs[i].bytes});
  }
  if ((lacking & kEntryBit) != 0) items.emplace_back(BlobItem{context_.self(), true, *parcel.packed.bytes});
  items.emplace_back(AskItem{context_.self(), parcel.packed.tag, named});
  const Counter arrives = context_.send(items);

  Counter expected = arrives;
  for (const DeviceId device : named) {
    expected = expected + receipt_slot(context_.ratings());
    Asked& asked = asked_of(flight, device);
    asked = {device, asked.times + 1, true, expected, asked.lacking};
  }
  flight.due = arrives + patience(flight, named.empty() ? kMaxAsked : named.size());
  ++flight.round;
}

Nanos CopySender::patience(const Flight& flight, std::size_t asked) {
  const double air_load = context_.air_load.load(context_.now) * kPatiencePerLoad +
                          context_.air_load.rivals(context_.now) * kPatiencePerRival;
  Nanos wait = std::max(delay_ + 2 * spread_, context_.disk.latency() * 3 / 2) + static_cast<Nanos>(air_load);
  for (int round = 2; round <= flight.round && wait < kLongestPatience; ++round) wait += wait / 5;
  wait = std::min(wait, kLongestPatience);
  // Two issuers that collided at a holder must not do so again.
  if (flight.round > 0) wait += context_.random.below(wait / 2 + 1);
  return wait + static_cast<Nanos>(asked) * receipt_slot(context_.ratings());
}

void CopySender::settle(Flights::iterator flight) {
  Flight settled = std::move(*flight);
  flights_.erase(flight);
  settled.done(std::move(settled.receipts));
}

/// Ends the round early once nobody else is awaited.
void CopySender::heard_from(Flight& flight, Asked& asked) const {
  if (!std::exchange(asked.awaited, false)) return;
  if (std::none_of(flight.asked.begin(), flight.asked.end(),
                   [](const Asked& other) { return other.awaited; }) &&
      flight.round < kChoosyRounds) {
    flight.due = context_.now;
  }
}

void CopySender::on_receipt(const ReceiptItem& item) {
  for (auto flight = flights_.begin(); flight != flights_.end();) {
    const auto current = flight++;
    const PackedEntry& parcel = current->parcel;
    if (shorten(parcel.packed.tag) != item.entry || has_receipt(current->receipts, item.receipt.holder))
      continue;
    Receipt receipt = item.receipt;
    receipt.log = parcel.log;
    receipt.seq = parcel.seq;
    receipt.hash = parcel.hash;
    if (receipt.holder == context_.self() ||
        !context_.roster().verify(receipt.holder, signed_bytes(receipt), receipt.signature)) {
      continue;
    }
    current->receipts.push_back(receipt);
    holders_.rate(receipt.holder, true);
    Asked& asked = asked_of(*current, receipt.holder);
    asked.lacking = 0;
    if (asked.times == 1) {
      const Nanos late =
          std::clamp<Nanos>(context_.now - asked.expected, 0, 2 * delay_ + 4 * spread_ + kMillisecond);
      spread_ += (std::abs(late - delay_) - spread_) / 8;
      delay_ += (late - delay_) / 8;
    }
    heard_from(*current, asked);
    if (current->receipts.size() < kWantedReceipts) continue;
    context_.air_load.on_round(false, context_.now);
    settle(current);
  }
}

void CopySender::on_need(const NeedItem& item) {
  for (Flight& flight : flights_) {
    if (shorten(flight.parcel.packed.tag) != item.entry || has_receipt(flight.receipts, item.holder))
      continue;
    if (flight.asked.size() >= 2 * HolderTable::kMaxKnown || !context_.is_peer(item.holder)) continue;
    // Anybody can forge this, so it only ever causes more to be sent.
    if (flight.open_calls > 0) holders_.heard(item.holder);
    Asked& asked = asked_of(flight, item.holder);
    asked.lacking |= item.lacking;
    if (asked.awaited) holders_.rate(item.holder, false);
    heard_from(flight, asked);
  }
}

void CopySender::on_decline(const SignedItem& letter) {
  const Tag tag = Reader(letter.body).array<sizeof(Tag)>();
  for (Flight& flight : flights_) {
    if (flight.parcel.packed.tag != tag || !context_.verify(letter)) continue;
    holders_.excuse(letter.from, kNoRoomExcuse);
    holders_.rate(letter.from, false);
    Asked& asked = asked_of(flight, letter.from);
    asked.lacking = 0;
    heard_from(flight, asked);
  }
}

}  // namespace meshtime
