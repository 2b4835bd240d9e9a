// The target for gateways' questions, their answers, and the alarms that gateways tell each other.
#include "device/net/gateway/errands.h"
#include "device/net/test_whole_air.h"
#include "fuzz/checks.h"
#include "fuzz/small_mine.h"
#include "fuzz/targets.h"
#include "host/daemon/alarm_board.h"

namespace meshtime::fuzz {
namespace {

/// The input is messages, each after a byte that says where it goes, and its length.
void relay_questions(ByteView input) {
  using Topic = net::CablePeers::Topic;
  WholeAir air;
  air.heard = {{0}, {2}, {3}};
  net::Context context({.device = 1, .roster = sample_roster()}, air, {});
  net::Routes routes(context);
  routes.originate({.gateway = 0});
  net::CablePeers peers(context);
  net::QuestionRelay relay(context, routes, [](bool /*in_detail*/) { return Checkup{1}; });
  net::Errands errands(context, routes, relay, peers);
  for (Reader in(input); !in.rest().empty(); relay.run()) {
    const std::uint8_t where = in.byte();
    const ByteView body = in.sized();
    context.enter(context.now + where / 16 * kSecond);
    errands.gather(0);
    if (where % 4 == 0) relay.on_question(where / 4 % 4, body);
    if (where % 4 == 1) relay.on_answers(where / 4 % 4, body);
    if (where % 4 > 1) errands.on_cable(0, where % 4 == 2 ? Topic::errand : Topic::gathered, body);
    for (const auto& [parcel, since] : std::exchange(air.waiting, {})) {
      ensure(parcel.body.size() <= kMaxMessageBytes, "a branch fits a message");
      relay.on_delivery({parcel.token, true});
    }
  }
}

void post_alarms(ByteView input) {
  AlarmBoard board(1);
  board.restore(input, {});
  board.recall({input.begin(), input.end()}, *sample_roster(), {}, {});
  board.take({0, {input.begin(), input.end()}}, *sample_roster(), [] { return Answer{}; }, {});
  AlarmBoard again(1);
  again.restore(board.save({}), {});
  ensure_same(again.save({}), board.save({}));
  board.review(*sample_roster(), {}, {});
  for (const ipc::Alarm& alarm : board.list({}).alarms)
    ensure(label_problem(alarm.label).empty() && alarm.age >= 0, "an alarm is safe to show");
  board.run({0}, {});
}

}  // namespace

void questions(ByteView input) {
  relay_questions(input);
  post_alarms(input);
  Reader in(input);
  const Bytes answers = net::read_answers(in);
  const Bytes message = net::encode_answers({}, answers);
  Reader again(ByteView(message).subspan(net::encode_answers({}, {}).size()));
  ensure_same(net::read_answers(again), answers);
  if (const auto checkup =
          open_checkup(input, 0, sample_roster()->scheme().key_from_seed({}), *sample_roster())) {
    ensure(encode_checkup(*checkup).size() + sizeof(std::uint64_t) <=
               2 * usual_answer_bytes(checkup->details.has_value()),
           "relays carry any answer");
  }
}

}  // namespace meshtime::fuzz
