#include "archive/listing.h"

#include "archive/arrival.h"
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

bool may_bear_on(const Bytes& first_key, const Bytes& last_key, const LogId& log, const RangeSet& places) {
  if (log_in(first_key) != log) return false;
  const auto first = Arrival{.key = first_key}.place();
  const auto last = Arrival{.key = last_key}.place();
  return first && last && *first < places.end() && *last >= places.first();
}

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
    out.sized(run.thin);
  }
  return out.take();
}

std::optional<Listing> decode_listing(ByteView bytes) {
  Listing listing;
  for (Reader in(bytes); !in.done();) {
    Run run{read_bytes(in), read_bytes(in), in.varint(), read_ranges(in), read_bytes(in)};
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

void thin_places(const Run& run, const std::function<void(const ThinPlace&)>& visit) {
  Seq seq = 0;
  for (Reader in(run.thin); !in.done();) {
    ThinPlace place{seq += in.varint(kMaxSeq - seq)};
    for (std::uint64_t left = in.varint(in.rest().size()); left > 0; --left) {
      const std::uint64_t holder = in.varint(2 * std::uint64_t{~DeviceId{0}} + 1);
      place.holders[static_cast<DeviceId>(holder / 2)] = holder % 2 != 0;
    }
    if (!in.ok()) return;
    visit(place);
  }
}

void Lister::end_place() {
  const std::optional<ThinPlace> place = std::exchange(place_, std::nullopt);
  if (!place) return;
  const auto daters = std::ranges::count_if(place->holders, [](const auto& each) { return each.second; });
  if (run_->held.end() > place->seq && std::cmp_greater_equal(daters, kWantedReceipts)) return;
  Writer out;
  out.varint(place->seq - std::exchange(last_thin_, place->seq));
  out.varint(place->holders.size());
  for (const auto& [holder, dates] : place->holders) out.varint(2 * std::uint64_t{holder} + (dates ? 1 : 0));
  std::ranges::copy(out.view(), std::back_inserter(run_->thin));
}

void Lister::take(std::span<const Item> pack, std::size_t stored_bytes) {
  const LogId log = log_in(pack[0].key);
  if (run_ == nullptr || !share_a_shelf(run_->first_key, pack[0].key)) {
    end_place();
    run_ = &listings_[log.device].emplace_back(Run{pack[0].key});
    last_thin_ = 0;
  }
  run_->last_key = pack.back().key;
  run_->bytes += stored_bytes;
  for (const Item& item : pack) {
    const auto row = parse_place(item.key);
    if (!row || row->seq > kMaxSeq) continue;
    if (place_ && place_->seq != row->seq) end_place();
    if (!place_ && log.stream == Stream::stamps) place_ = {row->seq};
    if (row->kind != RowPlace::Kind::receipt) {
      run_->held.add({row->seq, row->seq + 1});
    } else if (const auto receipt = decode_receipt(item.value);
               place_ && receipt && receipt->log == log && receipt->seq == row->seq) {
      place_->holders[receipt->holder] |= dates_its_entry(*receipt);
    }
  }
}

Listings Lister::finish() {
  end_place();
  return std::move(listings_);
}

}  // namespace meshtime::archive
