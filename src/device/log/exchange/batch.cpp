#include "device/log/exchange/batch.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxEntries = 64;
/// Added to the number of receipts, in an entry's first byte.
constexpr std::size_t kIsPacked = kMaxReceiptsSent + 1;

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
  if (std::exchange(log, next) != next) last.reset();
}

void Thread::note(const OpenedEntry& open) {
  last = as_predecessor(open.entry, open.parcel.hash);
  for (const Blob& blob : open.parcel.blobs) {
    std::erase_if(blobs, [&](const Blob& old) { return old.tag == blob.tag; });
    if (blobs.size() == kMaxBlobs) blobs.erase(blobs.begin());
    blobs.push_back(blob);
  }
}

void write_short_receipt(Writer& out, const Receipt& receipt) {
  write_witness(out, receipt);
  out.raw(receipt.signature);
}

Receipt read_short_receipt(Reader& in, const PackedEntry& entry) {
  Receipt receipt{entry.log, entry.seq, entry.hash};
  read_witness(in, receipt);
  receipt.signature = in.array<sizeof(Signature)>();
  return receipt;
}

void write_entry(Writer& out, const StoredEntry& entry, Form form, Thread& thread,
                 const std::function<bool(const Blob&)>& known, const Roster& roster) {
  const std::vector<Blob>& blobs = entry.parcel.blobs;
  const auto was_sent = [&](const Blob& blob) { return find_blob(thread.blobs, blob.tag) != nullptr; };
  const auto is_known = [&](std::size_t part) {
    return was_sent(blobs[part + 1]) || (form == Form::lean && known(blobs[part + 1]));
  };
  const auto brief = form == Form::packed
                         ? std::nullopt
                         : write_brief(entry.entry, thread.last ? &*thread.last : nullptr, is_known, roster);
  const std::size_t receipts = std::min(entry.receipts.size(), kMaxReceiptsSent);
  out.varint(receipts + (brief ? 0 : kIsPacked));
  brief ? out.raw(*brief) : out.sized(*entry.parcel.packed.bytes);
  for (std::size_t i = 0; !brief && i < blobs.size(); ++i)
    out.sized(was_sent(blobs[i]) ? ByteView() : *blobs[i].bytes);
  for (std::size_t i = 0; i < receipts; ++i) write_short_receipt(out, entry.receipts[i]);
  thread.note(entry);
}

std::optional<std::vector<StoredEntry>> read_entries(ByteView bytes, Thread& thread, Context& context) {
  std::vector<StoredEntry> entries;
  for (Reader in(bytes); !in.done();) {
    const std::size_t first = in.varint(kIsPacked + kMaxReceiptsSent);
    auto open =
        first >= kIsPacked ? read_packed_form(in, thread, context) : read_brief_form(in, thread, context);
    if (!open || entries.size() == kMaxEntries) return std::nullopt;
    StoredEntry& entry = entries.emplace_back(StoredEntry{std::move(*open)});
    while (entry.receipts.size() < first % kIsPacked)
      entry.receipts.push_back(read_short_receipt(in, entry.parcel));
    if (!in.ok()) return std::nullopt;
    thread.note(entry);
  }
  return entries;
}

}  // namespace meshtime
