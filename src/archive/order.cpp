#include "archive/order.h"

#include <algorithm>

#include "common/base/text.h"
#include "host/os/entropy.h"

namespace meshtime::archive {
namespace {

std::size_t hash_of_key(const Bytes& key) { return std::hash<std::string_view>()(as_text(key)); }

}  // namespace

Order joint_order(const std::vector<Source>& sources) {
  return [sources](std::uint64_t count) {
    std::vector<Arrival> next;
    for (const Source& source : sources) {
      std::vector<Arrival> some = source.arrivals_after(count);
      if (!some.empty() && (next.empty() || some[0].cursor.count < next[0].cursor.count))
        next = std::move(some);
      if (!next.empty() && next[0].cursor.count == count + 1) break;
    }
    return next;
  };
}

Order order_up_to(Order order, std::uint64_t end) {
  return [order = std::move(order), end](std::uint64_t count) {
    std::vector<Arrival> some = order(count);
    std::erase_if(some, [&](const Arrival& each) { return each.cursor.count > end; });
    return some;
  };
}

Order without_repeats(Order order, const Segments& parts) {
  Places all;
  std::map<std::uint64_t, Places> firsts;  // What each part is the first to hold, by its end.
  for (const auto& part : parts) {
    Places& own = firsts[part->name().end];
    part->add_entries_to(own);
    for (auto& [log, places] : own) {
      places = places - all[log];
      for (const RangeSet::Range range : places.ranges()) all[log].add(range);
    }
  }
  return [order = std::move(order), all = std::move(all),
          firsts = std::move(firsts)](std::uint64_t count) mutable {
    std::vector<Arrival> some = order(count);
    for (Arrival& each : some) {
      const LogId log = each.log();
      const Seq seq = each.place().value_or(0);
      const auto part = firsts.lower_bound(each.cursor.count);
      if (part != firsts.end() && all[log].contains(seq) && !part->second[log].contains(seq) &&
          each.key == entry_key(log, seq))
        each = arrival_of(item_of(Receipt{.log = log, .seq = seq}), each.cursor);
    }
    return some;
  };
}

OrderMender::OrderMender(Order order, RangeSet::Range counts)
    : order_(std::move(order)), free_(counts), salt_(std::max(random_word(), kMostSaltOfRepeats + 1)) {
  RangeSet taken;
  for (auto some = order_(counts.first); !some.empty(); some = order_(some.back().cursor.count)) {
    for (const Arrival& each : some) {
      keys_.push_back(hash_of_key(each.key));
      taken.add({each.cursor.count - 1, each.cursor.count});
    }
  }
  free_ = free_ - taken;
  std::ranges::sort(keys_);
  used_.resize(keys_.size());
}

bool OrderMender::use_arrival(const Bytes& key) {
  const auto [first, end] = std::equal_range(keys_.begin(), keys_.end(), hash_of_key(key));
  const auto stop = used_.begin() + (end - keys_.begin());
  const auto unused = std::find(used_.begin() + (first - keys_.begin()), stop, false);
  if (unused != stop) *unused = true;
  return unused != stop;
}

Items OrderMender::place(Items& items) {
  Items left_over;
  for (Item& item : std::exchange(items, {})) {
    Arrival arrival = arrival_of(item, {free_.first() + 1, salt_});
    // A mending adds rows of what was had, which never arrive.
    bool stays = use_arrival(arrival.key) || Table{item.key[0]} == kHadTable;
    if (!stays && !free_.empty()) {
      free_.remove({free_.first(), arrival.cursor.count});
      given_.push_back(std::move(arrival));
      stays = true;
    }
    (stays ? items : left_over).push_back(std::move(item));
  }
  return left_over;
}

std::vector<Arrival> OrderMender::arrivals_after(std::uint64_t count) const {
  const auto count_of = [](const Arrival& each) { return each.cursor.count; };
  std::vector<Arrival> some = order_(count);
  const std::uint64_t end = some.empty() ? UINT64_MAX : some.back().cursor.count;
  some.insert(some.end(), std::ranges::upper_bound(given_, count, {}, count_of),
              std::ranges::upper_bound(given_, end, {}, count_of));
  std::ranges::sort(some, {}, count_of);
  return some;
}

void add_stamps(const Arrival& arrival, Places& places) {
  if (const auto seq = arrival.place(); seq && arrival.is_entry() && arrival.log().stream == Stream::stamps)
    places[arrival.log()].add({*seq, *seq + 1});
}

bool would_overtake(const Arrival& arrival, const Places& earlier) {
  const LogId log = arrival.log();
  const auto next = earlier.upper_bound(log);
  return arrival.is_entry() && log.stream == Stream::stamps && next != earlier.end() &&
         next->first.device == log.device;
}

}  // namespace meshtime::archive
