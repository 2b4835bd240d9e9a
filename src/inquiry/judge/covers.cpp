#include "inquiry/judge/covers.h"

#include "inquiry/judge/chain.h"
#include "verify/standing.h"

namespace meshtime::inquiry {

const CoverBook::Covered& CoverBook::of(DeviceId device) const {
  std::unique_lock lock(mutex_);
  Covered& covered = devices_[device];
  lock.unlock();
  std::call_once(covered.read, [&] { read(device, covered); });
  return covered;
}

SignatureCheck CoverBook::check_entry(const Verifier& verifier, const Entry& entry) const {
  SignatureCheck checked = verifier.check_signature(entry);
  checked.disowned = checked.disowned && !holds(entry.log, entry.seq, checked.hash);
  return checked;
}

void CoverBook::read(DeviceId device, Covered& covered) const {
  const std::vector<LogCover> covers = roster_->covers(device);
  if (covers.empty()) return;
  Volume volume = archive_.volume(device);
  const Chains chains(volume, device, roster_);
  for (const LogCover& cover : covers) {
    const LogId log = log_of(cover);
    const std::vector<Digest> hashes = chains.back_from(log, {log.boot, cover.end, cover.last}, cover.first);
    Seq seq = cover.end - hashes.size();
    const auto tree = seq == cover.first && !hashes.empty()
                          ? std::make_shared<const CoverTree>(log, seq, hashes, roster_->scheme())
                          : nullptr;
    for (const Digest& hash : hashes) {
      auto& known = covered.trees[{log, seq++, hash}];
      if (!known) known = tree;
    }
  }
  volume.scan(device_key(kCoverTable, device), [&](const Row& row) {
    if (auto proven = open_row(row, *roster_)) covered.proofs.insert(std::move(*proven));
  });
}

std::optional<std::pair<CoverBook::Place, CoverProof>> CoverBook::open_row(const Row& row,
                                                                           const Roster& roster) {
  Reader key(ByteView(row.key).subspan(1));
  const Place place{read_log_id(key), key.word<Seq>(), key.array<sizeof(Digest)>()};
  const auto& [log, seq, hash] = place;
  auto proof = decode_cover_proof(row.value);
  if (!key.done() || !proof || !proves_cover(*proof, log, seq, hash, roster)) return std::nullopt;
  return std::pair(place, std::move(*proof));
}

bool CoverBook::stands(const Entry& entry) const {
  return !is_revoked(*roster_, entry) ||
         holds(entry.log, entry.seq, entry_hash(encode_payload(entry), roster_->scheme()));
}

bool CoverBook::holds(const LogId& log, Seq seq, const Digest& hash) const {
  return of(log.device).trees.contains({log, seq, hash}) || of(log.device).proofs.contains({log, seq, hash});
}

std::optional<CoverProof> CoverBook::proof(const LogId& log, Seq seq, const Digest& hash) const {
  if (const auto kept = of(log.device).proofs.find({log, seq, hash}); kept != of(log.device).proofs.end())
    return kept->second;
  if (!holds(log, seq, hash)) return std::nullopt;
  const auto tree_in = [&](const CoverBook* book) -> std::shared_ptr<const CoverTree> {
    if (book == nullptr) return nullptr;
    const auto& trees = book->of(log.device).trees;
    const auto found = trees.find({log, seq, hash});
    return found != trees.end() ? found->second : nullptr;
  };
  auto tree = tree_in(this);
  if (!tree) tree = tree_in(with_shelves());
  return tree ? std::optional(tree->proof(seq)) : std::nullopt;
}

const CoverBook* CoverBook::with_shelves() const {
  std::call_once(shelves_opened_, [&] {
    if (archive_.snapshot()->retired().empty()) return;
    shelved_archive_ = std::make_unique<Archive>(archive_.path(), roster_);
    shelved_archive_->show_shelves();
    shelved_ = std::make_unique<CoverBook>(*shelved_archive_);
  });
  return shelved_.get();
}

std::vector<Row> CoverBook::proof_rows(const LogSpan& span, std::uint64_t& unproven) const {
  std::vector<Row> rows;
  const auto end = of(span.log.device).trees.lower_bound({span.log, span.end, {}});
  for (auto each = of(span.log.device).trees.lower_bound({span.log, span.first, {}}); each != end; ++each) {
    const auto& [log, seq, hash] = each->first;
    Writer key;
    key.raw(log_key(kCoverTable, log));
    key.word(seq);
    key.raw(hash);
    if (const auto proven = proof(log, seq, hash)) {
      rows.push_back({key.take(), encode_cover_proof(*proven)});
    } else {
      ++unproven;
    }
  }
  return rows;
}

}  // namespace meshtime::inquiry
