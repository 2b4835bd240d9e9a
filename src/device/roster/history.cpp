#include "device/roster/history.h"

#include "device/roster/rules.h"

namespace meshtime {

using roster_format::Change;
using roster_format::kEntryBytes;
using roster_format::kPlaceItemBytes;

namespace {

/// Bounds the work of checking one signature against every key that a device has held.
constexpr std::size_t kMaxKeysPerDevice = 256;
constexpr std::size_t kMaxSpares = 64;
/// The last signature vouches for all before it, but a stranger's updates must not fill the memory first.
constexpr std::uint32_t kMostUnchecked = 1'024;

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
  Reader sites(in.raw(header_.site_bytes));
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
  if (header_.spare_is_guarded) settings_.back().guarded_spares = {header_.spare.value_or(PublicKey{})};
  for (std::uint32_t index = 0; index < header_.places; ++index) {
    if (Problem problem = check_enrolled(placed_device(index))) return problem;
    if (index > 0 && placed_device(index) <= placed_device(index - 1))
      return Problem("the roster's places are out of order");
  }
  while (!sites.rest().empty()) {
    const ByteView block = sites.sized();
    if (block.empty() || block.size() > roster_format::kMaxPayloadBytes)
      return Problem("the roster's zones are malformed");
    if (Problem problem = amendments_.add(Change::site, header_.version, block, header_.devices))
      return problem;
  }
  if (Problem problem = seat(header_.voters)) return problem;
  if (owner) owners_.push_back(std::move(owner));
  return append(in.rest(), Signatures::last);
}

Checked<std::shared_ptr<const RosterHistory>> RosterHistory::extended(std::uint32_t version,
                                                                      ByteView updates) const {
  std::shared_ptr<const Bytes> copy;
  ByteView kept;
  if (shelf_ == nullptr) {
    copy = std::make_shared<const Bytes>(updates.begin(), updates.end());
    kept = *copy;
  } else {
    // The index points into the bytes that are kept, and a shelf takes only those that have proved sound.
    if (Problem problem = through(version).append(updates, Signatures::last)) return problem;
    kept = shelf_->keep(updates);
    if (kept.size() != updates.size()) return Problem("the device has no room for more roster updates");
  }
  const auto longer = std::make_shared<RosterHistory>(through(version));
  if (copy) longer->owners_.push_back(copy);
  if (Problem problem = longer->append(kept, copy ? Signatures::last : Signatures::of_keys)) return problem;
  return {longer};
}

Problem RosterHistory::append(ByteView updates, Signatures check) {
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
    const Settings& last = settings_.back();
    const auto key = is_signed_by_spare(update.change) ? last.spare : last.signer;
    const bool due = in.rest().empty() || update.version % kMostUnchecked == 0;
    if (((due && check == Signatures::last) || names_a_key(update.change)) &&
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
  switch (update.change) {
    case Change::enrol:
      return enrol(update);
    case Change::role:
      return change_roles(update);
    case Change::rotate:
    case Change::retire:
    case Change::revoke:
    case Change::withdraw:
      return change_keys(update);
    case Change::place:
    case Change::gateway:
    case Change::site:
    case Change::survey:
    case Change::cover:
    case Change::rename:
      return amendments_.add(update.change, update.version, update.items, next.size);
    case Change::reseat:
    case Change::new_era:
    case Change::merge:
    case Change::calendar:
    case Change::spare:
    case Change::guarded_spare:
    case Change::successor:
      return change_settings(update);
    default:
      return {};
  }
}

Problem RosterHistory::enrol(const roster_format::Update& update) {
  Version& next = versions_.back();
  next.size += static_cast<DeviceId>(update.items.size() / kEntryBytes);
  const auto [anchors, unknown_role] = roster_format::any_anchor(update.items);
  if (unknown_role) return unknown_role;
  if (next.size > kMaxDevices) return Problem("a roster holds at most ", kMaxDevices, " devices");
  return anchors && !settings_.back().has_anchors ? change_settings(update) : Problem();
}

Problem RosterHistory::change_settings(const roster_format::Update& update) {
  ++versions_.back().settings;
  settings_.push_back(settings_.back());
  Settings& next = settings_.back();
  Reader in(update.items);
  if (update.change == Change::enrol || update.change == Change::role) {
    next.has_anchors = true;
  } else if (update.change == Change::spare) {
    if (!next.guarded_spares.empty()) return Problem("only the spare key can replace this roster's spare");
    next.spare = in.array<sizeof(PublicKey)>();
  } else if (update.change == Change::guarded_spare) {
    if (next.guarded_spares.empty()) next.guarded_spares = {next.spare.value_or(PublicKey{})};
    if (next.guarded_spares.size() == kMaxSpares)
      return Problem("a roster has at most ", kMaxSpares, " spare keys");
    next.spare = next.guarded_spares.emplace_back(in.array<sizeof(PublicKey)>());
  } else if (update.change == Change::successor) {
    next.signer = in.array<sizeof(PublicKey)>();
    next.signer_since = update.version;
  } else if (update.change == Change::calendar) {
    while (!in.rest().empty()) {
      roster_format::read_calendar(in, next.rules);
      if (Problem problem = check_rules(next.rules)) return problem;
    }
  } else {
    const Name follows = next.era.name;
    if (update.change == Change::merge) {
      if (Problem problem = merge(update, next)) return problem;
    }
    if (update.change != Change::reseat)
      next.era = {next.era.number + 1, update.effective, name_from(head_), follows};
    ++next.seating;
    std::vector<DeviceId> voters;
    while (!in.rest().empty()) voters.push_back(in.word<DeviceId>());
    return seat(std::move(voters));
  }
  return {};
}

Problem RosterHistory::change_roles(const roster_format::Update& update) {
  if (Problem problem = amendments_.add(update.change, update.version, update.items, versions_.back().size))
    return problem;
  bool anchors = false;
  for (roster_format::Items items(update.change, update.items); items.next();) {
    const RosterEntry enrolled = roster_format::read_entry(entry_bytes(items.device()));
    RosterEntry now;
    roster_format::set_flags(now, items.value().front());
    // Evidence from before the change would be replayed with the wrong rating.
    if (now.vehicle != enrolled.vehicle || now.collector != enrolled.collector)
      return Problem("device ", items.device(), " cannot change between fixed, vehicle and collector");
    anchors = anchors || now.anchor;
  }
  return anchors && !settings_.back().has_anchors ? change_settings(update) : Problem();
}

Problem RosterHistory::change_keys(const roster_format::Update& update) {
  for (Reader in(update.items); !in.rest().empty();) {
    const auto device = in.word<DeviceId>();
    if (Problem problem = check_enrolled(device)) return problem;
    const std::vector<KeyTerm> held = own_keys(device, update.version);
    const bool rotating = held.size() > 1 && !held[1].ended;
    if (held.front().revoked) return Problem("device ", device, " has been revoked");
    if (held.front().ended && update.change != Change::revoke)
      return Problem("device ", device, " has been retired");
    KeyEvent event{update.version, update.change, update.effective};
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
    if (voter >= versions_.back().size || entry(voter, newest()).vehicle ||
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
  const auto each = [&](Change change, auto take) { amendments_.each(change, device, version, take); };
  each(Change::place, [&](Reader in, auto) { found.place = roster_format::read_text(in.rest()); });
  each(Change::rename, [&](Reader in, auto) { found.name = roster_format::read_text(in.rest()); });
  std::uint32_t role_since = 0;
  each(Change::role, [&](Reader in, std::uint32_t since) {
    roster_format::set_flags(found, in.byte());
    role_since = since;
  });
  each(Change::gateway, [&](Reader in, std::uint32_t since) {
    if (since > role_since) found.gateway = in.byte() != 0;
  });
  if (ever_changed(device)) {
    const KeyTerm newest = own_keys(device, version).front();
    found.key = newest.key;
    found.revoked = newest.ended.has_value();
    found.withdrawn = found.revoked && !newest.revoked;
  }
  return found;
}

std::vector<Move> RosterHistory::moves(DeviceId device, std::uint32_t version) const {
  std::vector<Move> found;
  amendments_.each(Change::place, device, version, [&](Reader in, std::uint32_t since) {
    const roster_format::Update update = update_of(since);
    if (update.effective < update.signed_at)
      found.push_back({since, update.effective, roster_format::read_text(in.rest())});
  });
  return found;
}

std::vector<KeyTerm> RosterHistory::keys(DeviceId device, std::uint32_t version) const {
  std::vector<KeyTerm> held = own_keys(device, version);
  const auto found = events_.find(device);
  if (found == events_.end()) return held;
  for (const KeyEvent& event : found->second) {
    if (event.change != Change::merge || event.version > version) continue;
    KeyTerm term = own_keys(event.heir, version).front();  // It shares the fate of its device.
    term.key = event.key;
    term.ended = std::min(term.ended.value_or(event.effective), event.effective);
    term.began.reset();
    term.heir = event.heir;
    held.push_back(term);
  }
  return held;
}

// Strangers can have this asked, so it compares keys where they lie.
std::optional<DeviceId> RosterHistory::holder(const PublicKey& key, std::uint32_t version) const {
  for (DeviceId device = 0; device < at(version).size;) {
    const std::uint8_t* entry = entry_bytes(device).data();
    for (const DeviceId end = at(enrolled_in(device)).size; device < end; ++device, entry += kEntryBytes) {
      if (*entry == key[0] && std::equal(key.begin(), key.end(), entry)) return device;
    }
  }
  for (const auto& [device, events] : events_) {
    for (const KeyEvent& event : events) {
      if (event.version > version || event.key != key) continue;
      if (event.change == Change::rotate) return device;
      if (event.change == Change::merge) return event.heir;
    }
  }
  return std::nullopt;
}

std::vector<KeyTerm> RosterHistory::own_keys(DeviceId device, std::uint32_t version) const {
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
    } else if (event.change != Change::merge) {
      for (KeyTerm& term : held) {
        term.ended = std::min(term.ended.value_or(event.effective), event.effective);
        term.revoked = event.change == Change::revoke;
      }
    }
  }
  return held;
}

}  // namespace meshtime
