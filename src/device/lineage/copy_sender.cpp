#include "device/lineage/copy_sender.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

using Holder = HolderTable::Holder;

/// A neighbour that has no room is left alone for this long.
constexpr Nanos kDeclineLasts = 5 * kSecond;
constexpr int kStallsOfTheMute = 8;
/// A neighbour that was mute for the last entry gets this many chances.
constexpr int kStallsOfTheKnownMute = 3;
/// A poor pair of holders will do once each better neighbour has failed this often.
constexpr int kStallsOfTheFar = 16;
/// The same for one that a vehicle seems to have left behind, on calm air.
constexpr int kStallsOfTheGone = 5;
// In the units of `HolderTable::cost`.
constexpr double kAboutEqual = 1.1;
constexpr double kCostOfStall = 0.3;
/// For each so many rounds, so that one that answers for ever and never signs gives way in the end.
constexpr double kCostOfAsks = 0.25;
constexpr int kAsksCounted = 16;
constexpr double kWorthOfWaiting = 0.5;

bool has_signed(const std::vector<Receipt>& receipts, DeviceId holder) {
  return std::any_of(receipts.begin(), receipts.end(),
                     [&](const Receipt& one) { return one.holder == holder; });
}

}  // namespace

void CopySender::start(OpenedEntry entry, std::vector<Receipt> receipts, bool urgent, Settled done) {
  Writer message = start_message(TransferTopic::copy);
  const Wants sent = write_entry(message, entry, kWantsBrief, {}, context_.roster());
  const Serial serial =
      transfers_.open(message.take(), urgent,
                      {[this](Serial one) { return choose(one); },
                       [this](Serial one, DeviceId from, ByteView reply) { on_reply(one, from, reply); }});
  flights_[serial] = {std::move(entry), std::move(receipts), std::move(done), context_.now, sent};
}

std::vector<const Holder*> CopySender::willing() const {
  Candidates reach = holders_.in_reach();
  std::erase_if(reach, [&](const Holder* holder) {
    return holder->declined != Counter::never() && context_.now - holder->declined < kDeclineLasts;
  });
  return reach;
}

CopySender::Candidates CopySender::candidates(const Flight& flight) const {
  Candidates left = willing();
  std::erase_if(left, [&](const Holder* holder) {
    return has_signed(flight.receipts, holder->device) ||
           std::count(flight.answered.begin(), flight.answered.end(), holder->device) > 0;
  });
  return left;
}

const Holder* CopySender::take_best(Serial serial, Candidates& candidates, HolderTable::Surroundings others) {
  double least = holders_.cost(*candidates.front(), others);
  for (const Holder* holder : candidates) least = std::min(least, holders_.cost(*holder, others));
  // The best two or so take turns, and nearer ones are asked only once those have each failed several times.
  const auto cost = [&](const Holder* holder) {
    const Progress so_far = transfers_.progress(serial, holder->device);
    const double place = holders_.cost(*holder, others) - least;
    const int many_asks = so_far.asks / kAsksCounted;
    return std::max(place - kAboutEqual, place / 10) + kCostOfStall * (so_far.stalls - so_far.share_had) +
           kCostOfAsks * many_asks - (so_far.lacking ? kWorthOfWaiting : 0);
  };
  const auto best = std::min_element(candidates.begin(), candidates.end(),
                                     [&](const Holder* a, const Holder* b) { return cost(a) < cost(b); });
  const Holder* taken = *best;
  candidates.erase(best);
  return taken;
}

bool CopySender::wants_more(Serial serial, const Candidates& candidates) {
  const Flight& flight = flights_.at(serial);
  if (flight.receipts.size() < kWantedReceipts) return true;
  Candidates possible;
  for (const Receipt& receipt : flight.receipts) {
    const Holder* signer = holders_.find(receipt.holder);
    if (signer == nullptr) return false;
    possible.push_back(signer);
  }
  const int reached = holders_.overlap(*possible[0], possible[1]->shared);
  const bool calm = flight.open.entry.stamps.size() == 1 && context_.air_load.rivals(context_.now) == 0;
  std::copy_if(candidates.begin(), candidates.end(), std::back_inserter(possible), [&](const Holder* other) {
    const Progress so_far = transfers_.progress(serial, other->device);
    const bool gone =
        calm && holders_.may_be_left_behind(*other) && !so_far.answered && so_far.stalls >= kStallsOfTheGone;
    return !holders_.is_poor(*other) && !gone && so_far.stalls < kStallsOfTheFar;
  });
  for (const Holder* one : possible) {
    for (const Holder* other : possible) {
      if (holders_.overlap(*one, other->shared) + holders_.tolerance() < reached) return true;
    }
  }
  return false;
}

/// Keeps the two that lie furthest apart, and the further of them first.
void CopySender::keep_best(std::vector<Receipt>& receipts) const {
  const auto overlap = [&](const Receipt& one, const Receipt& other) {
    const Holder* first = holders_.find(one.holder);
    const Holder* second = holders_.find(other.holder);
    return first == nullptr || second == nullptr ? int{HolderTable::kMaxKnown}
                                                 : holders_.overlap(*first, second->shared);
  };
  if (receipts.size() > kWantedReceipts) {
    const std::array without{overlap(receipts[1], receipts[2]), overlap(receipts[0], receipts[2]),
                             overlap(receipts[0], receipts[1])};
    receipts.erase(receipts.begin() + (std::min_element(without.begin(), without.end()) - without.begin()));
  }
  std::sort(receipts.begin(), receipts.end(),
            [&](const Receipt& a, const Receipt& b) { return overlap(a, a) < overlap(b, b); });
}

bool CopySender::is_mute(Serial serial, const Holder& holder) {
  const int stalls = transfers_.progress(serial, holder.device).stalls;
  if (context_.now < holder.mute_until) return stalls >= kStallsOfTheKnownMute;
  if (stalls < kStallsOfTheMute || context_.now - flights_.at(serial).started < kMuteAfter) return false;
  holders_.on_mute(holder.device);
  return true;
}

std::vector<DeviceId> CopySender::choose(Serial serial) {
  holders_.freshen();
  const Flight& flight = flights_.at(serial);
  Candidates left = candidates(flight);
  const bool everybody = flight.receipts.size() + 1 >= context_.roster().size();
  // One faulty neighbour is allowed for. If two are heard and do not answer, it is the air that fails.
  const bool nobody_left = (left.empty() || (left.size() == 1 && is_mute(serial, *left[0]))) &&
                           (holders_.knows_all() || everybody);
  if (nobody_left || !wants_more(serial, left)) {
    settle(serial, false);
    return {};
  }

  const Holder* signer = flight.receipts.empty() ? nullptr : holders_.find(flight.receipts[0].holder);
  HolderTable::Surroundings partner = signer == nullptr ? HolderTable::kAllRound : signer->shared;
  const auto stalled = [&](const Holder* one) { return transfers_.progress(serial, one->device).stalls > 0; };
  // Spares save a round, but cost air that a crowded neighbourhood lacks, and sleepers must each be called.
  const auto sleeps = [&](const Holder* one) {
    return context_.time.call_time(one->device, context_.now, 0).has_value();
  };
  const bool spares = !context_.air_load.crowded(context_.now) &&
                      std::any_of(left.begin(), left.end(), stalled) &&
                      std::none_of(left.begin(), left.end(), sleeps);
  const std::size_t missing = flight.receipts.empty() ? kWantedReceipts : 1;
  const std::size_t count = missing + (spares ? 2 : 0);
  std::vector<DeviceId> named;
  while (named.size() < count && !left.empty()) {
    const Holder* holder = take_best(serial, left, partner);
    if (holder->poor && named.size() + flight.receipts.size() >= kWantedReceipts && !named.empty()) break;
    if (flight.receipts.empty()) partner = holder->shared;
    named.push_back(holder->device);
    add(serial, likely_lacking(flight, holder->device));
  }
  return named;
}

Wants CopySender::likely_lacking(const Flight& flight, DeviceId holder) const {
  const PackedEntry& entry = flight.open.parcel;
  Wants lacking = news_in(entry, last_signed_.of(holder));
  for (std::size_t i = 1; i < entry.blobs.size(); ++i) {
    if (context_.time.is_common(*entry.blobs[i].bytes)) lacking &= ~(Wants{1} << i);
  }
  return lacking & ~Wants{1};  // Its roster gives it the terms.
}

void CopySender::add(Serial serial, Wants wants) {
  Flight& flight = flights_.at(serial);
  wants &= ~(flight.sent | kWantsBrief | ((flight.sent & kWantsPacked) != 0 ? kWantsLink : 0));
  Writer more;
  flight.sent |= write_entry(more, flight.open, wants, {}, context_.roster());
  transfers_.extend(serial, more.view());
}

void CopySender::on_reply(Serial serial, DeviceId from, ByteView bytes) {
  Flight& flight = flights_.at(serial);
  const auto reply = decode_copy_reply(bytes);
  if (!reply || has_signed(flight.receipts, from)) return;
  // Anybody can forge this one, so it only ever causes more to be sent.
  if (const auto* lacks = std::get_if<Lacks>(&*reply)) return add(serial, lacks->wants);
  if (const auto* no_room = std::get_if<NoRoom>(&*reply)) {
    if (std::count(flight.answered.begin(), flight.answered.end(), from) == 0 &&
        context_.roster().verify(from, no_room_text(flight.open.parcel.packed.tag), no_room->signature)) {
      flight.answered.push_back(from);
      holders_.on_declined(from);
    }
    return;
  }
  const Receipt receipt = complete_receipt(std::get<Receipt>(*reply), flight.open.parcel);
  if (receipt.holder != from || !context_.roster().verify(from, signed_bytes(receipt), receipt.signature))
    return;
  flight.receipts.push_back(receipt);
  flight.answered.push_back(from);
  keep_best(flight.receipts);
  holders_.on_signed(from, transfers_.progress(serial, from).stalls);
  last_signed_.set(from, flight.open.parcel);
  if (!wants_more(serial, candidates(flight))) settle(serial, false);
}

void CopySender::settle(Serial serial, bool in_doubt) {
  Flight flight = std::move(flights_.extract(serial).mapped());
  for (const Holder* holder : candidates(flight)) {
    holders_.on_stalled(holder->device, transfers_.progress(serial, holder->device).stalls);
  }
  transfers_.close(serial);
  const bool short_of_two = flight.receipts.size() < kWantedReceipts;
  flight.done({std::move(flight.receipts), in_doubt && short_of_two});
}

void CopySender::on_timer() {
  std::vector<Serial> overdue;
  for (const auto& [serial, flight] : flights_) {
    if (context_.now >= flight.started + kInDoubtAfter) overdue.push_back(serial);
  }
  for (const Serial serial : overdue) settle(serial, true);
}

Counter CopySender::next_timer() const {
  Counter next = Counter::never();
  for (const auto& [serial, flight] : flights_) next = std::min(next, flight.started + kInDoubtAfter);
  return next;
}

}  // namespace meshtime
