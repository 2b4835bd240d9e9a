#include "device/lineage/transfer_sender.h"

#include <algorithm>
#include <utility>

#include "device/lineage/tune.h"

namespace meshtime {
namespace {

/// Of each kind, only the oldest transfers have rounds, so a backlog adds no load to failing air.
constexpr int kMostActive = 8;
/// A background train is short, since a stamp may have to wait for it.
constexpr std::size_t kUrgentTrainBytes = 4000;
constexpr std::size_t kBackgroundTrainBytes = 1000;
constexpr int kStallsBeforeGivingUp = 16;
constexpr int kMostAsks = 400;
constexpr Nanos kAskOwnerAgain = 250 * kMillisecond;
constexpr Nanos kLongestPatience = kSecond;
constexpr Nanos kLongestBackOff = kSecond;
/// A round that gets less than this across counts as a stall.
constexpr std::size_t kLeastProgress = 16;

}  // namespace

Serial TransferSender::open(Bytes message, bool urgent, Owner owner) {
  do ++last_serial_;
  while (find(last_serial_) != nullptr);
  transfers_.push_back({last_serial_, urgent, std::move(message), std::move(owner)});
  return last_serial_;
}

TransferSender::Transfer* TransferSender::find(Serial serial) {
  const auto found = std::find_if(transfers_.begin(), transfers_.end(),
                                  [&](const Transfer& one) { return one.serial == serial && !one.closed; });
  return found == transfers_.end() ? nullptr : &*found;
}

TransferSender::Peer& TransferSender::peer_of(Transfer& transfer, DeviceId device) {
  for (Peer& peer : transfer.peers) {
    if (peer.device == device) return peer;
  }
  return transfer.peers.emplace_back(Peer{{device}, {}, transfer.message.size()});
}

void TransferSender::extend(Serial serial, ByteView more) {
  Transfer* transfer = find(serial);
  if (transfer == nullptr || transfer->message.size() + more.size() > kMaxTransferBytes) return;
  transfer->message.insert(transfer->message.end(), more.begin(), more.end());
  for (Peer& peer : transfer->peers) peer.lacked += more.size();
}

void TransferSender::close(Serial serial) {
  Transfer* transfer = find(serial);
  if (transfer == nullptr) return;
  transfer->closed = true;
  if (transfer->urgent && context_.on_battery() && context_.now < transfer->standby_until &&
      !context_.air_load.all_awake(context_.now)) {
    context_.air.send_at(PieceItem{context_.self(), serial, true, 0, {}, 1}, context_.now);
  }
}

TransferSender::Progress TransferSender::progress(Serial serial, DeviceId device) {
  if (const Transfer* transfer = find(serial)) {
    for (const Progress& peer : transfer->peers) {
      if (peer.device == device) return peer;
    }
  }
  return {device};
}

void TransferSender::send(DeviceId to, Bytes message, Replied done) {
  const auto finish = std::make_shared<Replied>(std::move(done));
  const auto choose = [this, to, finish](Serial serial) -> std::vector<DeviceId> {
    const Progress so_far = progress(serial, to);
    if (find(serial)->failures < kStallsBeforeGivingUp && so_far.asks < kMostAsks) return {to};
    DBG("gaveup asks=%d", so_far.asks);
    close(serial);
    (*finish)(std::nullopt);
    return {};
  };
  open(std::move(message), false, {choose, [this, finish](Serial serial, DeviceId, ByteView reply) {
                                     close(serial);
                                     (*finish)(reply);
                                   }});
}

std::pair<Serial, Counter> TransferSender::next_round() const {
  // On a radio, a second round would talk over the answers to the first.
  const bool one_at_a_time = context_.ratings().bit_rate != 0;
  std::pair<Serial, Counter> next{0, Counter::never()};
  for (const bool urgent : {true, false}) {
    int active = 0;
    for (const Transfer& transfer : transfers_) {
      if (transfer.closed || transfer.urgent != urgent) continue;
      if (active++ == kMostActive) break;
      const bool out = transfer.round_end != Counter::never();
      if (out && one_at_a_time) return {0, Counter::never()};
      const Counter at =
          std::max({transfer.due, context_.now < transfer.cleared_until ? Counter{} : turns_.free_at(urgent),
                    context_.now});
      if (!out && at < next.second) next = {transfer.serial, at};
    }
    if (active > 0 && one_at_a_time && next.second - context_.now < kAskOwnerAgain / 2) break;
  }
  return next;
}

std::vector<PieceItem> TransferSender::cut(Transfer& transfer, const std::vector<DeviceId>& named) const {
  const std::size_t total = transfer.message.size();
  RangeSet wanted;
  wanted.add({transfer.unsent_from, total});
  // If nobody has answered at all, the message itself was most likely lost.
  if (transfer.urgent && !transfer.answered && transfer.failures % 2 == 1 && T("resend", 1) > 0)
    wanted.add({0, total});
  for (const DeviceId device : named) {
    for (const RangeSet::Range gap : peer_of(transfer, device).wanted.ranges()) wanted.add(gap);
  }
  const PieceItem bare{context_.self(), transfer.serial, transfer.urgent, 0, named, total, total};
  const auto frame = static_cast<std::size_t>(context_.ratings().max_frame_bytes);
  std::size_t room = frame - 1 - encode_item(bare).size();
  const std::size_t most =
      transfer.urgent ? kUrgentTrainBytes : static_cast<std::size_t>(T("bgb", kBackgroundTrainBytes));
  if (context_.ratings().bit_rate != 0) room = std::min(room, most);
  std::size_t frames = context_.ratings().bit_rate == 0 ? kMaxTrain : std::min(kMaxTrain, most / room);
  // One piece goes first on crowded air, where the gaps that come back clear the air round each receiver, and
  // in the background to a sleeper, which would miss the whole train with its first frame.
  const bool probe = transfer.urgent
                         ? transfer.unsent_from == 0 && context_.air_load.rivals(context_.now) > T("rts", 2)
                         : context_.on_battery() && T("probe", 1) > 0 &&
                               context_.now >= peer_of(transfer, named[0]).listening_until;
  if (probe) frames = 1;

  std::vector<PieceItem> train;
  for (const RangeSet::Range range : wanted.ranges()) {
    for (std::size_t at = range.first; at < range.end && train.size() < frames; at += room) {
      PieceItem& piece = train.emplace_back(bare);
      piece.offset = at;
      piece.bytes = ByteView(transfer.message).subspan(at, std::min(room, range.end - at));
    }
  }
  if (train.empty()) train.push_back(bare);
  for (std::size_t i = 0; i < train.size(); ++i) train[i].following = train.size() - 1 - i;
  return train;
}

void TransferSender::start_round(Transfer& transfer) {
  const Counter now = context_.now;
  const Ratings& ratings = context_.ratings();
  const std::vector<DeviceId> named = transfer.owner.choose(transfer.serial);
  transfer.due = now + kAskOwnerAgain;
  if (named.empty() || transfer.closed) return;

  const std::vector<PieceItem> train = cut(transfer, named);
  const std::size_t header = 1 + encode_item(train[0]).size() - train[0].bytes.size();
  Nanos sending = 0;
  for (const PieceItem& piece : train) sending += turn_of(header + piece.bytes.size(), ratings);
  const Nanos air = sending + static_cast<Nanos>(named.size()) * answer_slot(ratings);
  const auto listening = [&](DeviceId device) { return now < peer_of(transfer, device).listening_until; };
  const Nanos late =
      std::clamp(std::max(delay_ + static_cast<Nanos>(T("spr", 1.5) * static_cast<double>(spread_)),
                          context_.disk.latency() * 3 / 2),
                 Nanos{0}, static_cast<Nanos>(T("maxlate", 1000) * kMillisecond));
  const bool awake = std::any_of(named.begin(), named.end(), listening) ||
                     (context_.air_load.all_awake(now) && transfer.failures % 4 != 3);
  transfer.due = context_.time.send_time(now, air, awake);
  // Those that were woken by the last round are tried again, if that does not cost the next window.
  if (transfer.urgent && now < transfer.standby_until && now + air + late < transfer.due) {
    if (context_.time.send_time(now, air, true) == now) transfer.due = now;
  }
  if (transfer.due > now) return;

  Counter expected = now + sending;
  for (const DeviceId device : named) {
    Peer& peer = peer_of(transfer, device);
    ++peer.asks;
    peer.awaited = true;
    peer.lacking = false;
    peer.expected = expected = expected + answer_slot(ratings);
  }
  for (const PieceItem& piece : train) {
    context_.air.send_at(piece, now);
    for (Peer& peer : transfer.peers) peer.wanted.remove({piece.offset, piece.offset + piece.bytes.size()});
  }
  DBG("round u=%d s=%d total=%zu frames=%zu first=%zu named=%zu %s %s late=%ld riv=%.1f", transfer.urgent,
      transfer.serial, transfer.message.size(), train.size(), train[0].bytes.size(), named.size(),
      N(named[0]), N(named.back()), (delay_ + 2 * spread_) / 1000, context_.air_load.rivals(now));
  transfer.unsent_from = transfer.message.size();
  turns_.spend(air, transfer.urgent);
  transfer.standby_until = now + sending + kStandBy - 5 * kMillisecond;
  transfer.round_end = expected + late;
  transfer.round_air = std::max(air, late);
}

void TransferSender::end_round(Transfer& transfer) {
  for (Peer& peer : transfer.peers) {
    if (!std::exchange(peer.awaited, false)) continue;
    ++peer.stalls;
    transfer.stalled = true;
  }
  const bool failed = std::exchange(transfer.stalled, false);
  if (transfer.urgent) context_.air_load.on_round(failed, context_.now);
  transfer.failures = failed ? transfer.failures + 1 : 0;
  transfer.round_end = Counter::never();
  transfer.due = context_.now;
  const auto waiting = [&](const Peer& peer) { return peer.lacking && context_.now < peer.listening_until; };
  if (!failed || std::any_of(transfer.peers.begin(), transfer.peers.end(), waiting)) return;
  // Two senders that collided at a receiver must not do so again.
  const double rounds = T("bor", 0.25) * context_.air_load.rivals(context_.now) +
                        T("bof", 0.5) * (transfer.failures - T("free", 2));
  const auto window = static_cast<Nanos>(rounds * static_cast<double>(transfer.round_air));
  transfer.due = context_.now + context_.random.below(std::clamp<Nanos>(window, 0, kLongestBackOff) + 1);
  const auto awake = [&](const Peer& peer) { return context_.now < peer.listening_until; };
  if (!transfer.urgent && std::none_of(transfer.peers.begin(), transfer.peers.end(), awake))
    turns_.back_off(transfer.failures);
}

void TransferSender::on_answer(const AnswerItem& answer) {
  if (answer.to != context_.self()) return turns_.overhear(answer);
  Transfer* transfer = find(answer.serial);
  if (transfer == nullptr || progress(answer.serial, answer.from).asks == 0) return;
  Peer& peer = peer_of(*transfer, answer.from);
  const Nanos late =
      std::clamp<Nanos>(context_.now - peer.expected, 0, 2 * delay_ + 4 * spread_ + kMillisecond);
  spread_ += (std::abs(late - delay_) - spread_) / 8;
  delay_ += (late - delay_) / 8;

  transfer->answered = true;
  peer.wanted = {};
  for (const RangeSet::Range gap : answer.gaps)
    peer.wanted.add({gap.first, std::min(gap.end, transfer->message.size())});
  const std::size_t lacks = peer.wanted.count_without({});
  const bool stalled =
      peer.lacked == 0 || (lacks > 0 && peer.asks > 1 && lacks + kLeastProgress > peer.lacked);
  if (std::exchange(peer.awaited, false) && stalled) {
    ++peer.stalls;
    transfer->stalled = true;
  }
  DBG("answer s=%d from=%s lacks=%zu reply=%zu", answer.serial, N(answer.from), lacks, answer.reply.size());
  peer.lacked = lacks;
  peer.lacking = lacks > 0;
  peer.share_had = stalled && lacks == 0
                       ? 0
                       : 1 - static_cast<double>(lacks) / static_cast<double>(transfer->message.size());
  if (lacks > 0 && !stalled)
    transfer->cleared_until = context_.now + static_cast<Nanos>(T("cts", 10) * kMillisecond);
  const Nanos linger = 2 * answer_slot(context_.ratings()) + 4 * kMillisecond;
  peer.listening_until = std::max(transfer->standby_until, lacks == 0 ? Counter{} : context_.now + linger);
  if (answer.gaps.empty()) transfer->owner.on_reply(answer.serial, answer.from, answer.reply);
  const auto awaited = [](const Peer& other) { return other.awaited; };
  if (transfer->round_end != Counter::never() &&
      std::none_of(transfer->peers.begin(), transfer->peers.end(), awaited)) {
    end_round(*transfer);
  }
}

void TransferSender::on_timer() {
  for (Transfer& transfer : transfers_) {
    if (!transfer.closed && transfer.round_end <= context_.now) end_round(transfer);
  }
  for (auto next = next_round(); next.second <= context_.now; next = next_round())
    start_round(*find(next.first));
  transfers_.remove_if([](const Transfer& transfer) { return transfer.closed; });
}

Counter TransferSender::awake_until() const {
  Counter until;
  for (const Transfer& transfer : transfers_) {
    if (transfer.round_end != Counter::never()) until = std::max(until, transfer.round_end);
  }
  return until;
}

Counter TransferSender::next_timer() const {
  Counter next = next_round().second;
  for (const Transfer& transfer : transfers_) next = std::min(next, transfer.round_end);
  return next;
}

}  // namespace meshtime
