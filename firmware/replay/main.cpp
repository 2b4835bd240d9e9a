// Gives a device the calls on the file `tape`, checks that it does the same as it did, and prints the costs.
#include <fcntl.h>
#include <unistd.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/record/bit_coder.h"
#include "device/roster/signed_roster.h"
#include "firmware/board/board.h"
#include "firmware/replay/tape.h"

namespace meshtime::tape {
namespace {

/// Holes, the stack and the growth of a hand-over come on top.
constexpr std::ptrdiff_t kHeapBudget = 380'000;
constexpr std::size_t kLongestCall = std::size_t{4} << 20U;

template <class... Parts>
void print(const Parts&... parts) {
  const std::string text = joined_text(parts...);
  (void)write(STDOUT_FILENO, text.data(), text.size());
}

/// Adds the instructions of its lifetime to a sum.
class Stopwatch {
 public:
  explicit Stopwatch(std::uint64_t& sum) : sum_(sum) {}
  ~Stopwatch() { sum_ += board::instructions() - began_; }

 private:
  std::uint64_t& sum_;
  std::uint32_t began_ = board::instructions();
};

/// The power model prices signatures, checks and key agreements apart from calls, so they are counted apart.
class TimedScheme final : public Scheme {
 public:
  KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const override {
    return ed25519().key_from_seed(seed);
  }
  Digest digest(ByteView bytes) const override { return ed25519().digest(bytes); }
  std::uint64_t mac(const SharedKey& key, ByteView message) const override {
    return ed25519().mac(key, message);
  }
  Signature sign(const KeyPair& key, ByteView message) const override {
    const Stopwatch watch = begin(signing);
    return ed25519().sign(key, message);
  }
  bool verify(const PublicKey& key, ByteView message, const Signature& signature) const override {
    const Stopwatch watch = begin(checking);
    return ed25519().verify(key, message, signature);
  }
  std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const override {
    const Stopwatch watch = begin(agreeing);
    return ed25519().agree(own, theirs);
  }

  struct Cost {
    std::uint64_t times = 0;
    std::uint64_t instructions = 0;
    std::uint64_t most = 0;  ///< In one call.
  };
  std::uint64_t instructions() const {
    return signing.instructions + checking.instructions + agreeing.instructions;
  }

  mutable Cost signing, checking, agreeing;

 private:
  static Stopwatch begin(Cost& cost) {
    ++cost.times;
    return Stopwatch(cost.instructions);
  }
};

class FlashShelf final : public RosterShelf {
 public:
  ByteView keep(ByteView bytes) override {
    if (bytes.size() > free_.size()) return {};
    std::ranges::copy(bytes, free_.begin());
    return std::exchange(free_, free_.subspan(bytes.size())).first(bytes.size());
  }

 private:
  std::span<std::uint8_t> free_ = board::store().subspan(kLongestCall);
};

class Player {
 public:
  /// False if the device did not do what the tape says.
  bool play(const Call& call) {
    if (call.kind == Kind::phase) return sum_up(call), true;
    work_done_ = Reader(call.work_done);
    last_call_ = call.now;
    auto& cost = costs_.at(static_cast<std::size_t>(call.kind));
    const std::uint64_t before = scheme_.instructions();
    std::uint64_t spent = 0;
    {
      const Stopwatch watch(spent);
      give(call);
      if (device_ && call.kind != Kind::answer) next_timer_ = device_->next_timer();
    }
    spent -= scheme_.instructions() - before;
    cost = {cost.times + 1, cost.instructions + spent, std::max(cost.most, spent)};
    if (!device_) return true;
    const bool same = call.kind == Kind::answer
                          ? matches(answer_, call.result)
                          : matches(std::exchange(device_->output(), {}), next_timer_, call.result);
    return same && work_done_.done();
  }

  /// Asks for a stamp each millisecond, with a disk and neighbours that have stopped answering.
  void flood() {
    constexpr std::uint64_t kStamps = 20'000;
    std::uint64_t refused = 0;
    for (std::uint64_t ticket = 0; ticket < kStamps; ++ticket) {
      const Counter now = last_call_ + static_cast<Nanos>(ticket) * kMillisecond;
      device_->set_spare_memory(kHeapBudget - static_cast<std::ptrdiff_t>(board::heap_in_use()));
      device_->stamp({.ticket = ticket, .at = now}, now);
      if (device_->next_timer() <= now) device_->on_timer(now);
      for (const StampResult& result : std::exchange(device_->output(), {}).stamps)
        refused += result.error.starts_with("the device is short of memory") ? 1 : 0;
    }
    print("a flood of ", kStamps, " stamps: ", refused, " refused for want of memory\n");
    print_memory();
  }

 private:
  static void print_memory() {
    const auto [statics, heap, stack] = board::peak_memory();
    print("  RAM so far: ", statics + heap + stack, " = ", statics, " static + ", heap, " heap + ", stack,
          " stack\n");
  }

  void give(const Call& call) {
    const auto token = static_cast<std::uint32_t>(call.number);
    switch (call.kind) {
      case Kind::phase:
        return;
      case Kind::roster:
        roster_ = read_roster(shelf_.keep(call.bytes), nullptr, scheme_, &shelf_).value;
        return ensure(roster_ != nullptr, "the tape's roster is sound");
      case Kind::start:
        return start(call);
      case Kind::frame:
        return device_->on_frame(call.bytes, {call.reading}, call.now,
                                 static_cast<std::uint8_t>(call.number));
      case Kind::sent:
        return device_->on_sent(token, call.now, static_cast<std::size_t>(call.reading));
      case Kind::dropped:
        return device_->on_dropped(token, call.now);
      case Kind::disk:
        return device_->on_disk(decode_disk_result(call.bytes), call.now);
      case Kind::calendar:
        return device_->on_calendar({call.reading}, call.now);
      case Kind::timer:
        return device_->on_timer(call.now);
      case Kind::stamp:
        return device_->stamp({call.number, Reader(call.bytes).array<sizeof(Digest)>(), {call.reading}},
                              call.now);
      case Kind::offer:
        return ensure(!device_->offer_roster(call.bytes, call.now), "the tape's roster updates are sound");
      case Kind::answer:
        answer_ = device_->answer(call.now);
    }
  }

  void start(const Call& call) {
    Identity identity = decode_identity(call.bytes);
    identity.roster = std::move(roster_);
    if (call.number != 0) identity.work_done_at = [this] { return Counter{read_wrapped(work_done_)}; };
    device_.emplace(std::move(identity), call.now, CalendarTime{call.reading});
    phase_began_ = call.now;
  }

  void sum_up(const Call& phase) {
    const auto ms =
        static_cast<std::uint64_t>((phase.now - std::exchange(phase_began_, phase.now)) / kMillisecond);
    std::uint64_t total = 0;
    const auto row = [&](const char* name, TimedScheme::Cost& cost) {
      if (cost.times > 0)
        print("  ", name, ": ", cost.times, " times ", cost.instructions / cost.times, " instructions",
              cost.most > 0 ? joined_text(", at most ", cost.most) : "", "\n");
      total += std::exchange(cost, {}).instructions;
    };
    print(as_text(phase.bytes), ", ", ms / 1000, " s\n");
    // The simulator asks the time for its own checks, so that is left out of the sum.
    row("answer", costs_.back());
    total = 0;
    for (std::size_t kind = 0; kind < costs_.size(); ++kind) row(kKindNames.at(kind), costs_.at(kind));
    row("signature", scheme_.signing);
    row("check", scheme_.checking);
    row("agreement", scheme_.agreeing);
    if (ms >= 10'000) print("  instructions a second: ", total * 1000 / ms, "\n");
    print_memory();
  }

  TimedScheme scheme_;
  FlashShelf shelf_;
  RosterPtr roster_;
  std::optional<Device> device_;
  Reader work_done_{{}};
  Counter last_call_;
  Counter next_timer_;
  Answer answer_;
  Counter phase_began_;
  std::array<TimedScheme::Cost, kKindNames.size()> costs_{};
};

/// Empty unless the file has that many bytes left.
ByteView take(int file, std::size_t size) {
  const auto buffer = board::store().first(std::min(size, kLongestCall));
  return read(file, buffer.data(), buffer.size()) == static_cast<ssize_t>(size) ? buffer : ByteView{};
}

}  // namespace
}  // namespace meshtime::tape

int meshtime::board::run() {
  using namespace tape;
  const int file = open("tape", O_RDONLY);
  Player player;
  for (unsigned long calls = 0;; ++calls) {
    const ByteView length = take(file, sizeof(std::uint32_t));
    if (length.empty() && calls > 0) {
      print("all ", calls, " calls gave the same bytes\n");
      player.flood();
      return 0;
    }
    const auto call = decode_call(take(file, Reader(length).word<std::uint32_t>()));
    if (!call || !player.play(*call)) {
      print("call ", calls,
            " differs: ", call ? kKindNames.at(static_cast<std::size_t>(call->kind)) : "unreadable", "\n");
      return 1;
    }
  }
}
