#include "device/log/exchange/batch.h"

#include <algorithm>

#include "device/record/brief.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxEntries = 64;
/// Of a batch's first number, below the count of its packed entries.
constexpr std::size_t kQuotesAnEnd = 1, kIsAhead = 2, kOnePacked = 4;
constexpr Odds kHasMore{200};

std::uint16_t quote_of(const Digest& end) { return Reader(end).word<std::uint16_t>(); }

std::span<const Receipt> receipts_sent(const StoredEntry& entry) {
  return std::span(entry.receipts).first(std::min(entry.receipts.size(), kMaxReceiptsSent));
}

/// The holder's side of a chain follows what the issuer says of its own.
void read_chain(Reader& in, std::size_t head, Chain& chain) {
  const auto quote = (head & kQuotesAnEnd) != 0 ? std::optional(in.word<std::uint16_t>()) : std::nullopt;
  if (quote != quote_of(chain.shared)) chain.shared = quote == quote_of(chain.latest) ? chain.latest : Digest{};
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
                         context.roster(), Check::none);
  if (!open) return std::nullopt;
  StoredEntry entry{std::move(*open)};
  for (std::size_t left = in.varint(kMaxReceiptsSent); left > 0; --left) {
    const std::optional<Receipt> receipt = decode_receipt(in.sized());
    if (!receipt || !receipt->is_for(thread.log, entry.parcel.seq, entry.parcel.hash)) return std::nullopt;
    entry.receipts.push_back(*receipt);
  }
  return in.ok() ? std::optional(std::move(entry)) : std::nullopt;
}

/// Empty on any failure.
std::vector<StoredEntry> read_briefs(ByteView bytes, Thread& thread, Context& context) {
  BitCoder coder(bytes);
  const bool goes_on = coder.flag(false);
  if (goes_on && !thread.brief) return {};
  BriefCoder brief = goes_on ? *thread.brief : BriefCoder();
  const CommonParts common{.find = [&](const ShortTag& tag) { return context.find_common(tag); }};
  const Scheme& scheme = context.scheme();
  ReceiptCoder receipts;
  std::vector<StoredEntry> entries;
  for (bool more = true; more; more = coder.flag(false, kHasMore)) {
    const std::optional<Entry> entry = brief.read(coder, thread.log, common, context.roster());
    if (!entry || entries.size() == kMaxEntries) return {};
    std::vector<Blob> blobs{make_blob(pack_terms(entry->terms), scheme)};
    for (const SharedBytes& part : entry->parts) blobs.push_back({tag_of(*part, scheme), part});
    auto open = open_entry(make_blob(pack_entry(*entry, blobs), scheme), blobs, context.roster(), Check::none);
    if (!open) return {};
    brief.link(open->parcel.hash);
    const std::size_t count = receipts.code(coder, {}, open->entry, open->parcel.hash);
    entries.push_back({std::move(*open), std::vector<Receipt>(count)});
  }
  std::vector<Receipt> all = receipts.finish(coder);
  if (!coder.done()) return {};
  auto next = all.begin();
  for (StoredEntry& entry : entries) {
    for (Receipt& receipt : entry.receipts) receipt = std::move(*next++);
  }
  thread.brief = std::make_shared<const BriefCoder>(std::move(brief));
  return entries;
}

}  // namespace

void Thread::turn_to(const LogId& next) {
  if (log != next) *this = {next};
}

bool BatchWriter::add_brief(const StoredEntry& entry, Thread& thread, const Known& known, const Roster& roster) {
  brief_ ? brief_->flag(true, kHasMore) : brief_.emplace().flag(thread.brief != nullptr);
  const CommonParts common{.tag_if_known = [&](const SharedBytes& part) {
    const auto blob = std::ranges::find(entry.parcel.blobs, *part, [](const Blob& one) -> const Bytes& { return *one.bytes; });
    return known && blob != entry.parcel.blobs.end() && known(*blob) ? std::optional(short_tag(blob->tag)) : std::nullopt;
  }};
  BriefCoder brief = thread.brief ? *thread.brief : BriefCoder();
  if (!brief.write(*brief_, entry.entry, common, roster)) return false;
  brief.link(entry.parcel.hash);
  receipts_.code(*brief_, receipts_sent(entry), entry.entry, entry.parcel.hash);
  if (brief_->ok()) thread.brief = std::make_shared<const BriefCoder>(std::move(brief));
  return brief_->ok();
}

void BatchWriter::add_packed(const StoredEntry& entry, Thread& thread) {
  ++packed_count_;
  packed_.sized(*entry.parcel.packed.bytes);
  for (const Blob& blob : entry.parcel.blobs)
    packed_.sized(find_blob(thread.blobs, blob.tag) != nullptr ? ByteView() : *blob.bytes);
  thread.blobs = entry.parcel.blobs;
  packed_.varint(receipts_sent(entry).size());
  for (const Receipt& receipt : receipts_sent(entry)) packed_.sized(encode_receipt(receipt));
}

void BatchWriter::finish(const Chain& chain) {
  const bool quotes = chain.shared != Digest{};
  Writer out;
  out.varint(packed_count_ * kOnePacked + (chain.is_ahead ? kIsAhead : 0) + (quotes ? kQuotesAnEnd : 0));
  if (quotes) out.word(quote_of(chain.shared));
  out.raw(packed_.view());
  if (std::optional<BitCoder> coder = brief_) {
    coder->flag(false, kHasMore);
    receipts_.finish(*coder);
    out.raw(coder->take());
  }
  bytes_ = out.take();
}

bool BatchWriter::add(const StoredEntry& entry, Form form, Thread& thread, const Known& known,
                      const Roster& roster, std::size_t room) {
  BatchWriter longer = *this;
  Thread further = thread;
  if (form == Form::packed || !longer.add_brief(entry, further, form == Form::lean ? known : Known(), roster)) {
    longer = *this;
    longer.add_packed(entry, further);
  }
  longer.finish(thread.chain);
  if (longer.size() > room) return false;
  *this = std::move(longer);
  thread = std::move(further);
  return true;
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
  if (!in.done()) {
    std::vector<StoredEntry> briefs = read_briefs(in.rest(), further, context);
    if (briefs.empty() || entries.size() + briefs.size() > kMaxEntries) return std::nullopt;
    for (StoredEntry& brief : briefs) {
      const auto later = std::ranges::find_if(entries, [&](const StoredEntry& one) { return one.parcel.seq > brief.parcel.seq; });
      entries.insert(later, std::move(brief));
    }
  }
  const DeviceId issuer = thread.log.device;
  for (auto one = entries.begin(); one != entries.end(); ++one) {
    const bool is_linked = one + 1 != entries.end() && one[1].entry.previous == one->parcel.hash;
    if ((checks == Checks::each || !is_linked || one->entry.is_urgent()) &&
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
