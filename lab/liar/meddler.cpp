#include "lab/liar/meddler.h"

#include "device/net/lifeline.h"
#include "device/net/packet.h"
#include "device/net/questions/question.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

bool is_marked(std::uint8_t mark, MessageKind kind, ByteView body) {
  return kind == MessageKind::record && !body.empty() && body[0] == mark;
}

class Meddler final : public Forger {
 public:
  using Forger::Forger;

  bool on_message(DeviceId from, MessageKind kind, ByteView body) override {
    if (way<Way>() == Way::cries_wolf) return overhear(from, kind, body);
    if (is_marked(net::kAnswersMark, kind, body)) keep_answers(Reader(body.subspan(1)));
    if (!is_marked(net::kQuestionMark, kind, body)) return true;
    Reader in(body.subspan(1));
    question_ = net::read_question(in);
    const std::vector<Stop> tree = net::read_tree(in);
    if (way<Way>() == Way::answers_for_others) answer_for(tree, from);
    return true;
  }

  bool on_parcel(Parcel& parcel) override {
    if (parcel.kind == MessageKind::uplink &&
        static_cast<net::Notice>(parcel.body.at(0)) == net::Notice::advert) {
      const auto advert = net::decode_advert(ByteView(parcel.body).subspan(1));
      if (advert && advert->gateway == self().device)
        number_ = std::max(number_, advert->round * net::kQuestionsInARoundUnit);
    }
    // It needs some true answers to repeat.
    const bool relays =
        way<Way>() >= Way::pesters || (way<Way>() == Way::answers_for_others && kept_.empty());
    return relays || !is_marked(net::kQuestionMark, parcel.kind, parcel.body);
  }

 private:
  enum class Way : std::uint8_t {
    swallows,            ///< It answers for itself, and passes no question on.
    answers_for_others,  ///< The same, but it sends back their old answers, and new ones under its own key.
    pesters,             ///< It repeats questions to everybody, and as a gateway makes new ones without end.
    cries_wolf,  ///< It makes calls, answers them with the furthest gateway, and forges and replays alarms.
    count
  };
  static constexpr std::size_t kMostKept = 64;
  static constexpr std::size_t kForgedBytes = 600;

  void keep_answers(Reader in) {
    net::read_device(in);
    in.word<std::uint16_t>();
    const Bytes answers = net::read_answers(in);
    for (Reader each(answers); !each.rest().empty() && kept_.size() < kMostKept;) {
      const ByteView answer = each.sized();
      kept_[Reader(answer).word<std::uint32_t>()].assign(answer.begin(), answer.end());
    }
  }

  void answer_for(std::span<const Stop> tree, DeviceId to) {
    const Scheme& scheme = roster().scheme();
    const SharedKey agreed = scheme.agree(setup().identity.key, question_.asker).value_or(SharedKey{});
    Writer out;
    for (const Stop& stop : tree.subspan(1)) {
      if (!stop.asked) continue;
      const Bytes answer = seal_checkup({stop.device,
                                         {.status = Status::synchronized,
                                          .half_width = kMicrosecond,
                                          .roster_version = roster().version(),
                                          .roster_head = head_tag(roster())}},
                                        question_.nonce, agreed, scheme);
      out.sized(kept_.contains(stop.device) && random().below(2) == 0 ? kept_[stop.device] : answer);
    }
    send(MessageKind::record, encode_answers(question_, out.view()), to);
  }

  /// False for others' calls and their answers, which it swallows.
  bool overhear(DeviceId from, MessageKind kind, ByteView body) {
    for (Reader in(body); kind == MessageKind::record && !in.rest().empty();) {
      net::Packet packet = net::read_packet(in);
      packet.behind.push_back(from);
      if (in.ok() && packet.has_warrant()) alarm_ = std::move(packet);
    }
    if (kind != MessageKind::uplink || body.empty()) return true;
    const auto notice = static_cast<net::Notice>(body[0]);
    const auto advert = notice == net::Notice::advert ? net::decode_advert(body.subspan(1)) : std::nullopt;
    if (advert && (!furthest_ || advert->hops > furthest_->hops || advert->gateway == furthest_->gateway))
      furthest_ = advert;
    return notice != net::Notice::call && notice != net::Notice::answer;
  }

  void cry_wolf(DeviceId victim, const net::Advert& advert) {
    send(MessageKind::uplink,
         Bytes{static_cast<std::uint8_t>(net::Notice::call),
               static_cast<std::uint8_t>(net::Lifeline::Wish::relay)},
         victim);
    Bytes answer = encode_advert(advert);
    answer[0] = static_cast<std::uint8_t>(net::Notice::answer);
    send(MessageKind::uplink, answer, std::nullopt);
    net::Packet forged = alarm_.value_or(
        net::Packet{.priority = Priority::alarms,
                    .heading = {.rule = net::Heading::Rule::inward, .gateway = advert.gateway}});
    forged.behind.resize(1);
    if (random().below(2) == 0) forged.behind[0] = static_cast<DeviceId>(random().below(roster().size()));
    if (random().below(4) != 0) forged.body.resize(kForgedBytes);
    Writer out;
    write_packet(out, forged, true);
    parcels().push_back({MessageKind::record, Priority::alarms, victim, out.take()});
  }

  void edit_beacon(Beacon& /*beacon*/) override {
    if (way<Way>() == Way::cries_wolf && furthest_) cry_wolf(any_neighbour().value_or(0), *furthest_);
    if (way<Way>() != Way::pesters) return;
    for (const DeviceId victim : setup().neighbours) {
      if (number_ != 0) {
        question_ = {self().device, ++number_, random().next(), true, 1, 1};
        question_.signature = roster().scheme().sign(setup().identity.key, signed_bytes(question_));
      }
      Writer out;
      write_question(out, question_);
      net::write_tree(out, std::array{Stop{victim, true}});
      if (question_.number != 0) send(MessageKind::record, out.view(), victim);
    }
  }

  net::Question question_;
  std::uint64_t number_ = 0;  ///< 0 unless it is a gateway.
  std::map<DeviceId, Bytes> kept_;
  std::optional<net::Packet> alarm_;
  std::optional<net::Advert> furthest_;
};

}  // namespace

std::unique_ptr<Liar> make_meddler(const LiarSetup& setup) { return std::make_unique<Meddler>(setup); }

}  // namespace meshtime::lab
