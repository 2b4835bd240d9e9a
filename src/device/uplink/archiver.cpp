#include "device/uplink/archiver.h"

#include <algorithm>

#include "device/record/layout.h"
#include "device/uplink/batch_packet.h"

namespace meshtime::uplink {

void Archiver::on_packet(const Packet& packet) {
  const std::optional<SentBatch> sent =
      peers_.archiving ? check_batch_packet(context_, packet) : std::nullopt;
  std::optional<OpenedBatch> batch = sent ? open_batch(sent->bytes, context_.roster()) : std::nullopt;
  if (!sent || !batch) return;
  if (batch->head.log.device != packet.path[0]) return on_copies(std::move(*batch), packet, sent->sender);
  Pending* pending = admit(std::move(*batch));
  if (pending == nullptr) return;
  pending->path = packet.path;
  const std::optional<DeviceId> partner = peers_.partner();
  if (!partner || is_collector()) return;
  pending->peer = *partner;
  awaiting_partner_[last_token_] = context_.now + kPartnerPatience;
  Writer out;
  out.varint(last_token_);
  write_acknowledgements(out, known(pending->log).proof);
  out.raw(sent->bytes);
  peers_.send(*partner, Peers::Topic::batch, out.view());
}

void Archiver::on_copies(OpenedBatch batch, const Packet& packet, const PublicKey& holder) {
  const Pending offer{batch.head.log, {batch.head.first, batch.end}, packet.path};
  const bool is_offer = batch.end == batch.head.first;
  const bool with_receipts = std::ranges::any_of(batch.rows, [](const Row& row) {
    const auto place = parse_place(row.key);
    return place && place->kind == RowPlace::Kind::receipt;
  });
  if (Pending* pending = admit(std::move(batch))) {
    pending->path = packet.path;
    pending->holder = holder;
    pending->with_receipts = with_receipts;
  }
  if (is_offer) answer_holder(offer, holder);
}

void Archiver::answer_holder(const Pending& pending, const PublicKey& holder) {
  // An issuer that is heard again sends its own, with all their receipts.
  Wanted wanted{pending.log, pending.span.end,
                table_.is_missing(pending.log.device) ? pending.span.end : kMaxSeq};
  if (const auto state = known_.find(pending.log); state != known_.end())
    wanted.next = state->second.copies.next_wanted(pending.path[0], wanted.next, state->second.safe);
  reply_({.kind = Packet::Kind::reply,
          .gateway = context_.self(),
          .path = pending.path,
          .body = seal_wanted(context_, holder, wanted)});
}

void Archiver::share_proofs(DeviceId device) {
  for (auto log = known_.lower_bound({device}); log != known_.end() && log->first.device == device; ++log) {
    if (log->second.proof.empty()) continue;
    Writer out;
    write_acknowledgements(out, log->second.proof);
    peers_.send_all(Peers::Topic::proof, out.view());
  }
}

void Archiver::on_proof(ByteView body) {
  Reader in(body);
  const std::vector<Acknowledgement> proof = read_acknowledgements(in);
  if (!proof.empty()) learn(proof.back().log, proof.back().end, proof);
}

void Archiver::on_partner_batch(DeviceId from, ByteView body) {
  Reader in(body);
  const std::uint64_t token = in.varint();
  const std::vector<Acknowledgement> proof = read_acknowledgements(in);
  std::optional<OpenedBatch> batch =
      peers_.archiving ? open_batch(in.rest(), context_.roster()) : std::nullopt;
  if (!batch) return;
  learn(batch->head.log, batch->head.first, proof);
  if (Pending* pending = admit(std::move(*batch))) {
    pending->peer = from;
    pending->peer_token = token;
  }
}

Archiver::Pending* Archiver::admit(OpenedBatch batch) {
  if (pending_.size() >= kMaxPending || batch.rows.empty()) return nullptr;
  context_.output.archive.push_back({++last_token_, std::move(batch.rows)});
  const BatchHead& head = batch.head;
  if (batch.end == head.first) return nullptr;
  learn(head.log, head.first, head.acknowledgements);
  return &(pending_[last_token_] = {head.log, {head.first, batch.end}});
}

Archiver::Known& Archiver::known(const LogId& log) {
  // Issuers show their acknowledgements again to a gateway that has forgotten.
  if (known_.size() >= kMaxLogs && !known_.contains(log)) known_.clear();
  return known_[log];
}

void Archiver::learn(const LogId& log, Seq needed, std::vector<Acknowledgement> shown) {
  Known& state = known(log);
  if (state.safe.gap_from(0).first >= needed && !state.proof.empty()) return;
  std::erase_if(shown, [&](const Acknowledgement& each) {
    return each.log != log || !is_from_the_surface(each, context_.roster());
  });
  for (const Acknowledgement& each : shown) {
    if (each.collector == context_.self()) state.safe.add({each.first, each.end});
  }
  shown.insert(shown.end(), state.proof.begin(), state.proof.end());
  state.proof = best_proof(shown, context_.roster());
  if (!state.proof.empty()) state.safe.add({0, state.proof.back().end});
}

bool Archiver::is_collector() const {
  const auto entry = collector_ ? context_.roster().entry(collector_->first) : std::nullopt;
  return entry && entry->collector && !entry->revoked;
}

void Archiver::on_archived(std::uint64_t token, bool durable) {
  const auto found = pending_.find(token);
  if (found == pending_.end()) return;
  if (!durable) {
    pending_.erase(found);
    awaiting_partner_.erase(token);
    return;
  }
  Pending& pending = found->second;
  if (const std::optional<PublicKey> holder = pending.holder) {
    known(pending.log).copies.add(pending.path[0], pending.span, pending.with_receipts);
    return answer_holder(pending_.extract(found).mapped(), *holder);
  }
  RangeSet& safe = known(pending.log).safe;
  if (pending.log.stream == Stream::stamps && safe.gap_from(pending.span.first).first < pending.span.end)
    archived_ += pending.span.end - safe.gap_from(pending.span.first).first;
  safe.add(pending.span);
  const Seq unbroken = safe.gap_from(0).first;
  const bool from_start = unbroken >= pending.span.end;
  Acknowledgement own{pending.log, from_start ? 0 : pending.span.first,
                      from_start ? unbroken : pending.span.end, context_.self()};
  own.signature = context_.sign(signed_bytes(own));
  pending.signed_for.push_back(own);
  if (is_collector()) {
    own.collector = collector_->first;
    own.signature = context_.roster().scheme().sign(collector_->second, signed_bytes(own));
    pending.signed_for.push_back(own);
  }
  pending.archived = true;
  if (!awaiting_partner_.contains(token)) finish(token);
}

void Archiver::on_partner_acknowledgement(DeviceId from, ByteView body) {
  Reader in(body);
  const std::uint64_t token = in.varint();
  std::vector<Acknowledgement> theirs = read_acknowledgements(in);
  const auto found = pending_.find(token);
  if (found == pending_.end() || found->second.peer != from || !awaiting_partner_.contains(token)) return;
  Pending& pending = found->second;
  std::erase_if(theirs, [&](const Acknowledgement& each) {
    return each.log != pending.log || !is_from_the_surface(each, context_.roster());
  });
  if (theirs.empty() || theirs.size() > 2) return;
  pending.signed_for.insert(pending.signed_for.end(), theirs.begin(), theirs.end());
  awaiting_partner_.erase(token);
  if (pending.archived) finish(token);
}

void Archiver::finish(std::uint64_t token) {
  const Pending pending = std::move(pending_.extract(token).mapped());
  std::vector<Acknowledgement>& proof = known(pending.log).proof;
  proof.insert(proof.end(), pending.signed_for.begin(), pending.signed_for.end());
  proof = best_proof(proof, context_.roster());
  Writer out;
  if (pending.path.empty()) out.varint(pending.peer_token);
  write_acknowledgements(out, pending.signed_for);
  if (pending.path.empty()) return peers_.send(pending.peer, Peers::Topic::acknowledgement, out.view());
  reply_({.kind = Packet::Kind::reply, .gateway = context_.self(), .path = pending.path, .body = out.take()});
}

void Archiver::run() {
  while (context_.now >= next_timer()) {
    const std::uint64_t token = awaiting_partner_.extract(awaiting_partner_.begin()).key();
    const Pending& pending = pending_.at(token);
    peers_.pass_over(pending.peer);
    if (pending.archived) finish(token);
  }
}

Counter Archiver::next_timer() const {
  return awaiting_partner_.empty() ? Counter::never() : awaiting_partner_.begin()->second;
}

}  // namespace meshtime::uplink
