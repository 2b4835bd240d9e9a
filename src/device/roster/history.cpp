#include "device/roster/history.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/rules.h"

namespace meshtime {

using roster_format::Change;
using roster_format::kEntryBytes;
using roster_format::kPlaceItemBytes;

namespace {

/// Bounds the work of checking one signature against every key that a device has held.
constexpr std::size_t kMaxKeysPerDevice = 256;

ByteView consumed(ByteView whole, const Reader& in) { return whole.first(whole.size() - in.rest().size()); }

}  // namespace

RosterHistory::RosterHistory(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme)
    : scheme_(&scheme) {
  if (file.size() > roster_format::kMaxFileBytes) throw BadInput("the roster is larger than 256 MiB");
  Reader in(file);
  header_ = roster_format::read_header(in);
  const ByteView entries = in.raw(header_.devices * kEntryBytes);
  founding_places_ = in.raw(header_.places * kPlaceItemBytes);
  const ByteView body = consumed(file, in);
  const auto signature = in.array<sizeof(Signature)>();
  if (!in.ok()) throw BadInput("the roster is cut short in its list of devices");
  const Digest head = scheme.digest(body);
  if (!scheme.verify(header_.authority, roster_format::founding_message(head), signature)) {
    throw BadInput("the roster is damaged: the authority's signature does not match");
  }
  validate(header_.rules);
  blocks_.push_back({0, entries});
  versions_.push_back({consumed(file, in),
                       header_.devices,
                       0,
                       roster_format::any_anchor(entries),
                       header_.rules,
                       {0, header_.effective},
                       head,
                       header_.authority,
                       header_.spare});
  for (std::uint32_t index = 0; index < header_.places; ++index) {
    require_enrolled(placed_device(index));
    if (index > 0 && placed_device(index) <= placed_device(index - 1))
      throw BadInput("the roster's places are out of order");
  }
  seat(header_.voters);
  append(in.rest(), std::move(owner));
}

void RosterHistory::append(ByteView updates, std::shared_ptr<const void> owner) {
  owners_.push_back(std::move(owner));
  for (Reader in(updates); !in.rest().empty();) {
    const ByteView start = in.rest();
    const roster_format::Update update = roster_format::read_update(in);
    const ByteView body = consumed(start, in);
    const auto signature = in.array<sizeof(Signature)>();
    if (header_.version == roster_format::kDraftVersion) throw BadInput("a draft roster takes no updates");
    if (update.version != newest() + 1 || update.previous != versions_.back().head) {
      throw BadInput(fmt::format("roster update {} does not follow from this roster's version {}",
                                 update.version, newest()));
    }
    // Each update holds the digest of the one before, so a signature answers for all since the keys last
    // changed.
    const Version& last = versions_.back();
    const auto key = update.change == Change::successor ? last.spare : last.signer;
    if ((in.rest().empty() || update.change >= Change::spare) &&
        !(key && scheme_->verify(*key, body, signature))) {
      throw BadInput(fmt::format("roster update {} is not signed by the mine's authority", update.version));
    }
    apply(update, consumed(start, in));
  }
}

void RosterHistory::require_enrolled(DeviceId device) const {
  if (device >= versions_.back().size) throw BadInput(fmt::format("device {} is not in the roster", device));
}

void RosterHistory::apply(const roster_format::Update& update, ByteView section) {
  if (update.version > roster_format::kMaxVersion) {
    throw BadInput(fmt::format("a roster has at most {} versions", roster_format::kMaxVersion));
  }
  versions_.push_back(versions_.back());
  Version& next = versions_.back();
  next.section = section;
  next.head = scheme_->digest(section);
  if (update.change == Change::enrol) {
    blocks_.push_back({next.size, update.items, update.effective});
    next.size += static_cast<DeviceId>(update.items.size() / kEntryBytes);
    next.has_anchors = roster_format::any_anchor(update.items) || next.has_anchors;
    if (next.size > kMaxDevices)
      throw BadInput(fmt::format("a roster holds at most {} devices", kMaxDevices));
  } else if (update.change == Change::reseat || update.change == Change::new_era) {
    if (update.change == Change::new_era) next.era = {next.era.number + 1, update.effective};
    std::vector<DeviceId> voters;
    for (Reader in(update.items); !in.rest().empty();) voters.push_back(in.word<DeviceId>());
    seat(std::move(voters));
    ++next.seating;
  } else if (update.change == Change::calendar) {
    for (Reader in(update.items); !in.rest().empty(); validate(next.rules))
      roster_format::read_calendar(in, next.rules);
  } else if (update.change == Change::place || update.change == Change::gateway) {
    amend(update);
  } else if (update.change == Change::spare) {
    next.spare = Reader(update.items).array<sizeof(PublicKey)>();
  } else if (update.change == Change::successor) {
    next.signer = Reader(update.items).array<sizeof(PublicKey)>();
  } else {
    change_keys(update);
  }
}

void RosterHistory::amend(const roster_format::Update& update) {
  for (Reader in(update.items); !in.rest().empty();) {
    const ByteView item = in.raw(roster_format::item_bytes(update.change));
    const auto device = Reader(item).word<DeviceId>();
    require_enrolled(device);
    if (update.change == Change::gateway && item.back() > 1)
      throw BadInput(fmt::format("roster update {} is malformed", update.version));
    const bool earlier = update.effective < update.signed_at;
    amendments_.emplace(device, Amendment{update.version, update.change, item,
                                          earlier ? std::optional(update.effective) : std::nullopt});
  }
}

void RosterHistory::change_keys(const roster_format::Update& update) {
  for (Reader in(update.items); !in.rest().empty();) {
    const auto device = in.word<DeviceId>();
    require_enrolled(device);
    const std::vector<KeyTerm> held = keys(device, update.version);
    const bool rotating = held.size() > 1 && !held[1].ended;
    if (held.front().revoked) throw BadInput(fmt::format("device {} has been revoked", device));
    KeyEvent event{update.version, update.change, update.effective, update.signed_at};
    if (update.change == Change::rotate) {
      if (rotating)
        throw BadInput(fmt::format("device {} still has two live keys: retire the older", device));
      if (held.size() >= kMaxKeysPerDevice) {
        throw BadInput(fmt::format("device {} has had {} keys: enrol it anew", device, kMaxKeysPerDevice));
      }
      event.key = in.array<sizeof(PublicKey)>();
    } else if (update.change == Change::retire && !rotating) {
      throw BadInput(fmt::format("device {} has no old key to retire", device));
    }
    events_[device].push_back(event);
  }
}

void RosterHistory::seat(std::vector<DeviceId> voters) {
  if (voters.size() > kMaxVoters) throw BadInput(fmt::format("a roster has at most {} voters", kMaxVoters));
  for (const DeviceId voter : voters) {
    if (voter >= versions_.back().size || roster_format::read_entry(entry_bytes(voter)).vehicle ||
        std::count(voters.begin(), voters.end(), voter) != 1) {
      throw BadInput(fmt::format("device {} cannot hold that voter's seat", voter));
    }
  }
  Seats next = seats_of(std::move(voters), header_.rules);
  next.era = versions_.back().era.number;
  if (!seatings_.empty() && seatings_.back().era == next.era && !quorums_intersect(seatings_.back(), next)) {
    throw BadInput("the voters change too much at once: an old and a new quorum could disagree");
  }
  seatings_.push_back(std::move(next));
}

const RosterHistory::Block& RosterHistory::block_of(DeviceId device) const {
  const auto after =
      std::upper_bound(blocks_.begin(), blocks_.end(), device,
                       [](DeviceId wanted, const Block& block) { return wanted < block.first; });
  return *std::prev(after);
}

ByteView RosterHistory::entry_bytes(DeviceId device) const {
  const Block& block = block_of(device);
  return block.entries.subspan((device - block.first) * kEntryBytes, kEntryBytes);
}

DeviceId RosterHistory::placed_device(std::uint32_t index) const {
  return Reader(founding_places_.subspan(index * kPlaceItemBytes)).word<DeviceId>();
}

std::string RosterHistory::founding_place(DeviceId device) const {
  for (std::uint32_t low = 0, high = header_.places; low < high;) {
    const std::uint32_t middle = low + (high - low) / 2;
    const DeviceId found = placed_device(middle);
    if (found == device) return roster_format::read_place(founding_places_.subspan(middle * kPlaceItemBytes));
    if (found < device) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return {};
}

RosterEntry RosterHistory::entry(DeviceId device, std::uint32_t version) const {
  RosterEntry found = roster_format::read_entry(entry_bytes(device));
  found.place = founding_place(device);
  for (auto [each, end] = amendments_.equal_range(device); each != end && each->second.version <= version;
       ++each) {
    const Amendment& amendment = each->second;
    if (amendment.change == Change::place) found.place = roster_format::read_place(amendment.item);
    if (amendment.change == Change::gateway) found.gateway = amendment.item.back() != 0;
  }
  if (ever_changed(device)) {
    const KeyTerm newest = keys(device, version).front();
    found.key = newest.key;
    found.revoked = newest.revoked;
  }
  return found;
}

std::vector<Move> RosterHistory::moves(DeviceId device, std::uint32_t version) const {
  std::vector<Move> found;
  for (auto [each, end] = amendments_.equal_range(device); each != end && each->second.version <= version;
       ++each) {
    const Amendment& amendment = each->second;
    if (amendment.change == Change::place && amendment.since)
      found.push_back({amendment.version, *amendment.since, roster_format::read_place(amendment.item)});
  }
  return found;
}

std::vector<KeyTerm> RosterHistory::keys(DeviceId device, std::uint32_t version) const {
  std::vector<KeyTerm> held{
      {.key = roster_format::entry_key(entry_bytes(device)), .began = block_of(device).enrolled}};
  const auto found = events_.find(device);
  if (found == events_.end()) return held;
  for (const KeyEvent& event : found->second) {
    if (event.version > version) break;
    if (event.change == Change::rotate) {
      held.insert(held.begin(), {.key = event.key, .began = event.effective});
    } else if (event.change == Change::retire) {
      held[1].ended = event.effective;
      held[1].end_signed = event.signed_at;
    } else {
      for (KeyTerm& term : held) {
        term = {term.key, std::min(term.ended.value_or(event.effective), event.effective), true, term.began,
                term.ended ? term.end_signed : event.signed_at};
      }
    }
  }
  return held;
}

}  // namespace meshtime
