#include "device/log/second_archive.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kPatience = 2 * kSecond;  // It doubles with each try.
constexpr int kMostTries = 5;
constexpr Nanos kArchivePatience = 120 * kSecond;
constexpr Nanos kLongSending = 10 * kSecond;

}  // namespace

Bytes partner_request(const Challenge& challenge, Seq from, const ArchiveBatch& batch) {
  Writer out;
  out.varint(batch.token);
  out.varint(challenge.asker);
  write_log_id(out, challenge.log);
  out.word(challenge.digest);
  out.varint(from);
  out.varint(batch.recheck.first);
  out.varint(batch.recheck.end - batch.recheck.first);
  for (const Row& row : batch.rows) {
    out.sized(row.key);
    out.sized(row.value);
  }
  return out.take();
}

void SecondArchive::watch_peers() {
  const std::vector<DeviceId> able = peers_.able();
  for (const DeviceId peer : edition_ ? able_ : peers_.all()) excused_[peer] = context_.now + kGrace;
  std::erase_if(excused_, [&](const auto& each) {
    return context_.now >= each.second || net::contains(able, each.first) || !context_.is_gateway(each.first);
  });
  if (able != able_ || edition_ != peers_.joint_edition()) {
    pass_at_ = context_.now;
    mute_.clear();
  }
  able_ = able;
  edition_ = peers_.joint_edition();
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
    peers_.pass_over(peer);
    mute_.insert(peer);
  }
  failed_ = true;
  on_all_answers();
}

void SecondArchive::go_on() {
  step_ = Step::none;
  if (!peers_.archiving || !excused_.empty() || able_.empty()) return;
  // A pass is finished first, so that a gateway that keeps restarting cannot keep it from its end.
  if (!passing_) {
    if (context_.now < pass_at_) return;
    pass_at_ = context_.now + kAgainAnyway;
    passing_ = true;
    failed_ = unsent_ = false;
    mute_.clear();
    here_ = {};
  }
  std::vector<DeviceId> others = able_;
  std::erase_if(others, [&](DeviceId peer) { return mute_.contains(peer); });
  if (others.empty()) return end_pass();
  if (!owed_.empty()) return ask_archive(Step::fetching, {.log = here_.log, .fetch = owed_.run_from(0)});
  if (here_.held.empty()) return ask_archive(Step::listing, {.log = here_.log, .next = true});
  covered_ = here_.held;
  ask_peers(Step::asking, others, {});
}

bool SecondArchive::is_behind() const {
  return !able_.empty() && (left_some_ || (context_.now - sent_at_ <= kLongSending &&
                                           sent_at_ - sending_since_ > kLongSending));
}

void SecondArchive::end_pass() {
  passing_ = false;
  left_some_ = unsent_ || !std::exchange(owed_, {}).empty();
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
    // What lies before the last that it gives can never be sent.
    owed_.remove({0, holding->held.empty() ? owed_.run_from(0).end : holding->held.end()});
    covered_ = holding->held;
    if (context_.now - std::exchange(sent_at_, context_.now) > kLongSending) sending_since_ = context_.now;
    if (const auto partner = peers_.partner(); partner && !covered_.empty())
      return ask_peers(Step::sending, {*partner}, holding->rows);
    unsent_ = unsent_ || !covered_.empty();
  }
  go_on();
}

void SecondArchive::ask_peers(Step step, const std::vector<DeviceId>& peers, std::vector<Row> rows) {
  step_ = step;
  token_ = ++last_token_;
  challenge_ = {context_.self(), here_.log, context_.random.next()};
  request_ = partner_request(challenge_, covered_.first(), {token_, here_.log, std::move(rows)});
  awaited_ = peers;
  held_ = witnessed_ = {};
  tries_ = 0;
  repeat_request();
}

void SecondArchive::repeat_request() {
  overdue_at_ = context_.now + (kPatience << tries_++);
  for (const DeviceId peer : awaited_) peers_.send(peer, net::CablePeers::Topic::request, request_);
}

void SecondArchive::on_partner_answer(DeviceId from, Reader in) {
  if (std::erase(awaited_, from) == 0) return;
  const std::optional<Statement> said = read_statement(in, challenge_, context_);
  if (said && said->signer == from && said->logs.size() == 1 && said->logs[0].log == here_.log) {
    const LogHolding& there = said->logs[0];
    if (const RangeSet part = covered_ & said->covers(here_.log); step_ == Step::asking && !part.empty())
      covered_ = part;
    held_ = held_ | there.held;
    witnessed_ = witnessed_ | (there.held - there.thin);
  }
  if (step_ == Step::sending && !(covered_ - held_).empty()) peers_.pass_over(from);
  if (awaited_.empty()) on_all_answers();
}

void SecondArchive::on_all_answers() {
  if (step_ == Step::asking) {
    here_.held = here_.held - covered_;
    owed_ = (covered_ - held_) | (covered_ - here_.thin - witnessed_);
  } else if (!(covered_ - held_).empty()) {
    unsent_ = true;
    // One that takes none of a log is not offered the rest.
    if ((covered_ & held_).empty()) owed_ = {};
  }
  go_on();
}

}  // namespace meshtime
