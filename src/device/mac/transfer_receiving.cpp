// The part of a transfer that takes pieces, answers for them, and stays for more.
#include <bit>

#include "device/mac/transfer.h"

namespace meshtime {
namespace {

constexpr Nanos kLongestTrain = 12;

}  // namespace

// As long as the sender asks for, and the schedule allows.
std::uint8_t Transfer::stay_for(const PieceFrame& piece, const AnswerFrame& answer, Uptime answered) const {
  Nanos frames = piece.follow == kManyFollow ? kLongestTrain : piece.follow;
  // It knows better than the sender which pieces have come.
  const auto before = static_cast<Nanos>(piece.index) - static_cast<Nanos>(answer.held);
  if (!piece.only_asks() && before > 0)
    frames += std::max<Nanos>(before + 1 - std::popcount(answer.ahead), 1);
  if (piece.only_asks() && piece.follow < kManyFollow) frames += std::min<Nanos>(before, 0);
  frames = std::min<Nanos>(frames, context_.ratings.timed_frames ? kLongestTrain : 1);
  if (frames <= 0) return 0;
  const std::size_t size = piece.only_asks() && !piece.bytes.empty()
                               ? piece.bytes[0] * kSizeUnit
                               : static_cast<std::size_t>(context_.ratings.max_frame_bytes);
  const Nanos step = context_.train_step();
  const Nanos wanted =
      frames > 1 ? frames * step
                 : std::min(context_.ratings.floor(size + kAnswerBytes) + context_.pace.notice, step);
  const Nanos free = access_.free_to_stay(answered);
  if (free < std::min(wanted, step) / 2) return 0;
  return static_cast<std::uint8_t>(std::clamp<Nanos>(std::min(wanted, free) / context_.stay_unit(), 1, 255));
}

bool Transfer::turn_round(const Station& station, std::uint8_t channel, Uptime answered) {
  if (burst_.has_radio() || !access_.way_to(&station, answered).in_bursts) return false;
  const Uptime from = answered + context_.pace.notice;
  bool any = false;
  for (Outbound& each : queue_.all()) {
    if (each.to != station.device || each.workable > from || each.refusals > 0 ||
        (is_paced(each.priority) && access_.earliest(each) > from + context_.pace.period) ||
        !access_.is_free(from, exchange_time(each), channel))
      continue;
    each.ready = std::min(each.ready, from);
    any = true;
  }
  if (!any) return false;
  burst_ = {station.device, channel, station.delay.value_or(0)};
  burst_.turn_round(answered + context_.linger());
  return true;
}

Transfer::Received Transfer::on_piece(const PieceFrame& piece, Station& sender, std::uint8_t channel,
                                      Uptime came, Uptime now) {
  Inbox::Taken taken = inbox_.take(piece, sender, table_, now);
  Received received{.message = std::move(taken.message)};
  const bool answers = taken.answer && !piece.goes_on;
  const Uptime answered = came + (answers ? context_.pace.answer_time : 0);
  const bool takes = taken.answer && !taken.answer->refused;
  bool stays = taken.welcome && (piece.follow > 0 || piece.goes_on);
  if (answers) {
    AnswerFrame& answer = *taken.answer;
    answer.sleeps = sleep_.sleeps(now);
    answer.stays = takes ? stay_for(piece, answer, answered) : 0;
    stays = answer.stays > 0;
    stays_until_ = answered + answer.stays * context_.stay_unit() + context_.short_linger();
    answer.more = !stays && turn_round(sender, channel, answered);
    received.answer = {encode(answer), piece.kind, now, channel, access_.departure_of_answer(sender, now)};
  }
  // Losses come in runs, so a train that has begun is waited out.
  const Nanos patience = std::max(context_.linger(), piece.goes_on && piece.to ? stays_until_ - came : 0);
  // Nothing but the time or an alarm breaks into a train.
  linger(came, answered - came, stays ? patience : 0, channel,
         takes && stays && context_.ratings.timed_frames ? std::min(piece.priority, Priority::stamps)
                                                         : piece.priority);
  if (!takes && !received.message) return received;

  const bool is_stamp = piece.priority == Priority::alarms || piece.priority == Priority::stamps;
  received.stirs = received.message || is_stamp;
  if (received.message) sender.asked = now;
  if (!piece.to) return received;
  if (!sender.inbound.at(static_cast<std::size_t>(piece.priority)).whole) {
    sender.more_due = now + context_.wait_for_rest();
  } else if (!is_low(piece.priority) || sender.more_due > now) {
    sender.more_due = now + context_.alert_span();
  }
  if (received.message && is_stamp) sender.reply_due = {};
  return received;
}

void Transfer::linger(Uptime came, Nanos answering, Nanos burst, std::uint8_t channel, Priority priority) {
  const Uptime until =
      std::min(came + answering + std::max(burst, answering > 0 ? context_.short_linger() : 0),
               access_.next_beacon(came) - context_.exchange_time(kAnswerBytes));
  lingering_ = Appointment{{came, until}, channel};
  busy_until_ = came + answering + context_.pace.retuning;
  gives_way_until_ = burst > 0 ? until : came;
  gives_way_to_ = priority;
}

}  // namespace meshtime
