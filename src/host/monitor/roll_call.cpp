#include "host/monitor/roll_call.h"

#include <algorithm>
#include <utility>

namespace meshtime::monitor {
namespace {

using Lack = Response::Lack;

/// What the caller needs to judge the answers.
Nanos time_to_judge(const Roster& roster) { return 200 * kMillisecond + roster.size() * 50 * kMicrosecond; }
/// For the cables, and for hosts that are busy.
constexpr Nanos kShortestLull = 700 * kMillisecond;
/// There and back, and a call often fails.
constexpr Nanos kHopTimesForAHop = 4;
/// One that a panel can do without may be dead, and the others' answers must not grow old for it.
constexpr int kTriesForASpare = 2;
constexpr Nanos kWaitForASpare = kAnswerLasts / 3;

}  // namespace

bool Panel::is_met(const Roll& roll, Nanos since) const {
  const auto has_answered = [&](DeviceId device) {
    const auto found = roll.find(device);
    return found != roll.end() && found->second.answer && found->second.asked_at >= since;
  };
  return std::cmp_greater_equal(std::ranges::count_if(devices, has_answered), needed);
}

std::string_view describe(Lack lack) {
  switch (lack) {
    case Lack::no_way:
      return "no gateway that is in touch knows a way to it";
    case Lack::rationed:
      return "its gateway has used up its ration of questions: ask again in a minute";
    case Lack::no_answer:
      break;
  }
  return "it did not answer";
}

void take_answers(MineReport& report, const Roll& roll, Nanos now) {
  std::map<DeviceId, std::size_t> places;
  for (std::size_t place = 0; place < report.devices.size(); ++place) {
    if (roll.contains(report.devices[place].device)) places[report.devices[place].device] = place;
  }
  for (const auto& [device, response] : roll) {
    if (!response.answer) continue;
    HeardDevice& heard = places.contains(device) ? report.devices[places[device]]
                                                 : report.devices.emplace_back(HeardDevice{device});
    // Neither of two units knows that it is one, so only a later report clears it.
    const bool cloned = heard.health.cloned;
    const std::optional<DeviceId> via = heard.health.via;
    heard.health = response.answer->health;
    heard.health.cloned = cloned;
    if (!heard.health.via) heard.health.via = via;
    heard.age = now - response.asked_at;
    heard.delay = 0;
  }
}

RollCall::RollCall(const MineReport& report, const Roster& roster, DeviceId asker,
                   std::span<const DeviceId> devices, bool in_detail, std::function<std::uint64_t()> nonces,
                   Nanos now, std::vector<Panel> panels)
    : roster_(roster),
      ways_(report, roster, asker),
      in_detail_(in_detail),
      nonces_(std::move(nonces)),
      required_(devices.begin(), devices.end()),
      panels_(std::move(panels)),
      wanted_since_(now),
      give_up_at_(now + kPatience) {
  Writer seed;
  while (seed.view().size() < key_.seed.size()) seed.word(nonces_());
  key_ = roster.scheme().key_from_seed(Reader(seed.view()).array<sizeof(key_.seed)>());
  std::set<DeviceId> all = required_;
  for (const Panel& panel : panels_) all.insert(panel.devices.begin(), panel.devices.end());
  for (const DeviceId device : all) {
    roll_.try_emplace(device);
    wanted_.try_emplace(device);
  }
  // Nobody should wait long for one that is silent already.
  for (const HeardDevice& heard : report.devices) {
    if (heard.age > kSilentAfter && wanted_.contains(heard.device)) wanted_[heard.device] = kTries - 2;
  }
}

Nanos RollCall::longest_lull() const {
  return std::min(kShortestLull + kHopTimesForAHop * hops_ * hop_time_ * (in_detail_ ? 2 : 1), kAnswerLasts);
}

void RollCall::end_try(Nanos now) {
  const std::vector<DeviceId> unanswered(awaited_.begin(), awaited_.end());
  ways_.blame(unanswered, nonces_());
  for (const DeviceId device : unanswered) {
    if (++wanted_.at(device) == kTries) wanted_.erase(device);
  }
  awaited_.clear();
  rationed_ = false;
  if (now >= give_up_at_) wanted_.clear();
}

void RollCall::excuse() {
  std::set<DeviceId> needed = required_;
  for (const Panel& panel : panels_) {
    if (!panel.is_met(roll_, wanted_since_)) needed.insert(panel.devices.begin(), panel.devices.end());
  }
  std::erase_if(wanted_, [&](const auto& each) { return !needed.contains(each.first); });
  std::erase_if(awaited_, [&](DeviceId each) { return !needed.contains(each); });
}

void RollCall::refresh(Nanos now) {
  const Nanos since = now - kAnswerLasts + time_to_judge(roster_);
  const auto is_old = [&](DeviceId each) { return roll_.at(each).answer && roll_.at(each).asked_at < since; };
  const auto has_lapsed = [&](const Panel& each) {
    return each.is_met(roll_, INT64_MIN) && !each.is_met(roll_, since);
  };
  if (in_detail_ || (std::ranges::none_of(required_, is_old) && std::ranges::none_of(panels_, has_lapsed)))
    refreshes_left_ = 0;
  if (refreshes_left_ == 0) return;
  --refreshes_left_;
  wanted_since_ = now;
  give_up_at_ = now + kAnswerLasts - time_to_judge(roster_);
  for (const auto& [device, response] : roll_) {
    if (response.answer) wanted_[device] = kTries / 2;
  }
}

std::vector<Errand> RollCall::run(Nanos now) {
  if (now - wanted_since_ >= kWaitForASpare) excuse();
  if ((rationed_ || !awaited_.empty()) && now < std::min(news_at_ + longest_lull(), give_up_at_)) return {};
  end_try(now);
  if (tries_++ >= kTriesForASpare) excuse();
  if (wanted_.empty()) refresh(now);
  if (wanted_.empty()) return {};
  std::vector<Ways::Sought> sought;
  sought.reserve(wanted_.size());
  for (const auto& [device, misses] : wanted_) sought.push_back({device, misses});
  Ways::Plan plan =
      ways_.plan(sought, Errand::kMaxAsked * usual_answer_bytes(false) / usual_answer_bytes(in_detail_));
  for (const DeviceId device : plan.unreachable) {
    roll_.at(device).lack = Lack::no_way;
    wanted_.erase(device);
  }
  for (Errand& errand : plan.errands) {
    errand.nonce = nonces_();
    errand.asker = key_.public_key;
    errand.in_detail = in_detail_;
    Sent& sent = sent_[errand.nonce] = {now, errand.vehicles};
    for (const Stop& stop : errand.tree) {
      if (stop.asked) sent.asked.push_back(stop.device);
    }
    awaited_.insert(sent.asked.begin(), sent.asked.end());
  }
  for (const DeviceId device : awaited_) roll_.at(device).lack = Lack::no_answer;
  hops_ = plan.hops;
  news_at_ = now;
  return std::move(plan.errands);
}

void RollCall::take(const Gathered& gathered, Nanos now) {
  hop_time_ = gathered.hop_time;
  for (const auto& [nonce, bytes] : gathered.answers) {
    const auto sent = sent_.find(nonce);
    if (sent == sent_.end()) continue;
    const auto& [asked_at, asked] = sent->second;
    for (const DeviceId device : bytes.empty() ? std::span(asked) : std::span<const DeviceId>()) {
      if (awaited_.erase(device) == 0) continue;
      roll_.at(device).lack = Lack::rationed;
      rationed_ = true;
    }
    for (Reader in(bytes); !in.rest().empty();) {
      std::optional<Checkup> answer = open_checkup(in.sized(), nonce, key_, roster_);
      if (!answer || !roll_.contains(answer->device) || answer->details.has_value() != in_detail_) continue;
      Response& response = roll_.at(answer->device);
      if (response.answer && response.asked_at >= asked_at) continue;
      if (asked_at >= wanted_since_ && wanted_.erase(answer->device) > 0) {
        awaited_.erase(answer->device);
        news_at_ = now;
      }
      response = {std::move(answer), asked_at};
    }
  }
}

}  // namespace meshtime::monitor
