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
constexpr int kFailuresOfTheStuck = 8;
constexpr Nanos kCallPatience = 2 * kMillisecond;
constexpr Nanos kClearedFor = 10 * kMillisecond;
/// Allows for a round that is held up on its way.
constexpr Nanos kStandByMargin = 5 * kMillisecond;

}  // namespace

Serial TransferSender::open(Bytes message, bool urgent, Owner owner) {
  do ++last_serial_;
  while (find(last_serial_) != nullptr);
  transfers_.push_back({last_serial_, urgent, urgent && context_.air_load.is_busy(context_.now),
                        OutgoingMessage(std::move(message)), std::move(owner)});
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
  if (Transfer* transfer = find(serial)) transfer->closed = true;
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
      // An entry is little use to a holder without the one before, so the oldest goes first unless it is
      // stuck.
      const bool stuck = at - context_.now >= kAskOwnerAgain / 2 || transfer.failures >= kFailuresOfTheStuck;
      if (urgent && one_at_a_time && !stuck) break;
    }
    if (active > 0 && one_at_a_time && next.second - context_.now < kAskOwnerAgain / 2) break;
  }
  return next;
}

bool TransferSender::is_asleep(const Transfer& transfer, DeviceId device) const {
  const Counter now = context_.now;
  if (const auto known = listening_.find(device); known != listening_.end() && now < known->second)
    return false;
  // Now and then a call is made even in a blast, in case the neighbours are not awake after all.
  if (context_.air_load.all_awake(now) && transfer.failures % 4 != 3) return false;
  return context_.time.call_time(device, now, 0).has_value();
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

PieceItem TransferSender::bare_piece(const Transfer& transfer, std::vector<DeviceId> named) const {
  const std::size_t total = transfer.message.size();
  return {context_.self(),   transfer.serial, transfer.urgent, 0, std::move(named), total, total, {},
          transfer.more_soon};
}

std::vector<PieceItem> TransferSender::next_train(const Transfer& transfer,
                                                  const std::vector<DeviceId>& named) const {
  const PieceItem bare = bare_piece(transfer, named);
  std::size_t room =
      static_cast<std::size_t>(context_.ratings().max_frame_bytes) - 1 - encode_item(bare).size();
  std::size_t frames = kMaxTrain;
  if (context_.ratings().bit_rate != 0) {
    const std::size_t bytes = transfer.urgent ? kUrgentTrainBytes : kBackgroundTrainBytes;
    room = std::min(room, bytes);
    frames = std::min(frames, bytes / room);
  }
  // One piece goes first in a blast, where the gaps that come back clear the air round each receiver.
  const bool probe = transfer.urgent && transfer.message.is_new() && !transfer.message.any_answered() &&
                     context_.air_load.rivals(context_.now) > 2;
  return transfer.message.cut(bare, room, probe ? 1 : frames, sends_whole(transfer, named));
}

Nanos TransferSender::patience() const {
  return std::min(kLongestPatience, std::max(delay_ + spread_, context_.disk.latency() * 3 / 2));
}

Nanos TransferSender::sending_time(const std::vector<PieceItem>& train) const {
  const std::size_t header = 1 + encode_item(train[0]).size() - train[0].bytes.size();
  Nanos sending = 0;
  for (const PieceItem& piece : train) sending += turn_of(header + piece.bytes.size(), context_.ratings());
  return sending;
}

/// Sleepers are called one at a time, so that one train serves them all. But one that has answered waits for
/// only one call to another.
TransferSender::Round TransferSender::plan_round(const Transfer& transfer,
                                                 std::vector<DeviceId> named) const {
  const Counter now = context_.now;
  const auto air_of = [&](const std::vector<PieceItem>& train) {
    return sending_time(train) + std::ssize(train[0].named) * answer_slot(context_.ratings());
  };
  std::vector<PieceItem> train = next_train(transfer, named);
  const auto asleep = std::stable_partition(named.begin(), named.end(),
                                            [&](DeviceId device) { return !is_asleep(transfer, device); });
  if (asleep == named.begin() || (asleep != named.end() && !transfer.kept_waiting)) {
    // A call is no use unless the train fits in before the sweep too.
    const auto window = [&, air = air_of(train)](DeviceId device) {
      return context_.time.call_time(device, now, air).value_or(now);
    };
    const DeviceId first =
        *std::min_element(asleep, named.end(), [&](DeviceId a, DeviceId b) { return window(a) < window(b); });
    // In the background, a message of one frame is its own call.
    if (transfer.urgent || train.size() > 1) train = {bare_piece(transfer, {first})};
    train[0].named = {first};
    return {std::move(train), true, window(first)};
  }
  if (asleep != named.end()) train = next_train(transfer, {named.begin(), asleep});
  const Counter start = context_.time.send_time(now, air_of(train), true);
  return {std::move(train), false, start};
}

void TransferSender::start_round(Transfer& transfer) {
  const Counter now = context_.now;
  transfer.due = transfer.urgent ? now : turns_.after_head_start();
  if (transfer.due > now) return;
  const std::vector<DeviceId> chosen = transfer.owner.choose(transfer.serial);
  transfer.due = now + kAskOwnerAgain;
  if (chosen.empty() || transfer.closed) return;
  const Round round = plan_round(transfer, chosen);
  transfer.due = round.start;
  if (transfer.due > now) return;

  for (const PieceItem& piece : round.train) context_.air.send_at(piece, now);
  transfer.message.on_sent(round.train);
  transfer.named = round.train[0].named;
  transfer.had_bytes = !round.is_call && !round.train[0].bytes.empty();
  transfer.kept_waiting =
      round.is_call && !std::ranges::all_of(chosen, [&](DeviceId one) { return is_asleep(transfer, one); });
  const Nanos sending = sending_time(round.train);
  const Nanos air = sending + std::ssize(transfer.named) * answer_slot(context_.ratings());
  turns_.spend(round.is_call ? std::min(air, 2 * sending) : air, transfer.urgent);
  transfer.train_end = now + sending;
  transfer.round_air = std::max(air, patience());
  // One that lacks the message answers a call in as few bytes, and waiting longer would miss the next window.
  const bool brief = round.is_call && transfer.urgent && !context_.air_load.crowded(now) &&
                     transfer.message.progress(transfer.named[0]).share_had < 1;
  transfer.round_end = now + (brief ? 2 * sending + kCallPatience : air + patience());
}

void TransferSender::end_round(Transfer& transfer) {
  std::erase_if(listening_, [&](const auto& known) { return known.second <= context_.now; });
  // One that is silent after a train is most likely still awake, and is asked once before it is called again.
  for (const DeviceId silent : transfer.message.awaited())
    listening_[silent] = context_.now + (transfer.had_bytes ? kStandByMargin : 0);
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
  if (!transfer.urgent) turns_.back_off(transfer.failures);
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
  listening_[answer.from] =
      context_.now + stand_by(transfer->urgent, transfer->more_soon, answer.gaps.empty()) - kStandByMargin;

  if (transfer->message.on_answer(answer) && !answer.gaps.empty()) {
    transfer->due = context_.now;
    transfer->cleared_until = context_.now + kClearedFor;
  }
  if (answer.gaps.empty()) transfer->owner.on_reply(answer.serial, answer.from, answer.reply);
  if (transfer->round_end != Counter::never() && transfer->message.awaited().empty()) end_round(*transfer);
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
