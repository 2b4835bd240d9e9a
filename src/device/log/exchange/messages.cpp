#include "device/log/exchange/messages.h"

#include "device/net/packet.h"

namespace meshtime {
namespace {

// A later version may set other flags, and put its fields in one sized run.
// The flags of a request.
constexpr unsigned kHasLog = 1, kInventory = 2, kWantsReceipt = 4, kHasClear = 8, kShrunk = 16,
                   kHasNonce = 32, kHasCheckpoint = 64, kHasAcknowledgement = 128, kLacking = 256,
                   kArchived = 512, kCompares = 1024, kEverywhere = 2048, kAsksMore = 4096, kDiskDead = 8192,
                   kOwedAgain = 16384, kHasLead = 32768, kWantsProof = 65536, kIsNew = 131072;
// The flags of a statement, around the number of its MACs.
constexpr unsigned kNoRoom = 1, kHasWay = 2, kListsLogs = 4, kMacCountShift = 3, kMadeRoom = 32, kIsCut = 64,
                   kHasAcquaintance = 128, kHasProof = 256, kHasRetired = 512, kRetiredConfirmed = 1024,
                   kSaysMore = 2048, kHasSpread = 4096, kDiskFails = 8192, kSaysWhereLogsEnded = 16384;
constexpr std::size_t kMaxMacs = 3;

void write_short_log(Writer& out, const LogId& log) {
  out.varint(2 * std::uint64_t{log.device} + static_cast<std::uint8_t>(log.stream));
  out.word(log.boot);
}

LogId read_short_log(Reader& in) {
  const std::uint64_t both = in.varint(2 * std::uint64_t{kMaxDevices});
  return {static_cast<DeviceId>(both / 2), in.word<BootId>(), static_cast<Stream>(both % 2)};
}

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

Bytes covered(const Challenge& challenge, ByteView statement) {
  Writer out;
  out.byte('S');
  out.varint(challenge.asker);
  write_log_id(out, challenge.log);
  out.word(challenge.digest);
  out.raw(statement);
  return out.take();
}

/// Where a statement that begins at `first` must end, so that no set has too many ranges.
Seq cut_of(const LogHolding& holding, Seq first) {
  const auto cut = [first](const RangeSet& set) {
    const RangeSet rest = set & RangeSet(first, kMaxSeq + 1);
    return rest.ranges().size() > kMaxStatedRanges ? rest.ranges()[kMaxStatedRanges].first : kMaxSeq + 1;
  };
  Seq end = std::min(cut(holding.held), cut(holding.retired));
  for (const RangeSet& set : holding.thin.lacking) end = std::min(end, cut(set));
  return end;
}

}  // namespace

void Statement::list(const LogHolding& holding, Seq first) {
  std::size_t listed = 0;
  for (const LogHolding& earlier : logs) listed += earlier.held.ranges().size();
  if (logs.size() == kMaxInventory || listed + kMaxStatedRanges > kMaxInventoryRanges) {
    until = {holding.log, first};
    return;
  }
  const RangeSet part(first, cut_of(holding, first));
  if (part.end() <= kMaxSeq) until = {holding.log, part.end()};
  logs.push_back({.log = holding.log,
                  .held = holding.held & part,
                  .thin = holding.thin.within(part),
                  .retired = holding.retired & part,
                  .retired_confirmed = holding.retired_confirmed});
}

RangeSet Statement::covers(const LogId& log) const {
  if (log < from.log || (until && log > until->log)) return {};
  return {log == from.log ? from.seq : 0, until && log == until->log ? until->seq : kMaxSeq + 1};
}

Statement statement_of(DeviceId signer, const LogHolding& holding, Seq first) {
  const bool fits = cut_of(holding, 0) > kMaxSeq;
  Statement statement{.signer = signer, .from = {holding.log, fits ? 0 : first}};
  statement.list(holding, statement.from.seq);
  return statement;
}

Bytes encode_request(const Request& request) {
  Writer out;
  out.varint((request.clear_before > 0 ? kHasClear : 0) | (request.compared.empty() ? 0 : kCompares) |
             (request.disk_dead ? kDiskDead : 0) | (request.owed_again ? kOwedAgain : 0) |
             (request.archived ? kArchived : 0) | (request.lacking ? kLacking : 0) |
             (request.is_new ? kIsNew : 0) | (request.lead ? kHasLead : 0) | (request.log ? kHasLog : 0) |
             (request.inventory ? kInventory : 0) | (request.wants_receipt ? kWantsReceipt : 0) |
             (request.everywhere ? kEverywhere : 0) | (request.shrunk ? kShrunk : 0) |
             (request.wants_proof ? kWantsProof : 0) | (request.still_owed.empty() ? 0 : kAsksMore) |
             (request.nonce ? kHasNonce : 0) | (request.checkpoint.empty() ? 0 : kHasCheckpoint) |
             (request.acknowledgement.empty() ? 0 : kHasAcknowledgement));
  if (request.log) write_short_log(out, *request.log);
  if (request.nonce) {
    out.word(*request.nonce);
    out.varint(request.span.first);
    out.varint(request.span.end - request.span.first);
  }
  if (!request.checkpoint.empty()) out.sized(request.checkpoint);
  if (!request.acknowledgement.empty()) {
    out.sized(request.acknowledgement);
    request.spared.write(out);
  }
  if (!request.compared.empty()) request.compared.write(out);
  if (request.clear_before > 0) out.varint(request.clear_before);
  if (request.lead) out.varint(*request.lead);
  if (!request.still_owed.empty()) {
    Writer more;
    request.still_owed.write(more);
    out.sized(more.view());
  }
  out.raw(request.entries);
  return out.take();
}

std::optional<Request> decode_request(ByteView bytes) {
  Reader in(bytes);
  const std::uint64_t flags = in.varint();
  Request request{.inventory = (flags & kInventory) != 0,
                  .wants_receipt = (flags & kWantsReceipt) != 0,
                  .everywhere = (flags & kEverywhere) != 0,
                  .shrunk = (flags & kShrunk) != 0,
                  .lacking = (flags & kLacking) != 0,
                  .is_new = (flags & kIsNew) != 0,
                  .disk_dead = (flags & kDiskDead) != 0,
                  .archived = (flags & kArchived) != 0,
                  .wants_proof = (flags & kWantsProof) != 0,
                  .owed_again = (flags & kOwedAgain) != 0};
  if ((flags & kHasLog) != 0) request.log = read_short_log(in);
  if ((flags & kHasNonce) != 0) {
    request.nonce = in.word<std::uint64_t>();
    request.span.first = in.varint(kMaxSeq);
    request.span.end = request.span.first + in.varint(kMaxSpan);
  }
  if ((flags & kHasCheckpoint) != 0) request.checkpoint = copy_of(in.sized());
  if ((flags & kHasAcknowledgement) != 0) {
    request.acknowledgement = copy_of(in.sized());
    request.spared = RangeSet::read(in);
  }
  if ((flags & kCompares) != 0) request.compared = RangeSet::read(in) & RangeSet(request.span);
  if ((flags & kHasClear) != 0) request.clear_before = in.varint(kMaxSeq + 1);
  if ((flags & kHasLead) != 0) request.lead = net::read_device(in);
  if ((flags & kAsksMore) != 0) {
    Reader more(in.sized());
    if (RangeSet places = RangeSet::read(more); more.ok()) request.still_owed = std::move(places);
  }
  request.entries = copy_of(in.rest());
  return in.ok() ? std::optional(std::move(request)) : std::nullopt;
}

std::uint64_t proof_of(const OpenedEntry& open, std::uint64_t nonce, const Scheme& scheme) {
  Writer out;
  out.reserve(sizeof(nonce) + open.payload.size() + sizeof(Signature));
  out.word(nonce);
  out.raw(open.payload);
  out.raw(open.entry.signature);
  return Reader(scheme.digest(out.view())).word<std::uint64_t>();
}

std::uint64_t proof_of(const EntrySignatures& signatures, const RangeSet& places, std::uint64_t nonce,
                       const Scheme& scheme) {
  Writer out;
  out.word(nonce);
  for (const auto& [seq, signature] : signatures) {
    if (places.contains(seq)) out.raw(signature);
  }
  return Reader(scheme.digest(out.view())).word<std::uint64_t>();
}

Challenge Challenge::of(DeviceId asker, const LogId& log, ByteView request, const Scheme& scheme) {
  return {asker, log, Reader(scheme.digest(request)).word<std::uint64_t>()};
}

void write_statement(Writer& out, const Statement& statement, const Challenge& challenge, net::Macs& macs,
                     const net::Context& context) {
  // During a rotation the asker may hold either of two keys.
  std::vector<PublicKey> keys = context.live_keys(challenge.asker);
  keys.resize(std::min(keys.size(), kMaxMacs));
  const bool lists = statement.logs.size() != 1 || statement.logs[0].log != challenge.log;
  Writer ends;
  for (const Seq end : statement.erased_ends) ends.varint(end);
  const ByteView more = ends.view().empty() ? ByteView(statement.later) : ends.view();
  Writer said;
  said.varint(statement.signer);
  const bool cut = statement.from.seq > 0 || statement.until;
  const bool retired = !lists && !statement.logs[0].retired.empty();
  said.varint((retired ? kHasRetired | (statement.logs[0].retired_confirmed ? kRetiredConfirmed : 0) : 0) |
              (statement.no_room ? kNoRoom : 0) | (statement.way.empty() ? 0 : kHasWay) |
              (lists ? kListsLogs : 0) | keys.size() << kMacCountShift |
              (statement.made_room ? kMadeRoom : 0) | (cut ? kIsCut : 0) |
              (statement.known_for ? kHasAcquaintance : 0) | (statement.proof ? kHasProof : 0) |
              (statement.disk_fails ? kDiskFails : 0) | (ends.view().empty() ? 0 : kSaysWhereLogsEnded) |
              (more.empty() ? 0 : kSaysMore) | (statement.spread.empty() ? 0 : kHasSpread));
  if (cut) {
    said.varint(statement.from.seq);
    said.varint(statement.until ? statement.until->seq + 1 : 0);
    if (statement.until) write_short_log(said, statement.until->log);
  }
  if (statement.known_for) said.natural(*statement.known_for / kSecond);
  if (statement.proof) said.word(*statement.proof);
  if (!statement.way.empty()) {
    net::write_devices(said, statement.way);
    said.varint(statement.short_by);
  }
  if (lists) said.varint(statement.logs.size());
  for (const LogHolding& holding : statement.logs) {
    if (lists) write_short_log(said, holding.log);
    holding.held.write(said);
    holding.thin.write(said);
  }
  if (retired) statement.logs[0].retired.write(said);
  if (!statement.spread.empty()) statement.spread.write(said);
  if (!more.empty()) said.sized(more);
  out.raw(said.view());
  for (const PublicKey& key : keys) out.word(macs.make(key, covered(challenge, said.view())).value_or(0));
}

std::optional<Statement> read_statement(Reader& in, const Challenge& challenge, net::Context& context) {
  const ByteView start = in.rest();
  Statement statement{net::read_device(in)};
  const std::uint64_t flags = in.varint();
  statement.no_room = (flags & kNoRoom) != 0;
  statement.disk_fails = (flags & kDiskFails) != 0;
  statement.made_room = (flags & kMadeRoom) != 0;
  statement.from.log = challenge.log;
  if ((flags & kIsCut) != 0) {
    statement.from.seq = in.varint(kMaxSeq);
    if (const Seq after = in.varint(kMaxSeq + 1); after > 0)
      statement.until = {read_short_log(in), after - 1};
    // Each page must lead on.
    if (statement.until && *statement.until < Place{challenge.log, statement.from.seq + kMaxStatedRanges})
      in.fail();
  }
  if ((flags & kHasAcquaintance) != 0)
    statement.known_for = in.natural(kLongestAcquaintance / kSecond) * kSecond;
  if ((flags & kHasProof) != 0) statement.proof = in.word<std::uint64_t>();
  if ((flags & kHasWay) != 0) {
    statement.way = net::read_devices(in, net::kMaxHopsAway);
    statement.short_by = in.varint(net::kMaxOnward);
  }
  const bool lists = (flags & kListsLogs) != 0;
  statement.logs.resize(lists ? in.varint(kMaxInventory) : 1);
  for (LogHolding& holding : statement.logs)
    holding = {lists ? read_short_log(in) : challenge.log, RangeSet::read(in), Thinness::read(in)};
  if ((flags & kHasRetired) != 0 && !lists) {
    statement.logs[0].retired = RangeSet::read(in) & statement.logs[0].held;
    statement.logs[0].retired_confirmed = (flags & kRetiredConfirmed) != 0;
  }
  if ((flags & kHasSpread) != 0) statement.spread = RangeSet::read(in);
  if ((flags & kSaysMore) != 0) statement.later = copy_of(in.sized());
  if ((flags & kSaysWhereLogsEnded) != 0) {
    const Bytes more = std::exchange(statement.later, {});
    Reader ends(more);
    statement.erased_ends.resize(statement.logs.size());
    for (Seq& end : statement.erased_ends) end = ends.varint(kMaxSeq + 1);
    if (!ends.ok()) in.fail();
  }
  const Bytes text = covered(challenge, start.first(start.size() - in.rest().size()));
  bool sound = false;
  for (std::uint64_t left = flags >> kMacCountShift & kMaxMacs; left > 0; --left) {
    const auto mac = in.word<std::uint64_t>();
    sound = in.ok() && (sound || context.check_mac(statement.signer, text, mac));
  }
  return sound ? std::optional(std::move(statement)) : std::nullopt;
}

}  // namespace meshtime
