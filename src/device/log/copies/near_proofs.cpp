#include "device/log/copies/near_proofs.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxProofs = 128;
constexpr Nanos kPatience = 4 * kSecond;
/// One that is heard and does not answer keeps only one client waiting in this time.
constexpr Nanos kRest = 15 * kSecond;

bool has(const Copy& copy, Seq seq) { return copy.kind == Copy::Kind::near && copy.held.contains(seq); }

}  // namespace

const NearProofs::Proof* NearProofs::find(DeviceId holder, const Place& place, Uptime since) const {
  const auto found = std::find_if(proofs_.rbegin(), proofs_.rend(), [&](const Proof& proof) {
    return proof.holder == holder && proof.log == place.log && proof.asked_at >= since &&
           proof.asked.first <= place.seq && place.seq < proof.asked.end;
  });
  return found == proofs_.rend() ? nullptr : &*found;
}

int NearProofs::copies_of(const Place& place, Uptime since) const {
  const auto has_proven = [&](const Copy& copy) {
    const Proof* proof = has(copy, place.seq) ? find(copy.device, place, since) : nullptr;
    return proof != nullptr && proof->proven.contains(place.seq);
  };
  const std::ptrdiff_t others = std::ranges::count_if(store_.state(place.log).copies, has_proven);
  return 1 + static_cast<int>(std::min<std::ptrdiff_t>(others, kWantedReceipts));
}

RangeSet::Range NearProofs::run_around(DeviceId holder, const Place& place, Uptime since) const {
  const Seq block = place.seq / kLongestRun * kLongestRun;
  const RangeSet held = store_.state(place.log).held() & RangeSet(block, block + kLongestRun);
  RangeSet::Range run = held.run_from(block);
  while (run.end <= place.seq) run = held.run_from(run.end);
  // A holder that sends the entries stops when its message is full.
  while (const Proof* proof = find(holder, {place.log, run.first}, since)) run.first = proof->asked.end;
  return run;
}

Uptime NearProofs::seek(const Place& place, Uptime since, bool reads_on) {
  const LogState& state = store_.state(place.log);
  if (!state.held().contains(place.seq) || copies_of(place, since) > static_cast<int>(kWantedReceipts))
    return kLongAgo;
  std::erase_if(questions_, [&](const auto& one) {
    return !one.second.is_out && context_.now - one.second.asked_at >= kRest;
  });
  Uptime asked_at = kLongAgo;
  for (const Copy& copy : state.copies) {
    if (!has(copy, place.seq) || !watch_.is_beaconing(copy.device) ||
        find(copy.device, place, since) != nullptr)
      continue;
    if (!questions_.contains(copy.device)) {
      ask(copy.device, place.log,
          reads_on ? run_around(copy.device, place, since) : RangeSet::Range{place.seq, place.seq + 1});
    }
    if (const Question& question = questions_.at(copy.device); question.is_out)
      asked_at = std::max(asked_at, question.asked_at);
  }
  return asked_at;
}

void NearProofs::ask(DeviceId holder, const LogId& log, RangeSet::Range span) {
  const std::uint64_t nonce = context_.random.next();
  questions_[holder] = {context_.now};
  replicator_.start({.heading = net::Heading::to(holder),
                     .priority = Priority::health,
                     .log = log,
                     .request = {.wants_proof = true, .nonce = nonce, .span = span},
                     .patience = kPatience},
                    [this, nonce, proof = Proof{holder, log, span, {}, context_.now}](
                        const Replicator::Outcome& outcome) { on_answer(proof, nonce, outcome); });
}

void NearProofs::on_answer(Proof proof, std::uint64_t nonce, const Replicator::Outcome& outcome) {
  const Statement* said = outcome.by(proof.holder);
  if (said == nullptr || said->logs.size() != 1) {
    // One that has turned the question back may only be busy, and keeps nobody waiting.
    if (outcome.end == Replicator::Outcome::End::refused) return conclude(std::move(proof), {});
    questions_[proof.holder].is_out = false;
    return;
  }
  const RangeSet asked = RangeSet(proof.asked) & said->covers(proof.log);
  const RangeSet claimed = asked & said->logs[0].held;
  if (outcome.supplied.empty()) {
    proof.proven = claimed;
    return check(std::move(proof), claimed, nonce, said->proof.value_or(0));
  }
  for (const StoredEntry& entry : outcome.supplied) {
    if (entry.parcel.log == proof.log) proof.proven.add({entry.parcel.seq, entry.parcel.seq + 1});
  }
  proof.asked.end = std::clamp(proof.proven.end(), proof.asked.first + 1, proof.asked.end);
  conclude(std::move(proof), asked - claimed);
}

void NearProofs::check(Proof proof, RangeSet left, std::uint64_t nonce, std::uint64_t rest) {
  if (left.empty()) {
    if (rest != 0) proof.proven = {};
    const RangeSet lacking = RangeSet(proof.asked) - proof.proven;
    return conclude(std::move(proof), lacking);
  }
  const RangeSet::Range place{left.first(), left.first() + 1};
  left.remove(place);
  store_.load(proof.log, place, Check::none,
              [this, proof, left, nonce, rest](Seq, const std::optional<StoredEntry>& stored) mutable {
                if (stored)
                  return check(proof, left, nonce, rest - proof_of(*stored, nonce, context_.scheme()));
                // The fault is this disk's. The entries before it may still be asked about alone.
                proof.proven = {};
                proof.asked.end = proof.asked.first + 1;
                conclude(proof, {});
              });
}

void NearProofs::conclude(Proof proof, const RangeSet& lacking) {
  questions_.erase(proof.holder);
  if (const Copy* copy = store_.state(proof.log).copy_at(proof.holder, Copy::Kind::near))
    store_.note_copy(proof.log, copy->with(copy->held - lacking));
  if (proofs_.size() == kMaxProofs) proofs_.erase(proofs_.begin());
  proofs_.push_back(std::move(proof));
}

}  // namespace meshtime
