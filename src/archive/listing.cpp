#include "archive/listing.h"

#include "common/base/text.h"
#include "device/log/store/packed_entry.h"
#include "device/log/store/thinness.h"

namespace meshtime::archive {
namespace {

Bytes read_bytes(Reader& in) {
  const ByteView bytes = in.sized();
  return {bytes.begin(), bytes.end()};
}

}  // namespace

void write_ranges(Writer& out, const RangeSet& set) {
  out.varint(set.ranges().size());
  Seq last = 0;
  for (const auto& [first, end] : set.ranges()) {
    out.varint(first - std::exchange(last, end));
    out.varint(end - first);
  }
}

RangeSet read_ranges(Reader& in) {
  RangeSet set;
  for (std::uint64_t left = in.varint(in.rest().size()); left > 0; --left) {
    const Seq first = set.end() + in.varint(kMaxSeq + 1 - set.end());
    set.add({first, first + in.varint(kMaxSeq + 1 - first)});
  }
  return set;
}

Bytes encode_listing(const Listing& listing) {
  Writer out;
  for (const Run& run : listing) {
    out.sized(run.first_key);
    out.sized(ByteView(run.last_key).subspan(kShelfBytes));
    out.varint(run.bytes);
    write_ranges(out, run.held);
    write_ranges(out, run.witnessed);
  }
  return out.take();
}

std::optional<Listing> decode_listing(ByteView bytes) {
  Listing listing;
  for (Reader in(bytes); !in.done();) {
    Run run{read_bytes(in), read_bytes(in), in.varint(), read_ranges(in), read_ranges(in)};
    if (!in.ok() || run.first_key.size() < kShelfBytes) return std::nullopt;
    run.last_key.insert(run.last_key.begin(), run.first_key.begin(), run.first_key.begin() + kShelfBytes);
    listing.push_back(std::move(run));
  }
  return listing;
}

Bytes encode_cover(const Cover& cover) {
  Writer out;
  out.natural(cover.closed_s);
  out.varint(cover.mendings);
  write_ranges(out, cover.devices);
  for (const std::string& name : cover.replaces) out.sized(bytes_of(name));
  return out.take();
}

std::optional<Cover> decode_cover(ByteView bytes) {
  Reader in(bytes);
  Cover cover{in.natural(INT64_MAX / kSecond), in.varint(), read_ranges(in)};
  while (!in.rest().empty()) cover.replaces.emplace(as_text(in.sized()));
  return in.ok() && cover.devices.end() <= kMaxDevices ? std::optional(std::move(cover)) : std::nullopt;
}

void Lister::take(std::span<const Item> pack, std::size_t stored_bytes) {
  Listing& listing = listings_[log_in(pack[0].key).device];
  if (listing.empty() || !share_a_shelf(listing.back().first_key, pack[0].key))
    listing.push_back({pack[0].key});
  Run& run = listing.back();
  run.last_key = pack.back().key;
  run.bytes += stored_bytes;
  for (const Item& item : pack) {
    const auto place = parse_place(item.key);
    if (!place || place->seq > kMaxSeq) continue;
    const RangeSet::Range here{place->seq, place->seq + 1};
    if (place->kind != RowPlace::Kind::receipt) {
      run.held.add(here);
      daters_.clear();
    } else if (const auto receipt = decode_receipt(item.value);
               receipt && run.held.end() == here.end && dates_its_entry(*receipt)) {
      daters_.insert(receipt->holder);
      if (daters_.size() == kWantedReceipts) run.witnessed.add(here);
    }
  }
}

}  // namespace meshtime::archive
