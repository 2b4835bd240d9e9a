#include "device/log/batch.h"

#include <algorithm>

#include "device/record/brief.h"

namespace meshtime {
namespace {

/// An entry's mark has the number of its receipts added. A link belongs to the entry before it.
enum Mark : std::uint8_t { kBlob, kLink, kPacked, kBrief = kPacked + kWantedReceipts + 1 };
constexpr std::size_t kMaxItems = 256;

struct Carried {
  bool brief = false;
  ByteView bytes;
  std::vector<Receipt> receipts;
  std::optional<std::pair<BootId, Digest>> link;
};

/// Appends the blobs that can be found, and returns those that cannot.
Wants gather(const std::vector<Tag>& tags, const FindBlob& find, std::vector<Blob>& blobs) {
  Wants lacking = 0;
  for (const Tag& tag : tags) {
    const std::optional<Blob> blob = find(tag);
    if (!blob) lacking |= Wants{1} << blobs.size();
    blobs.push_back(blob.value_or(Blob{}));
  }
  return lacking;
}

ReceivedEntry open_packed(ByteView packed, const FindBlob& find, const Roster& roster) {
  const auto head = peek_packed(packed);
  if (!head) return {};
  std::vector<Blob> blobs;
  if (const Wants lacking = gather(head->tags, find, blobs); lacking != 0) return {.wants = lacking};
  auto open =
      open_entry(make_blob(Bytes(packed.begin(), packed.end()), roster.scheme()), std::move(blobs), roster);
  return open ? ReceivedEntry{StoredEntry{std::move(*open)}} : ReceivedEntry{};
}

ReceivedEntry open_brief(const Carried& carried, DeviceId issuer, const std::optional<LastEntry>& last,
                         const FindBlob& find, const Roster& roster) {
  auto brief = read_brief(carried.bytes, issuer);
  if (!brief) return {};
  std::vector<Blob> blobs(1);
  Wants lacking = gather(brief->tags, find, blobs);
  auto link = carried.link;
  if (!link && last && last->seq + 1 == brief->entry.seq) link = {last->log.boot, last->hash};
  if (!link) lacking |= kWantsLink;
  if (!link || lacking != 0) return {.wants = lacking};

  std::tie(brief->entry.log.boot, brief->entry.previous) = *link;
  for (std::size_t part = 0; part < brief->tags.size(); ++part)
    brief->entry.parts[part] = blobs[part + 1].bytes;
  const auto entry = complete(std::move(*brief), roster);
  if (!entry) return {.wants = kWantsPacked};
  blobs[0] = make_blob(pack_terms(entry->terms), roster.scheme());
  auto open = open_entry(make_blob(pack_entry(*entry, blobs), roster.scheme()), blobs, roster);
  return open ? ReceivedEntry{StoredEntry{std::move(*open)}} : ReceivedEntry{.wants = kWantsPacked};
}

}  // namespace

void write_short_receipt(Writer& out, const Receipt& receipt) {
  write_witness(out, receipt);
  out.raw(receipt.signature);
}

Receipt read_short_receipt(Reader& in) {
  Receipt receipt;
  read_witness(in, receipt);
  receipt.signature = in.array<sizeof(Signature)>();
  return receipt;
}

Receipt complete_receipt(Receipt receipt, const PackedEntry& entry) {
  receipt.log = entry.log;
  receipt.seq = entry.seq;
  receipt.hash = entry.hash;
  return receipt;
}

LastEntry as_last(const PackedEntry& entry) { return {entry.log, entry.seq, entry.hash, entry.blobs}; }

Wants news_in(const PackedEntry& entry, const std::optional<LastEntry>& last) {
  Wants news = last && last->log == entry.log && last->seq + 1 == entry.seq ? 0 : kWantsLink;
  for (std::size_t i = 0; i < entry.blobs.size(); ++i) {
    if (!last || find_blob(last->blobs, entry.blobs[i].tag) == nullptr) news |= Wants{1} << i;
  }
  return news;
}

Wants write_entry(Writer& out, const OpenedEntry& open, Wants wants, const std::vector<Receipt>& receipts,
                  const Roster& roster) {
  const PackedEntry& entry = open.parcel;
  const auto brief =
      (wants & kWantsBrief) != 0 ? write_brief(open.entry, {true, true, 0xFFFF}, roster) : std::nullopt;
  if ((wants & kWantsBrief) != 0 && !brief) wants ^= kWantsBrief | kWantsPacked;
  if ((wants & (kWantsBrief | kWantsPacked)) != 0) {
    const std::size_t count = std::min(receipts.size(), kWantedReceipts);
    out.varint((brief ? kBrief : kPacked) + count);
    out.sized(brief ? *brief : *entry.packed.bytes);
    for (std::size_t i = 0; i < count; ++i) write_short_receipt(out, receipts[i]);
  }
  if ((wants & kWantsLink) != 0 && (wants & kWantsPacked) == 0) {
    out.byte(kLink);
    out.word(entry.log.boot);
    out.raw(open.entry.previous);
  }
  if (brief) wants &= ~Wants{1};  // The roster gives the terms.
  for (std::size_t i = 0; i < entry.blobs.size(); ++i) {
    if (((wants >> i) & 1U) == 0) continue;
    out.byte(kBlob);
    out.sized(*entry.blobs[i].bytes);
  }
  return wants;
}

void BatchWriter::add(const OpenedEntry& open, const std::vector<Receipt>& receipts, const Roster& roster) {
  const PackedEntry& entry = open.parcel;
  Wants news = news_in(entry, last_);
  for (std::size_t i = 1; known_ && i < entry.blobs.size(); ++i) {
    if (known_(entry.blobs[i])) news &= ~(Wants{1} << i);
  }
  const Wants written =
      write_entry(out_, open, news | (plain_ ? kWantsPacked : kWantsBrief), receipts, roster);
  std::vector<Blob> blobs = last_ ? std::move(last_->blobs) : std::vector<Blob>();
  for (std::size_t i = 0; i < entry.blobs.size(); ++i) {
    if (((written >> i) & 1U) != 0) blobs.push_back(entry.blobs[i]);
  }
  last_ = {entry.log, entry.seq, entry.hash, std::move(blobs)};
}

std::vector<ReceivedEntry> read_batch(ByteView batch, DeviceId issuer, std::optional<LastEntry> last,
                                      const FindBlob& find, const Roster& roster) {
  std::vector<Carried> carried;
  std::vector<Blob> blobs = last ? last->blobs : std::vector<Blob>();
  for (Reader in(batch); !in.done();) {
    const std::size_t mark = in.varint(kBrief + kWantedReceipts);
    if (!in.ok() || carried.size() + blobs.size() >= kMaxItems || (mark == kLink && carried.empty()))
      return {};
    if (mark == kLink) {
      carried.back().link = {in.word<BootId>(), in.array<sizeof(Digest)>()};
    } else if (const ByteView bytes = in.sized(); mark == kBlob) {
      blobs.push_back(make_blob(Bytes(bytes.begin(), bytes.end()), roster.scheme()));
    } else {
      carried.push_back(
          {mark >= kBrief, bytes, std::vector<Receipt>(mark - (mark >= kBrief ? kBrief : kPacked))});
      for (Receipt& receipt : carried.back().receipts) receipt = read_short_receipt(in);
    }
  }
  const FindBlob find_anywhere = [&](const Tag& tag) {
    const Blob* sent = find_blob(blobs, tag);
    return sent != nullptr ? *sent : find(tag);
  };
  std::vector<ReceivedEntry> entries;
  for (const Carried& one : carried) {
    auto& entry = entries
                      .emplace_back(one.brief ? open_brief(one, issuer, last, find_anywhere, roster)
                                              : open_packed(one.bytes, find_anywhere, roster))
                      .entry;
    if (entry && entry->parcel.log.device != issuer) entry.reset();
    if (!entry) continue;
    for (const Receipt& receipt : one.receipts)
      entry->receipts.push_back(complete_receipt(receipt, entry->parcel));
    last = as_last(entry->parcel);
  }
  return entries;
}

}  // namespace meshtime
