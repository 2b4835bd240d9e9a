#include "device/timekeeper/pause_doubt.h"

#include <cstdlib>

#include "common/base/extremes.h"
#include "device/timekeeper/leap_watch.h"

namespace meshtime {
namespace {

// Its word may come of its own fault, so it is unheard by the time that it counts as sound.
constexpr Nanos kTellsFor = kOneFaultWindow - kSourceWindow;
// A chip counts whole seconds, and one that is set from the date moves by its own error too.
constexpr Nanos kLeapsDiffer = 3 * kSecond;
// Longer than a host takes to report a leap.
constexpr Nanos kMarkLasts = 20 * kSecond;
// A device that starts again has told of its finding only briefly.
constexpr Nanos kWordLasts = kSourceWindow / 2;

}  // namespace

MeshTime PauseDoubt::reached(const Word& word, Counter now) const {
  return Mark{word.at, {word.reached, word.reached}}.cone(now, ratings_).earliest;
}

std::optional<Mark> PauseDoubt::lately(Counter now) const {
  const auto& mark = marks_[0] ? marks_[0] : marks_[1];
  return mark && std::abs(now - mark->at) <= 4 * kMarkLasts ? mark : std::nullopt;
}

// A chip is measured against the counter, so the two together hold whatever that has done since the mark.
void PauseDoubt::on_leap(Counter now) { before_leap_ = lately(now); }

void PauseDoubt::on_ruling(CalendarLeap leap, Counter now) {
  if (const auto before = std::exchange(before_leap_, std::nullopt)) on_pause(*before, leap, now);
}

void PauseDoubt::on_pause(const Mark& before, CalendarLeap leap, Counter now) {
  if (leap.by > kMaxCounter / 16) return;
  own_ = {leap.onto_date ? Kind::possible : Kind::shown, now,
          before.cone(now, ratings_).earliest + leap.by - kSecond, leap.by};
}

void PauseDoubt::on_clock_fault() {
  held_.reset();
  denied_.reset();
  heard_.clear();
}

void PauseDoubt::hear(const Neighbourhood& neighbourhood, Counter now) {
  std::erase_if(heard_, [&](const Word& word) { return std::abs(now - word.at) > kWordLasts; });
  for (const auto& neighbour : neighbourhood.all()) {
    const ByteView said = neighbour->beacon.extra(BeaconExtra::pause_doubt);
    if (said.empty() || !neighbourhood.live(*neighbour, now)) continue;
    Reader in(said);
    const bool same_era = in.word<std::uint32_t>() == era_.check;
    const Word word{static_cast<Kind>(in.varint(static_cast<std::uint64_t>(Kind::shown))),
                    neighbour->renewed,
                    {in.natural(kMaxTime / 2 / kMillisecond) * kMillisecond},
                    in.natural(kMaxCounter / 8 / kMillisecond) * kMillisecond,
                    neighbour->claim().device};
    if (!in.ok() || !same_era) continue;
    std::erase_if(heard_, [&](const Word& earlier) { return earlier.device == word.device; });
    heard_.push_back(word);
  }
}

std::optional<PauseDoubt::Word> PauseDoubt::seconded(std::optional<MeshTime> past, Counter now) const {
  Highest<MeshTime, 3> times({-kMaxTime});
  Highest<Nanos, 3> lengths(0);
  Highest<Kind, 3> kinds(Kind::denied);
  const auto add = [&](const Word& word) {
    if (word.kind == Kind::denied || reached(word, now) <= past) return;
    times.add(reached(word, now));
    lengths.add(word.length);
    kinds.add(word.kind);
  };
  if (own_) add(*own_);
  for (const Word& word : heard_) add(word);
  const Word word{kinds.without(liars_), now, times.without(liars_), lengths.without(liars_)};
  return word.kind != Kind::denied ? std::optional(word) : std::nullopt;
}

bool PauseDoubt::is_denied(const Word& word, Counter now) const {
  const auto denies = [&](const Word& other) {
    return other.kind == Kind::denied && std::abs(reached(other, now) - reached(word, now)) < kLeapsDiffer;
  };
  return word.kind == Kind::possible &&
         ((denied_ && denies(*denied_)) || std::cmp_greater(std::ranges::count_if(heard_, denies), liars_));
}

std::optional<Nanos> PauseDoubt::review(const Neighbourhood& neighbourhood, const Known& known, Counter now) {
  if (known.mark && (!marks_[1] || std::abs(now - marks_[1]->at) > kMarkLasts))
    marks_ = {marks_[1], Mark{now, known.mark->cone(now, ratings_)}};
  for (auto* word : {&own_, &denied_}) {
    if (*word && std::abs(now - (*word)->at) > kTellsFor) word->reset();
  }
  hear(neighbourhood, now);
  if (held_ && known.by_feeds && now - held_from_ > kFeedsSpeakWithin &&
      known.by_feeds->latest < reached(*held_, now))
    held_.reset();
  if (held_ && is_denied(*held_, now)) {
    denied_ = {Kind::denied, now, reached(*held_, now)};
    held_.reset();
  }

  std::optional<MeshTime> past;
  if (known.mark) past = known.mark->cone(now, ratings_).latest;
  if (held_) past = std::max(past, {reached(*held_, now) + kLeapsDiffer});
  const auto word = heard_.empty() && !own_ ? std::nullopt : seconded(past, now);
  seconded_from_ = word ? std::optional(seconded_from_.value_or(now)) : std::nullopt;
  // Its own chip has the first say.
  if (known.awaits_ruling || (known.has_chip && !own_ && now - 2 * kChipsReadWithin < seconded_from_))
    return std::nullopt;
  // Feeds that are heard measure a pause, which is better than to allow for one.
  if (!word || (known.by_feeds && !own_)) return std::nullopt;
  const bool missed_it =
      known.has_chip && (known.last_leap == 0 || known.last_leap < word->length - kLeapsDiffer);
  if (is_denied(*word, now) || (word->kind == Kind::possible && missed_it)) {
    denied_ = {Kind::denied, now, word->reached};
    return std::nullopt;
  }
  held_ = word;
  told_from_ = held_from_ = now;
  if (own_ && word->reached < reached(*own_, now) + kLeapsDiffer) return std::nullopt;
  // Links may have shown a fault first, as no two pauses are quite alike.
  const auto mark = known.mark ? known.mark : known.carried ? known.carried : lately(now);
  if (!mark) return std::nullopt;
  const Interval<MeshTime> time = mark->cone(now, ratings_);
  return time.latest < word->reached ? std::optional(std::max(word->length, word->reached - time.latest))
                                     : std::nullopt;
}

bool PauseDoubt::is_left_out(Interval<MeshTime> time_line, Counter at) const {
  return held_ && time_line.latest < reached(*held_, at);
}

std::optional<BeaconExtra> PauseDoubt::extra(Counter now) const {
  const auto& word = held_ && now - told_from_ <= kTellsFor ? held_ : denied_ ? denied_ : own_;
  if (!word) return std::nullopt;
  Writer out;
  out.word(era_.check);
  out.varint(static_cast<std::uint64_t>(word->kind));
  out.natural(std::max<Nanos>(reached(*word, now).ns, 0) / kMillisecond);
  out.natural(divide_up(word->length, kMillisecond));
  return BeaconExtra{BeaconExtra::pause_doubt, out.take()};
}

}  // namespace meshtime
