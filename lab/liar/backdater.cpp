#include "lab/liar/backdater.h"

#include "lab/liar/forger.h"
#include "lab/liar/raw_frames.h"

namespace meshtime::lab {
namespace {

/// A beacon's arrival is the arrival of some frame, less that frame's least delay. So it passes a neighbour's
/// real beacon on with the earliest frame, or the longest, that it can: as the end of a message whose first
/// piece, an envelope's padding, went out long before; and in a turn that is padded to the full.
class Backdater final : public Forger {
 public:
  explicit Backdater(const LiarSetup& setup)
      : Forger(setup), pace_(roster().rules()), launcher_(roster().rules()) {}

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter now, std::uint8_t channel) override {
    now_ = now;
    channel_ = channel;
    turn_.reset();
    if (const Frame decoded = decode_frame(frame); std::holds_alternative<TurnFrame>(decoded))
      turn_ = std::get<TurnFrame>(decoded);
    return true;
  }
  /// A beacon out of turn goes to its readers one by one, so the liar may well have it before the others do.
  bool on_message(DeviceId /*from*/, MessageKind kind, ByteView body) override {
    const auto outline = kind == MessageKind::beacon ? outline_in(body, pace_) : std::nullopt;
    const ByteView real = open_envelope(body).own;
    if (!outline || repeats_.is_repeat(real, roster().scheme())) return true;
    const std::vector<DeviceId>& near = setup().neighbours;
    const bool upstream = std::ranges::find(near, outline->device) - near.begin() < std::ssize(near) / 2;
    if (bridges() && !upstream) {
      // What goes back is late by as much, so that the round trip looks sound.
      pass_in_a_turn(real, now_ + pace_.period / 2);
    } else if (head_sent_ && *head_sent_ < now_ - kLeastGain && random().below(2) == 0) {
      pass_in_pieces(real);
    } else if (bridges() || !turn_ || random().below(4) == 0) {
      pass_in_a_turn(real, now_);
    }
    if (!head_sent_ || *head_sent_ < now_ - pace_.period) send_head();
    return true;
  }
  [[nodiscard]] Counter next_timer() const override { return launcher_.next_timer(); }
  void on_timer(Counter now) override { launcher_.release(now, frames()); }

 private:
  /// Either it backdates beacons to those who hear them anyway, or it relays them between its two sides.
  enum class Way : std::uint8_t { echoes, bridges, count };
  static constexpr Nanos kLeastGain = 10 * kMillisecond;
  static constexpr std::size_t kHeadBytes = 64;

  // Saying that it has no group makes neighbours tell it theirs, out of turn.
  void edit_news(News& news, const Claim& /*claim*/) override { news.position.orphan = !bridges(); }
  void edit_beacon(Beacon& beacon) override {
    if (!bridges()) return;
    // Its own claims bear the backdated ones out.
    for_each_ruler(beacon.claim, [&](RulerClaim& ruler) {
      ruler.bounds = {ruler.bounds.earliest + kMillisecond, ruler.bounds.latest + pace_.period};
    });
  }

  [[nodiscard]] bool bridges() const { return way<Way>() == Way::bridges; }
  [[nodiscard]] std::size_t frame_bytes() const {
    return static_cast<std::size_t>(roster().rules().ratings.max_frame_bytes);
  }
  void pass_in_a_turn(ByteView real, Counter when) {
    if (real.size() + kTurnHeaderBytes > frame_bytes()) return;
    const std::size_t spare = frame_bytes() - kTurnHeaderBytes - real.size();
    const Bytes padding(std::min(spare - std::min(spare, kEnvelopeBytes), kLongestEnclosed));
    const Bytes padded = encode_envelope({padding, real});
    TurnFrame frame = turn_.value_or(TurnFrame{.attempt = kQueuedAttempt});
    frame.beacon = spare < kEnvelopeBytes ? real : ByteView(padded);
    launcher_.add(when, encode(frame), channel_);
  }
  void send_piece(std::size_t index, bool last, ByteView bytes) {
    const PieceFrame piece{.from = self().device,
                           .priority = Priority::groups,
                           .kind = MessageKind::beacon,
                           .serial = serial_,
                           .index = index,
                           .last = last,
                           .follow = !last ? kManyFollow : std::uint8_t{0},
                           .bytes = bytes,
                           .mine = mine_tag(roster())};
    launcher_.add(now_, encode(piece), channel_);
  }
  void send_head() {
    serial_ = static_cast<std::uint8_t>((serial_ + 1) % kSerials);
    head_sent_ = now_;
    send_piece(0, false, encode_envelope({Bytes(kHeadBytes - kEnvelopeBytes), {}}));
  }
  void pass_in_pieces(ByteView real) {
    head_sent_.reset();
    const std::size_t room = frame_bytes() - piece_header_bytes(self().device, std::nullopt, real.size());
    for (std::size_t at = 0; at < real.size(); at += room)
      send_piece(1 + at / room, at + room >= real.size(), real.subspan(at, std::min(room, real.size() - at)));
  }

  Pace pace_;
  Launcher launcher_;
  Repeats repeats_;
  Counter now_;  ///< This and the next two are of the last frame.
  std::uint8_t channel_ = 0;
  std::optional<TurnFrame> turn_;  ///< Its beacon is not kept.
  std::uint8_t serial_ = 0;
  std::optional<Counter> head_sent_;
};

}  // namespace

std::unique_ptr<Liar> make_backdater(const LiarSetup& setup) { return std::make_unique<Backdater>(setup); }

}  // namespace meshtime::lab
