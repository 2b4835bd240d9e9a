#include "device/log/exchange/replicator.h"

#include <algorithm>

namespace meshtime {
namespace {

using Rule = net::Heading::Rule;

constexpr std::size_t kMaxEntries = 32;
constexpr std::size_t kStampsWorthReceipts = 6;
/// About what one takes on the air.
constexpr std::size_t kReceiptBytes = 90;

}  // namespace

const Statement* Replicator::Outcome::by(DeviceId signer) const {
  const auto found = std::ranges::find(statements, signer, &Statement::signer);
  return found == statements.end() ? nullptr : &*found;
}

Replicator::Ticket Replicator::start(Job job, Done done, const OpenedEntry* entry) {
  const Ticket ticket = ++last_ticket_;
  Exchange& exchange = open_[ticket] = {std::move(job), std::move(done)};
  exchange.entries = std::move(exchange.job.given);
  if (entry != nullptr) exchange.entries.push_back({*entry});
  exchange.places = exchange.job.owed;
  if (open_.size() > kMaxOpen) {
    exchange.until = context_.now;
  } else {
    gather(ticket);
  }
  return ticket;
}

void Replicator::gather(Ticket ticket) {
  Exchange& exchange = open_.at(ticket);
  Job& job = exchange.job;
  if (job.owed.empty() || exchange.bytes >= context_.usual_bytes() || exchange.entries.size() == kMaxEntries)
    return transmit(exchange);
  const RangeSet::Range place{job.owed.first(), job.owed.first() + 1};
  job.owed.remove(place);
  const bool upload = job.heading.rule == Rule::inward;
  // No archive's answer would show that it lacks better receipts than those it has.
  const bool bettered = upload && store_.state(job.log).bettered.contains(place.first);
  const Load load = bettered && job.load == Load::bare ? Load::whole : job.load;
  if (upload) store_.note_sending(job.log, place.first);
  // The receiver checks the signatures.
  store_.load(job.log, place, Check::none, [this, ticket, load](Seq, std::optional<StoredEntry> stored) {
    const auto found = open_.find(ticket);
    if (found == open_.end()) return;
    if (!stored) found->second.bytes += context_.usual_bytes() / kMaxEntries;
    if (stored) take(found->second, std::move(*stored), load);
    gather(ticket);
  });
}

void Replicator::take(Exchange& exchange, StoredEntry stored, Load load) {
  std::vector<Receipt>& receipts = stored.receipts;
  const bool bare =
      load == Load::bare && stored.entry.stamps.size() < kStampsWorthReceipts && !receipts.empty();
  // Far copies that fill the room of the receipts are lost more often.
  const bool saves_room = bare && exchange.job.heading.rule == Rule::inward;
  exchange.bytes += (load == Load::receipts ? sizeof(Digest) : stored.parcel.packed.bytes->size()) +
                    (saves_room ? 0 : kReceiptBytes * receipts.size());
  if (bare) exchange.bare.add({stored.parcel.seq, stored.parcel.seq + 1});
  receipts.resize(bare ? 0 : std::min(receipts.size(), kMaxReceiptsSent));
  exchange.entries.push_back(std::move(stored));
}

std::optional<Replicator::Partner> Replicator::partner_of(const net::Heading& heading) {
  if (heading.rule == Rule::away) return std::nullopt;
  return Partner{heading.rule, heading.rule == Rule::inward ? heading.gateway : heading.ahead.back()};
}

Bytes Replicator::encode_receipts(Exchange& exchange) {
  Request request{.log = exchange.job.log, .nonce = context_.random.next()};
  ArchiveTally tally;
  for (const StoredEntry& entry : exchange.entries) {
    tally.add_entry(entry.parcel.seq);
    for (const Receipt& receipt : entry.receipts) tally.add_receipt(request.receipts.emplace_back(receipt));
  }
  const LogHolding if_taken = tally.holding(exchange.job.log);
  exchange.places = if_taken.held;
  exchange.bare = if_taken.held - if_taken.thin;
  if (!exchange.places.empty()) request.span = {exchange.places.first(), exchange.places.first()};
  return encode_request(request);
}

Bytes Replicator::encode(Exchange& exchange, Thread& thread) {
  const Job& job = exchange.job;
  const Rule rule = job.heading.rule;
  Request request = job.request;
  exchange.places = {};
  if (job.load == Load::receipts) return encode_receipts(exchange);
  if (exchange.entries.empty() && !request.nonce) request.nonce = context_.random.next();
  if (request.nonce || !thread.last || thread.log != job.log) request.log = job.log;
  if (!request.nonce) thread.turn_to(job.log);
  const auto known = [&](const Blob& blob) {
    return context_.time.is_common(*blob.bytes) &&
           (rule == Rule::along || context_.is_widely_known(blob, rule == Rule::inward));
  };
  const std::size_t room = net::kMaxBodyBytes - encode_request(request).size();
  Writer out;
  for (const StoredEntry& entry : exchange.entries) {
    const std::size_t before = out.view().size();
    write_entry(out, entry, exchange.form, thread, known, context_.roster());
    if (out.view().size() > room) {
      if (before == 0) store_.note_oversize(job.log, entry.parcel.seq);
      thread = {};
      break;
    }
    request.entries.insert(request.entries.end(), out.view().begin() + static_cast<std::ptrdiff_t>(before),
                           out.view().end());
    exchange.places.add({entry.parcel.seq, entry.parcel.seq + 1});
  }
  return encode_request(request);
}

void Replicator::transmit(Exchange& exchange) {
  const Job& job = exchange.job;
  const std::optional<Partner> partner = partner_of(job.heading);
  if (partner && threads_.size() >= kMaxThreads && !threads_.contains(*partner)) threads_.clear();
  Thread fresh;
  Thread& thread =
      partner && !exchange.entries.empty() && job.load != Load::receipts ? threads_[*partner] : fresh;
  // Over many hops, one that is still out may well be lost or overtaken.
  const bool unsure = job.heading.rule == Rule::inward && std::ranges::any_of(open_, [&](const auto& other) {
                        return other.second.serial && !other.second.entries.empty() &&
                               other.second.job.load != Load::receipts &&
                               partner_of(other.second.job.heading) == partner;
                      });
  if (exchange.form != Form::lean || unsure) thread = {};
  Bytes body = encode(exchange, thread);
  const auto in_use = [&](const auto& other) { return other.second.serial == last_serial_; };
  for (++last_serial_; std::ranges::any_of(open_, in_use);) ++last_serial_;
  exchange.serial = last_serial_;
  exchange.challenge = Challenge::of(context_.self(), job.log, body, context_.scheme());
  exchange.sent_at = context_.now;
  exchange.until = context_.now + job.patience;
  forwarder_.send(
      {.priority = job.priority, .heading = job.heading, .serial = last_serial_, .body = std::move(body)});
}

void Replicator::cancel(Ticket ticket) {
  const auto found = open_.find(ticket);
  if (found == open_.end()) return;
  const Exchange& exchange = found->second;
  if (exchange.serial) forwarder_.cancel(*exchange.serial);
  if (const auto partner = partner_of(exchange.job.heading); partner && !exchange.entries.empty())
    threads_.erase(*partner);
  open_.erase(found);
}

void Replicator::finish(Ticket ticket, Outcome outcome) {
  Exchange& exchange = open_.at(ticket);
  const Done done = std::move(exchange.done);
  outcome.sent = exchange.places;
  // Receipts that came meanwhile have yet to go.
  if (exchange.job.heading.rule == Rule::inward)
    outcome.sent = outcome.sent - store_.state(exchange.job.log).rewitnessed;
  outcome.bare = exchange.bare;
  outcome.round_trip = context_.now - exchange.sent_at;
  if (outcome.end == Outcome::End::answered) exchange.entries.clear();
  cancel(ticket);
  done(outcome);
}

bool Replicator::read_answer(const Exchange& exchange, Reader in, Outcome& outcome) {
  const auto kind = static_cast<Reply>(in.byte());
  const net::Heading& heading = exchange.job.heading;
  if (kind == Reply::receipt) {
    if (!exchange.job.request.wants_receipt) return false;
    const Receipt receipt = read_short_receipt(in, exchange.entries.at(0).parcel);
    outcome.receipt = receipt;
    if (!in.ok() || receipt.holder != heading.ahead.back()) return false;
    if (in.done()) return is_by_a_live_key(receipt, context_.roster());
    const std::optional<Statement> said = read_statement(in, exchange.challenge, context_);
    return said && said->signer == receipt.holder && said->logs.size() == 1 &&
           said->logs[0].held.contains(receipt.seq) && verify_receipt(receipt, context_.roster());
  }
  for (std::size_t count = 0; !in.rest().empty() && count < (kind == Reply::supply ? 1 : kMaxStatements);
       ++count) {
    auto statement = read_statement(in, exchange.challenge, context_);
    const auto is_collector = [&] {
      return context_.roster().entry(statement->signer).value_or(RosterEntry{}).collector;
    };
    if (statement && (outcome.by(statement->signer) == nullptr || is_collector()))
      outcome.statements.push_back(std::move(*statement));
  }
  const std::optional<Partner> partner = partner_of(heading);
  if (partner ? outcome.by(partner->second) == nullptr : outcome.statements.empty()) return false;
  if (kind != Reply::supply) return true;
  Thread thread{exchange.job.log};
  outcome.supplied = read_entries(in.rest(), thread, context_).value_or(std::vector<StoredEntry>());
  for (StoredEntry& entry : outcome.supplied)
    std::erase_if(entry.receipts,
                  [&](const Receipt& receipt) { return !verify_receipt(receipt, context_.roster()); });
  return true;
}

void Replicator::on_reply(const net::Packet& packet) {
  const auto found =
      std::ranges::find_if(open_, [&](const auto& one) { return one.second.serial == packet.serial; });
  if (found == open_.end()) return;
  auto& [ticket, exchange] = *found;
  const bool lacks = packet.body == Bytes{static_cast<std::uint8_t>(Reply::lacks)};
  if (lacks && exchange.form != Form::packed) {
    exchange.form = exchange.form == Form::lean ? Form::whole : Form::packed;
    exchange.serial.reset();
    return transmit(exchange);
  }
  // If it can make nothing of them, the cause may be damage here.
  for (std::size_t i = 0; lacks && i < exchange.entries.size(); ++i) {
    const Seq seq = exchange.entries[i].parcel.seq;
    store_.load(exchange.job.log, {seq, seq + 1}, Check::signature,
                [](Seq, const std::optional<StoredEntry>&) {});
  }
  if (lacks || packet.topic == net::Packet::Topic::failure) {
    if (exchange.job.heading.rule == Rule::along) return finish(ticket, {Outcome::End::refused});
    // Anybody on the way can forge these, so a true answer from far away still has time to come.
    return exchange.until.no_later_than(exchange.sent_at + exchange.job.patience / 4);
  }
  Outcome outcome{.end = Outcome::End::answered, .crowded = packet.crowded};
  if (read_answer(exchange, Reader(packet.body), outcome)) finish(ticket, std::move(outcome));
}

bool Replicator::is_held_up(Ticket ticket) const {
  const std::optional<std::uint8_t>& serial = open_.at(ticket).serial;
  return serial && forwarder_.holds(*serial);
}

RangeSet Replicator::in_flight(const LogId& log, Rule rule) const {
  RangeSet places;
  for (const auto& [ticket, exchange] : open_) {
    if (exchange.job.log == log && exchange.job.heading.rule == rule) places = places | exchange.places;
  }
  return places;
}

void Replicator::run() {
  const auto overdue = [&](const auto& one) { return one.second.until.due(context_.now); };
  for (auto late = std::ranges::find_if(open_, overdue); late != open_.end();
       late = std::ranges::find_if(open_, overdue))
    finish(late->first, {});
}

Deadline Replicator::next_timer() const {
  Deadline next;
  for (const auto& [ticket, exchange] : open_) next.no_later_than(exchange.until);
  return next;
}

}  // namespace meshtime
