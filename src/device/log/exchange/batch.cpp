#include "device/log/exchange/batch.h"

#include <algorithm>

#include "device/record/brief.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxEntries = 64;
/// Of a batch's first number, below the count of its packed entries.
constexpr std::size_t kQuotesAnEnd = 1, kIsAhead = 2, kOnePacked = 4;
constexpr Odds kHasMore{160}, kIsPacked{4};

std::uint16_t quote_of(const Digest& end) { return Reader(end).word<std::uint16_t>(); }

/// The holder's side of a chain follows what the issuer says of its own.
void read_chain(Reader& in, std::size_t head, Chain& chain) {
  const auto quote = (head & kQuotesAnEnd) != 0 ? std::optional(in.word<std::uint16_t>()) : std::nullopt;
  if (quote != quote_of(chain.shared))
    chain.shared = quote == quote_of(chain.latest) ? chain.latest : Digest{};
  if ((head & kIsAhead) == 0) chain.latest = chain.shared;
}

std::optional<StoredEntry> read_packed(Reader& in, Thread& thread, const Context& context) {
  const ByteView packed = in.sized();
  const std::optional<PackedHead> head = peek_packed(packed);
  if (!head || head->log != thread.log) return std::nullopt;
  std::vector<Blob> blobs;
  for (const Tag& tag : head->tags) {
    const ByteView bytes = in.sized();
    const Blob* known = bytes.empty() ? find_blob(thread.blobs, tag) : nullptr;
    blobs.push_back(known != nullptr ? *known : make_blob({bytes.begin(), bytes.end()}, context.scheme()));
    if (blobs.back().tag != tag) return std::nullopt;
  }
  thread.blobs = blobs;
  auto open = open_entry(make_blob({packed.begin(), packed.end()}, context.scheme()), std::move(blobs),
                         context.roster());
  if (!open) return std::nullopt;
  StoredEntry entry{std::move(*open)};
  for (std::size_t left = in.varint(kMaxReceiptsSent); left > 0; --left) {
    const std::optional<Receipt> receipt = decode_receipt(in.sized());
    if (!receipt || !receipt->is_for(thread.log, entry.parcel.seq, entry.parcel.hash)) return std::nullopt;
    entry.receipts.push_back(*receipt);
  }
  return in.ok() ? std::optional(std::move(entry)) : std::nullopt;
}

std::optional<OpenedEntry> read_brief(BitCoder& coder, BriefCoder& brief, const LogId& log, Context& context,
                                      Check check) {
  const CommonParts common{.find = [&](const ShortTag& tag) { return context.find_common(tag); }};
  const std::optional<Entry> entry = brief.read(coder, log, common, context.roster());
  if (!entry) return std::nullopt;
  const Scheme& scheme = context.scheme();
  std::vector<Blob> blobs{make_blob(pack_terms(entry->terms), scheme)};
  for (const SharedBytes& part : entry->parts) blobs.push_back({tag_of(*part, scheme), part});
  auto open = open_entry(make_blob(pack_entry(*entry, blobs), scheme), blobs, context.roster(), check);
  if (open) brief.link(open->parcel.hash);
  return open;
}

/// The stream puts its brief entries among the packed ones, and adds receipts to both.
bool read_stream(ByteView bytes, std::vector<StoredEntry>& entries, Thread& thread, Context& context,
                 Check check) {
  BitCoder coder(bytes);
  const bool goes_on = coder.flag(false);
  if (goes_on && !thread.brief) return false;
  if (!goes_on) thread.brief.reset();
  const auto brief = std::make_shared<BriefCoder>(thread.brief ? *thread.brief : BriefCoder());
  ReceiptCoder receipts;
  std::vector<std::size_t> owners;
  for (std::size_t place = 0; place == 0 || coder.flag(false, kHasMore); ++place) {
    if (!coder.flag(false, kIsPacked)) {
      auto open = read_brief(coder, *brief, thread.log, context, check);
      if (!open) return false;
      entries.insert(entries.begin() + static_cast<std::ptrdiff_t>(place), {std::move(*open)});
      thread.brief = brief;
    }
    if (place == entries.size() || entries.size() > kMaxEntries) return false;
    const StoredEntry& entry = entries[place];
    const std::size_t count = receipts.code(coder, {}, entry.entry, entry.parcel.hash);
    if (count + entry.receipts.size() > kMaxReceiptsSent) return false;
    owners.insert(owners.end(), count, place);
  }
  std::vector<Receipt> all = receipts.finish(coder);
  if (!coder.done()) return false;
  for (std::size_t i = 0; i < all.size(); ++i) entries[owners[i]].receipts.push_back(std::move(all[i]));
  return true;
}

}  // namespace

void Thread::turn_to(const LogId& next) {
  if (log != next) *this = {next};
}

bool BatchWriter::add_brief(const StoredEntry& entry, Thread& thread, const Known& known,
                            const Roster& roster) {
  const std::vector<Blob>& blobs = entry.parcel.blobs;
  const auto tag_if_known = [&](const SharedBytes& part) {
    const auto blob = std::ranges::find_if(blobs, [&](const Blob& one) { return *one.bytes == *part; });
    return known && blob != blobs.end() && known(*blob) ? std::optional(short_tag(blob->tag)) : std::nullopt;
  };
  const auto brief = std::make_shared<BriefCoder>(thread.brief ? *thread.brief : BriefCoder());
  if (!brief->write(stream_, entry.entry, {tag_if_known}, roster)) return false;
  brief->link(entry.parcel.hash);
  thread.brief = brief;
  return true;
}

void BatchWriter::add_packed(const StoredEntry& entry, Thread& thread, std::span<const Receipt> receipts) {
  ++packed_count_;
  packed_.sized(*entry.parcel.packed.bytes);
  for (const Blob& blob : entry.parcel.blobs)
    packed_.sized(find_blob(thread.blobs, blob.tag) != nullptr ? ByteView() : *blob.bytes);
  thread.blobs = entry.parcel.blobs;
  packed_.varint(receipts.size());
  for (const Receipt& receipt : receipts) packed_.sized(encode_receipt(receipt));
}

bool BatchWriter::add_as(Way way, const StoredEntry& entry, Thread& thread, const Known& known,
                         const Roster& roster) {
  bytes_.empty() ? stream_.flag(thread.brief != nullptr) : stream_.flag(true, kHasMore);
  const std::span all = std::span(entry.receipts).first(std::min(entry.receipts.size(), kMaxReceiptsSent));
  const std::size_t stored = way == Way::as_stored ? all.size() : 0;
  if (stream_.flag(way != Way::brief, kIsPacked)) {
    add_packed(entry, thread, all.first(stored));
  } else if (!add_brief(entry, thread, known, roster)) {
    return false;
  }
  receipts_.code(stream_, all.subspan(stored), entry.entry, entry.parcel.hash);

  const Chain& chain = thread.chain;
  const bool quotes = chain.shared != Digest{};
  Writer out;
  out.varint(packed_count_ * kOnePacked + (chain.is_ahead ? kIsAhead : 0) + (quotes ? kQuotesAnEnd : 0));
  if (quotes) out.word(quote_of(chain.shared));
  out.raw(packed_.view());
  BitCoder ended = stream_;
  ended.flag(false, kHasMore);
  receipts_.finish(ended);
  out.raw(ended.take());
  bytes_ = out.take();
  return ended.ok();
}

bool BatchWriter::add(const StoredEntry& entry, Form form, Thread& thread, const Known& known,
                      const Roster& roster, std::size_t room) {
  for (const Way way : {Way::brief, Way::packed, Way::as_stored}) {
    if (way == Way::brief && form == Form::packed) continue;
    BatchWriter longer = *this;
    Thread further = thread;
    if (!longer.add_as(way, entry, further, form == Form::lean ? known : Known(), roster)) continue;
    if (longer.size() > room) break;
    *this = std::move(longer);
    thread = std::move(further);
    return true;
  }
  return false;
}

std::optional<std::vector<StoredEntry>> read_entries(ByteView bytes, Thread& thread, Context& context,
                                                     Checks checks) {
  std::vector<StoredEntry> entries;
  if (bytes.empty()) return entries;
  Reader in(bytes);
  Thread further = thread;
  const std::size_t head = in.varint((kMaxEntries + 1) * kOnePacked - 1);
  read_chain(in, head, further.chain);
  while (entries.size() < head / kOnePacked) {
    auto entry = read_packed(in, further, context);
    if (!entry) return std::nullopt;
    entries.push_back(std::move(*entry));
  }
  // Entries can be far larger than their batch, so a stranger's forgery must fail at its first.
  const Check check = checks == Checks::each ? Check::signature : Check::none;
  if (!in.done() && !read_stream(in.rest(), entries, further, context, check)) return std::nullopt;
  const DeviceId issuer = thread.log.device;
  for (auto one = entries.begin(); check == Check::none && one != entries.end(); ++one) {
    const bool is_linked = one + 1 != entries.end() && one[1].entry.previous == one->parcel.hash;
    if ((!is_linked || one->entry.is_urgent()) &&
        !context.roster().verify_past(issuer, signed_bytes(issuer, one->payload), one->entry.signature))
      return std::nullopt;
  }
  thread = std::move(further);
  return entries;
}

void drop_forged_receipts(std::vector<StoredEntry>& entries, const Roster& roster) {
  std::vector<Bytes> sound;
  const auto is_forged = [&](const Receipt& receipt) {
    Writer claim;
    claim.varint(receipt.holder);
    claim.raw(receipt.signature);
    claim.raw(signed_bytes(receipt));
    Bytes name = claim.take();
    if (std::ranges::count(sound, name) > 0) return false;
    if (!verify_receipt(receipt, roster)) return true;
    sound.push_back(std::move(name));
    return false;
  };
  for (StoredEntry& entry : entries) std::erase_if(entry.receipts, is_forged);
}

}  // namespace meshtime
