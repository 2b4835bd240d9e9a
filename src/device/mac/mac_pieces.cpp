// The part of the MAC that takes pieces, answers for them, and stays for more.
#include <bit>

#include "device/mac/greeting.h"
#include "device/mac/mac.h"

namespace meshtime {
namespace {

constexpr Nanos kLongestTrain = 12;

}  // namespace

// As long as the sender asks for, but the last answer must be over before the next beacon.
std::uint8_t Mac::stay_for(const PieceFrame& piece, const AnswerFrame& answer, Uptime answered) const {
  Nanos frames = piece.follow == kManyFollow ? kLongestTrain : piece.follow;
  // It knows better than the sender which pieces have come.
  const auto before = static_cast<Nanos>(piece.index) - static_cast<Nanos>(answer.held);
  if (!piece.only_asks() && before > 0)
    frames += std::max<Nanos>(before + 1 - std::popcount(answer.ahead), 1);
  if (piece.only_asks() && piece.follow < kManyFollow) frames += std::min<Nanos>(before, 0);
  frames = std::min<Nanos>(frames, context_.ratings.timed_frames ? kLongestTrain : 1);
  if (frames <= 0) return 0;
  const Pace& pace = context_.pace;
  const std::size_t size = piece.only_asks() && !piece.bytes.empty()
                               ? piece.bytes[0] * kSizeUnit
                               : static_cast<std::size_t>(context_.ratings.max_frame_bytes);
  const Nanos wanted =
      frames > 1 ? frames * context_.train_step()
                 : std::min(context_.ratings.floor(size + kAnswerBytes) + pace.notice, context_.train_step());
  // Where nobody sleeps or changes channel, a beacon is heard whatever else goes on.
  const Nanos free = context_.hopping.shared() && !sleep_.on_battery()
                         ? wanted
                         : schedule_.next_beacon(answered) - answered - pace.notice - pace.answer_time -
                               context_.train_step();
  if (free < std::min(wanted, context_.train_step()) / 2) return 0;
  return static_cast<std::uint8_t>(std::clamp<Nanos>(std::min(wanted, free) / context_.stay_unit(), 1, 255));
}

std::optional<Incoming> Mac::on_piece(const PieceFrame& piece, Counter arrived, std::size_t frame_bytes,
                                      std::uint8_t channel) {
  const Uptime now = clock_.now();
  const Uptime came = clock_.uptime_at(arrived);
  Station* station = table_.admit(piece.from, Precedence::stranger, now);
  if (station == nullptr) return std::nullopt;
  Inbox::Taken taken = inbox_.take(piece, *station, table_, now);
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
    answer.more = !stays && courier_.turn_round(*station, channel, answered);
    // An answer does not sense the air, and on one channel a queued frame often starts in the gap before it.
    const bool at_once = (context_.ratings.timed_frames || !context_.hopping.shared()) &&
                         (answer.sleeps || context_.needs_cell(*station));
    frames_.push_back({.bytes = encode(answer),
                       .kind = piece.kind,
                       .channel = channel,
                       .departure = at_once ? Departure::answer : Departure::queued});
  }
  // Losses come in runs, so a train that has begun is waited out.
  const Nanos patience = std::max(context_.linger(), piece.goes_on && piece.to ? stays_until_ - came : 0);
  // Nothing but the time or an alarm breaks into a train.
  linger(came, answered - came, stays ? patience : 0, channel,
         takes && stays && context_.ratings.timed_frames ? std::min(piece.priority, Priority::stamps)
                                                         : piece.priority);
  if (takes || taken.message) stay_alert(*station, piece, taken.message.has_value());
  if (!taken.message || piece.kind == kLaterMessage) return std::nullopt;
  station->asked = now;
  message_ = std::move(*taken.message);
  if (piece.kind != MessageKind::greeting) return Incoming{piece.kind, piece.from, message_, {arrived, 0}};
  on_greeting(*station, piece.to.has_value(),
              came - context_.ratings.floor(frame_bytes) - context_.pace.notice);
  return std::nullopt;
}

void Mac::stay_alert(Station& sender, const PieceFrame& piece, bool completes) {
  const Uptime now = clock_.now();
  const bool is_stamp = piece.priority == Priority::alarms || piece.priority == Priority::stamps;
  if ((completes || is_stamp) && sleep_.stir(now)) redraw_ = true;
  if (!piece.to) return;
  if (!sender.inbound.at(static_cast<std::size_t>(piece.priority)).whole) {
    sender.more_due = now + context_.wait_for_rest();
  } else if (!is_low(piece.priority) || sender.more_due > now) {
    sender.more_due = now + context_.alert_span();
  }
  if (completes && is_stamp) sender.reply_due = {};
}

void Mac::on_greeting(Station& sender, bool by_name, Uptime at) {
  const auto greeting = decode_greeting(message_, context_, at);
  if (!greeting) return;
  table_.observe(sender, greeting->sighting);
  sender.sleeps = greeting->sleeps;
  sender.moves_by.reset();
  if (by_name) sender.greeted_us = clock_.now();
  sender.has_encores = sender.has_encores || by_name;  // An introduction may follow in them.
  redraw_ = true;
}

Uptime Mac::lend(Nanos length, std::uint8_t channel) {
  const Uptime now = clock_.now();
  if (context_.hopping.shared() && context_.ratings.bit_rate == 0) return now;
  if (const auto exchange = courier_.awaited() ? courier_.awaited() : lingering_;
      exchange && exchange->span.latest > now)
    return exchange->span.latest;
  if (std::exchange(redraw_, false)) {
    schedule_.draw_up(table_, sleep_, now);
    replan_ = true;
  }
  const Uptime free = schedule_.next_free(now, length, true);
  if (free == now) linger(now, length, 0, channel, Priority::groups);
  return free;
}

// It stays on the channel of a frame that `came`, for the next frame of a burst or else for a repeat.
void Mac::linger(Uptime came, Nanos answering, Nanos burst, std::uint8_t channel, Priority priority) {
  const Uptime until =
      std::min(came + answering + std::max(burst, answering > 0 ? context_.short_linger() : 0),
               schedule_.next_beacon(came) - context_.exchange_time(kAnswerBytes));
  lingering_ = Appointment{{came, until}, channel};
  replan_ = true;
  courier_.give_way(came + answering + context_.pace.retuning, burst > 0 ? until : came, priority);
}

}  // namespace meshtime
