#include "device/lineage/far_checker.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

/// New entries wait behind these for their own far copies.
constexpr Seq kMostOwedAtOnce = 64;
constexpr Nanos kPatience = 60 * kSecond;

Bytes held_text(ByteView request, const RangeSet& held) {
  Writer out;
  out.raw(bytes_of("meshtime holds far"));
  out.sized(request);
  held.write(out);
  return out.take();
}

void remove_all(RangeSet& from, const RangeSet& places) {
  for (const RangeSet::Range range : places.ranges()) from.remove(range);
}

}  // namespace

Bytes answer_far_check(const Context& context, const LogStore& store, ByteView request) {
  Reader in(request.subspan(1));
  const LogId log = read_log_id(in);
  in.word<std::uint64_t>();  // Keeps an old answer from being replayed.
  if (!in.done()) return {};
  RangeSet held;
  if (const LogState* state = store.find(log)) {
    held = state->have;
    remove_all(held, state->damaged);
  }
  Writer reply;
  held.write(reply);
  reply.raw(context.sign(held_text(request, held)));
  return reply.take();
}

FarChecker::FarChecker(Context& context, LogStore& store, Router& router, std::function<void()> on_owed)
    : context_(context),
      store_(store),
      router_(router),
      on_owed_(std::move(on_owed)),
      // A vehicle has driven away from the first hop of each route.
      due_(context.is_vehicle(context.self())
               ? Counter::never()
               : context.now + kCheckEvery / 2 + context.random.below(kCheckEvery / 2)) {}

void FarChecker::on_timer() {
  if (context_.now < due_) return;
  due_ = Counter::never();
  for (const auto& [log, state] : store_.logs_of(context_.self())) logs_.push_back(log);
  start_next_log();
}

void FarChecker::start_next_log() {
  while (!logs_.empty()) {
    check_ = {logs_.back()};
    logs_.pop_back();
    const LogState* state = store_.find(check_.log);
    if (state == nullptr) continue;
    check_.to_ask = state->far_holders;
    check_.unproven = state->far;
    remove_all(check_.unproven, state->archived);
    if (!check_.to_ask.empty() && !check_.unproven.ranges().empty()) return ask_next_holder();
    finish_log();
  }
  due_ = context_.now + (std::exchange(unfinished_, false) ? kCheckAgainAfter : kCheckEvery);
}

void FarChecker::ask_next_holder() {
  const Route route = std::move(check_.to_ask.back());
  check_.to_ask.pop_back();
  Writer request;
  request.byte(static_cast<std::uint8_t>(Errand::check));
  write_log_id(request, check_.log);
  request.word(context_.random.next());
  const auto take = [this, route, asked = Bytes(request.view().begin(), request.view().end())](
                        const Route&, ByteView reply) {
    Reader in(reply);
    const RangeSet held = RangeSet::read(in);
    const auto signature = in.array<sizeof(Signature)>();
    if (in.done() && context_.roster().verify(route.back(), held_text(asked, held), signature)) {
      silences_.erase({check_.log, route.back()});
      remove_all(check_.unproven, held);
    } else {
      on_silence(route);
    }
    if (!check_.to_ask.empty() && !check_.unproven.ranges().empty()) return ask_next_holder();
    finish_log();
    start_next_log();
  };
  router_.request({route}, request.view(), kPatience, take);
}

void FarChecker::on_silence(const Route& route) {
  const std::pair key(check_.log, route.back());
  if (++silences_[key] < kMostSilences) {
    check_.complete = false;
    return;
  }
  silences_.erase(key);
  store_.update(check_.log, [&](LogState& state) { std::erase(state.far_holders, route); });
}

void FarChecker::finish_log() {
  if (check_.unproven.ranges().empty()) return;
  Seq room = check_.complete ? kMostOwedAtOnce : 0;
  unfinished_ = unfinished_ || check_.unproven.count_without({}) > room;
  if (room == 0) return;
  store_.update(check_.log, [&](LogState& state) {
    for (const RangeSet::Range range : check_.unproven.ranges()) {
      const Seq count = std::min(room, range.end - range.first);
      state.far.remove({range.first, range.first + count});
      room -= count;
    }
  });
  on_owed_();
}

}  // namespace meshtime
