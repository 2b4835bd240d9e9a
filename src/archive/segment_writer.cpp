#include "archive/segment_writer.h"

#include <algorithm>
#include <deque>

#include "archive/draft.h"
#include "host/os/files.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kArrivalsInRow = 4096;
/// Packs are cut from at least this many items, so that only a shelf's last is short.
constexpr std::size_t kItemsInHand = 2048;
/// Larger ones compress better. That is about a dozen witnessed stamps, and bare ones must not crowd in.
constexpr PackSize kCompressedPack{16 << 10, 32};

using Put = std::function<void(const Row&)>;

/// Gives the items of all sources in order. Equal keys come together, oldest first.
class Merger {
 public:
  explicit Merger(const std::vector<Source>& sources) : sources_(sources), ahead_(sources.size()) {}

  /// Adds some to `out`, and returns a key up to which there will be no more. Absent at the end.
  std::optional<Bytes> take(Items& out) {
    std::optional<Bytes> bound;
    for (std::size_t each = 0; each < sources_.size(); ++each) {
      Ahead& ahead = ahead_[each];
      if (ahead.items.empty() && !ahead.ended)
        std::ranges::move(sources_[each].next_items(), std::back_inserter(ahead.items));
      ahead.ended = ahead.items.empty();
      if (!ahead.ended && (!bound || ahead.items.back().key < *bound)) bound = ahead.items.back().key;
    }
    for (Ahead& ahead : ahead_) {
      for (; !ahead.items.empty() && ahead.items.front().key <= bound; ahead.items.pop_front())
        out.push_back(std::move(ahead.items.front()));
    }
    return bound;
  }

 private:
  struct Ahead {
    std::deque<Item> items;
    bool ended = false;
  };

  const std::vector<Source>& sources_;
  std::vector<Ahead> ahead_;
};

Listings write_packs(const Contents& contents, const Put& put) {
  Merger merger(contents.sources);
  Lister lister;
  Items items;
  for (bool more = true; more;) {
    const std::optional<Bytes> bound = merger.take(items);
    more = bound.has_value();
    if (more && items.size() < kItemsInHand) continue;
    settle(items);
    std::span<const Item> rest = items;
    while (!rest.empty()) {
      auto pack = rest.first(pack_length(rest, kCompressedPack));
      if (more && (pack.size() == rest.size() || pack.back().key > bound)) break;
      rest = rest.subspan(pack.size());
      Items kept;
      if (contents.sift) {
        kept.assign(pack.begin(), pack.end());
        contents.sift(kept);
        pack = kept;
      }
      if (pack.empty()) continue;
      const Row row{pack.back().key, compress(encode_pack(pack))};
      put(row);
      lister.take(pack, row.value.size());
    }
    items.erase(items.begin(), items.end() - std::ssize(rest));
  }
  return lister.finish();
}

void write_arrivals(const Order& order, std::uint64_t count, const Put& put) {
  std::vector<Arrival> run;
  const auto flush = [&] {
    if (!run.empty()) put({arrivals_key(count), compress(encode_arrivals(run))});
    run.clear();
  };
  for (auto some = order(count); !some.empty(); some = order(count)) {
    for (Arrival& arrival : some) {
      if (run.size() == kArrivalsInRow || arrival.cursor.count != count + 1) flush();
      count = arrival.cursor.count;
      run.push_back(std::move(arrival));
    }
  }
  flush();
}

}  // namespace

Source source_of(Items items) {
  settle(items);
  return {[all = std::make_shared<Items>(std::move(items))] { return std::exchange(*all, {}); }};
}

Source source_of(std::shared_ptr<const Segment> segment) {
  auto next_items = [segment, from = Bytes()]() mutable {
    const Segment::Pack pack = segment->pack({from, {0xFF}});
    if (pack) from = key_after(pack->back().key);
    return pack ? *pack : Items();
  };
  return {next_items,
          [segment = std::move(segment)](std::uint64_t count) { return segment->arrivals_after(count); }};
}

Source source_of(const std::shared_ptr<const OpenFile>& file) {
  const std::uint64_t end = file->condition().end;
  Items items;
  for (const auto& parcel : file->between(0, end))
    std::ranges::move(parcel->items(), std::back_inserter(items));
  return {source_of(std::move(items)).next_items,
          [file, end](std::uint64_t count) { return arrivals_in(*file, count, end, kArrivalsInRow); }};
}

std::vector<Arrival> arrivals_in(const OpenFile& file, std::uint64_t count, std::uint64_t end,
                                 std::size_t most) {
  std::vector<Arrival> arrivals;
  for (const auto& parcel : file.between(count, end)) {
    if (arrivals.size() >= most) break;
    std::uint64_t at = parcel->first;
    for (const Item& item : parcel->items()) {
      if (++at > count) arrivals.push_back(arrival_of(item, {at, parcel->salt}));
    }
  }
  return arrivals;
}

void write_segment(const fs::path& folder, SegmentName span, Cover cover, const Contents& contents,
                   const std::function<void()>& step) {
  const Draft data(folder / "draft");
  const Draft list(folder / "draft");
  SegmentHash hash;
  Listings listings;
  write_database(data.path(), [&](Database& file) {
    const auto put_and_hash = [&](const Row& row) {
      file.put(row);
      hash.take(row);
      step();
    };
    listings = write_packs(contents, put_and_hash);
    if (contents.order) write_arrivals(contents.order, span.first, put_and_hash);
  });
  cover.devices = {};
  for (const auto& [device, listing] : listings) cover.devices.add({device, Seq{device} + 1});
  write_database(list.path(), [&](Database& file) {
    file.put({listing_key(std::nullopt), encode_cover(cover)});
    for (const auto& [device, listing] : listings) file.put({listing_key(device), encode_listing(listing)});
  });
  span.hash = hash.text();
  rename_durably(data.path(), folder / (span.text() + kDataEnding));
  rename_durably(list.path(), folder / (span.text() + kListEnding));
}

}  // namespace meshtime::archive
