// forge-records SCENARIO OUT RECORD...: writes bad variants of good records, as OUT/NAME.HOW.record. The
// lab's keys follow from the scenario, so all but the flipped and cut ones carry a valid signature of their
// issuer.
#include <fmt/core.h>

#include <functional>

#include "common/base/random.h"
#include "device/evidence/part.h"
#include "device/record/record.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "lab/world/cast.h"

namespace meshtime {
namespace {

constexpr int kFlips = 24;

class Forger {
 public:
  Forger(const lab::Cast& cast, RosterPtr roster, const std::filesystem::path& file,
         const std::filesystem::path& out)
      : cast_(cast),
        roster_(std::move(roster)),
        file_(map_file(file, kMaxRecordBytes)),
        good_(decode_record(file_.bytes)),
        stem_(out / file.stem()) {}

  void forge() {
    damage();
    misstate();
    alter_evidence();
  }

 private:
  void write(const std::string& how, ByteView bytes) const {
    publish_file(fmt::format("{}.{}.record", stem_, how), bytes, Publish::replace);
  }

  void sign(const std::string& how, Entry entry, DeviceId signer) const {
    entry.signature = ed25519().sign(cast_.key_of(cast_.number_of(signer), ed25519()),
                                     signed_bytes(entry.log.device, encode_payload(entry)));
    write(how, encode_record(entry, good_.index));
  }

  void resign(const std::string& how, const std::function<void(Entry&)>& change) const {
    Entry entry = good_.entry;
    change(entry);
    if (encode_payload(entry) != encode_payload(good_.entry)) sign(how, entry, entry.log.device);
  }

  void restate(const std::string& how, const std::function<void(Answer&)>& change) const {
    resign(how, [&](Entry& entry) { change(entry.stamps[good_.index].answer); });
  }

  /// Changes each of the stamp's parts of one kind, and leaves its answer as it was.
  template <class Kind>
  void alter(const std::string& how, const std::function<Bytes(Kind)>& change) const {
    resign(how, [&](Entry& entry) {
      for (const std::uint8_t index : good_.stamp().parts) {
        const PartPtr part = open_part(*entry.parts[index], *roster_);
        if (const Kind* wanted = std::get_if<Kind>(&part->content))
          entry.parts[index] = std::make_shared<const Bytes>(change(*wanted));
      }
    });
  }

  void alter_evidence() const {
    if (!good_.stamp().answer.group_interval) return;
    const auto alter_datum = [&](const std::string& how, const std::function<void(Datum&)>& change) {
      alter<DatumPart>(how, [&](const DatumPart& part) {
        Datum datum = *part.datum;
        change(datum);
        return encode_part(part.role, datum);
      });
    };
    const auto alter_lines = [&](const std::string& how, const std::function<void(Line&)>& change) {
      alter_datum(how, [&](Datum& datum) {
        for (auto& line : datum.lines) {
          if (line) change(*line);
        }
      });
    };
    alter_datum("other-era", [](Datum& datum) { ++datum.charter.era; });
    alter_datum("other-charter", [](Datum& datum) { ++datum.charter.generation; });
    alter_datum("two-lines", [](Datum& datum) { datum.lines[0] = datum.lines[1] = std::nullopt; });
    alter_lines("moved-lines", [](Line& line) { line.counter += kMillisecond; });
    alter_lines("steep-lines", [](Line& line) { line.slope_before_ppb = 500 * kPpm; });
    alter<BearingPart>("moved-bearing", [](BearingPart part) {
      part.bearing.baselines = {};
      part.bearing.at += kMillisecond;
      return encode_part(part.role, part.bearing);
    });
    if (good_.stamp().answer.status != Status::synchronized) return;
    alter_lines("no-lease", [](Line& line) {
      line.exact_until.reset();
      line.grant.reset();
    });
  }

  void damage() const {
    Random random(file_.bytes.size());
    for (int flip = 0; flip < kFlips; ++flip) {
      Bytes bytes(file_.bytes.begin(), file_.bytes.end());
      const auto bit = static_cast<std::size_t>(random.below(static_cast<std::int64_t>(8 * bytes.size())));
      bytes[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
      write(fmt::format("flipped-{}", bit), bytes);
    }
    write("cut-short", file_.bytes.first(file_.bytes.size() - 1));
    Bytes longer(file_.bytes.begin(), file_.bytes.end());
    longer.push_back(0);
    write("trailing-byte", longer);
    sign("another-key", good_.entry, (good_.entry.log.device + 1) % roster_->size());
  }

  void misstate() const {
    const auto narrower = [](auto& interval) {
      if (interval) interval->latest = interval->latest - 1;
    };
    restate("narrower-by-1ns", [&](Answer& answer) { narrower(answer.interval); });
    restate("narrower-group", [&](Answer& answer) { narrower(answer.group_interval); });
    restate("narrower-true", [&](Answer& answer) { narrower(answer.true_interval); });
    restate("wider-by-1ns", [](Answer& answer) {
      if (answer.interval) answer.interval->earliest = answer.interval->earliest - 1;
    });
    restate("other-group", [](Answer& answer) { answer.group.high ^= answer.group_interval ? 1U : 0U; });
    restate("other-counter", [](Answer& answer) { answer.counter.ns -= answer.interval ? kMillisecond : 0; });
    restate("anchored-mark", [](Answer& answer) { answer.anchored = answer.interval && !answer.anchored; });
    restate("promoted", [](Answer& answer) {
      answer.status = Status::synchronized;
      if (answer.time) return;
      answer.time = MeshTime{1'800'000'000 * kSecond};
      answer.interval = {*answer.time - kMicrosecond, *answer.time + kMicrosecond};
    });
    resign("other-data", [&](Entry& entry) { entry.stamps[good_.index].data = Bytes(24); });
    resign("too-much-data", [&](Entry& entry) {
      Stamp& stamp = entry.stamps[good_.index];
      if (stamp.data) stamp.digest = sha256(stamp.data.emplace(kMaxDataBytes + 1));
    });
    resign("kinder-ratings", [](Entry& entry) { entry.terms.ratings.shock_ppb /= 2; });
    resign("no-faults-tolerated", [](Entry& entry) { entry.terms.tolerated_faults = 0; });
    resign("future-roster", [](Entry& entry) { ++entry.terms.roster_version; });
    resign("other-authority", [](Entry& entry) { entry.terms.authority[0] ^= 1U; });
    resign("other-roster", [](Entry& entry) {
      if (entry.terms.binding) entry.terms.binding->digest[0] ^= 1U;
    });
    if (!good_.stamp().answer.interval) return;
    restate("other-stated-era",
            [&](Answer& answer) { answer.era.number += good_.entry.version() > 1 ? 1U : 0U; });
    resign("no-evidence", [&](Entry& entry) { entry.stamps[good_.index].parts.clear(); });
    // Only evidence of version 1 names the start that made it.
    if (good_.entry.version() == 1) resign("other-start", [](Entry& entry) { entry.log.boot ^= 1U; });
  }

  const lab::Cast& cast_;
  RosterPtr roster_;
  MappedFile file_;
  Record good_;
  std::string stem_;
};

}  // namespace
}  // namespace meshtime

int main(int argc, char** argv) try {
  using namespace meshtime;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 3) throw std::runtime_error("usage: forge-records SCENARIO OUT RECORD...");
  const lab::Scenario scenario = lab::load_scenario(words[0]);
  const lab::Cast cast(scenario);
  const RosterPtr roster =
      load_roster(std::filesystem::path(words[0]).replace_filename("roster"))->at_version(1);
  make_folder(words[1]);
  for (std::size_t each = 2; each < words.size(); ++each) Forger(cast, roster, words[each], words[1]).forge();
  return 0;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
