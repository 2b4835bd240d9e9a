#include "device/lineage/transfer_receiver.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Allows for other traffic that holds a frame up.
constexpr Nanos kTrainMargin = kMillisecond;

}  // namespace

TransferReceiver::Incoming* TransferReceiver::find_or_add(const PieceItem& piece) {
  const auto idle = [](const Incoming& one) { return one.stage != Stage::working; };
  incoming_.remove_if(
      [&](const Incoming& one) { return idle(one) && context_.now - one.started > kKeepFor; });
  std::ptrdiff_t of_sender = 0;
  std::size_t bytes = piece.total;
  for (Incoming& one : incoming_) {
    if (one.from == piece.from && one.serial == piece.serial) return &one;
    of_sender += one.from == piece.from ? 1 : 0;
    bytes += one.message.size();
  }
  for (; of_sender >= kMaxTransfersEach || incoming_.size() >= kMaxTransfers || bytes > kMaxBytes;) {
    const auto oldest = std::find_if(incoming_.begin(), incoming_.end(), [&](const Incoming& one) {
      return idle(one) && (one.from == piece.from || of_sender < kMaxTransfersEach);
    });
    if (oldest == incoming_.end()) return nullptr;
    of_sender -= oldest->from == piece.from ? 1 : 0;
    bytes -= oldest->message.size();
    incoming_.erase(oldest);
  }
  return &incoming_.emplace_back(
      Incoming{piece.from, piece.serial, context_.now, piece.urgent, piece.more_soon});
}

void TransferReceiver::on_piece(const PieceItem& piece) {
  deadlines_.reset();
  const auto place = std::find(piece.named.begin(), piece.named.end(), context_.self());
  const bool named = place != piece.named.end();
  // An urgent transfer may name this device next, in place of one that missed it.
  Incoming* incoming = (named || piece.urgent) && context_.is_peer(piece.from) ? find_or_add(piece) : nullptr;
  if (incoming == nullptr) return;
  if (piece.total > incoming->message.size() && incoming->stage != Stage::working) {
    incoming->message.resize(piece.total);
    incoming->stage = Stage::gathering;
  }
  if (incoming->stage == Stage::gathering) {
    std::copy(piece.bytes.begin(), piece.bytes.end(),
              incoming->message.begin() + static_cast<std::ptrdiff_t>(piece.offset));
    incoming->have.add({piece.offset, piece.offset + piece.bytes.size()});
  }

  const Ratings& ratings = context_.ratings();
  const Nanos rest = rest_of_train(piece, ratings);
  if (named || (incoming->stage == Stage::gathering && context_.now < incoming->listen_until))
    incoming->listen_until = context_.now + rest + stand_by(piece.urgent, piece.more_soon, false);
  if (!named) return;
  // Every answer allows for a sync, or a quick one would fall into an earlier neighbour's slot.
  const Nanos sync = piece.named.size() > 1 && ratings.bit_rate != 0 ? kUsualSync : 0;
  incoming->first_slot = context_.now + rest + sync;
  incoming->turn = (place - piece.named.begin()) * answer_slot(ratings);
  incoming->answer_at = incoming->first_slot + incoming->turn + (piece.following > 0 ? kTrainMargin : 0);
  if (incoming->stage == Stage::gathering && incoming->have.gap_from(0).first >= incoming->message.size()) {
    hand_over(*incoming);
  }
}

void TransferReceiver::hand_over(Incoming& incoming) {
  incoming.stage = Stage::working;
  handler_(incoming.from, incoming.message, [this, &incoming](std::optional<Bytes> reply) {
    deadlines_.reset();
    incoming.stage = reply ? Stage::replied : Stage::gathering;
    incoming.answer_at = std::max(context_.now, incoming.first_slot) + incoming.turn;
    if (reply) {
      incoming.reply = std::move(*reply);
    } else {
      incoming.have = {};
      incoming.message.clear();
      incoming.answer_at = Counter::never();
    }
  });
}

void TransferReceiver::answer(Incoming& incoming) {
  incoming.answer_at = Counter::never();
  if (incoming.stage == Stage::working) return;
  AnswerItem item{context_.self(), incoming.from, incoming.serial};
  item.urgent = incoming.urgent;
  if (incoming.stage == Stage::replied) {
    item.reply = incoming.reply;
    incoming.listen_until = context_.now + stand_by(incoming.urgent, incoming.more_soon, true);
  } else {
    const std::size_t total = incoming.message.size();
    for (auto gap = incoming.have.gap_from(0); gap.first < total && item.gaps.size() < kMaxGaps;
         gap = incoming.have.gap_from(gap.end)) {
      item.gaps.push_back({gap.first, std::min(gap.end, total)});
    }
  }
  context_.air.send_at(item, context_.now);
}

void TransferReceiver::on_timer() {
  if (next_timer() > context_.now) return;
  for (Incoming& incoming : incoming_) {
    if (incoming.answer_at <= context_.now) answer(incoming);
  }
  deadlines_.reset();
}

const TransferReceiver::Deadlines& TransferReceiver::deadlines() const {
  if (deadlines_) return *deadlines_;
  Deadlines& found = deadlines_.emplace(Deadlines{});
  for (const Incoming& incoming : incoming_) {
    found.answer = std::min(found.answer, incoming.answer_at);
    found.awake = std::max(found.awake, incoming.listen_until);
  }
  return found;
}

}  // namespace meshtime
