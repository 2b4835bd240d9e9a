#include "device/roster/history.h"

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

Problem RosterHistory::open(ByteView file, std::shared_ptr<const void> owner) {
  if (file.size() > roster_format::kMaxFileBytes) return Problem("the roster is larger than 256 MiB");
  Reader in(file);
  auto [header, unreadable] = roster_format::read_header(in);
  if (unreadable) return unreadable;
  header_ = std::move(header);
  founding_entries_ = in.raw(header_.devices * kEntryBytes);
  founding_places_ = in.raw(header_.places * kPlaceItemBytes);
  const ByteView body = consumed(file, in);
  const auto signature = in.array<sizeof(Signature)>();
  if (!in.ok()) return Problem("the roster is cut short in its list of devices");
  head_ = scheme_->digest(body);
  if (!scheme_->verify(header_.authority, roster_format::founding_message(head_), signature)) {
    return Problem("the roster is damaged: the authority's signature does not match");
  }
  if (Problem problem = check_rules(header_.rules)) return problem;
  const auto [anchors, unknown_role] = roster_format::any_anchor(founding_entries_);
  if (unknown_role) return unknown_role;
  versions_.push_back({consumed(file, in), header_.devices});
  settings_.push_back({0,
                       anchors,
                       header_.rules,
                       {0, header_.effective, name_from(head_)},
                       header_.authority,
                       header_.spare});
  for (std::uint32_t index = 0; index < header_.places; ++index) {
    if (Problem problem = check_enrolled(placed_device(index))) return problem;
    if (index > 0 && placed_device(index) <= placed_device(index - 1))
      return Problem("the roster's places are out of order");
  }
  if (Problem problem = seat(header_.voters)) return problem;
  if (owner) owners_.push_back(std::move(owner));
  return append(in.rest());
}

Problem RosterHistory::extend(ByteView updates) {
  const std::size_t known = versions_.size();
  if (Problem problem = append(updates)) return problem;
  ByteView kept;
  if (shelf_ != nullptr) {
    kept = shelf_->keep(updates);
    if (kept.size() != updates.size()) return Problem("the device has no room for more roster updates");
  } else {
    auto copy = std::make_shared<const Bytes>(updates.begin(), updates.end());
    kept = *copy;
    owners_.push_back(std::move(copy));
  }
  Reader in(kept);
  for (std::size_t added = known; added < versions_.size(); ++added)
    versions_[added].section = in.raw(versions_[added].section.size());
  return {};
}

Problem RosterHistory::append(ByteView updates) {
  for (Reader in(updates); !in.rest().empty();) {
    const ByteView start = in.rest();
    const auto [update, unreadable] = roster_format::read_update(in);
    if (unreadable) return unreadable;
    const ByteView body = consumed(start, in);
    const auto signature = in.array<sizeof(Signature)>();
    if (header_.version == roster_format::kDraftVersion) return Problem("a draft roster takes no updates");
    if (update.version != newest() + 1 || update.previous != head_) {
      return Problem("roster update ", update.version, " does not follow from this roster's version ",
                     newest());
    }
    // Each update holds the digest of the one before, so a signature answers for all since the keys last
    // changed.
    const Settings& last = settings_.back();
    const auto key = update.change == Change::successor ? last.spare : last.signer;
    if ((in.rest().empty() || update.change >= Change::spare) &&
        !(key && scheme_->verify(*key, body, signature))) {
      return Problem("roster update ", update.version, " is not signed by the mine's authority");
    }
    if (Problem problem = apply(update, consumed(start, in))) return problem;
  }
  return {};
}

Problem RosterHistory::check_enrolled(DeviceId device) const {
  if (device >= versions_.back().size) return Problem("device ", device, " is not in the roster");
  return {};
}

Problem RosterHistory::apply(const roster_format::Update& update, ByteView section) {
  if (update.version > roster_format::kMaxVersion) {
    return Problem("a roster has at most ", roster_format::kMaxVersion, " versions");
  }
  versions_.push_back(versions_.back());
  Version& next = versions_.back();
  next.section = section;
  head_ = scheme_->digest(section);
  if (update.change == Change::place || update.change == Change::gateway) return amend(update);
  if (update.change == Change::rotate || update.change == Change::retire || update.change == Change::revoke)
    return change_keys(update);
  if (update.change != Change::enrol) return change_settings(update);
  next.size += static_cast<DeviceId>(update.items.size() / kEntryBytes);
  const auto [anchors, unknown_role] = roster_format::any_anchor(update.items);
  if (unknown_role) return unknown_role;
  if (next.size > kMaxDevices) return Problem("a roster holds at most ", kMaxDevices, " devices");
  return anchors && !settings_.back().has_anchors ? change_settings(update) : Problem();
}

Problem RosterHistory::change_settings(const roster_format::Update& update) {
  ++versions_.back().settings;
  Settings& next = settings_.emplace_back(Settings(settings_.back()));
  Reader in(update.items);
  if (update.change == Change::enrol) {
    next.has_anchors = true;
  } else if (update.change == Change::spare) {
    next.spare = in.array<sizeof(PublicKey)>();
  } else if (update.change == Change::successor) {
    next.signer = in.array<sizeof(PublicKey)>();
  } else if (update.change == Change::calendar) {
    while (!in.rest().empty()) {
      roster_format::read_calendar(in, next.rules);
      if (Problem problem = check_rules(next.rules)) return problem;
    }
  } else {
    if (update.change == Change::new_era)
      next.era = {next.era.number + 1, update.effective, name_from(head_), next.era.name};
    ++next.seating;
    std::vector<DeviceId> voters;
    while (!in.rest().empty()) voters.push_back(in.word<DeviceId>());
    return seat(std::move(voters));
  }
  return {};
}

Problem RosterHistory::amend(const roster_format::Update& update) {
  std::size_t index = 0;
  for (Reader in(update.items); !in.rest().empty();) {
    const ByteView item = in.raw(roster_format::item_bytes(update.change));
    const auto device = Reader(item).word<DeviceId>();
    if (Problem problem = check_enrolled(device)) return problem;
    if (update.change == Change::gateway && item.back() > 1)
      return Problem("roster update ", update.version, " is malformed");
    const bool earlier = update.effective < update.signed_at;
    amendments_.emplace(device, Amendment{update.version, update.change, index++,
                                          earlier ? std::optional(update.effective) : std::nullopt});
  }
  return {};
}

Problem RosterHistory::change_keys(const roster_format::Update& update) {
  for (Reader in(update.items); !in.rest().empty();) {
    const auto device = in.word<DeviceId>();
    if (Problem problem = check_enrolled(device)) return problem;
    const std::vector<KeyTerm> held = keys(device, update.version);
    const bool rotating = held.size() > 1 && !held[1].ended;
    if (held.front().revoked) return Problem("device ", device, " has been revoked");
    KeyEvent event{update.version, update.change, update.effective, update.signed_at};
    if (update.change == Change::rotate) {
      if (rotating) return Problem("device ", device, " still has two live keys: retire the older");
      if (held.size() >= kMaxKeysPerDevice) {
        return Problem("device ", device, " has had ", kMaxKeysPerDevice, " keys: enrol it anew");
      }
      event.key = in.array<sizeof(PublicKey)>();
    } else if (update.change == Change::retire && !rotating) {
      return Problem("device ", device, " has no old key to retire");
    }
    events_[device].push_back(event);
  }
  return {};
}

Problem RosterHistory::seat(std::vector<DeviceId> voters) {
  if (voters.size() > kMaxVoters) return Problem("a roster has at most ", kMaxVoters, " voters");
  for (const DeviceId voter : voters) {
    if (voter >= versions_.back().size || roster_format::read_entry(entry_bytes(voter)).vehicle ||
        std::count(voters.begin(), voters.end(), voter) != 1) {
      return Problem("device ", voter, " cannot hold that voter's seat");
    }
  }
  Seats next = seats_of(std::move(voters), header_.rules);
  next.era = settings_.back().era.number;
  if (!seatings_.empty() && seatings_.back().era == next.era && !quorums_intersect(seatings_.back(), next)) {
    return Problem("the voters change too much at once: an old and a new quorum could disagree");
  }
  seatings_.push_back(std::move(next));
  return {};
}

roster_format::Update RosterHistory::update_of(std::uint32_t version) const {
  Reader in(at(version).section);
  return roster_format::read_update(in).value;
}

Digest RosterHistory::head(std::uint32_t version) const {
  return version == newest() ? head_ : update_of(version + 1).previous;
}

ByteView RosterHistory::item_of(const Amendment& amendment) const {
  const std::size_t size = roster_format::item_bytes(amendment.change);
  return update_of(amendment.version).items.subspan(amendment.index * size, size);
}

std::uint32_t RosterHistory::enrolled_in(DeviceId device) const {
  const auto found = std::ranges::upper_bound(versions_, device, {}, &Version::size);
  return header_.version + static_cast<std::uint32_t>(found - versions_.begin());
}

ByteView RosterHistory::entry_bytes(DeviceId device) const {
  if (device < header_.devices) return founding_entries_.subspan(device * kEntryBytes, kEntryBytes);
  // An update ends with its items and a signature.
  const Version& version = at(enrolled_in(device));
  return version.section.last((version.size - device) * kEntryBytes + sizeof(Signature)).first(kEntryBytes);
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
    if (amendment.change == Change::place) found.place = roster_format::read_place(item_of(amendment));
    if (amendment.change == Change::gateway) found.gateway = item_of(amendment).back() != 0;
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
      found.push_back({amendment.version, *amendment.since, roster_format::read_place(item_of(amendment))});
  }
  return found;
}

std::vector<KeyTerm> RosterHistory::keys(DeviceId device, std::uint32_t version) const {
  std::vector<KeyTerm> held{{.key = roster_format::entry_key(entry_bytes(device))}};
  if (device >= header_.devices) held.front().began = update_of(enrolled_in(device)).effective;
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
        term = {term.key,
                std::min(term.ended.value_or(event.effective), event.effective),
                true,
                term.began,
                term.ended ? term.end_signed : event.signed_at,
                update_of(event.version).other_dates};
      }
    }
  }
  return held;
}

}  // namespace meshtime
