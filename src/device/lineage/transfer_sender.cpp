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
constexpr int kStallsBeforeGivingUp = 12;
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
  if (Transfer* transfer = find(serial)) transfer->closed = true;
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
    if (so_far.stalls < kStallsBeforeGivingUp && so_far.asks < kMostAsks) return {to};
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
      const Counter at = std::max({transfer.due, turns_.free_at(urgent), context_.now});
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
  for (const DeviceId device : named) {
    for (const RangeSet::Range gap : peer_of(transfer, device).wanted.ranges()) wanted.add(gap);
  }
  const PieceItem bare{context_.self(), transfer.serial, transfer.urgent, 0, named, total, total};
  const auto frame = static_cast<std::size_t>(context_.ratings().max_frame_bytes);
  const std::size_t room = frame - 1 - encode_item(bare).size();
  const std::size_t most = std::max(room, transfer.urgent ? kUrgentTrainBytes : kBackgroundTrainBytes);
  std::size_t frames = context_.ratings().bit_rate == 0 ? kMaxTrain : std::min(kMaxTrain, most / room);
  // On crowded air one piece goes first. The gaps that come back clear the air round each receiver.
  if (transfer.unsent_from == 0 && context_.air_load.rivals(context_.now) > T("rts", 2)) frames = 1;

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
  const bool awake = std::any_of(named.begin(), named.end(), listening) ||
                     (context_.air_load.all_awake(now) && transfer.failures % 4 != 3);
  transfer.due = context_.time.send_time(now, air, awake);
  if (transfer.due > now) return;

  Counter expected = now + sending;
  for (const DeviceId device : named) {
    Peer& peer = peer_of(transfer, device);
    ++peer.asks;
    peer.awaited = true;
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
  const Nanos late = std::max(delay_ + static_cast<Nanos>(T("spr", 2) * static_cast<double>(spread_)),
                              context_.disk.latency() * 3 / 2);
  transfer.round_end = expected + std::min(late, kLongestPatience);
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
  const auto listening = [&](const Peer& peer) { return context_.now < peer.listening_until; };
  if (!failed || std::any_of(transfer.peers.begin(), transfer.peers.end(), listening)) return;
  // Two senders that collided at a receiver must not do so again.
  const double rounds = T("bor", 0.5) * context_.air_load.rivals(context_.now) +
                        T("bof", 1) * (transfer.failures - 1) +
                        (transfer.urgent ? 0 : T("bob", 4) * transfer.failures);
  const auto window = static_cast<Nanos>(rounds * static_cast<double>(transfer.round_air));
  transfer.due = context_.now + context_.random.below(std::min(window, kLongestBackOff) + 1);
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
  peer.listening_until =
      lacks == 0 ? Counter{} : context_.now + 2 * answer_slot(context_.ratings()) + 4 * kMillisecond;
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
