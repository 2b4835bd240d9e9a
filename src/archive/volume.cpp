#include "archive/volume.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/text.h"

namespace meshtime::archive {
namespace {

bool is_before(ByteView key, ByteView other) { return as_text(key) < as_text(other); }

Bytes copy_of(ByteView key) { return {key.begin(), key.end()}; }

}  // namespace

Volume::Volume(SnapshotPtr snapshot, DeviceId device, RosterPtr roster, std::shared_ptr<StoredRows> file)
    : Rows(std::move(roster)),
      snapshot_(snapshot ? std::move(snapshot) : std::make_shared<const Snapshot>()),
      device_(device),
      file_(std::move(file)) {}

Volume::Volume(std::vector<Items> packs, DeviceId device) : Volume(nullptr, device) {
  for (Items& items : packs) include(std::move(items));
}

void Volume::include(Items items) {
  const auto pack = std::make_shared<const Items>(std::move(items));
  layers().push_back({.first_key = pack->front().key, .last_key = pack->back().key, .pack = pack});
}

std::vector<Volume::Layer>& Volume::layers() {
  if (layers_) return *layers_;
  const auto old = std::span(snapshot_->segments).first(snapshot_->outlined);
  const auto outline = old.empty() ? nullptr : snapshot_->outlines->of(device_, old);
  if (!outline) return layers_.emplace(layers_from(0));
  std::vector<Layer> all;
  for (const auto& [shelf, keys] : outline->keys) all.push_back({keys.first, keys.second, outline});
  std::ranges::move(layers_from(old.size()), std::back_inserter(all));
  return layers_.emplace(std::move(all));
}

std::vector<Volume::Layer> Volume::layers_from(std::size_t first_segment) const {
  constexpr std::size_t kUsualRuns = 4;
  std::vector<Layer> all;
  all.reserve(kUsualRuns * (snapshot_->segments.size() - first_segment));
  for (const auto& segment : std::span(snapshot_->segments).subspan(first_segment)) {
    if (segment->is_retired()) continue;
    const auto listing = segment->listing(device_);
    for (const Run& run : *listing) all.push_back({run.first_key, run.last_key, listing, segment.get()});
  }
  for (const Snapshot::Open& open : snapshot_->opens) {
    for (const auto& parcel : open.file->of(device_, open.condition.end))
      all.push_back({parcel->first_key, parcel->last_key, parcel, nullptr, parcel.get()});
  }
  return all;
}

bool Volume::seek(Layer& layer, const Bytes& key) {
  if (is_before(layer.last_key, key)) return false;
  if (layer.segment == nullptr) {
    if (!layer.pack) layer.pack = std::make_shared<const Items>(layer.parcel->items());
    return true;
  }
  const Bytes from = is_before(key, layer.first_key) ? copy_of(layer.first_key) : key;
  if (!layer.pack || from < layer.pack->front().key || layer.pack->back().key < from)
    layer.pack = layer.segment->pack({from, key_after(copy_of(layer.last_key))});
  return layer.pack != nullptr;
}

std::vector<Volume::Slice> Volume::ascend(Layer& layer, const KeyRange& range) {
  std::vector<Slice> found;
  std::size_t left = range.limit;
  for (Bytes from = range.from; from < range.to && left > 0 && seek(layer, from);
       from = key_after(layer.pack->back().key)) {
    const std::span all(std::ranges::lower_bound(*layer.pack, from, {}, &Item::key),
                        std::ranges::lower_bound(*layer.pack, range.to, {}, &Item::key));
    left -= found.emplace_back(layer.pack, all.first(std::min(left, all.size()))).second.size();
  }
  return found;
}

/// Returns them in rising order.
Items Volume::descend(Layer& layer, const KeyRange& range) {
  Items found;
  seek(layer, std::min(range.to, copy_of(layer.last_key)));
  for (Segment::Pack pack = layer.pack; pack;) {
    for (auto item = std::make_reverse_iterator(std::ranges::lower_bound(*pack, range.to, {}, &Item::key));
         item != pack->rend() && item->key >= range.from && found.size() < range.limit; ++item)
      found.push_back(*item);
    const KeyRange earlier{std::max(range.from, copy_of(layer.first_key)), pack->front().key, 1, true};
    pack = found.size() < range.limit && earlier.from < earlier.to ? layer.segment->pack(earlier) : nullptr;
  }
  std::ranges::reverse(found);
  return found;
}

bool Volume::Layer::reaches_into(const KeyRange& range) const {
  return is_before(first_key, range.to) && !is_before(last_key, range.from);
}

std::vector<Volume::Layer*> Volume::layers_in(const KeyRange& range) {
  std::vector<Layer*> found;
  for (Layer& layer : layers()) {
    if (!layer.reaches_into(range)) continue;
    if (layer.segment == nullptr && layer.parcel == nullptr && !layer.pack) {
      layers_ = layers_from(0);
      return layers_in(range);
    }
    found.push_back(&layer);
  }
  return found;
}

std::vector<Volume::Slice> Volume::slices(const KeyRange& rising) {
  if (const std::vector<Layer*> all = layers_in(rising); all.size() == 1) return ascend(*all[0], rising);
  const auto pack = std::make_shared<const Items>(items(rising));
  return {{pack, *pack}};
}

Items Volume::items(KeyRange range) {
  const std::vector<Layer*> all = layers_in(range);
  Items found;
  for (std::size_t step = 0; step < all.size(); ++step) {
    // Later layers mostly have later keys, so in this order a short read passes over them.
    Layer& layer = *all[range.descending ? all.size() - 1 - step : step];
    if (!layer.reaches_into(range)) continue;
    Items more = range.descending ? descend(layer, range) : Items();
    for (const auto& [pack, some] : range.descending ? std::vector<Slice>() : ascend(layer, range))
      more.insert(more.end(), some.begin(), some.end());
    if (!more.empty() && more.size() == range.limit)
      (range.descending ? range.from : range.to) =
          range.descending ? more.front().key : key_after(more.back().key);
    found.insert(range.descending ? found.begin() : found.end(), std::make_move_iterator(more.begin()),
                 std::make_move_iterator(more.end()));
  }
  settle(found);
  if (range.descending) std::ranges::reverse(found);
  found.resize(std::min(found.size(), range.limit));
  return found;
}

std::vector<Row> Volume::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  std::vector<Row> rows = file_ ? file_->read(range, damaged) : std::vector<Row>();
  if (layers().empty()) return rows;
  const bool has_older = !rows.empty();
  if (!range.from.empty() && Table{range.from[0]} == Table::blobs) {
    if (!last_read_.empty()) blobs_.clear();
    for (const Item& item : std::exchange(last_read_, {})) {
      const auto head = item.blobs.empty() ? std::nullopt : peek_packed(item.value);
      for (std::size_t each = 0; head && each < std::min(head->tags.size(), item.blobs.size()); ++each)
        blobs_.emplace(blob_key(head->log, head->seq, head->tags[each]), item.blobs[each]);
    }
    for (auto blob = blobs_.lower_bound(range.from); blob != blobs_.end() && blob->first < range.to; ++blob)
      rows.push_back({blob->first, *blob->second});
  } else {
    Items found = items(range);
    for (const Item& item : found) rows.push_back({item.key, item.value});
    if (!found.empty() && parse_place(found[0].key)) last_read_ = std::move(found);
  }
  if (!has_older) return rows;
  std::ranges::stable_sort(rows, {}, &Row::key);
  const auto same_key = [](const Row& one, const Row& other) { return one.key == other.key; };
  rows.erase(std::unique(rows.begin(), rows.end(), same_key), rows.end());
  if (range.descending) std::ranges::reverse(rows);
  rows.resize(std::min(rows.size(), range.limit));
  return rows;
}

std::vector<LogSpan> Volume::logs(std::optional<DeviceId> device) {
  if (file_) return Rows::logs(device);
  std::map<LogId, LogSpan> spans;
  for (const Layer& layer : layers()) {
    const auto first = parse_place(layer.first_key);
    const auto last = parse_place(layer.last_key);
    if (!first || !last || device.value_or(device_) != device_) continue;
    LogSpan& span = spans.try_emplace(first->log, LogSpan{first->log, first->seq}).first->second;
    span = {span.log, std::min(span.first, first->seq), std::max(span.end, last->seq + 1)};
  }
  std::vector<LogSpan> all;
  all.reserve(spans.size());
  for (const auto& [log, span] : spans) all.push_back(span);
  return all;
}

void Volume::walk(const LogSpan& span, const LogVisitor& visitor) {
  if (file_) return Rows::walk(span, visitor);
  if (span.end > span.first + kBlockPlaces)
    return blocks(span, [&](const LogSpan& block) { walk(block, visitor); });
  const auto complain = [&](Seq seq, const char* problem) {
    if (visitor.on_damage) visitor.on_damage(span.log, seq, problem);
  };
  const auto visit = [&](const Item& item) {
    const auto place = parse_place(item.key);
    if (!place) return;
    if (place->kind == RowPlace::Kind::receipt) {
      if (!visitor.on_receipt && !visitor.on_damage) return;
      const auto receipt = decode_receipt(item.value);
      if (!receipt || receipt->log != place->log || receipt->seq != place->seq) {
        complain(place->seq, "a receipt for it is damaged");
      } else if (visitor.on_receipt) {
        visitor.on_receipt(*receipt);
      }
    } else if (auto entry = archive::entry_of(item); !entry) {
      complain(place->seq, "its row is damaged");
    } else if (visitor.on_entry) {
      name(*entry);
      visitor.on_entry(*entry);
    }
  };
  for (const auto& [pack, some] : slices(place_range(span.log, span.first, span.end, ~std::size_t{0})))
    std::ranges::for_each(some, visit);
}

std::optional<Entry> Volume::entry_of(const Arrival& arrival) {
  const Items found = arrival.is_entry() ? items({arrival.key, key_after(arrival.key)}) : Items();
  auto entry = found.empty() ? std::nullopt : archive::entry_of(found[0]);
  if (entry) name(*entry);
  return entry;
}

std::map<LogId, Volume::Listed> Volume::listed() const {
  std::map<LogId, Listed> logs;
  for (const auto& segment : snapshot_->segments) {
    const auto listing = segment->health().bad_list ? segment->listing(device_) : segment->as_listed(device_);
    for (const Run& run : *listing) {
      if (run.held.empty()) continue;
      Listed& log = logs[log_in(run.first_key)];
      for (const RangeSet::Range range : run.held.ranges())
        (segment->is_retired() ? log.retired : log.held).add(range);
    }
  }
  return logs;
}

RangeSet Volume::in_open_files(const LogId& log) const {
  RangeSet places;
  for (const Snapshot::Open& open : snapshot_->opens) {
    for (const auto& parcel : open.file->of(device_, open.condition.end)) {
      const auto first = parse_place(parcel->first_key);
      const auto last = parse_place(parcel->last_key);
      if (first && last && first->log == log) places.add({first->seq, last->seq + 1});
    }
  }
  return places;
}

std::uint64_t Volume::bytes() {
  std::uint64_t total = 0;
  for (const auto& segment : snapshot_->segments) {
    for (const auto listing = segment->as_listed(device_); const Run& run : *listing)
      total += segment->is_retired() ? 0 : run.bytes;
  }
  for (const Layer& layer : layers()) total += layer.parcel != nullptr ? layer.parcel->pack.size() : 0;
  return total;
}

std::string Volume::breakage() const {
  std::string text = file_ ? file_->breakage() : "";
  for (const auto& segment : snapshot_->segments) {
    if (segment->health().harmed.contains(device_))
      text += fmt::format("{}{} is damaged or gone", text.empty() ? "" : "; ",
                          segment->file(kDataEnding).string());
  }
  return text;
}

}  // namespace meshtime::archive
