#include "device/log/gateway/radio_partners.h"

#include <algorithm>

#include "device/log/copies/progress.h"

namespace meshtime {
namespace {

constexpr std::size_t kMostEntries = 16;

std::optional<StoredEntry> entry_among(const std::vector<Row>& rows, const LogId& log, Seq seq,
                                       const Roster& roster) {
  const auto packed = std::ranges::find(rows, entry_key(log, seq), &Row::key);
  const auto head = packed == rows.end() ? std::nullopt : peek_packed(packed->value);
  if (!head) return std::nullopt;
  std::vector<Blob> blobs;
  for (const Tag& tag : head->tags) {
    const auto blob = std::ranges::find(rows, blob_key(log, seq, tag), &Row::key);
    if (blob == rows.end()) return std::nullopt;
    blobs.push_back(make_blob(blob->value, roster.scheme()));
  }
  // The receiver checks the signatures.
  auto open = open_entry(make_blob(packed->value, roster.scheme()), std::move(blobs), roster, Check::none);
  if (!open) return std::nullopt;
  StoredEntry entry{std::move(*open)};
  for (const Row& row : rows) {
    const auto place = parse_place(row.key);
    const auto receipt =
        place && place->kind == RowPlace::Kind::receipt ? decode_receipt(row.value) : std::nullopt;
    if (receipt && receipt->hash == entry.parcel.hash &&
        std::ranges::count(entry.receipts, receipt->holder, &Receipt::holder) == 0)
      entry.receipts.push_back(*receipt);
  }
  return entry;
}

}  // namespace

std::vector<const net::Route*> RadioPartners::routes() const {
  std::vector<const net::Route*> routes = routes_.ranked();
  std::erase_if(routes, [&](const net::Route* route) {
    return !route->advert.archiving || route->advert.gateway == context_.self();
  });
  return routes;
}

std::vector<DeviceId> RadioPartners::able() const {
  std::set<DeviceId> devices;
  for (const net::Route* route : routes()) devices.insert(route->advert.gateway);
  return {devices.begin(), devices.end()};
}

std::optional<DeviceId> RadioPartners::partner() const {
  const std::vector<const net::Route*> all = routes();
  const auto lateness = [&](const net::Route* route) {
    return passed_over_.rend() - std::find(passed_over_.rbegin(), passed_over_.rend(), route->advert.gateway);
  };
  return all.empty() ? std::nullopt : std::optional(std::ranges::min(all, {}, lateness)->advert.gateway);
}

void RadioPartners::pass_over(DeviceId peer) {
  std::erase(passed_over_, peer);
  if (passed_over_.size() == net::Routes::kMaxRoutes) passed_over_.erase(passed_over_.begin());
  passed_over_.push_back(peer);
}

std::uint16_t RadioPartners::joint_edition() const {
  std::uint16_t sum = 0;
  for (const net::Route* route : routes()) sum = static_cast<std::uint16_t>(sum + route->advert.edition);
  return sum;
}

RangeSet RadioPartners::first_batch(const LogHolding& fetched) const {
  RangeSet places;
  std::size_t bytes = 0;
  for (const Row& row : fetched.rows) {
    const auto place = parse_place(row.key);
    if (place && place->kind == RowPlace::Kind::entry) {
      if (bytes >= context_.usual_bytes() || places.count() == kMostEntries) break;
      places.add({place->seq, place->seq + 1});
    }
    if (place) bytes += row.value.size();  // Evidence is mostly known already.
  }
  return places;
}

Replicator::Job RadioPartners::request(const LogId& log, const RangeSet& places,
                                       const std::vector<Row>& rows) const {
  Replicator::Job job{.log = log};
  if (rows.empty()) job.request.span = {places.first(), places.first()};
  for (RangeSet left = places; !rows.empty() && !left.empty(); left.remove({0, left.first() + 1})) {
    if (auto entry = entry_among(rows, log, left.first(), context_.roster()))
      job.given.push_back(std::move(*entry));
  }
  return job;
}

Nanos RadioPartners::send(Replicator::Job job, DeviceId peer, int attempt,
                          std::function<void(const Statement&)> on_answer) {
  const net::Route* route = routes_.find(peer);
  const Nanos patience =
      Progress().patience(route != nullptr ? route->advert.hops : 0, replicator_.calm_hop()) << (attempt / 2);
  job.heading = {
      .rule = net::Heading::Rule::inward, .gateway = peer, .lane = {static_cast<std::uint8_t>(attempt)}};
  job.patience = patience;
  replicator_.start(std::move(job), [peer, alive = std::weak_ptr(alive_),
                                     on_answer = std::move(on_answer)](const Replicator::Outcome& outcome) {
    if (const Statement* said = outcome.by(peer); said != nullptr && !alive.expired()) on_answer(*said);
  });
  return patience;
}

}  // namespace meshtime
