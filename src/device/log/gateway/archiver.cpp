#include "device/log/gateway/archiver.h"

#include <algorithm>

#include "device/record/record.h"

namespace meshtime {
namespace {

using Topic = net::Packet::Topic;
using CableTopic = net::CablePeers::Topic;

/// What one partner may add to an answer.
constexpr std::size_t kMaxPartnerBytes = 1500;
/// Entries may name evidence that came before, so their rows can be far larger than their message. Past this,
/// the rest must be sent again.
constexpr std::size_t kMaxEvidenceBytes = 8 * kMaxMessageBytes;

/// A thief can sign anything with a key that has ended, so only a proven sender may bring what one has
/// signed.
void drop_ended_keys(RequestReader::Opened& opened, const Context& context) {
  const Roster& roster = context.roster();
  const auto has_ended_keys = [&](DeviceId device) {
    return device >= roster.size() || context.live_keys(device).size() < roster.keys(device).size();
  };
  if (const DeviceId issuer = opened.challenge.log.device; has_ended_keys(issuer)) {
    opened.request.checkpoint.clear();
    std::erase_if(opened.entries, [&](const StoredEntry& one) {
      return !roster.verify(issuer, signed_bytes(issuer, one.payload), one.entry.signature);
    });
  }
  for (StoredEntry& entry : opened.entries) {
    std::erase_if(entry.receipts, [&](const Receipt& one) {
      return has_ended_keys(one.holder) && !is_by_a_live_key(one, roster);
    });
  }
}

std::vector<Row> rows_of(const RequestReader::Opened& opened) {
  std::vector<Row> rows;
  const auto checkpoint = decode_checkpoint(opened.request.checkpoint);
  if (checkpoint && checkpoint->log == opened.challenge.log)
    rows.push_back({log_key(Table::checkpoints, checkpoint->log), opened.request.checkpoint});
  std::size_t evidence = 0;
  for (const StoredEntry& stored : opened.entries) {
    if (evidence > kMaxEvidenceBytes) break;
    const PackedEntry& entry = stored.parcel;
    rows.push_back({entry_key(entry.log, entry.seq), *entry.packed.bytes});
    for (const Blob& blob : entry.blobs) {
      Bytes key = blob_key(entry.log, entry.seq, blob.tag);
      if (std::ranges::count(rows, key, &Row::key) > 0) continue;
      evidence += blob.bytes->size();
      rows.push_back({std::move(key), *blob.bytes});
    }
    for (const Receipt& receipt : stored.receipts)
      rows.push_back({receipt_key(receipt), encode_receipt(receipt)});
  }
  return rows;
}

}  // namespace

bool Archiver::is_collector() const {
  const auto entry = collector_ ? context_.roster().entry(collector_->first) : std::nullopt;
  return entry && entry->collector && !entry->revoked &&
         net::contains(context_.live_keys(collector_->first), collector_key_);
}

bool Archiver::has_place_for(DeviceId payer, bool is_alarm) const {
  const std::size_t share = is_alarm ? 2 : 1;
  return pending_.size() < share * kMaxPending && askers_.count(payer) < share * kMaxPendingOfOne;
}

bool Archiver::may_be_counted_on(DeviceId peer, DeviceId issuer) const {
  return peers_.has_held(peer, issuer) || peers_.is_next_in_line(peer);
}

void Archiver::on_request(net::Packet packet) {
  // The holders of a revoked device's earlier records may still send those.
  const DeviceId sender = packet.behind.empty() ? context_.self() : packet.behind.front();
  packet.crowded = packet.crowded && peers_.archiving;
  if (!has_place_for(sender, true) || context_.is_revoked(sender))
    return forwarder_.send(packet.reply(Topic::failure));
  auto opened = reader_.open(packet, peers_.joint_edition());
  if (!opened || opened->challenge.log.device >= context_.roster().size()) return;
  if (opened->payer == RequestReader::kUnproven) drop_ended_keys(*opened, context_);
  const auto alarm =
      std::ranges::find_if(opened->entries, [](const StoredEntry& one) { return one.entry.is_urgent(); });
  const bool is_alarm = alarm != opened->entries.end();
  // The control room must see an alarm even if no archive can keep it. Nobody waits for that batch.
  if (is_alarm && !peers_.archiving) {
    output_.push_back({SecondArchive::kUnasked, opened->challenge.log, rows_of(*opened)});
    Writer out = start_reply(Reply::statements);
    write_statement(out, {.signer = context_.self(), .no_room = true}, opened->challenge, context_.macs,
                    context_);
    return forwarder_.send(packet.reply(Topic::answer, out.take()));
  }
  if (!peers_.archiving || !has_place_for(opened->payer, is_alarm))
    return forwarder_.send(packet.reply(Topic::failure));
  for (const StoredEntry& entry : opened->entries) {
    for (const Blob& blob : std::span(entry.parcel.blobs).subspan(entry.parcel.blobs.empty() ? 0 : 1)) {
      if (context_.time.is_common(*blob.bytes)) context_.remember_common(blob);
    }
  }
  const Challenge& challenge = opened->challenge;
  packet.body = {};
  Pending& pending = pending_[++last_token_] = {challenge, std::move(packet), std::nullopt, opened->from};
  askers_.insert(pending.payer = opened->payer);
  const ArchiveBatch& batch =
      output_.emplace_back(ArchiveBatch{last_token_, challenge.log, rows_of(*opened), opened->request.span});
  pending.compared = opened->request.compared;
  if (is_alarm) {
    pending.alarm = alarm->entry.seq;
    probe_at_ = alarm_at_ = context_.now;
  }
  // The answer to any later request may be the first to say that the alarm is archived.
  pending.alarm_at = alarm_at_;
  pending.has_rows = !batch.rows.empty();
  if (opened->request.everywhere && batch.rows.empty()) {
    pending.awaited = peers_.in_touch();
    std::erase_if(pending.awaited, [&](DeviceId peer) {
      return !peers_.may_hold(peer, challenge.log.device) && !may_be_counted_on(peer, challenge.log.device);
    });
  } else if (const std::optional<DeviceId> partner = peers_.partner(); partner) {
    pending.awaited = {*partner};
  }
  if (pending.awaited.empty()) return;
  pending.awaited_until = context_.now + kPartnerPatience;
  const Bytes request = partner_request(challenge, pending.from, pending.compared, batch);
  for (const DeviceId partner : pending.awaited) peers_.send(partner, CableTopic::request, request);
}

void Archiver::on_partner_request(DeviceId from, ByteView body) {
  Reader in(body);
  const std::uint64_t token = in.varint();
  const Challenge challenge{net::read_device(in), read_log_id(in), in.word<std::uint64_t>()};
  ArchiveBatch batch{++last_token_, challenge.log};
  const Seq stated_from = in.varint(kMaxSeq);
  const RangeSet compared = RangeSet::read(in);
  batch.recheck.first = in.varint(kMaxSeq);
  batch.recheck.end = batch.recheck.first + in.varint(kMaxSpan);
  while (!in.rest().empty()) {
    const ByteView key = in.sized();
    const ByteView value = in.sized();
    if (issuer_of(key) != challenge.log.device) in.fail();
    batch.rows.push_back({{key.begin(), key.end()}, {value.begin(), value.end()}});
  }
  if (!in.ok() || challenge.log.device >= context_.roster().size() || !has_place_for(challenge.asker)) return;
  pending_[last_token_] = {.challenge = challenge, .partner = std::pair(from, token), .from = stated_from};
  pending_[last_token_].compared = compared;
  for (const Row& row : batch.rows) {
    if (const auto place = parse_place(row.key); place && place->kind == RowPlace::Kind::entry)
      pending_[last_token_].offered.add({place->seq, place->seq + 1});
  }
  askers_.insert(challenge.asker);
  if (!peers_.archiving) return on_archived(last_token_, std::nullopt);
  output_.push_back(std::move(batch));
}

void Archiver::on_partner_answer(DeviceId from, ByteView body) {
  Reader in(body);
  const std::uint64_t token = in.varint();
  const bool has_any = in.varint() % 2 != 0;
  if (second_.awaits(token)) return second_.on_partner_answer(from, in);
  const auto found = pending_.find(token);
  if (found == pending_.end() || std::erase(found->second.awaited, from) == 0) return;
  Writer& statements = found->second.statements;
  if (in.rest().empty()) pass_over(from, found->second);
  // Each statement crosses the air, and in a large mine most archives have nothing of any one log.
  const bool matters =
      has_any || found->second.has_rows || may_be_counted_on(from, found->second.challenge.log.device);
  if (matters && in.rest().size() <= kMaxPartnerBytes &&
      statements.view().size() + 2 * kMaxPartnerBytes < net::kMaxBodyBytes)
    statements.raw(in.rest());
  finish_if_done(found->first);
}

void Archiver::on_archived(std::uint64_t token, const std::optional<LogHolding>& holding) {
  if (census_.awaits(token)) return census_.on_archived(holding);
  if (holding && (token == SecondArchive::kUnasked || !holding->held.empty()))
    peers_.note_issuer(holding->log.device);
  if (token == SecondArchive::kUnasked && holding) return second_.suspect(holding->log.device);
  if (second_.awaits(token)) return second_.on_archived(holding);
  const auto found = pending_.find(token);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  pending.archived = true;
  if (pending.alarm && !(holding && holding->held.contains(*pending.alarm))) lifeline_.stand_aside();
  pending.has_any = holding && !holding->held.empty();
  // A partner cannot read a statement that is made for a device. It turns to another only on a failure.
  if (holding && (pending.offered.empty() || !(pending.offered & holding->held).empty())) {
    Statement& statement = pending.own.emplace(statement_of(context_.self(), *holding, pending.from));
    if (!pending.compared.empty())
      statement.proof =
          proof_of(holding->signatures, (pending.compared & statement.logs[0].held) - holding->retired,
                   pending.challenge.digest, context_.scheme());
    if (counts_.size() < kMaxLogs && (!holding->held.empty() || counts_.contains(holding->log)))
      counts_[holding->log] = holding->held.count();
  } else {
    pending.awaited.clear();
  }
  finish_if_done(token);
}

void Archiver::pass_over(DeviceId partner, const Pending& pending) {
  peers_.pass_over(partner);
  if (pending.has_rows) second_.suspect(pending.challenge.log.device);
}

void Archiver::write_own(Writer& out, Pending& pending) {
  write_statement(out, *pending.own, pending.challenge, context_.macs, context_);
  if (!collector_ || !is_collector()) return;
  pending.own->signer = collector_->first;
  write_statement(out, *pending.own, pending.challenge, collector_->second, context_);
}

void Archiver::finish_if_done(std::uint64_t token) {
  Pending& pending = pending_.at(token);
  if (!pending.archived || !pending.awaited.empty()) return;
  if (pending.own) {
    pending.own->known_for = peers_.fresh_silence(pending.alarm_at, false);
    const bool may_answer = pending.own->known_for.value_or(INT64_MAX) < net::CablePeers::kFreshFor;
    if (may_answer && context_.now < pending.alarm_at + kProbePatience) return;
  }
  Writer out = pending.partner ? Writer() : start_reply(Reply::statements);
  if (pending.partner) {
    out.varint(pending.partner->second);
    out.varint(pending.has_any ? 1 : 0);
  }
  // This gateway's own statement goes first, where no partner's bytes can spoil it.
  if (pending.own) {
    write_own(out, pending);
    out.raw(pending.statements.view());
  }
  if (pending.partner) {
    peers_.send(pending.partner->first, CableTopic::answer, out.view());
  } else {
    // Requests that came in one message are answered in one.
    const Nanos linger = std::min(kSecond, 4 * context_.air.hop_time(context_.usual_bytes()));
    forwarder_.send(pending.packet.reply(pending.own ? Topic::answer : Topic::failure, out.take()),
                    is_paced(pending.packet.priority) ? linger : 0);
  }
  askers_.erase(askers_.find(pending.payer));
  pending_.erase(token);
}

void Archiver::run() {
  census_.run();
  second_.run();
  const bool is_probing = probe_at_.is_set();
  if (probe_at_.due(context_.now)) {
    probe_at_.clear();
    if (context_.now < alarm_at_ + kProbePatience && peers_.fresh_silence(alarm_at_, true))
      probe_at_ = context_.now + kProbePatience / 4;
  }
  for (auto next = pending_.begin(); next != pending_.end();) {
    auto& [token, pending] = *next++;
    const bool is_late = pending.awaited_until.due(context_.now);
    if (is_late) {
      pending.awaited_until.clear();
      for (const DeviceId partner : std::exchange(pending.awaited, {})) pass_over(partner, pending);
    }
    if (is_late || is_probing) finish_if_done(token);
  }
}

Deadline Archiver::next_timer() const {
  // They are in order of time.
  const auto first =
      std::ranges::find_if(pending_, [](const auto& one) { return one.second.awaited_until.is_set(); });
  return first == pending_.end() ? probe_at_ : std::min(probe_at_, first->second.awaited_until);
}

std::uint64_t Archiver::archived() const {
  std::uint64_t sum = 0;
  for (const auto& [log, count] : counts_) sum += log.stream == Stream::stamps ? count : 0;
  return sum;
}

}  // namespace meshtime
