// fuzz-seeds FOLDER: writes sound samples of every format, in today's encodings, for the fuzzer to start
// from.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "device/roster/builder.h"
#include "fuzz/small_mine.h"
#include "host/ipc/protocol.h"
#include "host/ntp/packet.h"
#include "inquiry/notes/note.h"
#include "inquiry/volume.h"
#include "lab/sim/simulation.h"

namespace meshtime::fuzz {
namespace {

class Folder {
 public:
  explicit Folder(std::filesystem::path path) : path_(std::move(path)) {
    std::filesystem::create_directories(path_);
  }
  void add(ByteView sample) const {
    std::ofstream(path_ / to_hex(sha256(sample)).substr(0, 16), std::ios::binary)
        .write(reinterpret_cast<const char*>(sample.data()), std::ssize(sample));
  }

 private:
  std::filesystem::path path_;
};

/// An honest device that keeps what it hears.
class Listener final : public lab::Liar {
 public:
  explicit Listener(const Folder& folder) : folder_(folder) {}

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter /*now*/, std::uint8_t /*channel*/) override {
    Writer frames;
    frames.sized(frame);
    folder_.add(frames.view());
    return true;
  }
  bool on_message(DeviceId /*from*/, MessageKind /*kind*/, ByteView body) override {
    folder_.add(body);
    return true;
  }

 private:
  const Folder& folder_;
};

/// With a knot at each of the entry's trails, and without its signature.
void add_hindsight_note(const Folder& folder, const Entry& entry) {
  inquiry::Passage passage;
  for (const Trail& trail : inquiry::trails_in(entry))
    passage.knots.push_back({trail.group, {trail.round * kTrailGap}});
  if (passage.knots.empty()) return;
  passage.knots.push_back({passage.knots.back().group, passage.knots.back().time + kTrailGap});
  passage.slacks.resize(passage.knots.size() - 1);
  const Bytes note = inquiry::sign_note({entry.log.device, entry.log.boot}, {}, {encode_record(entry, 0)},
                                        ed25519().key_from_seed({}), {}, &passage);
  folder.add(ByteView(note).first(note.size() - sizeof(PublicKey) - sizeof(Signature)));
}

void add_disk(const Folder& folder, const DiskView& disk) {
  for (const Row& row : disk({.to = {0xFF}, .limit = 1000})) folder.add(row.value);
  walk_stamp_ids(disk,
                 [&](const StampId& id) { folder.add(find_record(disk, to_string(id)).value_or(Bytes{})); });
  const auto add_entry = [&](const Entry& entry) {
    for (const SharedBytes& part : entry.parts) folder.add(*part);
    for (const Note& note : entry.notes) folder.add(note.body);
    add_hindsight_note(folder, entry);
  };
  for (const LogSpan& span : list_logs(disk)) walk_log(disk, span, {.on_entry = add_entry});
}

void add_rosters(const Folder& folder) {
  const auto key = [](std::uint8_t seed) { return credulous_scheme().key_from_seed({seed}).public_key; };
  const RosterPtr& first = sample_roster();
  const RosterAuthority authority({.public_key = first->authority()}, TrueTime{1'900'000'000 * kSecond});
  const std::array<DeviceId, 1> device{1};
  const RosterPtr rotated = authority.rotate(*first, std::array{NewKey{1, key(1)}});
  for (const RosterPtr& roster :
       {authority.set_sites(*first, {{1, {{"3/east", "ramp"}, Coordinates{1, -2, 3}}}, {2, {{"3/east"}}}}),
        authority.survey(*first, {{1, {0, 2}}, {2, {1}}}), authority.withdraw(*first, device),
        authority.cover(*first, std::array{LogCover{.device = 1, .end = 3}}),
        authority.rename(*first, {{1, "fan"}}),
        authority.set_roles(*first, {{1, {.anchor = true, .parked = true}}}),
        authority.merge(*authority.revoke(*first, device), *rotated, std::array<DeviceId, 1>{0}), rotated,
        authority.retire(*rotated, device), authority.revoke(*first, device),
        authority.enrol(*first, std::array{RosterEntry{.key = key(2), .name = "pump"}})}) {
    folder.add(roster_bytes(*roster));
    folder.add(roster->section(roster->version()));
    Writer messages;
    for (const RosterPtr& branch : {rotated, roster}) {
      for (std::uint32_t version = 2; version <= branch->version(); ++version) {
        messages.varint(1 + branch->section(version).size());
        messages.byte(1);
        messages.raw(branch->section(version));
      }
    }
    folder.add(messages.view());
  }
  folder.add(bytes_of(fmt::format(
      "Devices\r\nkey,name,role,zones,x,y,z,parked\r\n{},\"fan, east\",anchor,3/east;ramp,1.5,-2,3,no\r\n",
      to_hex(key(3)))));
}

void add_local(const Folder& folder) {
  const ipc::Event event{.at = ipc::Captured{}, .retry_key = RetryKey{}};
  for (const ipc::RequestBody& body : std::vector<ipc::RequestBody>{
           ipc::Now{}, ipc::Stamp{{event, {}}}, ipc::Get{"id"}, ipc::OfferRoster{{1, 2}}}) {
    folder.add(ipc::encode(ipc::Request{1, body}));
  }
  const ipc::Report report{.keeper = {.terms = BoundTerms{}, .datum = {1}, .neighbours = {{}}},
                           .flags = {{}}};
  for (const ipc::ReplyBody& body :
       std::vector<ipc::ReplyBody>{ipc::Refusal{"no"}, Answer{.time = MeshTime{}}, ipc::Stamped{}, report}) {
    folder.add(ipc::encode(ipc::Reply{1, body}));
  }
  folder.add(bytes_of("2027-01-04T22:48:18.5Z"));
  folder.add(bytes_of("pulse1 raw 5000000000 utc 1800000000000000000 1000"));
  const std::uint64_t now = ntp::timestamp_from_posix(1'800'000'000 * kSecond);
  folder.add(ntp::encode(
      {.mode = ntp::kServerMode, .stratum = 1, .reference = now, .receive = now, .transmit = now}));
}

void add_all(const Folder& folder) {
  const auto listener = [&](const lab::LiarSetup& /*setup*/) { return std::make_unique<Listener>(folder); };
  const auto keep = [&](const Roster& /*roster*/, lab::DeviceNumber /*device*/, const DiskView& disk) {
    add_disk(folder, disk);
  };
  lab::simulate(small_mine(0), {.cores = lab::make_device, .liars = listener, .keep_disk = keep});
  add_rosters(folder);
  add_local(folder);
}

}  // namespace
}  // namespace meshtime::fuzz

int main(int argc, char** argv) try {
  if (argc != 2) throw std::runtime_error("usage: fuzz-seeds FOLDER");
  meshtime::fuzz::add_all(meshtime::fuzz::Folder(argv[1]));
  return 0;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
