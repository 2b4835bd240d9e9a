#include "device/lineage/far_copier.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kBatchBytes = 3000;
constexpr std::size_t kWidestWindow = 4;
constexpr std::size_t kFurtherIfLopsided = 2;
/// Receipts would nearly double a small entry. Those of the last in a batch date the others too, and
/// go with it on mains.
constexpr std::size_t kStampsWorthReceipts = 6;
/// Lets the rest of a burst join the first entry.
constexpr Nanos kGather = 1500 * kMillisecond;
/// Between batches that are not full. Each costs a dozen transfers, whatever it holds.
constexpr Nanos kRestOnMains = 5 * kSecond;
constexpr Nanos kRestOnBattery = 40 * kSecond;
constexpr Nanos kLookAgain = 30 * kSecond;
constexpr Nanos kLongestRest = 300 * kSecond;

Bytes kept_text(ByteView request, const Route& route, std::size_t short_by, const Scheme& scheme) {
  Writer out;
  out.raw(bytes_of("meshtime kept far"));
  out.raw(scheme.digest(request));
  write_devices(out, route);
  out.varint(short_by);
  return out.take();
}

}  // namespace

void keep_far_copies(Context& context, CopyReceiver& receiver, const std::vector<DeviceId>& path,
                     std::size_t short_by, ByteView request, std::function<void(Bytes reply)> respond) {
  Reader in(request.subspan(1));
  const ByteView checkpoint = in.sized();
  receiver.on_far_copies(
      path[0], in.rest(),
      [&context, &receiver, short_by, checkpoint = Bytes(checkpoint.begin(), checkpoint.end()),
       text = kept_text(request, {path.begin() + 1, path.end()}, short_by, context.scheme()),
       respond = std::move(respond)](bool kept) {
        receiver.on_checkpoint(checkpoint);
        Writer reply;
        if (kept) reply.raw(context.sign(text));
        reply.varint(short_by);
        respond(reply.take());
      });
}

void FarCopier::wake() {
  if (due_ == Counter::never()) due_ = std::max(rest_until_, context_.now + kGather);
}

std::uint64_t FarCopier::backlog() const {
  if (router_.first_hop(HolderTable::kAllRound, 0) == nullptr) return 0;
  std::uint64_t count = 0;
  for (const auto& [log, state] : store_.logs_of(context_.self()))
    count += state->have.count_without(state->far);
  return count;
}

std::optional<std::pair<LogId, Seq>> FarCopier::next_owed() const {
  const auto taken = [&](const std::pair<LogId, Seq>& place) {
    return tracker_.is_awaited(place) ||
           std::any_of(batches_.begin(), batches_.end(), [&](const Batch& batch) {
             return std::count(batch.places.begin(), batch.places.end(), place) > 0;
           });
  };
  for (const Stream stream : {Stream::stamps, Stream::journal}) {
    for (const auto& [log, state] : store_.logs_of(context_.self(), stream)) {
      auto seq = state->have.first_without(state->far, 0);
      while (seq && (taken({log, *seq}) || state->damaged.contains(*seq)))
        seq = state->have.first_without(state->far, *seq + 1);
      if (seq) return std::pair(log, *seq);
    }
  }
  return std::nullopt;
}

void FarCopier::on_timer() {
  if (context_.now < next_timer()) return;
  due_ = Counter::never();
  if (!next_owed()) return;
  if (!holders_.knows_surroundings() || router_.first_hop(avoided_, detour_) == nullptr ||
      !context_.disk.blockage().empty()) {
    due_ = context_.now + (context_.now < Counter{kLookAgain} ? kGather : kLookAgain);
    return;
  }
  filling_ = true;
  // After a failure, less and less is taken for granted.
  const auto known = [this](const Blob& blob) { return failures_ == 0 && context_.is_widely_known(blob); };
  batches_.push_back({BatchWriter(failures_ > 1, known)});
  fill();
}

bool FarCopier::is_lopsided(const std::vector<Receipt>& receipts) const {
  if (receipts.size() < kWantedReceipts) return true;
  const HolderTable::Holder* one = holders_.find(receipts[0].holder);
  const HolderTable::Holder* other = holders_.find(receipts[1].holder);
  return one == nullptr || other == nullptr || holders_.overlap(*one, other->shared) >= holders_.tolerance();
}

void FarCopier::fill() {
  Batch& batch = batches_.back();
  const auto owed = next_owed();
  if (owed && batch.entries.bytes().size() < kBatchBytes && context_.disk.blockage().empty()) {
    // The holder checks the signatures. If it refuses, the cause may be damage here.
    const Check check = failures_ > 0 ? Check::signature : Check::none;
    const RangeSet::Range place{owed->second, owed->second + 1};
    return store_.load(
        owed->first, place, check,
        [this, &batch, log = owed->first, place](Seq, const std::optional<StoredEntry>& stored) {
          if (stored) {
            batch.places.emplace_back(log, place.first);
            batch.lopsided = batch.lopsided || is_lopsided(stored->receipts);
            const bool vouched = stored->entry.stamps.size() >= kStampsWorthReceipts ||
                                 (!context_.on_battery() && !next_owed());
            batch.entries.add(*stored, vouched ? stored->receipts : std::vector<Receipt>(),
                              context_.roster());
          } else if (context_.disk.blockage().empty() && !store_.mark_damaged(log, place)) {
            store_.update(log, [&](LogState& state) { state.far.add(place); });
          }
          fill();
        });
  }
  seal(owed.has_value());
}

void FarCopier::seal(bool more_owed) {
  Batch& batch = batches_.back();
  filling_ = false;
  if (!more_owed)
    rest_until_ = context_.now + std::max(context_.on_battery() ? kRestOnBattery : kRestOnMains, round_trip_);
  due_ = more_owed ? context_.now : rest_until_;
  if (batch.places.empty()) return batches_.pop_back();
  Writer request;
  request.byte(static_cast<std::uint8_t>(Errand::keep));
  // If the entries behind these are buried, a checkpoint shows that they existed.
  const bool live = batch.places[0].first == LogId{context_.self(), context_.boot()};
  request.sized(more_owed && live ? encode_checkpoint(sign_checkpoint_()) : Bytes());
  request.raw(batch.entries.bytes());
  batch.request = request.take();
  batch.entries = BatchWriter(false);
  send(std::prev(batches_.end()));
}

void FarCopier::send(Batches::iterator batch) {
  const HolderTable::Holder* first = router_.first_hop(avoided_, detour_);
  if (first == nullptr) return on_reply(batch, {}, {});
  last_first_hop_ = first->device;
  batch->sent = context_.now;
  // A batch that is only slow must not be sent again: that would slow the rest.
  const Nanos patience = std::max(15 * kSecond + 300 * train_time(1000, context_.ratings()), 4 * round_trip_);
  const std::size_t distance = kDistance + (batch->lopsided ? kFurtherIfLopsided : 0);
  router_.request({{first->device}, distance - holders_.distance(*first), detour_}, batch->request, patience,
                  [this, batch](const Route& route, ByteView reply) { on_reply(batch, route, reply); });
}

void FarCopier::turn_round() {
  const HolderTable::Holder* last = holders_.find(last_first_hop_);
  avoided_ = last == nullptr ? HolderTable::kAllRound : last->shared;
}

std::optional<std::size_t> FarCopier::shortfall(const Batch& batch, const Route& route,
                                                ByteView reply) const {
  Reader in(reply);
  const auto signature = in.array<sizeof(Signature)>();
  const std::size_t short_by = in.varint(Router::kMaxOnward);
  const bool reached = 4 * route.size() + short_by >= kDistance;
  if (route.empty() || !in.done() || !reached) return std::nullopt;
  const Bytes text = kept_text(batch.request, route, short_by, context_.scheme());
  return context_.roster().verify(route.back(), text, signature) ? std::optional(short_by) : std::nullopt;
}

void FarCopier::on_reply(Batches::iterator batch, const Route& route, ByteView reply) {
  round_trip_ = std::min(context_.now - batch->sent, kLongestRest / 4);
  const auto short_by = shortfall(*batch, route, reply);
  if (!short_by) {
    batches_.erase(batch);
    turn_round();
    window_ = 1;
    if (++failures_ > 1) detour_ = static_cast<std::uint8_t>(1 + context_.random.below(255));
    round_trip_ /= failures_ > 1 ? 2 : 4;
    due_ = rest_until_ = context_.now + std::min(kLongestRest, (failures_ - 1) * kSecond);
    return;
  }
  failures_ = 0;
  // The best way may have mended.
  if (context_.random.below(4) == 0) detour_ = 0;
  const bool quick = round_trip_ < 2 * kSecond + 100 * train_time(1000, context_.ratings());
  window_ = quick ? std::min(window_ + 1, kWidestWindow) : 1;
  const bool far_enough = *short_by == 0;
  for (const auto& [log, seq] : batch->places) {
    store_.update(log, [&, place = seq](LogState& state) {
      if (far_enough || batch->went_one_way) state.far.add({place, place + 1});
      std::erase_if(state.far_holders, [&](const Route& old) { return old.back() == route.back(); });
      if (state.far_holders.size() == kMaxRoutes) state.far_holders.erase(state.far_holders.begin());
      state.far_holders.push_back(route);
    });
  }
  if (far_enough || std::exchange(batch->went_one_way, true)) {
    batches_.erase(batch);
    return;
  }
  last_first_hop_ = route.front();
  turn_round();
  send(batch);
}

}  // namespace meshtime
