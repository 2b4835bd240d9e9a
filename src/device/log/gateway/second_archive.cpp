#include "device/log/gateway/second_archive.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kPatience = 2 * kSecond;  // It doubles with each try.
constexpr int kMostTries = 5;
constexpr Nanos kArchivePatience = 120 * kSecond;
/// A partner that was only slow has caught up by then.
constexpr Nanos kSuspectsGather = 10 * kSecond;
constexpr Nanos kLongSending = 10 * kSecond;

}  // namespace

Bytes partner_request(const Challenge& challenge, Seq from, const RangeSet& compared,
                      const ArchiveBatch& batch) {
  Writer out;
  out.varint(batch.token);
  out.varint(challenge.asker);
  write_log_id(out, challenge.log);
  out.word(challenge.digest);
  out.varint(from);
  compared.write(out);
  out.varint(batch.recheck.first);
  out.varint(batch.recheck.end - batch.recheck.first);
  for (const Row& row : batch.rows) {
    out.sized(row.key);
    out.sized(row.value);
  }
  return out.take();
}

void SecondArchive::watch_peers() {
  if (!peers_.able().empty()) radio_from_ = context_.now + kGrace;
  by_radio_ = context_.now >= radio_from_;
  const std::vector<DeviceId> able = by_radio_ ? radio_.able() : peers_.able();
  const auto edition =
      static_cast<std::uint16_t>(peers_.joint_edition() + (by_radio_ ? radio_.joint_edition() : 0));
  for (const DeviceId peer : edition_ ? able_ : peers_.all()) excused_[peer] = context_.now + kGrace;
  std::erase_if(excused_, [&](const auto& each) {
    return context_.now >= each.second || net::contains(able, each.first) || !context_.is_gateway(each.first);
  });
  if (able != able_ || edition_ != edition) {
    pass_at_ = context_.now;
    mute_.clear();
  }
  able_ = able;
  edition_ = edition;
}

void SecondArchive::run() {
  if (context_.now < look_at_) return;
  look_at_ = context_.now + kSecond;
  watch_peers();
  if (step_ == Step::none) return go_on();
  if (context_.now < overdue_at_) return;
  if (step_ == Step::listing || step_ == Step::fetching) return on_archived(std::nullopt);
  if (tries_ < kMostTries) return repeat_request();
  for (const DeviceId peer : std::exchange(awaited_, {})) {
    pass_over(peer);
    mute_.insert(peer);
  }
  failed_ = true;
  on_all_answers();
}

void SecondArchive::suspect(DeviceId issuer) {
  if (suspects_.empty()) suspects_at_ = context_.now + kSuspectsGather;
  suspects_.insert(issuer);
}

void SecondArchive::go_on() {
  step_ = Step::none;
  if (!peers_.archiving || !excused_.empty() || able_.empty()) return;
  // A pass is finished first, so that a gateway that keeps restarting cannot keep it from its end.
  if (!passing_) {
    const bool is_whole = context_.now >= pass_at_;
    if (!is_whole && (suspects_.empty() || context_.now < suspects_at_)) return;
    only_ = std::exchange(suspects_, {});
    if (is_whole) {
      only_.clear();
      pass_at_ = context_.now + kAgainAnyway;
    }
    passing_ = true;
    failed_ = unsent_ = false;
    mute_.clear();
    here_ = {};
  }
  std::vector<DeviceId> others = able_;
  std::erase_if(others, [&](DeviceId peer) { return mute_.contains(peer); });
  if (others.empty()) return end_pass();
  if (!owed_.empty()) return ask_archive(Step::fetching, {.log = here_.log, .fetch = owed_.run_from(0)});
  if (const auto next = only_.lower_bound(here_.log.device); !only_.empty()) {
    if (next == only_.end()) return end_pass();
    if (*next != here_.log.device) here_ = {.log = {*next}};
  }
  here_.held = here_.held - here_.retired;
  if (here_.held.empty()) return ask_archive(Step::listing, {.log = here_.log, .next = true});
  covered_ = here_.held;
  // One is asked in any case, so that there is an answer to go on from.
  const DeviceId partner = peers_.partner().value_or(others.front());
  const DeviceId last_resort = net::contains(others, partner) ? partner : others.front();
  std::erase_if(others, [&](DeviceId peer) {
    return !by_radio_ && peer != last_resort && !peers_.may_hold(peer, here_.log.device);
  });
  ask_peers(Step::asking, others, {});
}

bool SecondArchive::is_behind() const {
  return !able_.empty() && (left_some_ || (context_.now - sent_at_ <= kLongSending &&
                                           sent_at_ - sending_since_ > kLongSending));
}

void SecondArchive::end_pass() {
  passing_ = false;
  left_some_ = !std::exchange(owed_, {}).empty() || unsent_ || (left_some_ && !only_.empty());
  if (failed_ || left_some_) pass_at_ = std::min(pass_at_, context_.now + kAgainAfterFailure);
}

void SecondArchive::ask_archive(Step step, ArchiveBatch batch) {
  step_ = step;
  token_ = batch.token = ++last_token_;
  overdue_at_ = context_.now + kArchivePatience;
  output_.push_back(std::move(batch));
}

void SecondArchive::on_archived(const std::optional<LogHolding>& holding) {
  if (step_ != Step::listing && step_ != Step::fetching) return;
  if (!holding) {
    failed_ = true;
    unsent_ = unsent_ || !std::exchange(owed_, {}).empty();
    here_ = {.log = {here_.log.device + 1}};
  } else if (step_ == Step::listing) {
    if (holding->log <= here_.log) {
      step_ = Step::none;
      return end_pass();
    }
    here_ = *holding;
  } else {
    covered_ = by_radio_ ? radio_.first_batch(*holding) : holding->held;
    // What lies before the last that it gives can never be sent.
    owed_.remove({0, covered_.empty() ? owed_.run_from(0).end : covered_.end()});
    if (context_.now - std::exchange(sent_at_, context_.now) > kLongSending) sending_since_ = context_.now;
    if (const auto partner = by_radio_ ? radio_.partner() : peers_.partner(); partner && !covered_.empty())
      return ask_peers(Step::sending, {*partner}, holding->rows);
    unsent_ = unsent_ || !covered_.empty();
  }
  go_on();
}

void SecondArchive::ask_peers(Step step, const std::vector<DeviceId>& peers, std::vector<Row> rows) {
  step_ = step;
  token_ = ++last_token_;
  challenge_ = {context_.self(), here_.log, context_.random.next()};
  radio_request_ = by_radio_ ? std::optional(radio_.request(here_.log, covered_, rows)) : std::nullopt;
  request_ = partner_request(challenge_, covered_.first(), {}, {token_, here_.log, std::move(rows)});
  awaited_ = peers;
  held_ = matched_ = {};
  tries_ = 0;
  repeat_request();
}

void SecondArchive::repeat_request() {
  overdue_at_ = context_.now + (kPatience << tries_);
  for (const DeviceId peer : awaited_) {
    if (!radio_request_) {
      peers_.send(peer, net::CablePeers::Topic::request, request_);
      continue;
    }
    const auto on_answer = [this, peer, token = token_](const Statement& said) {
      if (awaits(token)) on_statement(peer, said);
    };
    overdue_at_ = std::max(overdue_at_, context_.now + radio_.send(*radio_request_, peer, tries_, on_answer));
  }
  ++tries_;
}

void SecondArchive::pass_over(DeviceId peer) {
  radio_request_ ? radio_.pass_over(peer) : peers_.pass_over(peer);
}

void SecondArchive::on_partner_answer(DeviceId from, Reader in) {
  on_statement(from, read_statement(in, challenge_, context_));
}

void SecondArchive::on_statement(DeviceId from, const std::optional<Statement>& said) {
  if (std::erase(awaited_, from) == 0) return;
  if (said && said->signer == from && said->logs.size() == 1 && said->logs[0].log == here_.log) {
    const LogHolding& there = said->logs[0];
    if (const RangeSet part = covered_ & said->covers(here_.log); step_ == Step::asking && !part.empty())
      covered_ = part;
    held_ = held_ | there.held;
    matched_ = matched_ | (there.held - there.thin.worse_than(here_.thin));
  }
  if (step_ == Step::sending && !(covered_ - held_).empty()) pass_over(from);
  if (awaited_.empty()) on_all_answers();
}

void SecondArchive::on_all_answers() {
  if (step_ == Step::asking) {
    here_.held = here_.held - covered_;
    owed_ = covered_ - matched_;
  } else if (!(covered_ - held_).empty()) {
    unsent_ = true;
    // One that takes none of a log is not offered the rest.
    if ((covered_ & held_).empty()) owed_ = {};
  }
  go_on();
}

}  // namespace meshtime
