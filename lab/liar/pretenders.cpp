#include "lab/liar/pretenders.h"

#include "device/log/exchange/messages.h"
#include "device/net/packet.h"
#include "lab/liar/forger.h"
#include "lab/liar/raw_frames.h"

namespace meshtime::lab {
namespace {

constexpr std::uint32_t kHollowGateway = 5;
constexpr std::uint32_t kStranger = 6;
constexpr Seq kEveryPlace = 1'000'000;

/// A context needs a radio, though its MACs do not.
class NoAir final : public Air {
  bool send(Parcel /*parcel*/) override { return false; }
  void cancel(std::uint64_t /*token*/) override {}
  [[nodiscard]] std::size_t room(Priority /*priority*/) const override { return 0; }
  void seek(std::vector<DeviceId> /*devices*/) override {}
  [[nodiscard]] std::span<const RadioPeer> peers() const override { return {}; }
  [[nodiscard]] bool can_call(DeviceId /*gateway*/) const override { return false; }
  [[nodiscard]] Nanos delay(Priority /*priority*/) const override { return 0; }
  [[nodiscard]] bool is_in_a_crowd() const override { return false; }
  [[nodiscard]] std::size_t frame_payload() const override { return 0; }
  [[nodiscard]] Nanos hop_time(std::size_t /*bytes*/) const override { return 0; }
  [[nodiscard]] Nanos beacon_period() const override { return 0; }
};

/// A gateway that says that its archive has every entry, and gives it none.
class HollowGateway final : public Forger {
 public:
  using Forger::Forger;

  bool on_message(DeviceId from, MessageKind kind, ByteView body) override {
    bool swallowed = false;
    for (Reader in(body); kind == MessageKind::record && !in.rest().empty();) {
      net::Packet packet = net::read_packet(in);
      if (!in.ok()) break;
      if (packet.topic != net::Packet::Topic::request || packet.heading.rule != net::Heading::Rule::inward ||
          packet.heading.gateway != self().device)
        continue;
      packet.behind.push_back(from);
      answer(packet);
      swallowed = true;
    }
    return !swallowed;
  }

 private:
  void answer(const net::Packet& packet) {
    const std::optional<LogId> log = decode_request(packet.body).value_or(Request{}).log;
    Writer body = start_reply(log ? Reply::statements : Reply::lacks);
    if (log) {
      write_statement(body, statement_of(self().device, {*log, RangeSet(0, kEveryPlace)}, 0),
                      Challenge::of(packet.behind.front(), *log, packet.body, roster().scheme()),
                      context_.macs, context_);
    }
    net::Packet reply = packet.reply(net::Packet::Topic::answer, body.take());
    reply.heading.ahead.erase(reply.heading.ahead.begin());
    Writer out;
    write_packet(out, reply, true);
    parcels().push_back({MessageKind::record, reply.priority, packet.behind.back(), out.take()});
  }

  NoAir air_;
  net::Context context_{setup().identity, air_, {}};
};

/// A second radio beside the device, which uses no key. It plays again the pieces that it overhears. In each
/// issuer's name it tells a holder that the whole log is clear, or that the disk is dead, and asks for it.
class Stranger final : public Forger {
 public:
  using Forger::Forger;

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter now, std::uint8_t channel) override {
    const Frame decoded = decode_frame(frame);
    const auto* piece = std::get_if<PieceFrame>(&decoded);
    if (piece == nullptr || piece->index > 0 || repeats_.is_repeat(frame, roster().scheme())) return true;
    if (piece->last)
      launcher_.add(now + random().below(kLongestDelay), {frame.begin(), frame.end()}, channel);
    if (piece->kind == MessageKind::record && piece->to) forge(*piece, now, channel);
    return true;
  }
  [[nodiscard]] Counter next_timer() const override { return launcher_.next_timer(); }
  void on_timer(Counter now) override { launcher_.release(now, frames()); }

 private:
  static constexpr Nanos kLongestDelay = 90 * kSecond;

  void forge(PieceFrame piece, Counter now, std::uint8_t channel) {
    Reader in(piece.bytes);
    const net::Packet heard = net::read_packet(in);
    const auto request =
        heard.topic == net::Packet::Topic::request ? decode_request(heard.body) : std::nullopt;
    if (request && request->log && request->log->device == piece.from) logs_[piece.from] = *request->log;
    if (!logs_.contains(piece.from)) return;
    Writer out;
    net::write_packet(out,
                      {.priority = Priority::health,
                       .body = encode_request({.log = logs_[piece.from],
                                               .disk_dead = random().below(4) == 0,
                                               .nonce = random().next(),
                                               .span = {0, kMaxSpan},
                                               .clear_before = kEveryPlace})},
                      true);
    launcher_.add(now + kSecond / 2 + random().below(kSecond),
                  encode(PieceFrame{.from = piece.from,
                                    .to = piece.to,
                                    .priority = Priority::health,
                                    .serial = static_cast<std::uint8_t>(random().below(kSerials)),
                                    .last = true,
                                    .bytes = out.view(),
                                    .mine = piece.mine}),
                  channel);
  }

  Launcher launcher_{roster().rules()};
  Repeats repeats_;
  std::map<DeviceId, LogId> logs_;
};

}  // namespace

std::unique_ptr<Liar> make_pretender(const LiarSetup& setup) {
  if (setup.lie.variant == kHollowGateway) return std::make_unique<HollowGateway>(setup);
  return setup.lie.variant == kStranger ? std::make_unique<Stranger>(setup) : nullptr;
}

}  // namespace meshtime::lab
