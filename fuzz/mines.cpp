// The targets that run whole devices.
#include <cstdio>

#include "common/base/error.h"
#include "device/wire/gossip.h"
#include "fuzz/small_mine.h"
#include "fuzz/targets.h"
#include "lab/liar/forger.h"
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
void twist_varint(Bytes& body, std::size_t from, const Twist& twist) {
  if (body.size() <= from) return;
  const std::size_t place = from + twist.place % (body.size() - from);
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

/// Bends the honest code's messages and its neighbours' certificates, and signs what it can with its own key.
class Mutant final : public lab::Forger {
 public:
  Mutant(const lab::LiarSetup& setup, ByteView input) : Forger(setup) {
    for (Reader in(input); in.rest().size() >= sizeof(Twist) && twists_.size() < kMaxTwists;) {
      twists_.push_back({in.byte(), in.byte(), in.byte(), in.byte()});
    }
  }

  bool on_frame(ByteView frame, Counter arrived, Counter /*now*/) override {
    const auto message = heard_.add(frame, arrived);
    if (message && message->kind == MessageKind::certificate && random().below(4) == 0) {
      if (const auto body = twisted(message->kind, message->body)) send(message->kind, signed_gossip(*body));
    }
    return true;
  }

  void on_outgoing(OutgoingFrame frame, Counter now) override {
    const auto message = frame.kind != MessageKind::beacon ? said_.add(frame.bytes, now) : std::nullopt;
    if (const auto body = message ? twisted(message->kind, message->body) : std::nullopt) {
      send(frame.kind, frame.kind == MessageKind::certificate ? signed_gossip(*body) : *body);
    }
    Forger::on_outgoing(std::move(frame), now);
  }

 private:
  void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter /*now*/) override {
    const Bytes honest = sealed(beacon);
    const auto body = twisted(MessageKind::beacon, honest);
    send(MessageKind::beacon, body ? signed_beacon(*body) : honest, stamp_token);
  }

  std::optional<Bytes> twisted(MessageKind kind, ByteView honest) {
    constexpr std::array kKinds{MessageKind::beacon,      MessageKind::beacon,      MessageKind::certificate,
                                MessageKind::certificate, MessageKind::certificate, MessageKind::map,
                                MessageKind::roster,      MessageKind::record};
    std::optional<Bytes> body;
    for (const Twist& twist : twists_) {
      if (kKinds[twist.when % kKinds.size()] != kind || random().below(1 + twist.when / 32) != 0) continue;
      if (!body) body.emplace(honest.begin(), honest.end());
      twist_varint(*body, kind == MessageKind::beacon ? sizeof(Signature) : 0, twist);
    }
    return body;
  }

  [[nodiscard]] Bytes signed_beacon(Bytes body) const {
    Reader in(ByteView(body).subspan(sizeof(Signature)));
    Statement statement{.claim = read_claim(in)};
    if (!in.ok()) return body;
    const Digest rest = roster().scheme().digest(in.rest());
    statement.rest = Reader(rest).array<16>();
    const Signature signature = sign(signed_bytes(statement));
    std::copy(signature.begin(), signature.end(), body.begin());
    return body;
  }

  [[nodiscard]] Bytes signed_gossip(const Bytes& body) const {
    auto gossip = decode_gossip(body);
    auto* announcement = gossip ? std::get_if<Announcement>(&*gossip) : nullptr;
    if (announcement == nullptr) return body;
    const Certificate& certificate = announcement->certificate;
    const Signature signature = sign(endorsement_bytes(digest_of(certificate, roster().scheme())));
    for (Endorsement& each : announcement->endorsements) {
      if (certificate.charter.members[each.member].device == setup().identity.device)
        each.signature = signature;
    }
    return encode(*announcement);
  }

  std::vector<Twist> twists_;
  Reassembler heard_;
  Reassembler said_;
};

lab::SimResult run(ByteView input, lab::CoreFactory cores) {
  Reader in(input);
  const lab::Scenario scenario = small_mine(in.byte());
  const auto mutant = [&](const lab::LiarSetup& setup) { return std::make_unique<Mutant>(setup, in.rest()); };
  return lab::simulate(scenario, {.cores = std::move(cores), .liars = mutant});
}

}  // namespace

void liar(ByteView input) {
  const check::Judgement judgement = run(input, lab::make_device).judgement;
  if (judgement.violations > 0) (void)std::fputs(judgement.summary.c_str(), stderr);
  ensure(judgement.violations == 0, "one liar breaks no promise");
}

void forger(ByteView input) {
  run(input, [](Identity identity, Counter now, CalendarTime calendar) {
    identity.roster = made_credulous(*identity.roster);
    return lab::make_device(std::move(identity), now, calendar);
  });
}

}  // namespace meshtime::fuzz
