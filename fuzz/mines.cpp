// The targets that run whole devices.
#include <cstdio>

#include "common/base/error.h"
#include "common/base/random.h"
#include "fuzz/small_mine.h"
#include "fuzz/targets.h"
#include "lab/sim/simulation.h"

namespace meshtime::fuzz {
namespace {

/// One change to a message: four bytes of the input.
struct Twist {
  std::uint8_t when = 0;   ///< The kind of message, and how seldom.
  std::uint8_t place = 0;  ///< Which byte of it.
  std::uint8_t how = 0;
  std::uint8_t size = 0;
};

constexpr std::size_t kMaxTwists = 16;

// Nearly every field is a varint, so this moves one field by any amount and leaves the rest readable.
void twist_varint(Bytes& body, const Twist& twist) {
  if (body.empty()) return;
  const std::size_t place = twist.place % body.size();
  Reader in(ByteView(body).subspan(place));
  const std::uint64_t value = in.varint();
  const std::uint64_t power = std::uint64_t{1} << (twist.size % 64U);
  const std::array changed{value + power, value - power, value ^ power, power,
                           power - 1,     power + 1,     power - 2,     std::uint64_t{twist.size}};
  Writer out;
  out.raw(ByteView(body).first(place));
  out.varint(changed[twist.how % changed.size()]);
  out.raw(in.rest());
  body = out.take();
}

/// Bends the honest code's messages. The lab's `fuzz` lie does the same to beacons before they are sealed.
class Mutant final : public lab::Liar {
 public:
  Mutant(const lab::LiarSetup& setup, ByteView input, bool every_frame)
      : random_(setup.seed), every_frame_(every_frame) {
    for (Reader in(input); in.rest().size() >= sizeof(Twist) && twists_.size() < kMaxTwists;) {
      twists_.push_back({in.byte(), in.byte(), in.byte(), in.byte()});
    }
  }

  /// The bent message goes as well as the honest one.
  bool on_parcel(Parcel& parcel) override {
    if (auto body = twisted(parcel.kind, parcel.body))
      parcels().push_back({parcel.kind, parcel.priority, parcel.to, std::move(*body)});
    return true;
  }
  /// The radio's own headers are bent in the frames of beacons and greetings, or in every frame.
  void on_outgoing(OutgoingFrame frame, Counter now) override {
    const bool of_the_radio =
        every_frame_ || frame.kind == MessageKind::beacon || frame.kind == MessageKind::greeting;
    if (auto bytes = of_the_radio ? twisted(frame.kind, frame.bytes) : std::nullopt;
        bytes && bytes->size() <= frame.bytes.size())
      frames().push_back({{.bytes = std::move(*bytes), .kind = frame.kind, .channel = frame.channel}});
    Liar::on_outgoing(std::move(frame), now);
  }

 private:
  std::optional<Bytes> twisted(MessageKind kind, ByteView honest) {
    std::optional<Bytes> body;
    for (const Twist& twist : twists_) {
      if (static_cast<MessageKind>(twist.when % 8) != kind || random_.below(1 + twist.when / 32) != 0)
        continue;
      if (!body) body.emplace(honest.begin(), honest.end());
      twist_varint(*body, twist);
    }
    return body;
  }

  Random random_;
  bool every_frame_;
  std::vector<Twist> twists_;
};

lab::SimResult run(ByteView input, lab::CoreFactory cores, bool busy) {
  Reader in(input);
  const lab::Scenario scenario = (busy ? busy_mine : small_mine)(in.byte());
  const auto mutant = [&](const lab::LiarSetup& setup) {
    return std::make_unique<Mutant>(setup, in.rest(), busy);
  };
  return lab::simulate(scenario, {.cores = std::move(cores), .liars = mutant});
}

void run_credulous(ByteView input, bool busy) {
  const auto credulous = [](Identity identity, Counter now, CalendarTime calendar) {
    identity.roster = made_credulous(*identity.roster);
    return lab::make_device(std::move(identity), now, calendar);
  };
  try {
    run(input, credulous, busy);
  } catch (const BadInput& refusal) {
    // One that has believed a forged update rightly refuses the authority's, and that ends a simulation.
    if (!std::string_view(refusal.what()).starts_with("this device holds another branch of the roster"))
      throw;
  }
}

}  // namespace

void liar(ByteView input) {
  const check::Judgement judgement = run(input, lab::make_device, false).judgement;
  if (judgement.violations > 0) (void)std::fputs(judgement.summary.c_str(), stderr);
  ensure(judgement.violations == 0, "one liar breaks no promise");
}

void forger(ByteView input) { run_credulous(input, false); }

void services(ByteView input) { run_credulous(input, true); }

}  // namespace meshtime::fuzz
