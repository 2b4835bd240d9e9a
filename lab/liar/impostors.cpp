#include "lab/liar/impostors.h"

#include <algorithm>
#include <map>

#include "device/wire/beacon_reader.h"
#include "device/wire/beacon_writer.h"
#include "device/wire/envelope.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// Resends what it has heard and said: some of it at once, and some of it minutes later.
class Replayer final : public Liar {
 public:
  explicit Replayer(const LiarSetup& setup) : random_(setup.seed), due_(setup.now) {}

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter /*now*/) override {
    remember(frame);
    return true;
  }
  void on_outgoing(OutgoingFrame frame, Counter now) override {
    remember(frame.bytes);
    Liar::on_outgoing(std::move(frame), now);
  }
  [[nodiscard]] Counter next_timer() const override { return due_; }
  void on_timer(Counter now) override {
    if (now < due_) return;
    due_ = now + random_.below(2 * kMeanGap);
    const std::deque<Bytes>& from = old_.empty() || random_.below(2) == 0 ? recent_ : old_;
    if (from.empty()) return;
    const Bytes& frame = from[static_cast<std::size_t>(random_.below(std::ssize(from)))];
    frames().push_back({{frame, frame_kind(frame).value_or(MessageKind::beacon)}});
  }

 private:
  static constexpr Nanos kMeanGap = 250 * kMillisecond;
  static constexpr std::size_t kKept = 64;

  void remember(ByteView frame) {
    std::deque<Bytes>& into = random_.below(32) == 0 ? old_ : recent_;
    into.emplace_back(frame.begin(), frame.end());
    if (into.size() > kKept) into.pop_front();
  }

  Random random_;
  Counter due_;
  std::deque<Bytes> recent_;
  std::deque<Bytes> old_;
};

/// Sends a beacon under a neighbour's number and next sequence, `offset_us` before that neighbour's own is
/// due or else right after its last, so that others echo the wrong frame. It has to guess the MACs. As
/// `wormhole` it also repeats every beacon that it hears, which joins devices that are out of each other's
/// range.
class Twin final : public Forger {
 public:
  explicit Twin(const LiarSetup& setup) : Forger(setup), pace_(roster().rules()) {
    victims_ = setup.neighbours;
    if (!chose(1) && !victims_.empty()) victims_ = {victims_[setup.variant() / 8 % victims_.size()]};
  }

  bool on_frame(ByteView frame, Counter arrived, Counter now) override {
    if (frame_kind(frame) != MessageKind::beacon) return true;
    if (setup().lie.how == Lie::wormhole) relay(frame, now);
    const auto message = heard_.add(frame, arrived);
    const auto outline =
        message ? outline_of(open_envelope(message->body).own, self().device, pace_.format) : std::nullopt;
    if (!outline || std::ranges::count(victims_, outline->device) == 0 || !outline->timing.in_turn)
      return true;
    if (std::exchange(last_imitated_[outline->device], now) + pace_.period / 2 > now) return true;
    const Bytes body = imitation(*outline);
    const Ratings& ratings = roster().rules().ratings;
    for (Bytes& piece :
         split_message(MessageKind::beacon, body, static_cast<std::size_t>(ratings.max_frame_bytes))) {
      const Counter early = arrived + pace_.period - std::abs(offset_or(kMillisecond)) -
                            ratings.floor(piece.size()) - (chose(2) ? ratings.floor(frame.size()) : 0);
      queue(chose(0) ? now : early, std::move(piece));
    }
    return true;
  }
  [[nodiscard]] Counter next_timer() const override {
    return due_.empty() ? Counter::never() : due_.begin()->first;
  }
  void on_timer(Counter now) override {
    for (; next_timer() <= now; due_.erase(due_.begin()))
      frames().push_back({{std::move(due_.begin()->second), MessageKind::beacon}});
  }

 private:
  static constexpr std::size_t kMostQueued = 256;

  void queue(Counter when, Bytes frame) {
    if (due_.size() < kMostQueued) due_.emplace(when, std::move(frame));
  }

  /// Never the same frame twice, or two wormholes would keep it going for ever.
  void relay(ByteView frame, Counter now) {
    const std::uint64_t name = name_of(frame, roster().scheme());
    if (std::ranges::count(relayed_, name) > 0) return;
    relayed_.push_back(name);
    if (relayed_.size() > kMostQueued) relayed_.pop_front();
    queue(now, {frame.begin(), frame.end()});
  }

  Bytes imitation(const Outline& real) {
    Beacon beacon{.sequence = real.low_sequence + 1U, .nonce = random().next(), .timing = real.timing};
    beacon.claim.device = real.device;
    for (const DeviceId reader : setup().neighbours) {
      if (beacon.echoes.size() < kMaxEchoes)
        beacon.echoes.push_back(
            {.device = reader, .sequence = random().next(), .is_short = random().below(2) == 0});
    }
    return BeaconWriter(pace_.format).seal(beacon, roster().scheme());
  }

  Pace pace_;
  std::vector<DeviceId> victims_;
  std::map<DeviceId, Counter> last_imitated_;
  Reassembler heard_;
  std::deque<std::uint64_t> relayed_;
  std::multimap<Counter, Bytes> due_;
};

}  // namespace

std::unique_ptr<Liar> make_replayer(const LiarSetup& setup) { return std::make_unique<Replayer>(setup); }
std::unique_ptr<Liar> make_twin(const LiarSetup& setup) { return std::make_unique<Twin>(setup); }

}  // namespace meshtime::lab
