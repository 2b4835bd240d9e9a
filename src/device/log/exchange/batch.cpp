#include "device/log/exchange/batch.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxEntries = 64;
/// Added to the number of receipts, in an entry's first byte.
constexpr std::size_t kIsPacked = kMaxReceiptsSent + 1;
constexpr std::size_t kExtendsChain = 2 * kIsPacked;

std::uint16_t quote_of(const Digest& end) { return Reader(end).word<std::uint16_t>(); }

std::optional<OpenedEntry> read_brief_form(Reader& in, const Thread& thread, Context& context) {
  const auto find = [&](const ShortTag& tag) {
    const auto sent =
        std::ranges::find(thread.blobs, tag, [](const Blob& blob) { return short_tag(blob.tag); });
    return sent != thread.blobs.end() ? sent->bytes : context.find_common(tag);
  };
  const auto entry =
      read_brief(in, thread.log, thread.last ? &*thread.last : nullptr, find, context.roster());
  if (!entry) return std::nullopt;
  const Scheme& scheme = context.scheme();
  std::vector<Blob> blobs{make_blob(pack_terms(entry->terms), scheme)};
  for (const SharedBytes& part : entry->parts) blobs.push_back({tag_of(*part, scheme), part});
  return open_entry(make_blob(pack_entry(*entry, blobs), scheme), blobs, context.roster());
}

std::optional<OpenedEntry> read_packed_form(Reader& in, const Thread& thread, const Context& context) {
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
  return open_entry(make_blob({packed.begin(), packed.end()}, context.scheme()), std::move(blobs),
                    context.roster());
}

}  // namespace

void Thread::turn_to(const LogId& next) {
  if (std::exchange(log, next) == next) return;
  last.reset();
  chain.reset();
}

void Thread::note(const Receipt& receipt, const Entry& entry) {
  if (entry.log == log) chain = {chain_end(receipt), entry.seq, entry.terms.roster_version};
}

void Thread::note(const OpenedEntry& open) {
  last = as_predecessor(open.entry, open.parcel.hash);
  for (const Blob& blob : open.parcel.blobs) {
    std::erase_if(blobs, [&](const Blob& old) { return old.tag == blob.tag; });
    if (blobs.size() == kMaxBlobs) blobs.erase(blobs.begin());
    blobs.push_back(blob);
  }
}

bool BatchWriter::add(const StoredEntry& entry, Form form, Thread& thread, const Known& known,
                      const Roster& roster, std::size_t room) {
  const std::vector<Blob>& blobs = entry.parcel.blobs;
  const auto was_sent = [&](const Blob& blob) { return find_blob(thread.blobs, blob.tag) != nullptr; };
  const auto is_known = [&](std::size_t part) {
    return was_sent(blobs[part + 1]) || (form == Form::lean && known(blobs[part + 1]));
  };
  const auto brief = form == Form::packed
                         ? std::nullopt
                         : write_brief(entry.entry, thread.last ? &*thread.last : nullptr, is_known, roster);
  const std::size_t receipts = std::min(entry.receipts.size(), kMaxReceiptsSent);
  Writer out;
  out.varint(receipts + (brief ? 0 : kIsPacked) + (thread.chain ? kExtendsChain : 0));
  if (thread.chain) out.word(quote_of(thread.chain->end));
  brief ? out.raw(*brief) : out.sized(*entry.parcel.packed.bytes);
  for (std::size_t i = 0; !brief && i < blobs.size(); ++i)
    out.sized(was_sent(blobs[i]) ? ByteView() : *blobs[i].bytes);
  ReceiptRuns runs = runs_;
  for (std::size_t i = 0; i < receipts; ++i) runs.write_testimony(out, entry.receipts[i], entry.entry);
  Writer proofs;
  runs.write_proofs(proofs);
  if (proofs.view().size() + entries_.size() + out.view().size() > room) return false;
  runs_ = std::move(runs);
  proofs_ = proofs.take();
  entries_.insert(entries_.end(), out.view().begin(), out.view().end());
  thread.note(entry);
  return true;
}

Bytes BatchWriter::bytes() const {
  Bytes all = proofs_;
  all.insert(all.end(), entries_.begin(), entries_.end());
  return all;
}

std::optional<std::vector<StoredEntry>> read_entries(ByteView bytes, Thread& thread, Context& context) {
  std::vector<StoredEntry> entries;
  ReceiptRuns runs;
  Reader in(bytes);
  if (!bytes.empty()) runs.read_proofs(in);
  while (!in.done()) {
    const std::size_t first = in.varint(2 * kExtendsChain - 1);
    const auto quoted = (first & kExtendsChain) != 0 ? std::optional(in.word<std::uint16_t>()) : std::nullopt;
    if (!quoted) thread.chain.reset();
    if (thread.chain) thread.chain->is_shared = quoted == quote_of(thread.chain->end);
    auto open = (first & kIsPacked) != 0 ? read_packed_form(in, thread, context)
                                         : read_brief_form(in, thread, context);
    if (!open || entries.size() == kMaxEntries) return std::nullopt;
    StoredEntry& entry = entries.emplace_back(StoredEntry{std::move(*open)});
    entry.receipts.resize(first % kIsPacked);
    for (std::size_t i = 0; i < entry.receipts.size(); ++i)
      runs.read_testimony(in, entry.entry, entry.parcel.hash);
    if (!in.ok()) return std::nullopt;
    thread.note(entry);
  }
  std::vector<Receipt> receipts = runs.take();
  auto next = receipts.begin();
  for (StoredEntry& entry : entries) {
    for (Receipt& receipt : entry.receipts) receipt = std::move(*next++);
  }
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
