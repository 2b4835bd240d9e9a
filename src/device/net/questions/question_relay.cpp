#include "device/net/questions/question_relay.h"

#include <algorithm>

#include "common/base/error.h"

namespace meshtime::net {
namespace {

/// Somebody waits for these, as for a stamp, and they are rationed.
constexpr Priority kPriority = Priority::stamps;
constexpr std::size_t kDatagramBytes = 1000;
/// By then the gateway has begun another round, or the way to it is forgotten.
constexpr Nanos kAccountKept = 4 * kHealthPeriod;

/// The first whole answers, up to `most` bytes or just past it.
ByteView first_answers(ByteView answers, std::size_t most) {
  std::size_t whole = 0;
  for (Reader in(answers); whole < most && !in.raw(in.varint(2 * usual_answer_bytes(true))).empty();)
    whole = answers.size() - in.rest().size();
  return answers.first(whole);
}

}  // namespace

void QuestionRelay::Account::close_oldest() {
  closed = std::max(closed, open.front().question.number);
  open.pop_front();
}

bool QuestionRelay::ask(const Question& question, std::span<const Stop> tree, Taker take) {
  // It would close one whose answers may be on their way.
  const std::list<Open>& open = accounts_[question.gateway].open;
  if (open.size() == kMaxOpenOfOne && open.front().until - context_.now > kOpenFor * 3 / 4) return false;
  return begin({question, context_.self(), std::move(take)}, tree, kCredit);
}

bool QuestionRelay::is_new(const Question& question) const {
  const auto account = accounts_.find(question.gateway);
  const std::uint64_t round = question.number / kQuestionsInARoundUnit;
  if (const Route* route = routes_.find(question.gateway)) {
    if (round < route->advert.round) return false;
  } else {
    // One that is further off may be the only way round a fault. Rounds go by the time, so any will do.
    const std::vector<const Route*> routes = routes_.ranked();
    if (routes.empty() || round + 2 * kHealthPeriod / kRoundUnit < routes[0]->advert.round ||
        (account == accounts_.end() && accounts_.size() >= 2 * Routes::kMaxRoutes))
      return false;
  }
  const auto is_it = [&](const Open& open) { return open.question.number == question.number; };
  return account == accounts_.end() ||
         (question.number > account->second.closed && std::ranges::none_of(account->second.open, is_it));
}

void QuestionRelay::on_question(DeviceId from, ByteView body) {
  Reader in(body);
  const Question question = read_question(in);
  const std::vector<Stop> tree = read_tree(in);
  if (in.ok() && tree[0].device == context_.self() && tree.size() <= question.stops &&
      question.gateway != context_.self() && context_.peer(from) != nullptr && is_new(question) &&
      context_.roster().verify(question.gateway, signed_bytes(question), question.signature))
    begin({question, from}, tree, kCredit * 3 / 2);
}

bool QuestionRelay::add_branch(Open& open, std::span<const Stop> branch) const {
  const RadioPeer* peer = context_.peer(branch[0].device);
  if (peer == nullptr || std::ranges::count(open.branches, peer->device, &Branch::device) > 0 ||
      (peer->vehicle && context_.now - peer->heard > 4 * context_.air.beacon_period()))
    return false;
  const Question& question = open.question;
  Writer out;
  write_question(out, question);
  write_tree(out, branch);
  const std::size_t asked =
      question.vehicles.size() + static_cast<std::size_t>(std::ranges::count(branch, true, &Stop::asked));
  open.branches.push_back({peer->device, out.take(),
                           2 * std::min(asked, question.asked) * usual_answer_bytes(question.in_detail)});
  return true;
}

bool QuestionRelay::begin(Open open, std::span<const Stop> tree, Nanos credit) {
  const Question& question = open.question;
  Account& account = accounts_[question.gateway];
  if (account.paid_at - context_.now > credit) return false;
  account.paid_at =
      std::max(account.paid_at, context_.now) + question.cost(context_.roster().rules().ratings);
  open.until = context_.now + kOpenFor;
  // Where a branch's first device is out of reach, the next may not be.
  for (std::span<const Stop> rest = tree.subspan(1); !rest.empty();) {
    const std::span<const Stop> branch = rest.first(rest[0].below + 1);
    rest = rest.subspan(add_branch(open, branch) ? branch.size() : 1);
  }
  for (const DeviceId vehicle : question.vehicles) {
    if (!context_.is_vehicle(context_.self())) add_branch(open, std::array{Stop{vehicle, true}});
  }
  // The question goes on first, or each hop would wait for a key agreement.
  if (tree[0].asked)
    open.answer_at = context_.now +
                     (open.branches.empty() ? 0 : 2 * context_.air.hop_time(open.branches[0].unsent.size()));
  if (account.open.size() == kMaxOpenOfOne) account.close_oldest();
  account.open.push_back(std::move(open));
  return true;
}

void QuestionRelay::on_answers(DeviceId from, ByteView body) {
  Reader in(body);
  const auto account = accounts_.find(read_device(in));
  const auto number = in.word<std::uint16_t>();
  if (account == accounts_.end()) return;
  std::size_t room = kMaxHeldBytes;
  for (const Open& open : account->second.open) room -= std::min(room, open.answers.size());
  for (Open& open : account->second.open) {
    const auto branch = std::ranges::find(open.branches, from, &Branch::device);
    if (static_cast<std::uint16_t>(open.question.number) != number || branch == open.branches.end()) continue;
    const Bytes answers = read_answers(in);
    const ByteView taken = first_answers(answers, room);
    if (taken.size() > branch->may_bring) return;
    branch->may_bring -= taken.size();
    open.answers.insert(open.answers.end(), taken.begin(), taken.end());
  }
}

void QuestionRelay::on_delivery(const Delivery& delivery) {
  for (auto& [gateway, account] : accounts_) {
    for (Open& open : account.open) open.token = open.token == delivery.token ? 0 : open.token;
  }
}

void QuestionRelay::answer(Open& open) {
  open.answer_at.clear();
  const Question& question = open.question;
  const std::optional<SharedKey> agreed = context_.agree(question.asker);
  if (!agreed) return;
  Writer out;
  out.sized(seal_checkup(own_(question.in_detail), question.nonce, *agreed, context_.scheme()));
  open.answers.insert(open.answers.end(), out.view().begin(), out.view().end());
}

bool QuestionRelay::send(Open& open) {
  bool sent_all = true;
  for (Branch& branch : open.branches) {
    if (branch.unsent.empty()) continue;
    if (context_.peer(branch.device) == nullptr ||
        context_.air.send({MessageKind::record, kPriority, branch.device, branch.unsent}))
      branch.unsent = Bytes();
    sent_all = sent_all && branch.unsent.empty();
  }
  if (open.take) {
    const Bytes all = std::exchange(open.answers, {});
    for (ByteView rest = all, some; !rest.empty(); rest = rest.subspan(some.size())) {
      some = first_answers(rest, kDatagramBytes);
      ensure(!some.empty(), "only whole answers are held");
      open.take(some);
    }
  }
  if (open.answers.empty() || open.token != 0) return sent_all;
  const ByteView going = first_answers(open.answers, context_.usual_bytes());
  if (!context_.air.send(
          {MessageKind::record, kPriority, open.from, encode_answers(open.question, going), last_token_ + 1}))
    return false;
  open.token = ++last_token_;
  open.answers = Bytes(open.answers.begin() + std::ssize(going), open.answers.end());
  return sent_all;
}

void QuestionRelay::run() {
  retry_at_.clear();
  std::erase_if(accounts_,
                [&](const auto& each) { return context_.now - each.second.paid_at > kAccountKept; });
  for (auto& [gateway, account] : accounts_) {
    while (!account.open.empty() && account.open.front().until <= context_.now) account.close_oldest();
    for (Open& open : account.open) {
      if (open.answer_at.due(context_.now)) answer(open);
      retry_at_.no_later_than(open.answer_at);
      if (!send(open)) retry_at_.no_later_than(context_.now + context_.air.beacon_period() / 16);
    }
  }
}

}  // namespace meshtime::net
