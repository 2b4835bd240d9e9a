#include "device/lineage/transfer_sender.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

/// Of each kind, only the oldest transfers have rounds, so a backlog adds no load to failing air.
constexpr int kMostActive = 8;
/// A background train is short, since a stamp may have to wait for it.
constexpr std::size_t kUrgentTrainBytes = 4000;
constexpr std::size_t kBackgroundTrainBytes = 1000;
constexpr int kStallsBeforeGivingUp = 28;
constexpr int kMostAsks = 400;
constexpr Nanos kAskOwnerAgain = 250 * kMillisecond;
constexpr Nanos kLongestPatience = kSecond;
constexpr Nanos kLongestBackOff = kSecond;
/// A few lost rounds are no sign of a crowd.
constexpr int kFailuresWithoutBackOff = 4;
constexpr Nanos kClearedFor = 10 * kMillisecond;
/// Allows for a round that is held up on its way.
constexpr Nanos kStandByMargin = 5 * kMillisecond;

}  // namespace

Serial TransferSender::open(Bytes message, bool urgent, Owner owner) {
  do ++last_serial_;
  while (find(last_serial_) != nullptr);
  transfers_.push_back({last_serial_, urgent, OutgoingMessage(std::move(message)), std::move(owner)});
  return last_serial_;
}

TransferSender::Transfer* TransferSender::find(Serial serial) {
  const auto found = std::find_if(transfers_.begin(), transfers_.end(),
                                  [&](const Transfer& one) { return one.serial == serial && !one.closed; });
  return found == transfers_.end() ? nullptr : &*found;
}

void TransferSender::extend(Serial serial, ByteView more) {
  if (Transfer* transfer = find(serial)) transfer->message.extend(more);
}

void TransferSender::close(Serial serial) {
  Transfer* transfer = find(serial);
  if (transfer == nullptr) return;
  transfer->closed = true;
  // Lets those that stand by go back to sleep.
  if (transfer->urgent && context_.on_battery() && context_.now < transfer->standby_until &&
      !context_.air_load.all_awake(context_.now)) {
    context_.air.send_at(PieceItem{context_.self(), serial, true, 0, {}, 1}, context_.now);
  }
}

Progress TransferSender::progress(Serial serial, DeviceId device) {
  const Transfer* transfer = find(serial);
  return transfer == nullptr ? Progress{device} : transfer->message.progress(device);
}

void TransferSender::send(DeviceId to, Bytes message, Replied done, bool urgent) {
  const auto finish = std::make_shared<Replied>(std::move(done));
  const auto choose = [this, to, finish](Serial serial) -> std::vector<DeviceId> {
    const Progress so_far = progress(serial, to);
    if (find(serial)->failures < kStallsBeforeGivingUp && so_far.asks < kMostAsks) return {to};
    close(serial);
    (*finish)(std::nullopt);
    return {};
  };
  open(std::move(message), urgent, {choose, [this, finish](Serial serial, DeviceId, ByteView reply) {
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

bool TransferSender::any_listening(const Transfer& transfer, const std::vector<DeviceId>& named) const {
  return std::any_of(named.begin(), named.end(), [&](DeviceId device) {
    const auto answered = transfer.message.progress(device).answered;
    return answered && context_.now < *answered + kStandBy * 2 / 3;
  });
}

/// A silent neighbour has most likely missed the message, and asking it first would cost a round.
bool TransferSender::sends_whole(const Transfer& transfer, const std::vector<DeviceId>& named) const {
  const OutgoingMessage& message = transfer.message;
  const Nanos air = train_time(message.size(), context_.ratings());
  const Nanos slot = answer_slot(context_.ratings());
  if (!transfer.urgent) return !message.any_answered() && air <= slot;
  if (!message.any_answered() && transfer.failures % 2 == 1) return true;
  const bool cheap = message.size() < static_cast<std::size_t>(context_.ratings().max_frame_bytes) &&
                     air < 4 * slot && !context_.air_load.crowded(context_.now) &&
                     transfer.failures <= kFailuresWithoutBackOff;
  return cheap && std::any_of(named.begin(), named.end(),
                              [&](DeviceId device) { return !message.progress(device).answered; });
}

std::vector<PieceItem> TransferSender::next_train(const Transfer& transfer,
                                                  const std::vector<DeviceId>& named) const {
  const std::size_t total = transfer.message.size();
  const PieceItem bare{context_.self(), transfer.serial, transfer.urgent, 0, named, total, total};
  std::size_t room =
      static_cast<std::size_t>(context_.ratings().max_frame_bytes) - 1 - encode_item(bare).size();
  std::size_t frames = kMaxTrain;
  if (context_.ratings().bit_rate != 0) {
    const std::size_t bytes = transfer.urgent ? kUrgentTrainBytes : kBackgroundTrainBytes;
    room = std::min(room, bytes);
    frames = std::min(frames, bytes / room);
  }
  // One piece goes first in a blast, where the gaps that come back clear the air round each receiver, and in
  // the background to a sleeper, which would miss the whole train with its first frame.
  const bool probe = transfer.urgent ? transfer.message.is_new() && context_.air_load.rivals(context_.now) > 2
                                     : context_.on_battery() && !any_listening(transfer, named);
  return transfer.message.cut(bare, room, probe ? 1 : frames, sends_whole(transfer, named));
}

Nanos TransferSender::patience() const {
  return std::min(kLongestPatience, std::max(delay_ + spread_, context_.disk.latency() * 3 / 2));
}

Counter TransferSender::start_time(const Transfer& transfer, const std::vector<DeviceId>& named,
                                   Nanos air) const {
  const Counter now = context_.now;
  // Now and then a window is used even in a blast, in case the neighbours are not awake after all.
  const bool awake =
      any_listening(transfer, named) || (context_.air_load.all_awake(now) && transfer.failures % 4 != 3);
  // The shared windows are few, so they are left to stamps.
  if (!transfer.urgent && !awake && named.size() == 1) return context_.time.call_time(named[0], now, air);
  Counter start = context_.time.send_time(now, air, awake);
  if (transfer.failures > 0 && !awake) start = std::min(start, context_.time.call_time(named[0], now, air));
  // Those that the last round may have woken are tried again, if that does not cost the next window.
  const bool spare_time = transfer.urgent && transfer.answered_last && now < transfer.standby_until &&
                          now + air + patience() < start;
  return spare_time && context_.time.send_time(now, air, true) == now ? now : start;
}

void TransferSender::start_round(Transfer& transfer) {
  const Counter now = context_.now;
  const Ratings& ratings = context_.ratings();
  std::vector<DeviceId> named = transfer.owner.choose(transfer.serial);
  transfer.due = now + kAskOwnerAgain;
  if (named.empty() || transfer.closed) return;

  const std::vector<PieceItem> train = next_train(transfer, named);
  const std::size_t header = 1 + encode_item(train[0]).size() - train[0].bytes.size();
  Nanos sending = 0;
  for (const PieceItem& piece : train) sending += turn_of(header + piece.bytes.size(), ratings);
  const Nanos air = sending + static_cast<Nanos>(named.size()) * answer_slot(ratings);
  transfer.due = start_time(transfer, named, air);
  if (transfer.due > now) return;

  for (const PieceItem& piece : train) context_.air.send_at(piece, now);
  transfer.message.on_sent(train);
  turns_.spend(air, transfer.urgent);
  transfer.named = std::move(named);
  transfer.answered_last = false;
  transfer.train_end = now + sending;
  transfer.round_end = now + air + patience();
  transfer.round_air = std::max(air, patience());
  transfer.standby_until = transfer.train_end + kStandBy - kStandByMargin;
}

void TransferSender::end_round(Transfer& transfer) {
  transfer.failures = transfer.message.end_round() ? transfer.failures + 1 : 0;
  transfer.round_end = Counter::never();
  transfer.due = context_.now;
  if (transfer.failures == 0 || transfer.message.any_lacking()) return;
  // Two senders that collided at a receiver must not do so again. Sleepers are often missed by chance.
  const int by_chance = context_.on_battery() ? 2 * kFailuresWithoutBackOff : kFailuresWithoutBackOff;
  const int free_failures = context_.air_load.crowded(context_.now) ? by_chance / 2 : by_chance;
  const Nanos quarters = context_.air_load.rivals(context_.now) + 2 * (transfer.failures - free_failures);
  transfer.due =
      context_.now +
      context_.random.below(std::clamp<Nanos>(quarters * transfer.round_air / 4, 0, kLongestBackOff) + 1);
  if (!transfer.urgent && !any_listening(transfer, transfer.named)) turns_.back_off(transfer.failures);
}

void TransferSender::on_answer(const AnswerItem& answer) {
  if (answer.to != context_.self()) return turns_.overhear(answer);
  Transfer* transfer = find(answer.serial);
  if (transfer == nullptr || transfer->message.progress(answer.from).asks == 0) return;
  const Nanos slots =
      1 + std::find(transfer->named.begin(), transfer->named.end(), answer.from) - transfer->named.begin();
  const Counter expected = transfer->train_end + slots * answer_slot(context_.ratings());
  const Nanos late = std::clamp<Nanos>(context_.now - expected, 0, 2 * delay_ + 4 * spread_ + kMillisecond);
  spread_ += (std::abs(late - delay_) - spread_) / 8;
  delay_ += (late - delay_) / 8;
  transfer->answered_last = true;

  if (transfer->message.on_answer(answer, context_.now) && !answer.gaps.empty()) {
    transfer->due = context_.now;
    transfer->cleared_until = context_.now + kClearedFor;
  }
  if (answer.gaps.empty()) transfer->owner.on_reply(answer.serial, answer.from, answer.reply);
  if (transfer->round_end != Counter::never() && !transfer->message.any_awaited()) end_round(*transfer);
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
