#include "lab/liar/liars.h"

#include <deque>

#include "device/record/layout.h"
#include "lab/liar/clone.h"
#include "lab/liar/garbler.h"
#include "lab/liar/usurper.h"

namespace meshtime::lab {
namespace {

// `offset`, `tight` and `edge`.
class Shifter final : public Forger {
 public:
  using Forger::Forger;

 private:
  void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter now) override {
    const Lie how = setup().lie.how;
    if (how != Lie::edge) shift(beacon, shift_at(now));
    if (how != Lie::offset) sharpen(beacon, how == Lie::edge);
    if (how == Lie::edge) beacon.leans = {};
    send(MessageKind::beacon, sealed(beacon), stamp_token);
  }
};

class TwoFaced final : public Forger {
 public:
  explicit TwoFaced(const LiarSetup& setup) : Forger(setup) {
    for (std::size_t n = 0; n < setup.neighbours.size(); n += 2) told_less_.push_back(setup.neighbours[n]);
  }

 private:
  void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter now) override {
    shift(beacon, shift_at(now));
    std::vector<Bytes> more = split(MessageKind::beacon, sealed(beacon));
    shift(beacon, -2 * shift_at(now));
    std::vector<Bytes> less = split(MessageKind::beacon, sealed(beacon));
    for (std::size_t f = 0; f < std::max(more.size(), less.size()); ++f) {
      frames().push_back({more[std::min(f, more.size() - 1)],
                          MessageKind::beacon,
                          f == 0 ? stamp_token : 0,
                          {{told_less_, less[std::min(f, less.size() - 1)]}}});
    }
  }

  std::vector<DeviceId> told_less_;
};

// Goes on exchanging timestamps and acknowledging copies, but claims nothing, relays nothing and keeps
// nothing.
class Mute final : public Forger {
 public:
  using Forger::Forger;

  void on_outgoing(OutgoingFrame frame, Counter now) override {
    if (frame.kind == MessageKind::beacon || frame.kind == MessageKind::record)
      Forger::on_outgoing(std::move(frame), now);
  }

  void on_disk_request(DiskRequest& request) override {
    const LogId own{setup().identity.device};
    const Bytes own_prefix = place_key(own, 0);
    const std::size_t table = 1;
    std::erase_if(request.puts, [&](const Row& row) {
      return row.key.size() >= own_prefix.size() && row.key[0] == own_prefix[0] &&
             !std::equal(own_prefix.begin(), own_prefix.begin() + table + sizeof(DeviceId), row.key.begin());
    });
  }

 private:
  void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter /*now*/) override {
    Claim& claim = beacon.statement.claim;
    if (claim.followed) claim.followed->rulers = {};
    claim.former.reset();
    claim.truth.reset();
    Standing standing = decode_standing(beacon.payload);
    standing.regional_ppb.reset();
    beacon.payload = encode(standing);
    send(MessageKind::beacon, sealed(beacon), stamp_token);
  }
};

// Resends what it has heard and said: some of it at once, and some of it minutes later.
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
    frames().push_back({frame, frame_kind(frame).value_or(MessageKind::beacon), 0, {}});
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

}  // namespace

std::unique_ptr<Liar> make_liar(const LiarSetup& setup) {
  switch (setup.lie.how) {
    case Lie::two_faced:
      return std::make_unique<TwoFaced>(setup);
    case Lie::replay:
      return std::make_unique<Replayer>(setup);
    case Lie::usurp:
      return std::make_unique<Usurper>(setup);
    case Lie::mute:
      return std::make_unique<Mute>(setup);
    case Lie::garbage:
      return std::make_unique<Garbler>(setup);
    case Lie::clone:
      return std::make_unique<Clone>(setup);
    default:
      break;
  }
  return std::make_unique<Shifter>(setup);
}

}  // namespace meshtime::lab
