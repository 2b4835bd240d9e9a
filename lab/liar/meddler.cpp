#include "lab/liar/meddler.h"

#include "device/net/advert.h"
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
        way<Way>() == Way::pesters || (way<Way>() == Way::answers_for_others && kept_.empty());
    return relays || !is_marked(net::kQuestionMark, parcel.kind, parcel.body);
  }

 private:
  enum class Way : std::uint8_t {
    swallows,            ///< It answers for itself, and passes no question on.
    answers_for_others,  ///< The same, but it sends back their old answers, and new ones that it has signed.
    pesters,             ///< It repeats questions to everybody, and as a gateway makes new ones without end.
    count
  };
  static constexpr std::size_t kMostKept = 64;

  void keep_answers(Reader in) {
    net::read_device(in);
    for (in.word<std::uint16_t>(); !in.rest().empty() && kept_.size() < kMostKept;) {
      const ByteView answer = in.sized();
      Reader said(answer);
      kept_[net::read_device(said)].assign(answer.begin(), answer.end());
    }
  }

  void answer_for(std::span<const Stop> tree, DeviceId to) {
    Writer out = net::begin_answers(question_);
    for (const Stop& stop : tree.subspan(1)) {
      if (!stop.asked) continue;
      Bytes answer = encode_checkup({stop.device,
                                     {.status = Status::synchronized,
                                      .half_width = kMicrosecond,
                                      .roster_version = roster().version(),
                                      .roster_head = head_tag(roster())}});
      const Signature signature =
          roster().scheme().sign(setup().identity.key, checkup_signed_bytes(question_.nonce, answer));
      answer.insert(answer.end(), signature.begin(), signature.end());
      out.sized(kept_.contains(stop.device) && random().below(2) == 0 ? kept_[stop.device] : answer);
    }
    send(MessageKind::record, out.view(), to);
  }

  void edit_beacon(Beacon& /*beacon*/) override {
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
};

}  // namespace

std::unique_ptr<Liar> make_meddler(const LiarSetup& setup) { return std::make_unique<Meddler>(setup); }

}  // namespace meshtime::lab
