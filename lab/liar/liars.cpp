#include "lab/liar/liars.h"

#include <deque>

#include "common/base/random.h"
#include "device/transport/transport.h"
#include "lab/liar/clone.h"

namespace meshtime::lab {
namespace {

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
    case Lie::replay:
      return std::make_unique<Replayer>(setup);
    case Lie::clone:
      return std::make_unique<Clone>(setup);
    default:
      break;
  }
  return std::make_unique<Liar>();
}

}  // namespace meshtime::lab
