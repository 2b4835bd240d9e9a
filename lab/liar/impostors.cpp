#include "lab/liar/impostors.h"

#include "device/wire/beacon_writer.h"
#include "lab/liar/forger.h"
#include "lab/liar/raw_frames.h"

namespace meshtime::lab {
namespace {

/// Keeps some of what it is given for moments, and some for minutes.
template <class Item>
class Memory {
 public:
  void add(Item item, Random& random) {
    std::deque<Item>& into = random.below(32) == 0 ? old_ : recent_;
    into.push_back(std::move(item));
    if (into.size() > kKept) into.pop_front();
  }
  const Item* any(Random& random) const {
    const std::deque<Item>& from = old_.empty() || random.below(2) == 0 ? recent_ : old_;
    return from.empty() ? nullptr : &from[random.next() % from.size()];
  }

 private:
  static constexpr std::size_t kKept = 64;
  std::deque<Item> recent_;
  std::deque<Item> old_;
};

/// Resends what it has heard and said. Frames go at random, and in place of some of its own beacons, for
/// which its neighbours are listening. Messages go to a neighbour that will acknowledge them.
class Replayer final : public Forger {
 public:
  explicit Replayer(const LiarSetup& setup) : Forger(setup), due_(setup.now) {}

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter /*now*/, std::uint8_t channel) override {
    heard_.add({.bytes = {frame.begin(), frame.end()}, .channel = channel}, random());
    return true;
  }
  bool on_message(DeviceId /*from*/, MessageKind kind, ByteView body) override {
    messages_.add({.kind = kind, .priority = Priority::groups, .body = {body.begin(), body.end()}}, random());
    return true;
  }
  void on_outgoing(OutgoingFrame frame, Counter now) override {
    heard_.add({.bytes = frame.bytes, .channel = frame.channel}, random());
    if (frame.kind == MessageKind::beacon && random().below(4) == 0) {
      if (const OutgoingFrame* other = heard_.any(random())) frame.bytes = other->bytes;
    }
    Forger::on_outgoing(std::move(frame), now);
  }
  [[nodiscard]] Counter next_timer() const override { return due_; }
  void on_timer(Counter now) override {
    if (now < due_) return;
    due_ = now + random().below(2 * kMeanGap);
    if (const OutgoingFrame* frame = heard_.any(random())) frames().push_back({*frame});
    const Parcel* message = messages_.any(random());
    if (message != nullptr && random().below(2) == 0) send(message->kind, message->body, any_neighbour());
  }

 private:
  static constexpr Nanos kMeanGap = 250 * kMillisecond;

  Counter due_;
  Memory<OutgoingFrame> heard_;
  Memory<Parcel> messages_;
};

/// Sends a beacon under a neighbour's number and next sequence, on that neighbour's channel, `offset_us`
/// before its own is due or else right after its last, so that others echo the wrong frame. It has to guess
/// the MACs. As `wormhole` it also repeats every beacon that it hears, which joins devices that are out of
/// each other's range.
class Twin final : public Forger {
 public:
  explicit Twin(const LiarSetup& setup)
      : Forger(setup),
        pace_(roster().rules()),
        hopping_(pace_, roster().rules().ratings.channels),
        launcher_(roster().rules()),
        victims_(setup.neighbours) {
    if (!chose(1) && !victims_.empty()) victims_ = {victims_[setup.variant() / 8 % victims_.size()]};
  }

  bool on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) override {
    const Frame decoded = decode_frame(frame);
    const auto* turn = std::get_if<TurnFrame>(&decoded);
    if (turn == nullptr || repeats_.is_repeat(turn->beacon, roster().scheme())) return true;
    if (setup().lie.how == Lie::wormhole) launcher_.add(now, {frame.begin(), frame.end()}, channel);
    const auto outline = outline_in(turn->beacon, pace_);
    if (!outline || std::ranges::count(victims_, outline->device) == 0) return true;
    if (std::exchange(last_imitated_[outline->device], now) + pace_.period / 2 > now) return true;

    const Ratings& ratings = roster().rules().ratings;
    const Bytes body = imitation(*outline);
    const Uptime next_turn{hopping_.time_of(turn->phase) + pace_.period};
    const bool retried = turn->attempt != kQueuedAttempt && turn->attempt > 0;
    Bytes forged = encode(TurnFrame{retried ? std::uint8_t{0} : turn->attempt, false, turn->sleeps,
                                    hopping_.phase_of(next_turn), body});
    const Counter early = arrived + pace_.period - (retried ? turn->attempt * pace_.attempt_gap : 0) -
                          std::abs(offset_or(kMillisecond)) - ratings.floor(forged.size()) -
                          (chose(2) ? ratings.floor(frame.size()) : 0);
    if (std::ssize(forged) > ratings.max_frame_bytes) return true;
    launcher_.add(chose(0) ? now : early, std::move(forged),
                  chose(0)
                      ? channel
                      : hopping_.beacon_channel(outline->device, next_turn.ns, 0, outline->timing.shunned));
    return true;
  }
  [[nodiscard]] Counter next_timer() const override { return launcher_.next_timer(); }
  void on_timer(Counter now) override { launcher_.release(now, frames()); }

 private:
  Bytes imitation(const Outline& real) {
    Beacon beacon{.sequence = real.low_sequence + 1U, .timing = real.timing};
    beacon.claim.device = real.device;
    for (const DeviceId reader : setup().neighbours) {
      if (beacon.echoes.size() < kMaxEchoes)
        beacon.echoes.push_back(
            {.device = reader, .sequence = random().next(), .is_short = random().below(4) != 0});
    }
    return BeaconWriter(pace_.format).seal(beacon, roster().scheme());
  }

  Pace pace_;
  Hopping hopping_;
  Launcher launcher_;
  Repeats repeats_;
  std::vector<DeviceId> victims_;
  std::map<DeviceId, Counter> last_imitated_;
};

}  // namespace

std::unique_ptr<Liar> make_replayer(const LiarSetup& setup) { return std::make_unique<Replayer>(setup); }
std::unique_ptr<Liar> make_twin(const LiarSetup& setup) { return std::make_unique<Twin>(setup); }

}  // namespace meshtime::lab
