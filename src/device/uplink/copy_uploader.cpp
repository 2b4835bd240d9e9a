#include "device/uplink/copy_uploader.h"

#include <algorithm>

#include "device/uplink/batch_packet.h"

namespace meshtime::uplink {
namespace {

/// Holders of the same log begin at different times, so that the first spares the others.
constexpr Nanos kStartSpread = 20 * kSecond;

}  // namespace

void CopyUploader::on_round(const Advert& advert) {
  if (advert.missing.empty()) return;
  // Two gateways get everything, as one may lie.
  const std::vector<const Route*> routes = routes_.ranked();
  const auto place = static_cast<std::size_t>(
      std::find(routes.begin(), routes.end(), routes_.find(advert.gateway)) - routes.begin());
  if (place >= Routes::kPassedOn) return;
  const std::vector<NeighbourReport> heard = context_.state.neighbours(context_.now);
  for (const DeviceId device : advert.missing) {
    const bool alive = std::any_of(heard.begin(), heard.end(), [&](const NeighbourReport& each) {
      return each.device == device && each.silent_for < kHealthPeriod;
    });
    if (alive || device == context_.self()) continue;
    std::map<Stream, Seq> taken;
    for (const LogSpan& held : context_.state.copies_of(device)) {
      const Seq count = std::min(held.end - held.first, kMostEntries - taken[held.log.stream]);
      taken[held.log.stream] += count;
      const Seq newest = held.end - std::min(count, kNewest);
      add({advert.gateway, held.log, newest, held.end, place});
      add({advert.gateway, held.log, held.end - count, newest, place + Routes::kPassedOn});
    }
  }
}

void CopyUploader::add(const Errand& errand) {
  const bool known = std::any_of(errands_.begin(), errands_.end(), [&](const Errand& old) {
    return old.gateway == errand.gateway && old.log == errand.log && old.end == errand.end;
  });
  if (known || errand.next == errand.end) return;
  if (errands_.empty()) due_ = context_.now + context_.random.below(kStartSpread);
  errands_.push_back(errand);
  if (errands_.size() > kMaxErrands) {
    errands_.erase(std::max_element(std::next(errands_.begin()), errands_.end(),
                                    [](const Errand& a, const Errand& b) { return a.rank <= b.rank; }));
  }
}

void CopyUploader::run() {
  if (context_.now < next_timer()) return;
  if (std::exchange(awaited_, std::nullopt)) return time_out();
  errands_.sort([](const Errand& a, const Errand& b) { return a.rank < b.rank; });
  const Errand& errand = errands_.front();
  if (!errand.offered) {
    return source_.read_checkpoint(errand.log, [this, &errand](Bytes checkpoint) {
      send(BatchWriter({errand.log, errand.next, {}, std::move(checkpoint)}, context_.roster()).take(),
           errand.next);
    });
  }
  source_.read_batch({errand.log, errand.next}, errand.end, [this](std::optional<BatchSource::Batch> batch) {
    if (!batch) return drop_first();
    batch->bytes.empty() ? go_on(batch->end) : send(batch->bytes, batch->end);
  });
}

void CopyUploader::send(ByteView batch, Seq end) {
  const Route* route = routes_.find(errands_.front().gateway);
  if (route == nullptr || !route->advert.archiving) return drop_first();
  awaited_ = end;
  due_ = context_.now + (answer_patience(context_, route->advert.hops) << (errands_.front().timeouts / 2));
  send_(batch_packet(context_, Packet::Kind::records, *route, attempt_, batch));
}

void CopyUploader::on_reply(ByteView body) {
  const Route* route = awaited_ ? routes_.find(errands_.front().gateway) : nullptr;
  const auto wanted = route != nullptr ? open_wanted(context_, route->key, body) : std::nullopt;
  if (!wanted || wanted->log != errands_.front().log || wanted->after != awaited_) return;
  awaited_.reset();
  errands_.front().timeouts = 0;
  errands_.front().offered = true;
  go_on(std::max(wanted->next, wanted->after));
}

void CopyUploader::go_on(Seq next) {
  errands_.front().next = next;
  due_ = context_.now;
  if (next >= errands_.front().end) drop_first();
}

void CopyUploader::time_out() {
  Errand& first = errands_.front();
  ++attempt_;
  // The gateway names the device again, if it is still there to do so.
  if (++first.timeouts >= kMaxTimeouts) return drop_first();
  if (first.timeouts != kMaxTimeouts / 2) return;
  // Both halves of the relays have been avoided, so the other gateway gets a turn.
  for (Errand& errand : errands_) errand.rank += errand.gateway == first.gateway ? 2 * Routes::kPassedOn : 0;
}

void CopyUploader::drop_first() {
  errands_.pop_front();
  due_ = errands_.empty() ? Counter::never() : context_.now;
}

}  // namespace meshtime::uplink
