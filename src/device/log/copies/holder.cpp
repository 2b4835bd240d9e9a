#include "device/log/copies/holder.h"

#include <algorithm>

#include "device/record/testimony.h"

namespace meshtime {
namespace {

using Topic = net::Packet::Topic;

constexpr std::size_t kMaxRivals = 8;
constexpr std::size_t kRoomForAStatement = 64 + 12 * kMaxStatedRanges;

}  // namespace

std::optional<RequestReader::Opened> RequestReader::open(const net::Packet& packet, std::uint64_t base,
                                                         Uptime woke) {
  std::optional<Request> request = decode_request(packet.body);
  const DeviceId sender = packet.behind.empty() ? context_.self() : packet.behind.front();
  if (!request) return std::nullopt;
  const bool along = packet.heading.rule == net::Heading::Rule::along;
  const bool dated = must_be_fresh(*request, along && packet.behind.size() > 1);
  const bool recent = must_be_recent(*request);
  // Neither this epoch nor the last is ever the one that does not age.
  if (recent) base += static_cast<std::uint64_t>(woke.ns + context_.now.ns / kRecentEpoch) + 2;
  const bool proven =
      packet.behind.empty() ||
      seals_.is_proven(sender, packet, dated ? std::optional(base) : std::nullopt, request->wants_receipt) ||
      (recent && seals_.is_proven(sender, packet, base - 1, false));
  if (dated && !proven && !packet.later.empty()) {
    Writer out = start_reply(Reply::stale);
    out.word(seals_.epoch(base));
    forwarder_.send(packet.reply(Topic::answer, out.take()));
    return std::nullopt;
  }
  // What its sender said before is no longer true, even if it has yet to arrive.
  if (proven && request->owed_again) seals_.begin_epoch();
  if (!proven) {
    request->span.end = request->span.first;
    request->compared = {};
    request->acknowledgement.clear();
    request->clear_before = 0;
    request->everywhere = request->disk_dead = request->owed_again = false;
  }
  const bool continued = !request->entries.empty() && packet.heading.rule != net::Heading::Rule::away;
  if (continued && threads_.size() >= most_senders_ && !threads_.contains(sender)) threads_.clear();
  Thread fresh;
  Thread& thread = continued ? threads_[sender] : fresh;
  if (request->log) thread.turn_to(*request->log);
  const bool for_an_archive = proven && packet.heading.rule == net::Heading::Rule::inward;
  auto entries = request->log || thread.has_begun()
                     ? read_entries(request->entries, thread, context_,
                                    for_an_archive ? Checks::last_of_a_run : Checks::each)
                     : std::nullopt;
  if (!entries) {
    forwarder_.send(packet.reply(Topic::answer, start_reply(Reply::lacks).take()));
    return std::nullopt;
  }
  const Seq from = entries->empty() ? request->span.first : entries->front().parcel.seq;
  return Opened{std::move(*request), Challenge::of(sender, thread.log, packet.body, context_.scheme()),
                std::move(*entries), from,
                thread.chain.shared, proven ? sender : kUnproven};
}

void RequestReader::chain(Receipt& receipt, const Entry& entry) {
  Thread& thread = threads_[entry.log.device];
  // The key that signs a run must be live in the roster of each of its entries.
  const std::uint32_t version = context_.roster().version();
  if (thread.log != entry.log) return;
  if (thread.chain.roster_version != version || entry.terms.roster_version != version) thread.chain = {};
  receipt.before = thread.chain.latest;
  thread.chain.latest = chain_end(receipt);
  thread.chain.roster_version = entry.terms.roster_version;
}

int Holder::rivals() const {
  const Nanos span = 40 * context_.air.hop_time(100);
  return static_cast<int>(
      std::ranges::count_if(askers_, [&](const auto& asker) { return context_.now - asker.second < span; }));
}

void Holder::on_request(net::Packet packet, Uptime woke) {
  if (!store_.loaded() || packet.behind.empty() || context_.is_revoked(packet.behind.front()) ||
      in_hand_.size() >= kMaxInHand)
    return forwarder_.send(packet.reply(Topic::failure));
  auto opened = reader_.open(packet, context_.boot(), woke);
  if (!opened) return;
  // Far copies are among the unproven, as their sender cannot know who will take them.
  const bool proven = opened->payer != RequestReader::kUnproven;
  if (in_hand_.count(opened->payer) >= (proven ? kMaxInHandOfOne : kMaxInHand / 2))
    return forwarder_.send(packet.reply(Topic::failure));
  const auto task = std::make_shared<Task>(Task{std::move(*opened), std::move(packet)});
  Request& request = task->request;
  const DeviceId asker = task->challenge.asker;
  const LogId& log = task->challenge.log;
  const bool direct = task->packet.behind.size() == 1;
  drop_forged_receipts(task->entries, context_.roster());
  std::erase_if(task->entries, [&](const StoredEntry& entry) { return !may_hand_on(entry, asker); });
  // Only an issuer in reach gets a receipt.
  request.wants_receipt = request.wants_receipt && direct && log.device == asker &&
                          task->entries.size() == 1 && log.stream == Stream::stamps;
  if (request.wants_receipt) {
    std::erase_if(askers_, [&](const auto& old) { return old.first == asker; });
    if (askers_.size() == kMaxRivals) askers_.erase(askers_.begin());
    askers_.emplace_back(asker, context_.now);
  }
  if (request.shrunk && direct) events_.on_shrunk(asker);
  // Only those of the issuer's watch say how its disk is.
  if (direct && proven && (request.inventory || request.disk_dead))
    events_.on_disk_state(asker, request.disk_dead);
  task->busy = request.inventory && !store_.lists_all();
  in_hand_.insert(task->payer);
  if (log.device == asker && !context_.is_vehicle(asker))
    store_.relieve(log, request.clear_before, request.owed_again);
  if (request.owed_again) await_sync(task);
  for (const StoredEntry& entry : task->entries) keep_unless_held(task, entry);
  for (const StoredEntry& entry : task->entries) {
    if (direct && log.device == asker && context_.is_vehicle(asker))
      events_.on_handed_over({log, entry.parcel.seq}, request.lead);
  }
  const auto checkpoint = decode_checkpoint(request.checkpoint);
  if (checkpoint && checkpoint->log == log && checkpoint->size > store_.state(log).checkpoint &&
      store_.logs().contains(log) && verify_checkpoint(*checkpoint, context_.roster()))
    store_.keep(*checkpoint);
  free(task);
  task->thread.log = log;
  const bool is_its_vehicle = log.device == asker && context_.is_vehicle(asker);
  if (is_its_vehicle && !request.still_owed.empty()) events_.on_still_owed(log, request.still_owed);
  if (is_its_vehicle && !request.compared.empty()) {
    return events_.confirm({log, request.compared.first()}, [this, task](RangeSet spread) {
      task->just_proved = std::move(spread);
      release(task);
    });
  }
  if (!direct) request.span.end = std::min(request.span.end, request.span.first + 1);
  direct && !request.wants_proof ? supply(task) : prove(task);
}

void Holder::await_sync(const TaskPtr& task) {
  ++task->holds;
  context_.disk.write({}, DiskQueue::OnFailure::drop, [this, task](DiskResult&) { release(task); });
}

/// A replay must cost no space, and a fork must not replace the first entry.
void Holder::keep_unless_held(const TaskPtr& task, const StoredEntry& entry) {
  const std::pair place(entry.parcel.log, entry.parcel.seq);
  if (place.second >= store_.state(place.first).end) return keep(task, entry, false);
  if (net::contains(looking_up_, place)) {
    task->busy = true;
    return;
  }
  looking_up_.push_back(place);
  ++task->holds;
  store_.load(
      place.first, {place.second, place.second + 1}, Check::signature,
      [this, task, &entry, place](Seq, const std::optional<StoredEntry>& held) {
        std::erase(looking_up_, place);
        if (!context_.disk.read_failure().empty()) {
          task->busy = true;
          return release(task);
        }
        const bool same = held && held->parcel.hash == entry.parcel.hash;
        for (std::size_t i = 0; same && i < held->receipts.size(); ++i) {
          if (held->receipts[i].holder == context_.self() && held->receipts[i].later.empty())
            task->receipt = held->receipts[i];
        }
        task->stored_receipt = task->receipt.has_value();
        if (task->stored_receipt && task->request.wants_receipt && context_.is_vehicle(place.first.device)) {
          store_.entrust(place.first, {place.second, place.second + 1});
          events_.on_handed_over({place.first, place.second}, task->request.lead);
        }
        // Each witness of a lost issuer brings its own receipt, and a vehicle its other holder's.
        const DeviceId asker = task->challenge.asker;
        const bool is_from_its_vehicle = asker == place.first.device && context_.is_vehicle(asker) && same &&
                                         held->receipts.size() < kWantedReceipts;
        const auto is_new = [&](const Receipt& receipt) {
          return (receipt.holder == asker || is_from_its_vehicle) && !is_signed_for(*held, receipt.holder);
        };
        if (!same || (task->request.wants_receipt && !task->receipt) ||
            std::ranges::any_of(entry.receipts, is_new))
          keep(task, entry, held && !same);
        release(task);
      });
}

void Holder::keep(const TaskPtr& task, const StoredEntry& entry, bool fork) {
  const auto decline = [this, task] {
    task->no_room = true;
    task->disk_fails = !context_.disk.failure(context_.now).empty() && !context_.disk.is_full(context_.now);
    if (task->request.archived || task->disk_fails) return;
    ++declined_;
    declining_until_ = context_.now + kDeclineIsNews;
  };
  if (!context_.disk.failure(context_.now).empty() ||
      !store_.room().takes(entry, task->request.archived, !store_.logs().contains(entry.parcel.log)))
    return decline();
  std::vector<Receipt> receipts = entry.receipts;
  if (task->request.wants_receipt) task->receipt = receipts.emplace_back(sign_for(entry));
  ++task->holds;
  store_.put(entry, receipts, fork, [this, task, decline](DiskResult& result) {
    if (!result.error.empty()) decline();
    release(task);
  });
}

Receipt Holder::sign_for(const OpenedEntry& open) {
  const LogId& log = open.parcel.log;
  const auto answer_for = [&](Counter reading) {
    return context_.head_confirmed ? context_.time.answer_for({log.device, log.boot}, reading) : std::nullopt;
  };
  const Answer now = context_.time.answer(context_.time.counter());
  Receipt receipt = testify(open.entry, open.parcel.hash, context_.self(),
                            context_.head_confirmed ? now : withheld(now), answer_for);
  reader_.chain(receipt, open.entry);
  receipt.signature = context_.sign(signed_bytes(receipt));
  return receipt;
}

void Holder::free(const TaskPtr& task) {
  const auto collected = decode_acknowledgement(task->request.acknowledgement);
  if (!collected || collected->log != task->challenge.log || !store_.logs().contains(collected->log) ||
      collected->log.device == context_.self() || !verify_acknowledgement(*collected, context_.roster()))
    return;
  if (pruner_.free_copies(*collected, task->request.spared, [this, task] { release(task); })) ++task->holds;
}

void Holder::supply(const TaskPtr& task) {
  RangeSet::Range& span = task->request.span;
  if (span.first >= span.end || task->supplied.size() >= context_.usual_bytes()) return release(task);
  store_.load(task->thread.log, span, Check::signature,
              [this, task, &span](Seq seq, const std::optional<StoredEntry>& stored) {
                span.first = seq + 1;
                // The asker may have lost the newer rosters with its disk.
                if (stored && !task->supplied.add(*stored, Form::packed, task->thread, {}, context_.roster(),
                                                  net::kMaxBodyBytes - kRoomForAStatement))
                  return release(task);
                supply(task);
              });
}

void Holder::prove(const TaskPtr& task) {
  RangeSet::Range& span = task->request.span;
  if (span.first >= span.end) return release(task);
  store_.load(task->thread.log, span, Check::signature,
              [this, task, &span](Seq seq, const std::optional<StoredEntry>& stored) {
                span.first = seq + 1;
                const std::uint64_t nonce = task->request.nonce.value_or(0);
                if (stored)
                  task->proof = task->proof.value_or(0) + proof_of(*stored, nonce, context_.scheme());
                prove(task);
              });
}

LogHolding Holder::holding(const LogId& log) const {
  return {log, store_.is_dead() ? RangeSet() : store_.state(log).held()};
}

Statement Holder::inventory(const Place& from) const {
  Statement statement{.signer = context_.self(), .from = from};
  for (auto next = store_.logs().lower_bound(from.log);
       next != store_.logs().end() && next->first.device == from.log.device && !statement.until; ++next)
    statement.list(holding(next->first), next->first == from.log ? from.seq : 0);
  for (std::size_t i = 0; i < statement.logs.size(); ++i) {
    const LogState& state = store_.state(statement.logs[i].log);
    if (statement.logs[i].log.stream != Stream::stamps || state.erased.end() <= state.stored.end()) continue;
    statement.erased_ends.resize(statement.logs.size());
    statement.erased_ends[i] = state.erased.end();
  }
  return statement;
}

Statement Holder::state(const Task& task) const {
  const LogId& asked = task.challenge.log;
  Statement statement = task.request.inventory ? inventory({asked, task.from})
                                               : statement_of(context_.self(), holding(asked), task.from);
  statement.no_room = task.no_room || store_.is_dead();
  statement.disk_fails = task.disk_fails || store_.is_dead();
  statement.proof = task.proof;
  statement.made_room = pruner_.has_lately_made_room();
  if (context_.is_vehicle(asked.device) && asked.device == task.challenge.asker && task.entries.empty())
    statement.spread = task.just_proved ? *task.just_proved : events_.spread(asked);
  if (task.request.lacking)
    statement.known_for = events_.known_for(task.challenge.asker, task.request.is_new);
  if (task.packet.heading.rule == net::Heading::Rule::away) {
    statement.way.assign(task.packet.behind.begin() + 1, task.packet.behind.end());
    statement.way.push_back(context_.self());
    statement.short_by = task.packet.heading.onward;
    if (const auto but_for = net::read_ask_for_lists(task.packet.later))
      statement.later = events_.neighbour_lists(*but_for);
  }
  return statement;
}

void Holder::release(const TaskPtr& task) {
  if (--task->holds > 0) return;
  in_hand_.erase(in_hand_.find(task->payer));
  if (task->busy) return forwarder_.send(task->packet.reply(Topic::failure));
  const std::optional<Receipt> receipt =
      task->request.wants_receipt && !task->no_room ? task->receipt : std::nullopt;
  const bool supplies = task->supplied.size() > 0;
  Writer out = start_reply(receipt ? Reply::receipt : supplies ? Reply::supply : Reply::statements);
  if (receipt) write_short_receipt(out, *receipt, task->entries.at(0).entry, task->chain_end);
  // An old receipt dates the entry better than a new one would, but a retired key cannot speak for the
  // present.
  if (!receipt || (task->stored_receipt && !is_by_a_live_key(*receipt, context_.roster())))
    write_statement(out, state(*task), task->challenge, context_.macs, context_);
  out.raw(task->supplied.bytes());
  net::Packet answer = task->packet.reply(Topic::answer, out.take());
  // A vehicle sends nothing far, so no relay would tell it.
  if (receipt && context_.is_vehicle(task->challenge.asker)) answer.crowded = forwarder_.is_jammed();
  if (supplies) answer.priority = task->packet.priority;
  forwarder_.send(std::move(answer));
}

}  // namespace meshtime
