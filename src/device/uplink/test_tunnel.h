// Uplinks in a row, each in reach of three on either side, with disks, archives and cables in memory.
#pragma once

#include <list>
#include <set>

#include "common/base/memory_rows.h"
#include "device/lineage/packed_entry.h"
#include "device/record/disk_reader.h"
#include "device/record/layout.h"
#include "device/record/record.h"
#include "device/roster/test_mine.h"
#include "device/uplink/uplink.h"

namespace meshtime::uplink {

class TestTunnel {
 public:
  static constexpr Nanos kStep = 20 * kMillisecond;

  struct Node : DeviceState {
    [[nodiscard]] Health health(Counter /*now*/) const override { return says; }
    [[nodiscard]] std::optional<MeshTime> time(Counter /*now*/) const override { return std::nullopt; }
    [[nodiscard]] std::vector<NeighbourReport> neighbours(Counter /*now*/) const override { return in_reach; }
    [[nodiscard]] std::vector<LogSpan> copies_of(DeviceId issuer) const override {
      return copies.contains(issuer) ? std::vector{copies.at(issuer)} : std::vector<LogSpan>();
    }

    std::unique_ptr<Uplink> uplink;  ///< Null while it is dead.
    std::vector<NeighbourReport> in_reach;
    Nanos started = 0;
    LogId log;
    Seq size = 0;
    Digest head{};
    Health says{.status = Status::synchronized, .reason = Reason::none};
    MemoryRows disk;
    MemoryRows archive;
    std::map<DeviceId, LogSpan> copies;
    std::map<LogId, Seq> released;
    std::size_t sent_bytes = 0;
    bool cabled = true;     ///< To the other gateways.
    bool discards = false;  ///< Signs for batches, and keeps none.
    std::function<bool(Bytes&)>
        on_packet;  ///< May change what it is handed. If false, it takes it and drops it.
  };

  /// The device after the last is a collector.
  TestTunnel(DeviceId size, const std::set<DeviceId>& gateways) : nodes(size) {
    std::vector<RosterEntry> entries;
    for (DeviceId id = 0; id <= size; ++id)
      entries.push_back(
          {.key = test_key(id).public_key, .collector = id == size, .gateway = gateways.contains(id)});
    roster = open_roster(build_roster(test_key(~0U), {}, entries));
    for (DeviceId id = 0; id < size; ++id) {
      for (DeviceId to = id - std::min(id, 3U); to <= id + 3 && to < size; ++to) {
        if (to != id) nodes[id].in_reach.push_back({to});
      }
      start(id);
    }
  }

  void start(DeviceId id) {
    Node& node = nodes[id];
    node.started = time_;
    node.log = {id, random_.next()};
    node.size = 0;
    node.head = {};
    node.uplink = std::make_unique<Uplink>(Identity{id, node.log.boot, test_key(id), roster}, node, Counter{},
                                           CalendarTime{time_});
    node.uplink->set_cable(true, Counter{});
  }

  [[nodiscard]] Counter now(DeviceId id) const { return {time_ - nodes[id].started}; }

  /// Writes entries, each with one receipt.
  void stamp(DeviceId id, int count = 1) {
    Node& node = nodes[id];
    for (; count > 0; --count) {
      Entry entry{.log = node.log, .seq = node.size++, .previous = node.head, .terms = terms_of(*roster)};
      entry.stamps.push_back({.answer = {.counter = now(id), .boot = node.log.boot}});
      const Bytes payload = encode_payload(entry);
      entry.signature = ed25519().sign(test_key(id), meshtime::signed_bytes(id, payload));
      node.head = entry_hash(payload, ed25519());
      const Blob terms = make_blob(pack_terms(entry.terms), ed25519());
      Receipt receipt{entry.log, entry.seq, node.head, id == 0 ? 1 : id - 1};
      receipt.signature = ed25519().sign(test_key(receipt.holder), signed_bytes(receipt));
      write(id, {{entry_key(entry.log, entry.seq), pack_entry(entry, {&terms, 1})},
                 {blob_key(entry.log, entry.seq, terms.tag), *terms.bytes},
                 {receipt_key(receipt), encode_receipt(receipt)}});
    }
  }

  /// Gives the holder a copy of all that the issuer has logged.
  void copy(DeviceId issuer, DeviceId holder) {
    nodes[holder].disk.insert(nodes[issuer].disk.begin(), nodes[issuer].disk.end());
    nodes[holder].copies[issuer] = {nodes[issuer].log, 0, nodes[issuer].size};
  }

  void write(DeviceId id, std::vector<Row> rows) {
    const DiskRequest request{.puts = std::move(rows)};
    apply_request(nodes[id].disk, request);
    nodes[id].uplink->on_write(request, now(id));
  }

  void run(Nanos seconds) {
    for (const Nanos end = time_ + seconds * kSecond; time_ < end; time_ += kStep) {
      for (DeviceId id = 0; id < nodes.size(); ++id) {
        if (!nodes[id].uplink) continue;
        for (NeighbourReport& each : nodes[id].in_reach)
          each.silent_for = nodes[each.device].uplink ? 0 : each.silent_for + kStep;
        nodes[id].uplink->on_timer(now(id));
        if (!nodes[id].uplink->output().empty()) serve(id);
      }
    }
  }

  /// How many rows of the device's entries and receipts the gateway's archive has, byte for byte.
  [[nodiscard]] std::size_t archived(DeviceId gateway, DeviceId issuer) const {
    const MemoryRows& archive = nodes[gateway].archive;
    return static_cast<std::size_t>(
        std::count_if(nodes[issuer].disk.begin(), nodes[issuer].disk.end(), [&](const auto& row) {
          return row.first[0] == 'E' && archive.contains(row.first) && archive.at(row.first) == row.second;
        }));
  }

  /// The devices that the gateway has a fresh report of.
  [[nodiscard]] std::set<DeviceId> reporting(DeviceId gateway) const {
    std::set<DeviceId> fresh;
    const MineReport report = nodes[gateway].uplink->mine_report(now(gateway)).value();
    for (const HeardDevice& heard : report.devices) {
      if (heard.age <= kSilentAfter) fresh.insert(heard.device);
    }
    return fresh;
  }

  RosterPtr roster;
  std::vector<Node> nodes;
  double loss = 0;  ///< Of packets that a relay has taken.
  std::list<CableMessage> cable_log;
  std::size_t archived_entries = 0;  ///< Repeats included.

 private:
  void serve(DeviceId id) {
    Node& node = nodes[id];
    UplinkOutput asked = std::exchange(node.uplink->output(), {});
    for (const Bytes& advert : asked.adverts) {
      node.sent_bytes += advert.size();
      for (const NeighbourReport& to : node.in_reach) {
        if (nodes[to.device].uplink) nodes[to.device].uplink->on_advert(advert, now(to.device));
      }
    }
    for (UplinkOutput::Transfer& transfer : asked.transfers) {
      node.sent_bytes += transfer.body.size();
      Node& to = nodes.at(transfer.to);
      const bool dropped = random_.unit() < loss || (to.on_packet && !to.on_packet(transfer.body));
      const Bytes reply = !to.uplink ? Bytes()
                          : dropped  ? Bytes{0}
                                     : to.uplink->on_transfer(transfer.body, now(transfer.to));
      node.uplink->on_transferred(transfer.token, reply, now(id));
    }
    apply_request(node.disk, {.puts = asked.notes});
    for (const DiskRequest& request : asked.reads) {
      DiskResult result = apply_request(node.disk, request);
      node.uplink->on_read(result, now(id));
    }
    for (const UplinkOutput::Release& release : asked.releases) {
      const Archived proven = verify_archive_proof(release.proof, *roster).value();
      node.released[proven.log] = proven.end;
    }
    for (const ArchiveBatch& batch : asked.archive) {
      for (const Row& row : batch.rows) {
        const auto place = parse_place(row.key);
        if (place && place->kind == RowPlace::Kind::entry) ++archived_entries;
      }
      if (!node.discards) apply_request(node.archive, {.puts = batch.rows});
      node.uplink->on_archived(batch.token, true, now(id));
    }
    for (const CableMessage& message : asked.cable) {
      if (!node.cabled || !nodes[message.to].cabled || !nodes[message.to].uplink) continue;
      nodes[message.to].uplink->on_cable(message.bytes, now(message.to));
      cable_log.push_back(message);
    }
  }

  Random random_{1};
  Nanos time_ = 0;
};

}  // namespace meshtime::uplink
