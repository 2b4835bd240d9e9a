// bench_swell SCENARIO ARCHIVE OUT FACTOR: makes a larger archive from that of a lab run, to time `audit` on.
// Each stamp becomes FACTOR stamps a microsecond apart, in up to 64 to an entry. They keep their real
// evidence, and entries, receipts and checkpoints are signed afresh with the lab's keys.
#include <fmt/core.h>

#include "host/os/workers.h"
#include "inquiry/archive.h"
#include "lab/world/cast.h"

namespace meshtime {
namespace {

class Sweller {
 public:
  Sweller(const lab::Cast& cast, const RosterPtr& roster, archive::Items& out, Nanos factor)
      : cast_(cast), roster_(*roster), verifier_(roster), out_(out), factor_(factor) {}

  void swell(Rows& volume, const LogId& log) {
    volume.walk(log, {.on_entry = [&](const Entry& entry) { take(entry); },
                      .on_receipt = [&](const Receipt& receipt) { take(receipt); }});
    if (log.stream != Stream::stamps) return;
    Checkpoint checkpoint{log, tree_.size(), tree_.root(ed25519())};
    checkpoint.signature = sign(log.device, bytes_of(checkpoint_text(checkpoint, roster_.authority())));
    out_.push_back(archive::item_of(checkpoint));
  }

 private:
  Signature sign(DeviceId device, ByteView message) {
    if (!keys_.contains(device)) keys_[device] = cast_.key_of(cast_.number_of(device), ed25519());
    return ed25519().sign(keys_[device], message);
  }

  void take(const Entry& real) {
    Entry entry = real;
    entry.stamps.clear();
    entry.follows.clear();
    first_ = tree_.size();
    for (std::size_t index = 0; index < real.stamps.size(); ++index) {
      const std::vector<PartPtr> parts = verifier_.open_parts(real, index);
      for (Nanos copy = 0; copy < factor_; ++copy) {
        if (entry.stamps.size() == kMaxStamps) seal(entry);
        Stamp& stamp = entry.stamps.emplace_back(real.stamps[index]);
        const Answer& answer = real.stamps[index].answer;
        const Nanos later = copy * kMicrosecond;
        const auto time = answer.time ? std::optional(*answer.time + later) : std::nullopt;
        stamp.answer =
            derive_answer(parts, {real.log.device, answer.boot, answer.counter + later, time}, roster_);
      }
    }
    seal(entry);
  }

  void seal(Entry& entry) {
    entry.seq = tree_.size();
    entry.previous = head_;
    const Bytes payload = encode_payload(entry);
    entry.signature = sign(entry.log.device, signed_bytes(entry.log.device, payload));
    head_ = entry_hash(payload, ed25519());
    tree_.append(head_, ed25519());
    inquiry::add_entry(out_, entry, false);
    entry.stamps.clear();
  }

  void take(Receipt receipt) {
    receipt.seq = tree_.size() - 1;
    receipt.hash = head_;
    if (receipt.seq != first_) {  // Its bounds were about a stamp that is now in an earlier entry.
      receipt.reading = {};
      receipt.gain_ppm = 0;
    }
    receipt.signature = sign(receipt.holder, signed_bytes(receipt));
    out_.push_back(archive::item_of(receipt));
  }

  const lab::Cast& cast_;
  const Roster& roster_;
  Verifier verifier_;
  archive::Items& out_;
  Nanos factor_;
  std::map<DeviceId, KeyPair> keys_;
  MerkleTree tree_;
  Digest head_{};
  Seq first_ = 0;  ///< The place of the first entry that the last real one became.
};

}  // namespace
}  // namespace meshtime

int main(int argc, char** argv) try {
  using namespace meshtime;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() != 4) throw std::runtime_error("usage: bench_swell SCENARIO ARCHIVE OUT FACTOR");
  const lab::Scenario scenario = lab::load_scenario(words[0]);
  const lab::Cast cast(scenario);
  const inquiry::Archive real(words[1]);
  inquiry::Archive::create(words[2], *real.roster());
  const inquiry::Archive swollen(words[2]);
  const std::vector<DeviceId> devices = real.devices();
  run_jobs(usable_cores(), devices.size(), [&](std::size_t job) {
    auto volume = real.volume(devices[job]);
    archive::Items out;
    for (const LogSpan& span : volume.logs())
      Sweller(cast, real.roster(), out, std::stol(words[3])).swell(volume, span.log);
    swollen.add(std::move(out));
    swollen.tidy();
  });
  return 0;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
